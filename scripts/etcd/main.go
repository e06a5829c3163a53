// Offers a three-member etcd the work of a booking, open-loop: a read of a slot, and then a compare-and-set of
// the slot and a record. It prints one line for each rate, to set beside those of scripts/measure.
//
//	go build && taskset -c 0-11 ./etcd 5000 10000
package main

import (
	"context"
	"fmt"
	"log"
	"math/rand"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	etcd "go.etcd.io/etcd/client/v3"
)

const members, seconds, never = 3, 30, time.Hour

func url(base, member int) string { return fmt.Sprintf("http://127.0.0.1:%d", base+member) }

func start(dir string) (clients []*etcd.Client, stop func()) {
	var cluster []string
	var running []*exec.Cmd
	for member := range members {
		cluster = append(cluster, fmt.Sprintf("m%d=%s", member, url(4380, member)))
	}
	for member := range members {
		name, peer, client := fmt.Sprint("m", member), url(4380, member), url(4370, member)
		server := exec.Command("etcd", "--name", name, "--data-dir", dir+"/"+name,
			"--initial-cluster", strings.Join(cluster, ","),
			"--listen-peer-urls", peer, "--initial-advertise-peer-urls", peer,
			"--listen-client-urls", client, "--advertise-client-urls", client,
			"--quota-backend-bytes", "8000000000", "--snapshot-count", "10000000")
		server.Env = append(os.Environ(), "GOGC=400")
		must(server.Start())
		running = append(running, server)
		connection, err := etcd.New(etcd.Config{Endpoints: []string{client}})
		must(err)
		clients = append(clients, connection)
	}
	for _, client := range clients {
		_, err := client.Get(context.Background(), "ready")
		must(err)
	}
	return clients, func() {
		for _, server := range running {
			server.Process.Kill()
			server.Wait()
		}
	}
}

func book(client *etcd.Client, slot, record string) bool {
	patience, cancel := context.WithTimeout(context.Background(), 10*time.Second)
	defer cancel()
	if read, err := client.Get(patience, slot); err != nil || read.Count > 0 {
		return false
	}
	isFree := etcd.Compare(etcd.CreateRevision(slot), "=", 0)
	answer, err := client.Txn(patience).If(isFree).Then(etcd.OpPut(slot, record), etcd.OpPut(record, "yes")).Commit()
	return err == nil && answer.Succeeded
}

func offer(rate int) {
	dir, err := os.MkdirTemp("", "etcd")
	must(err)
	defer os.RemoveAll(dir)
	clients, stop := start(dir)
	defer stop()

	waits, began := make([]time.Duration, rate*seconds), time.Now()
	var all sync.WaitGroup
	for number := range waits {
		due := began.Add(time.Duration(number) * time.Second / time.Duration(rate))
		time.Sleep(time.Until(due))
		all.Go(func() {
			slot := fmt.Sprintf("dock/door%d/2027-01-04/%d", rand.Intn(8000), number)
			waits[number] = never
			if book(clients[number%members], slot, fmt.Sprintf("@b%d/loads/L%d/booking", rand.Intn(300), number)) {
				waits[number] = time.Since(due)
			}
		})
	}
	all.Wait()
	slices.Sort(waits)
	fmt.Printf("etcd rate %d p50_ms %d p99_ms %d\n", rate, waits[len(waits)/2].Milliseconds(), waits[len(waits)*99/100].Milliseconds())
}

func must(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func main() {
	for _, argument := range os.Args[1:] {
		rate, err := strconv.Atoi(argument)
		must(err)
		offer(rate)
	}
}
