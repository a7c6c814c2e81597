// Package mirror keeps a copy of the archive on a machine that has no seat in the committee.
//
// A mirror believes no node. It fetches as a node that is catching up does, and keeps only blocks that chain to a
// certificate. It does not replay them, so it needs little memory. It serves them to the committee's nodes, which
// watch how far it has got (watch.go), and fetch from it while they are frozen.
package mirror

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"ferrowmere.coop/tallyline/internal/node/catchup"
	"ferrowmere.coop/tallyline/internal/node/home"
	"ferrowmere.coop/tallyline/internal/node/membership"
	"ferrowmere.coop/tallyline/internal/peer"
	"ferrowmere.coop/tallyline/internal/platform/disk"
	"ferrowmere.coop/tallyline/internal/platform/throttle"
	"ferrowmere.coop/tallyline/internal/store"
	"ferrowmere.coop/tallyline/protocol"
)

const (
	// fetchEvery is the pause between two fetches, and retryEvery that after one which brought nothing.
	fetchEvery, retryEvery = 200 * time.Millisecond, time.Second
	// quietFor is longer than an idle committee goes without a block.
	quietFor = time.Minute
	// doubtAfter is how long the mirror waits for a higher certificate before it compares its handovers with the nodes'.
	doubtAfter = 40 * time.Second
)

// ErrOtherHistory stops a mirror whose blocks may be the only record of what was lost.
var ErrOtherHistory = protocol.Errorf(protocol.RolledBack, "the committee has gone on without blocks that this mirror holds, "+
	"so its folder is left as it is; keep that, tell the stewards, and follow into a new folder")

type mirror struct {
	home   *home.Home
	log    *slog.Logger
	store  *store.Mirror
	mesh   *peer.Mesh
	peers  *catchup.Peers
	server *catchup.Server

	news atomic.Pointer[catchup.News] // the best that any node has proved
	// kept has the handovers whose blocks are in the archive. Only those are saved and served, since a
	// handover that was lost verifies for ever.
	kept atomic.Pointer[protocol.Roster]
	// proved counts those whose certificates are known to be saved. It starts at 0, since a crash may have left any out.
	proved uint32
}

// Run follows the committee that a roster leads to, until ctx ends. An error means that the disk has failed, or the
// committee has another history or newer rules.
func Run(ctx context.Context, folder *home.Home, roster *protocol.Roster, listen string, log *slog.Logger) (err error) {
	m := &mirror{home: folder, log: log}
	if m.store, err = store.OpenMirror(folder.StoreDir(), store.Options{Log: log}); err != nil {
		return err
	}
	defer func() { err = cmp.Or(err, m.store.Close()) }()
	if m.mesh, err = peer.Listen(peer.Config{Key: folder.Key, Listen: listen}); err != nil {
		return protocol.Errorf(home.CannotListen, "%v; stop what holds the port, or give another --listen", err)
	}
	defer m.mesh.Close()
	lying := rate.Sometimes{Interval: time.Minute}
	m.peers = catchup.ForMirror(m.mesh, func(from peer.ID) {
		lying.Do(func() { log.Warn("a node has sent something false", "key", protocol.PublicKey(from).String()) })
	})
	m.kept.Store(m.held(ctx, roster))
	m.server = catchup.Serve(m.mesh, m.store.Store, m.kept.Load, nil)
	m.link(catchup.News{Roster: roster})
	log.Info("following the committee", "key", folder.PublicKey().String(), "listen", m.mesh.Address(), "height", m.store.Height())

	for {
		if err := m.work(ctx); ctx.Err() != nil {
			return nil
		} else if !errors.Is(err, catchup.ErrOffChain) {
			return err
		}
		// The archive and the news disagree. It is the news that is wrong if it has a handover that the committee has given up.
		rival := m.peers.Rival(ctx, m.news.Load().Roster, 0)
		if ctx.Err() != nil {
			return nil
		} else if rival == nil || rival.Epoch() <= m.kept.Load().Epoch() {
			return ErrOtherHistory
		}
		m.link(catchup.News{Roster: rival})
	}
}

// work does all of a mirror's jobs, until one of them fails or ctx ends.
func (m *mirror) work(ctx context.Context) error {
	group, running := errgroup.WithContext(ctx)
	group.Go(func() error { return m.listen(running) })
	group.Go(func() error { return m.follow(running) })
	group.Go(func() error { return m.keepOpenings(running) })
	group.Go(func() error {
		m.store.Scrub(running, m.fetchToMend)
		return nil
	})
	return group.Wait()
}

// held returns a roster up to the first handover whose block the archive lacks, or has another in place of.
func (m *mirror) held(ctx context.Context, roster *protocol.Roster) *protocol.Roster {
	roster = within(roster, m.store.Height())
	for _, handover := range roster.HandoversSince(0) {
		if hash, err := m.store.HashAt(ctx, roster.Ledger, handover.Outcome.Height); err == nil && hash != handover.Outcome.Hash(roster.Ledger) {
			return roster.Until(handover.Outcome.Epoch)
		}
	}
	return roster
}

