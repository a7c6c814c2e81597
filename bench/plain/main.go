// Command plain measures the usual design, in which each payment is signed and
// sequenced by CometBFT on its own, on seven processes of one machine.
//
//	go run . -rate 30000 -for 20s
//
// It is given every advantage. Each node signs its share of the load before the
// clock starts and feeds it straight to its mempool, so there is no TLS, no RPC
// and no link to a device. Signatures are checked once, in parallel batches.
// There is no history index, and clients get no proof.
package main

import (
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"io/fs"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"time"
)

const nodes = 7

var (
	rate   = flag.Int("rate", 30_000, "payments offered a second")
	length = flag.Duration("for", 20*time.Second, "how long they are offered")
	// -gossip lets any node propose a payment. It is off since it only slowed this rival: with 3 peers a payment took 128 to 131 µs
	// of CPU, against 37 to 41 in runs without (journal/first-measurements.md). Set it to compare with a mempool that gossips.
	gossip = flag.Int("gossip", 0, "peers that a mempool passes payments to; with 0, each node proposes its own")
	port   = flag.Int("port", 29100, "the first of seven ports")

	index = flag.Int("node", -1, "run as this node (internal)")
	dir   = flag.String("dir", "", "the nodes' folder (internal)")
	start = flag.Int64("start", 0, "when the load starts, in Unix milliseconds (internal)")
)

// A tally is what one node saw of the payments that it was given.
type tally struct {
	WaitsMS []float32 // of those committed, from when they fell due
	Last    float64   // seconds from the start to the last of them
	CPU     float64   // seconds, since the start
}

func main() {
	flag.Parse()
	if *index >= 0 {
		check(json.NewEncoder(os.Stdout).Encode(runNode()))
		return
	}
	var err error
	*dir, err = os.MkdirTemp("", "plain")
	check(err)
	defer os.RemoveAll(*dir)
	report(runCommittee())
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func offered() int { return int(float64(*rate)*length.Seconds()) / nodes * nodes }

func runCommittee() (tallies [nodes]tally) {
	signing := time.Duration(offered()) * 8 * time.Microsecond
	begin := time.Now().Add(6*time.Second + signing).UnixMilli()
	var commands [nodes]*exec.Cmd
	for i := range commands {
		c := exec.Command(os.Args[0], append(os.Args[1:], fmt.Sprint("-node=", i), "-dir="+*dir, fmt.Sprint("-start=", begin))...)
		c.Stdout, c.Stderr = new(bytes.Buffer), os.Stderr
		check(c.Start())
		commands[i] = c
	}
	for i, c := range commands {
		check(c.Wait())
		check(json.Unmarshal(c.Stdout.(*bytes.Buffer).Bytes(), &tallies[i]))
	}
	return tallies
}

func report(tallies [nodes]tally) {
	var all tally
	for _, t := range tallies {
		all.WaitsMS = append(all.WaitsMS, t.WaitsMS...)
		all.Last, all.CPU = max(all.Last, t.Last), all.CPU+t.CPU
	}
	slices.Sort(all.WaitsMS)
	percentile := func(p int) string {
		if i := offered() * p / 100; i < len(all.WaitsMS) {
			return fmt.Sprintf("%.0f ms", all.WaitsMS[i])
		}
		return "unfinished"
	}
	done := float64(len(all.WaitsMS))
	fmt.Printf("offered %d/s; committed %.0f of %d at %.0f/s; p50 %s, p99 %s; for each payment a node took %.1f us of CPU and %.0f bytes of disk\n",
		*rate, done, offered(), done/all.Last, percentile(50), percentile(99), 1e6*all.CPU/nodes/done, diskBytes()/nodes/done)
}

func diskBytes() (total float64) {
	check(filepath.WalkDir(*dir, func(_ string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		info, err := entry.Info()
		if err == nil {
			total += float64(info.Size())
		}
		return err
	}))
	return total
}
