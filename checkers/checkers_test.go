// A real federation passes both checkers, and fails them once a fault is planted in what it said.

package main

import (
	"bufio"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func harborline(dir, words string) *exec.Cmd {
	program := os.Getenv("HARBORLINE_TEST_PROGRAM")
	if program == "" {
		program, _ = filepath.Abs("../target/debug/harborline")
	}
	command := exec.Command(program, strings.Fields(words)...)
	command.Dir, command.Stderr = dir, os.Stderr
	return command
}

// Starts a federation, and records a few seconds of each contended workload.
func record(t *testing.T) ([]gateway, []attempt) {
	dir := t.TempDir()
	dev := harborline(dir, "dev --dir f --epoch-blocks 20")
	said, err := dev.StdoutPipe()
	must(t, err)
	must(t, dev.Start())
	t.Cleanup(func() { dev.Process.Signal(os.Interrupt); dev.Wait() })
	for lines := bufio.NewScanner(said); lines.Scan() && !strings.HasPrefix(lines.Text(), "ready"); {
	}
	var histories []string
	for name, flags := range map[string]string{"mixed": "--rate 50 --seed 1", "counter": "--period-ms 500 --seed 2"} {
		trace, err := harborline(dir, "workload "+name+" --seconds 3 --brokers 4 "+flags).Output()
		must(t, err)
		must(t, os.WriteFile(filepath.Join(dir, "trace"), trace, 0o600))
		must(t, harborline(dir, "bench --dir f --trace trace --history "+name).Run())
		histories = append(histories, filepath.Join(dir, name))
	}
	gateways, err := honestGateways(filepath.Join(dir, "f"))
	must(t, err)
	attempts, err := readHistories(histories)
	must(t, err)
	return gateways, attempts
}

func TestARealFederationPassesAndPlantedFaultsDoNot(t *testing.T) {
	gateways, attempts := record(t)
	_, err := checkOrder(attempts, contended(attempts))
	must(t, err)
	_, err = checkLog(gateways, attempts)
	must(t, err)
	fails := func(fault, words string, err error) {
		if err == nil || !strings.Contains(err.Error(), words) {
			t.Errorf("%s was not caught: %v", fault, err)
		}
	}

	// The commit that took some counter to 2, and its key.
	var second int
	var counter string
	for i, a := range attempts {
		for key, value := range a.Writes {
			if a.Outcome == "committed" && strings.Contains(key, "/counters-s2/") && *value == "2" {
				second, counter = i, key
			}
		}
	}
	wrong := "-1"
	for fault, plant := range map[string]func(a *attempt) []attempt{
		"two winners of one race":        func(a *attempt) []attempt { return []attempt{*a} },
		"a lost commit":                  func(a *attempt) []attempt { a.Outcome = "conflict"; return nil },
		"a value that was never written": func(a *attempt) []attempt { a.Reads = map[string]*string{counter: &wrong}; return nil },
		"a commit before its cause":      func(a *attempt) []attempt { a.Start, a.End, a.ReadHeight = 1, 2, nil; return nil },
	} {
		planted := append([]attempt{}, attempts...)
		planted = append(planted, plant(&planted[second])...)
		_, err := checkOrder(planted, []string{counter})
		fails(fault, "Illegal", err)
	}

	other := hash(strings.Repeat("ab", 32))
	for fault, plant := range map[string]func(*block, *proofs){
		"a changed header":         func(_ *block, p *proofs) { p.Leaf += "00" },
		"a wrong inclusion proof":  func(_ *block, p *proofs) { p.Inclusion = append(p.Inclusion, other) },
		"no proof of consistency":  func(_ *block, p *proofs) { p.Consistency = nil },
		"an old root of some fork": func(b *block, _ *proofs) { b.Root = other },
	} {
		liar := func(path string, answer any) error {
			err := gateways[0](path, answer)
			if p, ok := answer.(*proofs); ok {
				plant(&block{}, p)
			} else if path == "/v1/blocks/5" {
				plant(answer.(*block), &proofs{})
			}
			return err
		}
		_, err := checkLog([]gateway{liar}, nil)
		fails(fault, "invalid transparency proof", err)
	}
	_, err = checkLog(gateways, []attempt{{Height: 5, Root: string(other)}})
	fails("a receipt of some fork", "another root", err)
}
