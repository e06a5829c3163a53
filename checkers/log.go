// Every block must be in the log under the newest root, and every earlier root must be a prefix of that log.
// Roots and proofs are asked of different peers.

package main

import (
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"

	"golang.org/x/mod/sumdb/tlog"
)

// A gateway gets a path from one peer, and decodes the answer.
type gateway func(path string, answer any) error

type hash string

type block struct {
	Height int64
	Root   hash
}

type proofs struct {
	Leaf                   string
	Inclusion, Consistency []hash
}

func (text hash) decode() (decoded tlog.Hash) {
	bytes, _ := hex.DecodeString(string(text))
	copy(decoded[:], bytes)
	return decoded
}

func decode(path []hash) (decoded []tlog.Hash) {
	for _, each := range path {
		decoded = append(decoded, each.decode())
	}
	return decoded
}

func honestGateways(federation string) (gateways []gateway, err error) {
	var peers []struct {
		HTTP, Token string
		Liar        bool
	}
	list, err := os.ReadFile(filepath.Join(federation, "peers.json"))
	if err == nil {
		err = json.Unmarshal(list, &peers)
	}
	for _, peer := range peers {
		if !peer.Liar {
			gateways = append(gateways, connect(peer.HTTP, peer.Token))
		}
	}
	return gateways, err
}

func connect(address, token string) gateway {
	return func(path string, answer any) error {
		request, err := http.NewRequest("GET", address+path, nil)
		if err != nil {
			return err
		}
		request.Header.Set("Authorization", "Bearer "+token)
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		if response.StatusCode != http.StatusOK {
			words, _ := io.ReadAll(response.Body)
			return fmt.Errorf("%s%s: %s: %s", address, path, response.Status, words)
		}
		return json.NewDecoder(response.Body).Decode(answer)
	}
}

// Returns how many blocks it checked.
func checkLog(gateways []gateway, attempts []attempt) (int, error) {
	var tip block
	if err := gateways[0]("/v1/status", &tip); err != nil {
		return 0, err
	}
	for _, a := range attempts {
		if a.Root != "" && a.Height > tip.Height {
			tip = block{a.Height, hash(a.Root)}
		}
	}
	var roots []hash
	for height := int64(0); height <= tip.Height; height++ {
		var old block
		var got proofs
		turn := int(height) % len(gateways)
		err := gateways[turn](fmt.Sprintf("/v1/blocks/%d", height), &old)
		if err == nil {
			err = gateways[(turn+1)%len(gateways)](fmt.Sprintf("/v1/proofs/%d?under=%d", height, tip.Height), &got)
		}
		leaf, _ := hex.DecodeString(got.Leaf)
		if err == nil {
			err = tlog.CheckRecord(decode(got.Inclusion), tip.Height+1, tip.Root.decode(), height, tlog.RecordHash(leaf))
		}
		if err == nil {
			err = tlog.CheckTree(decode(got.Consistency), tip.Height+1, tip.Root.decode(), height+1, old.Root.decode())
		}
		if err != nil {
			return 0, fmt.Errorf("tlog: block %d under %d: %w", height, tip.Height, err)
		}
		roots = append(roots, old.Root)
	}
	for _, a := range attempts {
		if a.Root != "" && hash(a.Root) != roots[a.Height] {
			return 0, fmt.Errorf("tlog: a receipt has another root for block %d", a.Height)
		}
	}
	return len(roots), nil
}
