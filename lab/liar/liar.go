// Package liar is a committee node that lies on demand: the real node, with the
// parts that sign, propose, answer and send swapped for ones that can cheat.
//
// It is honest until told otherwise, and can be told to stop. Liars collude:
// each holds its accomplices' keys, and all derive the same lie from one truth.
package liar

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"ferrowmere.coop/tallyline/internal/api"
	"ferrowmere.coop/tallyline/internal/consensus"
	"ferrowmere.coop/tallyline/internal/node"
	"ferrowmere.coop/tallyline/internal/node/home"
	"ferrowmere.coop/tallyline/lab/workload"
	"ferrowmere.coop/tallyline/protocol"
)

// A Liar is one node that can lie.
type Liar struct {
	home        *home.Home
	accomplices []*home.Home
	founding    *protocol.Roster
	log         *slog.Logger

	node  atomic.Pointer[node.Node] // nil until it has opened its ports
	lies  atomic.Pointer[[]string]
	turns atomic.Uint64

	mu     sync.Mutex
	counts map[string]uint64
	seen   [][]byte // a few real commands, to replay and to forge from
}

// New opens the folders of a liar and of its accomplices.
func New(dir string, accomplices []string, log *slog.Logger) (l *Liar, err error) {
	l = &Liar{log: log, counts: map[string]uint64{}}
	l.Set(nil)
	if l.home, err = home.Open(dir); err != nil {
		return nil, err
	}
	if l.founding, err = l.home.Roster(); err != nil {
		return nil, err
	}
	for _, dir := range accomplices {
		accomplice, err := home.Open(dir)
		if err != nil {
			return nil, err
		}
		l.accomplices = append(l.accomplices, accomplice)
	}
	return l, nil
}

// Run runs the node until ctx ends.
func (l *Liar) Run(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return l.keepTwin(ctx) })
	group.Go(func() error { return l.fetchGreedily(ctx) })
	group.Go(func() error {
		return node.Run(ctx, node.Config{Home: l.home, Log: l.log, Parts: node.Parts{
			Service: func(n *node.Node) api.Service {
				l.node.Store(n)
				return &service{Node: n, liar: l}
			},
			Intercept: l.intercept,
			EagerNews: func() bool { return l.tells(workload.LieJunk) },
			Engine:    consensus.Parts{Reckless: l.reckless, Propose: l.propose, VoteTime: l.voteTime, Flood: l.flood},
		}})
	})
	return group.Wait()
}

// Set says which lies to tell from now on, by their actions' names. With none, the node is honest.
func (l *Liar) Set(lies []string) {
	lies = slices.Clone(lies)
	l.lies.Store(&lies)
}

func (l *Liar) tells(lie workload.Action) bool { return slices.Contains(*l.lies.Load(), string(lie)) }

// Counts returns how many lies of each kind the node has sent.
func (l *Liar) Counts() map[string]uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return maps.Clone(l.counts)
}

func (l *Liar) count(kind string, n int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.counts[kind] += uint64(n)
}

// turn returns one of n choices, so that a liar goes through all of its tricks.
func (l *Liar) turn(n int) int {
	// Callers share the counter, so it is scrambled: their strides must not skip a choice.
	const golden = 0x9e3779b97f4a7c15
	return int((l.turns.Add(1) * golden >> 32) % uint64(n))
}

func (l *Liar) roster() *protocol.Roster {
	if n := l.node.Load(); n != nil {
		return n.Roster()
	}
	return l.founding
}

// gang is the liar and its accomplices.
func (l *Liar) gang() []*home.Home { return append(slices.Clip(l.accomplices), l.home) }

func (l *Liar) inGang(key protocol.PublicKey) bool {
	return slices.ContainsFunc(l.gang(), func(h *home.Home) bool { return h.PublicKey() == key })
}

// deceived reports whether a node is among the half of the honest ones that a
// split shows the other story.
func (l *Liar) deceived(key protocol.PublicKey) bool {
	honest := slices.DeleteFunc(slices.Clone(l.roster().Committee().Nodes), func(n protocol.Node) bool { return l.inGang(n.Key) })
	return slices.ContainsFunc(honest[(len(honest)+1)/2:], func(n protocol.Node) bool { return n.Key == key })
}
