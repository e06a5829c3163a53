// Holds a test federation to two checkers that were written elsewhere, and share no code with Harborline:
// Porcupine judges the recorded transactions, and Go's sumdb/tlog the live log's proofs.
//
//	go build && ./checkers FEDERATION HISTORY...
//	harborline torture --checker checkers/checkers
package main

import (
	"encoding/json"
	"fmt"
	"os"
)

// An attempt is one read and at most one transaction, as a history records it.
type attempt struct {
	Start      int64  `json:"start_us"`
	End        int64  `json:"end_us"`
	ReadHeight *int64 `json:"read_height"`
	Reads      map[string]*string
	Lists      map[string][][2]string
	Checked    []string
	Writes     map[string]*string
	Outcome    string
	Height     int64
	Root       string
	LookedUp   any `json:"looked_up"`
}

func readHistories(paths []string) (all []attempt, err error) {
	for _, path := range paths {
		file, err := os.Open(path)
		if err != nil {
			return nil, err
		}
		defer file.Close()
		for lines := json.NewDecoder(file); lines.More(); {
			var record struct{ Attempts []attempt }
			if err := lines.Decode(&record); err != nil {
				return nil, fmt.Errorf("%s: %w", path, err)
			}
			all = append(all, record.Attempts...)
		}
	}
	return all, nil
}

func main() {
	if len(os.Args) < 2 {
		stop(fmt.Errorf("usage: checkers FEDERATION HISTORY..."))
	}
	attempts, err := readHistories(os.Args[2:])
	stop(err)
	gateways, err := honestGateways(os.Args[1])
	stop(err)

	if len(os.Args) == 2 {
		fmt.Println("Porcupine: skipped, since no history was given.")
	} else {
		keys := contended(attempts)
		count, err := checkOrder(attempts, keys)
		stop(err)
		fmt.Printf("Porcupine: %d reads and transactions on %d contended keys are linearizable.\n", count, len(keys))
	}
	if len(gateways) == 0 {
		fmt.Println("tlog: skipped, since no honest peer runs on this machine.")
	} else {
		count, err := checkLog(gateways, attempts)
		stop(err)
		fmt.Printf("tlog: all %d blocks are in one log, which only grew and has every receipt's root.\n", count)
	}
}

func stop(err error) {
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}
