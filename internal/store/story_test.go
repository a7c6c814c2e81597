package store

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/ledger"
	"ferrowmere.coop/tallyline/internal/platform/disk"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

const (
	folder   = "/node/store"
	members  = 3
	top      = 24
	handover = 10
)

// A story is what a real ledger made of some trade and a change of committee.
type story struct {
	*fixture.Coop
	handovers []protocol.Confirmation
	chapters  []chapter // from height 1
	spends    uint64
	pace      time.Duration // of its blocks, if that is over a millisecond
}

type chapter struct {
	*ledger.Applied
	certificate protocol.Certificate
	state       *ledger.Snapshot
}

var theStory = sync.OnceValue(func() *story { return newStory(3, "") })

func newStory(runLength uint64, ref string) *story {
	return newStoryEvery(time.Millisecond, runLength, ref)
}

func newStoryEvery(pace time.Duration, runLength uint64, ref string) *story {
	s, rng := &story{Coop: fixture.New("store", 4), pace: pace}, rand.New(rand.NewPCG(1, 1))
	l, expires := ledger.New(s.Charter), fixture.Founded.Add(fixture.Lifetime)
	open := protocol.Action{Kind: protocol.OpenAccounts}
	var logs []*fixture.Log
	for i := range members {
		name := fmt.Sprint("member ", i)
		logs = append(logs, &fixture.Log{Coop: s.Coop, Device: protocol.DeviceID(i + 1), Key: fixture.Key(name)})
		open.Openings = append(open.Openings, protocol.Opening{
			Name: name, Limit: 1e6, Recovery: fixture.Public(name + "'s paper"), Devices: []protocol.Enrolment{{Key: fixture.Public(name)}},
		})
	}
	s.apply(l, s.Order(open, expires))
	for height := uint64(2); height <= top; height++ {
		log := logs[height%members]
		first := log.Last() + 1
		for height > 1+members && log.Last() < first+runLength-1 {
			e := fixture.Spend(protocol.AccountID(1+rng.IntN(members+1)), protocol.Amount(1+rng.IntN(99)))
			e.Ref = ref
			log.Add(e)
			s.spends++
		}
		sync := log.Sync
		if height%2 == 0 {
			sync = log.PackedSync
		}
		commands := [][]byte{sync(first, log.Last(), protocol.Request{Number: height, Demand: protocol.Demand{Need: 1}})}
		if height == handover {
			expires = expires.Add(protocol.PeriodOf((handover * pace).Truncate(time.Hour)))
			commands = slices.Insert(commands, 0, s.Order(protocol.Action{Kind: protocol.ChangeCommittee, Committee: fixture.Committee(1, 4)}, expires))
		}
		s.apply(l, commands...)
	}
	return s
}

func (s *story) apply(l *ledger.Ledger, commands ...[]byte) {
	var verified []*protocol.Verified
	for _, raw := range commands {
		v, err := s.Verifier.Verify(raw)
		if err != nil {
			panic(err)
		}
		verified = append(verified, v)
	}
	applied := l.Apply(l.Height()+1, fixture.Founded.Add(protocol.PeriodOf(max(s.pace, time.Millisecond)*time.Duration(l.Height()))), verified)
	certificate := s.Certify(applied.Outcome, 3, s.handovers...)
	if applied.Committee != nil {
		s.handovers = append(s.handovers, *applied.Handover(certificate))
	}
	s.chapters = append(s.chapters, chapter{applied, certificate, l.Snapshot()})
}

func (s *story) fetch(_ context.Context, height uint64) ([][]byte, error) {
	return [][]byte{s.chapters[height-1].Block.Encode()}, nil
}

// start opens and recovers a store, as a node does. Volumes and generations are tiny, so that the
// story fills several.
func (s *story) start(fsys disk.FS) (*Store, error) {
	store, err := Open(folder, Options{FS: fsys, Log: slog.New(slog.DiscardHandler), VolumeSize: 1000, Generation: 10})
	if err != nil {
		return nil, err
	}
	l, err := store.Load(context.Background(), s.source())
	if err == nil {
		err = store.Reindex(context.Background(), s.source())
	}
	if err == nil && l.Height() > 0 && digestOf(l.Snapshot()) != digestOf(s.chapters[store.Height()-1].state) {
		panic(fmt.Sprint("loaded a wrong ledger at height ", l.Height()))
	}
	if err != nil {
		return nil, errors.Join(err, store.Close())
	}
	return store, nil
}

// tell takes a store on to a height, as a node does, and reports each height that Sync promises.
func (s *story) tell(store *Store, to uint64, promised func(uint64)) error {
	for _, c := range s.chapters[store.Height():to] {
		if err := store.Append(&c.Block, c.Postings); err != nil {
			return err
		}
		height, err := store.Sync()
		if err != nil {
			return err
		}
		promised(height)
		err = store.Certify(&c.certificate, c.Committee != nil)
		if err == nil && height%7 == 0 {
			err = store.SaveCheckpoint(height, func(w io.Writer) error { _, err := c.state.WriteTo(w); return err })
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// run starts a store, takes it to a height and closes it.
func (s *story) run(fsys disk.FS, to uint64, promised func(uint64)) error {
	store, err := s.start(fsys)
	if err != nil {
		return err
	}
	return errors.Join(s.tell(store, to, promised), store.Close())
}

func ignore(uint64) {}

// read reads every statement, and every run's command. It fails the test on a wrong answer, and
// returns any error.
func (s *story) read(t *testing.T, store *Store) error {
	t.Helper()
	for account := range protocol.AccountID(members + 1) {
		page, err := store.History.Statement(t.Context(), &protocol.Query{Height: top, Account: account})
		if err != nil {
			return err
		}
		if want := s.statement(account); !slices.Equal(page.Entries, want) {
			t.Fatalf("account %d:\ngot  %v\nwant %v", account, page.Entries, want)
		}
	}
	for _, c := range s.chapters {
		for _, p := range c.Postings {
			run, err := store.History.Run(t.Context(), top, protocol.SpendID{Device: p.Run.Device, Seq: p.Run.First})
			if err != nil {
				return err
			}
			command, err := store.Command(run)
			if err != nil {
				return err
			}
			if !slices.Equal(command, c.Block.Commands[len(c.Block.Commands)-1]) {
				t.Fatalf("the wrong command for the run at height %d", p.Height)
			}
		}
	}
	return nil
}

func (s *story) statement(account protocol.AccountID) (lines []protocol.Line) {
	for _, c := range s.chapters {
		for _, p := range c.Postings {
			for line := range p.Lines() {
				if p.Shows(&line, account) {
					lines = append(lines, line)
				}
			}
		}
	}
	return lines
}

// reopen checks that a store on a healthy disk has what was promised, and can finish the story.
func (s *story) reopen(t *testing.T, fsys disk.FS, promised uint64) {
	t.Helper()
	store, err := s.start(fsys)
	require.NoError(t, err)
	defer store.Close()
	if store.Height() < promised {
		t.Fatalf("%d blocks were durable, but %d came back", promised, store.Height())
	}
	require.NoError(t, s.tell(store, top, ignore))
	require.NoError(t, s.read(t, store))
}

func (s *story) audit(fsys disk.FS, folder string) (Findings, error) {
	return Audit(context.Background(), fsys, folder, s.Roster, s.Verifiers, Scope{})
}
