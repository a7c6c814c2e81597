package main

import (
	"context"
	"log"
	"math"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"strings"
	"sync"
	"time"

	"ferrowmere.coop/tallyline/app/local"
	"ferrowmere.coop/tallyline/client/dial"
	"ferrowmere.coop/tallyline/internal/api"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/lab/usage"
	"ferrowmere.coop/tallyline/protocol"
)

// A large trial is a running committee with a young ledger, in which every device has a grant and a third have paid.
// That ends it a little before a checkpoint, so one falls within a crowd.
type large struct {
	result
	*local.Committee
	ctx     context.Context
	dir     string
	roster  *protocol.Roster
	traders *traders
	// unindexed is a node that refuses updates.
	unindexed protocol.PublicKey
}

func tryLarge(run func(*large)) result {
	l := &large{dir: fixture.Must(os.MkdirTemp("", "old-node-"))}
	if !*keep {
		defer os.RemoveAll(l.dir)
	}
	l.Committee, l.roster, l.traders = foundWith(l.dir, "large", 0, func(a *ager) { a.trade(len(a.traders.logs)/3, 2000, sales(1, 1)) })
	defer l.Close()
	debug.FreeOSMemory()
	ctx, stop := context.WithTimeout(context.Background(), patience)
	defer stop()
	l.ctx = ctx
	check(l.Start(ctx))
	log.Printf("started in %s, with %d MiB a node", l.dir, usage.Of(l.Nodes[0].PID()).PeakRSS>>20)
	run(l)
	for _, n := range l.Nodes {
		l.PeakRSS = append(l.PeakRSS, usage.Of(n.PID()).PeakRSS>>20)
	}
	return l.result
}

// A reading is how long a steward's command took, and how long syncs waited just before it and during it.
type reading struct {
	Command   string  `json:"command"`
	Seconds   float64 `json:"seconds"`
	Usual     waits   `json:"usual_wait_ms"`
	Meanwhile waits   `json:"meanwhile_wait_ms"`
}

// readBeside has a steward run each command that walks all the accounts, under the usual load.
func (l *large) readBeside() {
	var syncs load
	go syncs.run(l.ctx, l.traders, sales(1, 12), l.roster, l.roster.Committee().Nodes)
	time.Sleep(lapLasts / 2)
	for line := range strings.SplitSeq(*commands, ",") {
		read := reading{Command: line}
		syncs.lap()
		time.Sleep(lapLasts / 6)
		read.Usual, _ = syncs.lap()
		program := fixture.Must(filepath.Abs(filepath.Join(filepath.Dir(*binary), "tallyline")))
		command, began := exec.Command(program, strings.Fields(line+" --charter charter.json --key steward.key")...), time.Now()
		command.Dir, command.Stderr = l.dir, os.Stderr
		log.Print("running ", line)
		check(command.Run())
		log.Print("it has ended")
		read.Seconds = secondsSince(began)
		time.Sleep(max(time.Second, lapLasts/6-time.Since(began))) // for the syncs that it held up, and the round of dues
		read.Meanwhile, _ = syncs.lap()
		l.Reads = append(l.Reads, read)
		log.Printf("%+v", read)
	}
}

// crowd sends as many syncs for each member as the federation's outage does, with as many payments, as fast as the nodes take them.
// Each is followed by an update. Unlike real devices, these share their connections and settle no receipts.
func (l *large) crowd() {
	const underWay = 1000
	draw := func() []protocol.Entry {
		payments := 1 + int(499*math.Pow(rand.Float64(), 12))
		return sales(payments, payments)()
	}
	turns, began, nodes := make(chan int), time.Now(), l.roster.Committee().Nodes
	var senders sync.WaitGroup
	for sender := range underWay {
		senders.Go(func() {
			transport, node := dial.New(dial.Options{}), nodes[sender%len(nodes)]
			defer transport.Close()
			for turn := range turns {
				command := l.traders.sync(turn, protocol.TimeOf(time.Now()), draw, true)
				var confirmed *protocol.Confirmation
				l.insist(func() error {
					reply, err := transport.Submit(l.ctx, node, command, l.roster.Epoch())
					if err == nil {
						confirmed, err = protocol.DecodeConfirmation(reply.Confirmation)
					}
					return err
				})
				if check(confirmed.Result.Code.Err()); node.Key == l.unindexed {
					continue
				}
				at, standing := confirmed.Outcome, confirmed.Result.Standing
				q := protocol.Query{Kind: protocol.QueryUpdate, Height: at.Height, Time: at.Time, Node: node.Key, Account: standing.Account, Limit: 100, Newest: true}
				l.insist(func() error {
					_, err := transport.Read(l.ctx, node, protocol.SignQuery(l.roster.Ledger, keys[int(standing.Device-1)%len(keys)], q))
					return err
				})
			}
		})
	}
	for range *accounts * 23 / 100 {
		turns <- l.traders.take(1)
	}
	close(turns)
	senders.Wait()
	l.Crowd = secondsSince(began)
}

// crowdWhileIndexing lets the crowd in once the ledger with which one node indexes its archive has all its rows.
func (l *large) crowdWhileIndexing() {
	first := trial{node: l.Nodes[0]}
	first.node.Kill()
	check(os.RemoveAll(filepath.Join(first.node.StoreDir(), "history")))
	started := first.start()
	l.unindexed = first.node.PublicKey()
	first.await(started, "has indexed the openings", func(h api.Health) bool { return isReady(h) && h.Indexed > uint64(*accounts/protocol.MaxOpenings) })
	var crowd sync.WaitGroup
	crowd.Go(l.crowd)
	l.Indexed = first.await(started, "has its index", api.Health.HasAllHistory)
	crowd.Wait()
}

// insist repeats a call that a busy node has turned away.
func (l *large) insist(call func() error) {
	for tries, err := 0, call(); err != nil; tries, err = tries+1, call() {
		if time.Sleep(time.Second); tries == 60 {
			check(err)
		}
	}
}
