package main

import (
	"context"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"ferrowmere.coop/tallyline/app/local"
	"ferrowmere.coop/tallyline/internal/ledger"
	"ferrowmere.coop/tallyline/internal/node/membership"
	"ferrowmere.coop/tallyline/internal/node/replica"
	"ferrowmere.coop/tallyline/internal/store"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

// An ager writes a past for a committee that has never run, into its first node's store.
type ager struct {
	*local.Committee
	traders  *traders
	replica  *replica.Replica
	verifier protocol.Verifier
	now      protocol.Time
	last     *ledger.Applied
	unproved int // bytes since the last certificate
}

// blockEvery makes 430,000 blocks a day.
const blockEvery = 200 * time.Millisecond

// found makes a committee whose ledger has at least so many blocks, and returns its roster. Every device has paid.
// Unless it has none, each block has one sync of one payment, but for the last stretch: see nearACheckpoint.
func found(dir string, blocks uint64) (*local.Committee, *protocol.Roster, *traders) {
	return foundWith(dir, "old", blocks, func(a *ager) {
		a.trade(len(a.traders.logs), 2000, sales(1, 1))
		if blocks > 0 {
			a.trade(int(blocks), 1, sales(1, 1))
			a.nearACheckpoint()
		}
	})
}

// foundWith is found for any past. It makes a ledger of each kind and size only once, if there is a folder to keep it in.
func foundWith(dir, kind string, blocks uint64, past func(*ager)) (*local.Committee, *protocol.Roster, *traders) {
	if *ledgers == "" {
		age(dir, blocks, past)
	} else {
		kept := filepath.Join(*ledgers, fmt.Sprintf("%s-%d-blocks-%d-accounts-%d-nodes", kind, blocks, *accounts, *nodes))
		if _, err := os.Stat(filepath.Join(kept, logsFile)); err != nil {
			age(kept, blocks, past)
		}
		clone(kept, dir)
	}
	c := fixture.Must(local.Open(dir, *binary))
	for _, n := range c.Nodes[1:] {
		clone(c.Nodes[0].StoreDir(), n.StoreDir())
	}
	return c, fixture.Must(membership.LoadRoster(c.Nodes[0].Home)), loadTraders(dir, c.Roster.Ledger)
}

// age gives every device a grant, and then has past add about so many blocks.
func age(dir string, blocks uint64, past func(*ager)) {
	a := &ager{now: protocol.TimeOf(time.Now().Add(-time.Duration(blocks)*blockEvery - 24*time.Hour))}
	a.Committee = fixture.Must(local.Create(local.Spec{Dir: dir, Binary: *binary, Port: *port, Nodes: *nodes, Amend: func(c *protocol.Charter) { c.Founded = a.now }}))
	a.traders = &traders{ledger: a.Roster.Ledger, logs: make([]deviceLog, len(keys)**accounts)}
	a.verifier = fixture.Must(a.Roster.Verifiers(a.Roster.Secrets(a.Nodes[0].BoxSecret()))(0)).ForArchive()
	quiet := slog.New(slog.DiscardHandler)
	a.replica = replica.New(a.Roster.Charter, fixture.Must(store.Open(a.Nodes[0].StoreDir(), store.Options{Log: quiet})), 0, quiet)
	check(a.replica.Load(context.Background(), store.Source{Charter: a.Roster.Charter}))

	a.openAccounts()
	a.trade(len(a.traders.logs), 2000, sales(0, 0))
	past(a)
	// A handover lets consensus begin at this height.
	a.order(protocol.Action{Kind: protocol.ChangeCommittee, Committee: &protocol.Committee{Epoch: 1, Bylaws: a.Roster.Charter.Bylaws, Nodes: a.Roster.Charter.Nodes}})
	roster := fixture.Must(a.Roster.Follow(*a.last.Handover(*a.certify())))
	check(a.replica.Close())
	for _, n := range a.Nodes {
		check(membership.SaveHandovers(n.Home, roster))
	}
	a.traders.save(dir)
	a.Close()
}

func (a *ager) openAccounts() {
	var devices []protocol.Enrolment
	for i, name := range []string{"phone", "tablet", "spare"} {
		devices = append(devices, protocol.Enrolment{Key: protocol.PublicKeyOf(keys[i]), Name: name})
	}
	for first := 0; first < *accounts; first += protocol.MaxOpenings {
		action := protocol.Action{Kind: protocol.OpenAccounts}
		for i := first; i < min(*accounts, first+protocol.MaxOpenings); i++ {
			name := fmt.Sprint("Member Name", i+1)
			action.Openings = append(action.Openings, protocol.Opening{Name: name, Limit: 1e8, Recovery: protocol.PublicKey(protocol.HashOf([]byte(name))), Devices: devices})
		}
		a.order(action)
	}
}

// nearACheckpoint trades as the load will, until nine tenths of the way from one checkpoint to the next. A node must
// fetch the blocks since its snapshot, so that is near its worst case, and the same for a ledger of any age.
func (a *ager) nearACheckpoint() {
	const perBlock, step = 4, 1000
	seen := []uint64{a.replica.Height()} // and then the checkpoints above that
	for len(seen) < 3 || a.replica.Height() < seen[2]+(seen[2]-seen[1])*9/10 {
		a.trade(step, perBlock, sales(1, 12))
		seen = slices.Compact(append(seen, slices.Max(append(fixture.Must(a.replica.Store.Checkpoints()), seen[0]))))
	}
}

func (a *ager) order(action protocol.Action) {
	order := protocol.NewOrder(action, a.now.Add(protocol.PeriodOf(10*time.Minute)))
	a.replica.Look(func(l *ledger.Ledger) { order.Seen = l.Point() })
	order.Sign(a.Roster.Ledger, a.Steward)
	a.apply(10*time.Millisecond, fixture.Must(a.verifier.Verify(protocol.Command{Order: order}.Encode(a.Roster.Ledger))))
}

// trade adds syncs, which it makes on every core.
func (a *ager) trade(syncs, perBlock int, draw basket) {
	for cores := runtime.GOMAXPROCS(0); syncs > 0; {
		batch := make([]*protocol.Verified, min(syncs, len(a.traders.logs), 20_000))
		first := a.traders.take(len(batch))
		var makers sync.WaitGroup
		for core := range cores {
			makers.Go(func() {
				for i := core; i < len(batch); i += cores {
					batch[i] = fixture.Must(a.verifier.Verify(a.traders.sync(first+i, a.now, draw, false)))
				}
			})
		}
		makers.Wait()
		for block := range slices.Chunk(batch, perBlock) {
			a.apply(blockEvery/time.Duration(perBlock), block...)
		}
		syncs -= len(batch)
	}
}

func (a *ager) apply(after time.Duration, commands ...*protocol.Verified) {
	a.now = a.now.Add(protocol.PeriodOf(after))
	a.last = fixture.Must(a.replica.Apply(a.replica.Height()+1, a.now, commands))
	for i, command := range commands {
		check(a.last.Results[i].Code.Err())
		a.unproved += len(command.Raw)
	}
	if a.last.Outcome.Height%256 == 0 || a.unproved > 1<<20 { // as often as a node keeps one
		a.certify()
	}
}

func (a *ager) certify() *protocol.Certificate {
	c := &protocol.Certificate{Outcome: a.last.Outcome}
	for i, n := range a.Nodes[:a.Roster.Committee().Quorum()] {
		c.Votes = append(c.Votes, protocol.Vote{Node: i, Signature: c.Outcome.Sign(a.Roster.EpochID(0), n.Key)})
	}
	a.unproved = 0
	check(a.replica.Certify(c))
	return c
}

// clone copies a store. The files that a node never changes in place are only linked.
func clone(from, to string) {
	check(fs.WalkDir(os.DirFS(from), ".", func(name string, entry fs.DirEntry, err error) error {
		source, target := filepath.Join(from, name), filepath.Join(to, name)
		switch {
		case err != nil:
			return err
		case entry.IsDir():
			return os.MkdirAll(target, 0o700)
		case slices.Contains([]string{".blocks", ".certificates", ".state", ".sst", ".key"}, filepath.Ext(name)):
			return os.Link(source, target)
		}
		return vfs.Copy(vfs.Default, source, target)
	}))
}