// within returns a roster without the handovers above a height.
func within(roster *protocol.Roster, height uint64) *protocol.Roster {
	for _, handover := range roster.HandoversSince(0) {
		if handover.Outcome.Height > height {
			return roster.Until(handover.Outcome.Epoch)
		}
	}
	return roster
}

// link turns to the news's committee, and to the one before, which may alone have its own last blocks.
func (m *mirror) link(news catchup.News) {
	addresses := map[peer.ID]string{}
	for epoch := max(news.Roster.Epoch(), 1) - 1; epoch <= news.Roster.Epoch(); epoch++ {
		for _, node := range news.Roster.CommitteeOf(epoch).Nodes {
			addresses[peer.ID(node.Key)] = node.Peer
		}
	}
	m.mesh.SetPeers(addresses)
	m.news.Store(&news)
}

// listen keeps the news up to date, from one committee to the next.
func (m *mirror) listen(ctx context.Context) error {
	for ctx.Err() == nil {
		roster := m.news.Load().Roster
		if roster.Outdated() {
			_, err := roster.BlockVerifier(roster.Epoch())
			return err
		}
		news := m.hear(ctx, roster)
		if news.Roster.Epoch() == roster.Epoch() { // A handover that was lost verifies for ever, and no later news does.
			if rival := m.peers.Rival(ctx, roster, 0); rival != nil && rival.Epoch() <= m.kept.Load().Epoch() {
				return ErrOtherHistory
			} else if rival != nil {
				news = catchup.News{Roster: rival}
			}
		}
		m.link(news)
	}
	return ctx.Err()
}

// hear keeps the news up to date until there is a handover, or it has got no further for a while.
func (m *mirror) hear(ctx context.Context, roster *protocol.Roster) catchup.News {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	quiet, height := time.AfterFunc(doubtAfter, stop), uint64(0)
	defer quiet.Stop()
	return m.peers.Listen(ctx, roster, func(news catchup.News) bool {
		if m.news.Store(&news); news.Height() > height {
			height = news.Height()
			quiet.Reset(doubtAfter)
		}
		return false
	})
}

// follow fetches what the news promises, and warns if nothing comes.
func (m *mirror) follow(ctx context.Context) error {
	for grew, pause := time.Now(), time.Duration(0); throttle.Sleep(ctx, pause) == nil; {
		news, height := *m.news.Load(), m.store.Height()
		err := m.fetch(ctx, news)
		if err != nil && !errors.Is(err, catchup.ErrNoneHas) && !errors.Is(err, disk.ErrDamaged) { // Scrub mends that.
			return err
		}
		if pause = fetchEvery; m.store.Height() > height {
			grew = time.Now()
		} else if err != nil {
			pause = retryEvery
		}
		if time.Since(grew) > quietFor {
			grew = time.Now()
			m.log.Warn("no node has served a new block for a minute; check that they are running, and have this key under mirrors in config.json",
				"key", m.home.PublicKey().String(), "height", height)
		}
	}
	return ctx.Err()
}

// fetch adds as much as the nodes will serve.
func (m *mirror) fetch(ctx context.Context, news catchup.News) error {
	if err := m.keepHandovers(ctx, news.Roster); err != nil {
		return err
	}
	height, certified := m.store.Height(), catchup.News{Certificate: m.store.LatestCertificate()}
	if news.Height() <= certified.Height() || news.Height() < height {
		return nil
	}
	hash, err := m.store.HashAt(ctx, news.Roster.Ledger, height)
	if err != nil {
		return err
	} else if news.Height() == height && hash == news.Certificate.Outcome.Hash(news.Roster.Ledger) { // A crash came between the blocks and their certificate.
		defer m.server.Announce()
		return m.store.Prove(news.Certificate, false)
	}
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	err = m.peers.Fetch(ctx, news, catchup.Point{Height: height, Outcome: hash}, func(span *catchup.Span) {
		err := m.store.Add(span.Blocks, span.Certificate)
		if err == nil {
			err = m.keepHandovers(ctx, news.Roster)
		}
		if err != nil {
			fail(err)
		}
		m.server.Announce()
	})
	return cmp.Or(context.Cause(ctx), err)
}

// keepHandovers saves those whose blocks have come, with their certificates, without which nobody could replay the rest.
func (m *mirror) keepHandovers(ctx context.Context, roster *protocol.Roster) error {
	if roster = within(roster, m.store.Height()); roster.Epoch() <= m.proved {
		return nil
	}
	for _, handover := range roster.HandoversSince(m.proved) {
		if hash, err := m.store.HashAt(ctx, roster.Ledger, handover.Outcome.Height); err != nil {
			return err
		} else if hash != handover.Outcome.Hash(roster.Ledger) {
			return catchup.ErrOffChain
		}
		if err := m.store.Prove(&handover.Certificate, true); err != nil {
			return err
		}
	}
	if err := membership.SaveHandovers(m.home, roster); err != nil {
		return err
	}
	m.proved = roster.Epoch()
	m.kept.Store(roster)
	m.server.Announce()
	m.log.Info("the archive reaches a new committee", "epoch", roster.Epoch())
	return nil
}

func (m *mirror) fetchToMend(ctx context.Context, height uint64) ([][]byte, error) {
	return m.peers.Blocks(ctx, m.news.Load().Roster.Committee(), height)
}
