// Package node is one of the committee's machines: it wires the stages into a line.
//
// sync.go is that line, from a device's request to its confirmation, and is the
// place to start. comeback.go is how a node gets ready to be part of it.
package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"ferrowmere.coop/tallyline/internal/api"
	"ferrowmere.coop/tallyline/internal/consensus"
	"ferrowmere.coop/tallyline/internal/ledger"
	"ferrowmere.coop/tallyline/internal/node/catchup"
	"ferrowmere.coop/tallyline/internal/node/home"
	"ferrowmere.coop/tallyline/internal/node/recovery"
	"ferrowmere.coop/tallyline/internal/peer"
	"ferrowmere.coop/tallyline/internal/platform/disk"
	"ferrowmere.coop/tallyline/internal/store"
	"ferrowmere.coop/tallyline/protocol"
)

// Config is what a node needs.
type Config struct {
	Home *home.Home
	Log  *slog.Logger
	// CheckpointWork is the least number of commands between checkpoints; 0 means the default.
	CheckpointWork int
	Parts          Parts
}

// Parts replaces pieces of a node, for tests that need one to misbehave or its
// disk to fail. tallyline-node leaves it empty.
type Parts struct {
	// Service wraps what the API serves.
	Service func(*Node) api.Service
	// Intercept sees each message to a peer; see peer.Config.
	Intercept func(to peer.ID, topic peer.Topic, message []byte) ([]byte, time.Duration)
	// Opened is given each link to a peer; see peer.Config.
	Opened func(link *peer.Link, topic peer.Topic, inbound bool)
	// EagerNews says when to give peers news that they are not yet waiting for.
	EagerNews func() bool
	// Network carries the links to peers.
	Network peer.Network
	// Engine replaces pieces of the ordering engine.
	Engine consensus.Parts
	// Disk is the store's file system.
	Disk disk.FS
}

// A Node is one of the committee's machines, running. It is an api.Service.
type Node struct {
	home           *home.Home
	key            protocol.PublicKey
	parts          Parts
	checkpointWork int
	log            *slog.Logger
	waiting        rate.Sometimes // keeps a long wait from filling the log
	metrics        *metrics
	started        time.Time
	stalled        atomic.Bool // no certificate has come for too long
	lies           lieRecord

	mesh      *peer.Mesh
	peers     *catchup.Peers
	server    *catchup.Server
	store     *store.Store
	books     *books
	gate      *gate
	cosigners *cosigners
	recovery  *recovery.Recovery

	roster    atomic.Pointer[protocol.Roster]
	following chan struct{}        // one goroutine at a time changes the roster
	verifier  protocol.Verifier    // set before the first term
	term      atomic.Pointer[term] // nil between terms

	nomination  nomination
	hasCaughtUp atomic.Bool // at some time since it started
}

// Run runs a node until ctx ends, and then returns nil. An error means that the
// node cannot safely go on: its disk has failed, or it has diverged.
func Run(ctx context.Context, config Config) error {
	for {
		err := newNode(config).run(ctx)
		if ctx.Err() != nil && errors.Is(err, context.Canceled) {
			return nil
		}
		if !errors.Is(err, store.ErrIndexDamaged) && !errors.Is(err, recovery.ErrStartOver) {
			return err
		}
		config.Log.Warn("starting over from the archive", "reason", err)
	}
}

func newNode(config Config) *Node {
	n := &Node{
		home: config.Home, key: config.Home.PublicKey(), parts: config.Parts,
		log: config.Log, started: time.Now(), waiting: rate.Sometimes{Interval: 10 * time.Second},
		checkpointWork: cmp.Or(config.CheckpointWork, defaultCheckpointWork),
		following:      make(chan struct{}, 1), gate: newGate(), cosigners: newCosigners(),
		nomination: make(nomination, 1),
	}
	n.metrics = newMetrics(n)
	return n
}

func (n *Node) run(ctx context.Context) (err error) {
	roster, err := LoadRoster(n.home)
	if err != nil {
		return err
	}
	n.roster.Store(roster)
	// The store comes first: its lock keeps a second process out of the folder.
	if n.store, err = store.Open(n.home.StoreDir(), store.Options{Log: n.log, FS: n.parts.Disk}); err != nil {
		return err
	}
	checkpoints := &checkpointer{store: n.store, log: n.log, minWork: n.checkpointWork}
	n.books = newBooks(ledger.New(roster.Charter), n.store, checkpoints)
	defer func() {
		checkpoints.stop()
		if closeErr := n.store.Close(); closeErr != nil && errors.Is(err, context.Canceled) {
			err = closeErr
		}
		err = recovery.DropLeftovers(err, n.parts.Disk, n.home, n.Roster(), n.recoveryTip())
	}()
	if err := n.home.IfNew(func() error {
		return cmp.Or(consensus.Begin(n.home.EngineDir(), peer.ID(n.key), 0), n.store.MarkIntact())
	}); err != nil {
		return err
	}
	n.mesh, err = peer.Listen(peer.Config{Key: n.home.Key, Listen: n.home.Config.Listen.Peer, Network: n.parts.Network, Intercept: n.parts.Intercept, Opened: n.parts.Opened})
	if err != nil {
		return listenError(err)
	}
	defer n.mesh.Close()
	n.peers = catchup.NewPeers(n.mesh, n.onLie("catch_up"))
	if n.recovery, err = recovery.Open(n.recoveryHost()); err != nil {
		return err
	}
	n.server = catchup.Serve(n.mesh, n.store, n.Roster, n.parts.EagerNews)
	n.mesh.Serve(TopicClearance, n.answerClearance)
	n.mesh.Serve(TopicProbe, n.answerProbe)
	n.linkPeers()
	return n.work(ctx)
}

// work runs the node's parts side by side, until the first of them ends.
func (n *Node) work(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	n.serveCosigning(ctx)
	group.Go(func() error { return n.serve(ctx) })
	group.Go(func() error { return n.takePart(ctx) })
	group.Go(func() error { return n.recovery.WatchForOrder(ctx) })
	group.Go(func() error { return n.recovery.Spread(ctx) })
	group.Go(func() error { return n.monitor(ctx) })
	group.Go(func() error {
		n.store.Scrub(ctx, n.fetchBlock)
		return ctx.Err()
	})
	group.Go(func() error {
		select {
		case <-n.store.Failed():
			return fmt.Errorf("the node's disk has failed: %w", n.store.Err())
		case <-ctx.Done():
			return ctx.Err()
		}
	})
	return group.Wait()
}

// serving returns the present term if the node may answer clients, or else why not.
func (n *Node) serving() (*term, error) {
	if err := n.recovery.RolledBack(); err != nil {
		return nil, err
	}
	if t := n.term.Load(); t != nil && t.books.certified() >= t.floor {
		return t, nil
	}
	if n.retired() {
		return nil, errRetired
	}
	if n.recovery.Underway() {
		return nil, errRecovering
	}
	return nil, errCatchingUp
}
