// The commits on any few keys must be linearizable. Porcupine is given their times, and never their certified order.
//
// A read may be stale, so it is held only to begin once the commits at or below its height had begun.

package main

import (
	"fmt"
	"math"
	"sort"
	"strings"
	"time"

	"github.com/anishathalye/porcupine"
)

const (
	// Keys are judged together in groups, so that a transaction which is half applied shows.
	groupKeys = 4
	groups    = 8
	patience  = 2 * time.Minute
)

type cell struct {
	known, present bool
	value          string
}

type row [groupKeys]cell

// A step saw the known cells of one row, and wrote those of another. If it is in doubt it wrote any of them, or none.
type step struct {
	saw, wrote row
	inDoubt    bool
}

// The places in the group of the keys that it saw or wrote. There is always one.
func (s step) keys() (keys []int) {
	for i := range s.saw {
		if s.saw[i].known || s.wrote[i].known {
			keys = append(keys, i)
		}
	}
	return keys
}

func cellOf(value *string) cell {
	if value == nil {
		return cell{known: true}
	}
	return cell{true, true, *value}
}

// Splits a history into the parts that no step joins. Each part has keys of its own, so the whole is linearizable
// just when every part is (Herlihy and Wing's locality), and a search of the whole would try each way to interleave them.
func parts(history []porcupine.Operation) [][]porcupine.Operation {
	var partOf [groupKeys]int
	for i := range partOf {
		partOf[i] = i
	}
	for _, each := range history {
		keys := each.Input.(step).keys()
		for _, key := range keys {
			from, to := partOf[key], partOf[keys[0]]
			for i := range partOf {
				if partOf[i] == from {
					partOf[i] = to
				}
			}
		}
	}
	parts := make([][]porcupine.Operation, groupKeys)
	for _, each := range history {
		part := partOf[each.Input.(step).keys()[0]]
		parts[part] = append(parts[part], each)
	}
	return parts
}

var model = porcupine.NondeterministicModel{
	Partition: parts,
	Init: func() []any {
		var empty row
		for i := range empty {
			empty[i] = cellOf(nil)
		}
		return []any{empty}
	},
	Step: func(state, input, _ any) []any {
		step, after := input.(step), []any{state}
		for i, held := range state.(row) {
			if step.saw[i].known && step.saw[i] != held {
				return nil
			}
			if step.wrote[i].known {
				var written []any
				for _, each := range after {
					next := each.(row)
					next[i] = step.wrote[i]
					written = append(written, next)
				}
				if step.inDoubt {
					written = append(written, after...)
				}
				after = written
			}
		}
		return after
	},
}

func folderOf(key string) string {
	return key[:strings.LastIndex(key, "/")+1]
}

func (a *attempt) saw(key string) cell {
	if value, ok := a.Reads[key]; ok {
		return cellOf(value)
	}
	rows, listed := a.Lists[folderOf(key)]
	for _, each := range rows {
		if each[0] == key {
			return cellOf(&each[1])
		}
	}
	return cell{known: listed}
}

// The keys that were written most often, in order, so that neighbours share a group.
func contended(attempts []attempt) (keys []string) {
	writes := map[string]int{}
	for _, a := range attempts {
		for key := range a.Writes {
			if a.Outcome == "committed" {
				if writes[key]++; writes[key] == 1 {
					keys = append(keys, key)
				}
			}
		}
	}
	sort.SliceStable(keys, func(i, j int) bool { return writes[keys[i]] > writes[keys[j]] })
	if len(keys) > groups*groupKeys {
		keys = keys[:groups*groupKeys]
	}
	sort.Strings(keys)
	return keys
}

// For each height, when the last commit at or below it began, and when the first above it ended.
func bounds(attempts []attempt) (began, ended []int64) {
	for _, a := range attempts {
		if a.Outcome == "committed" {
			for int64(len(began)) <= a.Height {
				began, ended = append(began, 0), append(ended, math.MaxInt64)
			}
			if a.Start > began[a.Height] {
				began[a.Height] = a.Start
			}
			if a.End < ended[a.Height-1] {
				ended[a.Height-1] = a.End
			}
		}
	}
	for low, high := 1, len(began)-2; low < len(began); low, high = low+1, high-1 {
		if began[low-1] > began[low] {
			began[low] = began[low-1]
		}
		if ended[high+1] < ended[high] {
			ended[high] = ended[high+1]
		}
	}
	return began, ended
}

func at(bounds []int64, height int64) int64 {
	if height >= int64(len(bounds)) {
		return bounds[len(bounds)-1]
	}
	return bounds[height]
}

func operations(attempts []attempt, keys []string) (all []porcupine.Operation) {
	began, ended := bounds(attempts)
	// Reads of one height that agree are one read, or the search would try each order of them.
	type read struct {
		saw    row
		height int64
	}
	reads := map[read]int{}
	for _, a := range attempts {
		var saw row
		var did step
		for i, key := range keys {
			saw[i] = a.saw(key)
			for _, named := range a.Checked {
				if named == key || named == folderOf(key) {
					did.saw[i] = saw[i]
				}
			}
			if value, ok := a.Writes[key]; ok {
				did.wrote[i] = cellOf(value)
			}
		}
		if saw != (row{}) && a.ReadHeight != nil {
			if same, ok := reads[read{saw, *a.ReadHeight}]; !ok {
				reads[read{saw, *a.ReadHeight}] = len(all)
				all = append(all, porcupine.Operation{Input: step{saw: saw}, Call: at(began, *a.ReadHeight), Return: a.End})
			} else if a.End < all[same].Return {
				all[same].Return = a.End
			}
		}
		if a.Outcome == "unknown" && a.LookedUp != "out" {
			did, a.End = step{wrote: did.wrote, inDoubt: true}, math.MaxInt64
			if fate, ok := a.LookedUp.(map[string]any); ok {
				a.End = at(ended, int64(fate["in"].(float64)))
			}
		}
		if (a.Outcome == "committed" || did.inDoubt) && (did.saw != row{} || did.wrote != row{}) {
			all = append(all, porcupine.Operation{Input: did, Call: a.Start, Return: a.End})
		}
	}
	return all
}

// Returns how many operations it judged. A search that does not end in time is a failure.
func checkOrder(attempts []attempt, keys []string) (count int, err error) {
	if len(keys) == 0 {
		return 0, fmt.Errorf("Porcupine: the histories have no commit to judge")
	}
	for len(keys) > 0 {
		group := keys
		if len(group) > groupKeys {
			group = keys[:groupKeys]
		}
		history := operations(attempts, group)
		if verdict := porcupine.CheckOperationsTimeout(model.ToModel(), history, patience); verdict != porcupine.Ok {
			return 0, fmt.Errorf("Porcupine: %s, for %d operations on %q", verdict, len(history), group)
		}
		count, keys = count+len(history), keys[len(group):]
	}
	return count, nil
}
