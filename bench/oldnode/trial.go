package main

import (
	"context"
	"crypto/ed25519"
	"encoding/json"
	"log"
	"math"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"time"

	"ferrowmere.coop/tallyline/app/local"
	"ferrowmere.coop/tallyline/internal/api"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/lab/link"
	"ferrowmere.coop/tallyline/protocol"
)

const (
	lapLasts = time.Minute
	// patience ends a case in which the node never gets there.
	patience = time.Hour
)

// A trial is a running committee under load. Its last node is on the thin line, and takes no syncs.
type trial struct {
	result
	node *local.Node
	load load
	dir  string

	roster  *protocol.Roster
	steward ed25519.PrivateKey
	traders *traders
}

// try founds and starts a committee, measures its usual waits, has strike bring about a fault and end it, and measures the
// waits until the node votes and afterwards.
func try(blocks uint64, roundTrip time.Duration, draw basket, strike func(*trial), then func(*trial, time.Time)) result {
	t := &trial{dir: fixture.Must(os.MkdirTemp("", "old-node-"))}
	if !*keep {
		defer os.RemoveAll(t.dir)
	}
	began := time.Now()
	c, roster, traders := found(filepath.Join(t.dir, "committee"), blocks)
	defer c.Close()
	t.roster, t.steward, t.traders = roster, c.Steward, traders
	debug.FreeOSMemory()
	others := c.Nodes[:len(c.Nodes)-1]
	t.node, t.Blocks = c.Nodes[len(others)], roster.HandoversSince(0)[0].Outcome.Height
	t.ArchiveBytes, t.IndexBytes = sizeOf(t.node, "archive/*"), sizeOf(t.node, "history/*")
	log.Printf("made %d blocks in %s, in %.0f s", t.Blocks, t.dir, time.Since(began).Seconds())
	up, down := link.NewUplink(*mbit), link.NewUplink(*mbit)
	for _, other := range others {
		defer lay(t.node, other, roundTrip, up, down).Close()
		defer lay(other, t.node, roundTrip, down, up).Close()
	}
	ctx, stop := context.WithTimeout(context.Background(), patience)
	defer stop()
	check(c.Start(ctx))
	var recent recentDevice
	if blocks > 0 {
		recent = t.pickRecentDevice(ctx, *away)
	}
	go t.load.run(ctx, traders, draw, roster, roster.Committee().Nodes[:len(others)])
	time.Sleep(5 * time.Second)
	t.load.lap()
	time.Sleep(lapLasts / 2)
	t.Usual, t.CommandsMbit = t.load.lap()

	log.Printf("usually %+v, with %.1f Mbit/s of commands", t.Usual, t.CommandsMbit)
	strike(t)
	t.load.lap()
	started := t.start()
	t.Votes = t.await(started, "votes", isReady)
	t.Meanwhile, _ = t.load.lap()
	lapEnds := time.After(lapLasts)
	if blocks > 0 {
		t.Serves = t.awaitWholeSync(ctx, started, recent)
		t.ServesAll = t.await(started, "has a grant's lifetime of history", api.Health.Serves)
	}
	<-lapEnds
	t.Afterwards, _ = t.load.lap()
	if then != nil && *whole {
		then(t, started)
	}
	return t.result
}

func empty(blocks uint64) result {
	return try(blocks, 0, sales(1, 12), func(t *trial) { check(t.node.Wipe()) }, (*trial).becomeWholeAndRestore)
}

func restartFarAway() result {
	notes := 500
	bulky := func() (entries []protocol.Entry) {
		for range notes {
			e := payment()
			e.Ref = word(protocol.MaxRefBytes)
			entries = append(entries, e)
		}
		return entries
	}
	sample := (&traders{logs: make([]deviceLog, 1)}).sync(0, protocol.TimeOf(time.Now()), bulky, true)
	notes = int(float64(notes) * *mbit * 1e6 / 8 / 2 / syncsPerSecond / float64(len(sample)))
	return try(0, 300*time.Millisecond, bulky, func(t *trial) {
		t.node.Kill()
		time.Sleep(10 * time.Second) // as systemd waits
	}, nil)
}

func (t *trial) becomeWholeAndRestore(started time.Time) {
	t.Whole = t.await(started, "is whole", api.Health.IsWhole)
	t.Indexed = t.await(started, "has its index", api.Health.HasAllHistory)

	backup := filepath.Join(t.dir, "backup")
	operate("backup", "--dir", t.node.Dir, "--to", backup)
	check(t.node.Wipe())
	began := time.Now()
	operate("restore", "--from", backup, "--dir", t.node.Dir)
	t.RestoreCopy, started = secondsSince(began), t.start()
	t.RestoredVotes = t.await(started, "votes, once restored", isReady)
	t.RestoredIndex = t.await(started, "has its index", api.Health.HasAllHistory)
}

func operate(args ...string) {
	command := exec.Command(*binary, args...)
	command.Stderr = os.Stderr
	check(command.Run())
}

// lay has one node call another over a wire.
func lay(from, to *local.Node, roundTrip time.Duration, out, back *link.Uplink) *link.Wire {
	wire := fixture.Must(link.NewWire(to.Config.Listen.Peer, roundTrip, out, back))
	if from.Config.Dial == nil {
		from.Config.Dial = map[string]string{}
	}
	from.Config.Dial[to.Config.Listen.Peer] = wire.Address()
	check(from.SaveConfig())
	return wire
}

func (t *trial) start() time.Time {
	check(t.node.Start())
	return time.Now()
}

func isReady(h api.Health) bool { return h.State == api.Ready }

// await returns the seconds from a start until the node's health says something.
func (t *trial) await(started time.Time, what string, holds func(api.Health) bool) float64 {
	for ; time.Since(started) < patience && t.node.PID() != 0; time.Sleep(100 * time.Millisecond) {
		var health api.Health
		if response, err := http.Get(t.node.AdminURL() + "/healthz"); err == nil {
			_ = json.NewDecoder(response.Body).Decode(&health) // It closes its port when it starts over.
			response.Body.Close()
		}
		if health.Snapshot != nil {
			t.SnapshotBytes, t.SnapshotAt = health.Snapshot.Size, health.Snapshot.Height
		}
		if holds(health) {
			log.Printf("the node %s after %.1f s", what, secondsSince(started))
			return secondsSince(started)
		}
	}
	panic("the node never " + what + "; run again with -keep, and read its log")
}

func secondsSince(t time.Time) float64 { return math.Round(10*time.Since(t).Seconds()) / 10 }

func sizeOf(n *local.Node, pattern string) (bytes int64) {
	for _, name := range fixture.Must(filepath.Glob(filepath.Join(n.StoreDir(), pattern))) {
		bytes += fixture.Must(os.Stat(name)).Size()
	}
	return bytes
}
