package mirror

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"ferrowmere.coop/tallyline/internal/node/catchup"
	"ferrowmere.coop/tallyline/internal/node/membership"
	"ferrowmere.coop/tallyline/internal/node/metrics"
	"ferrowmere.coop/tallyline/internal/peer"
	"ferrowmere.coop/tallyline/internal/platform/throttle"
	"ferrowmere.coop/tallyline/protocol"
)

const askEvery, askPatience = time.Second, 10 * time.Second

// A Watcher is a node's side of its mirrors. The node measures their lag, since a mirror that is down cannot report it.
type Watcher struct {
	Mirrors map[protocol.PublicKey]string // their addresses
	Peers   *catchup.Peers
	Members *membership.Membership
	Metrics *metrics.Metrics
	// Certified is the node's own highest certified height.
	Certified func() uint64
	// Submit takes a certificate as evidence of a rollback, as it would from a device.
	Submit func(ctx context.Context, evidence []byte) ([]byte, error)

	heights sync.Map // of uint64, by peer.ID, for those that answered when last asked
}

// Heights is protocol.Frozen.Mirrors.
func (w *Watcher) Heights() map[string]*uint64 {
	heights := map[string]*uint64{}
	for key, address := range w.Mirrors {
		heights[address] = nil
		if height, ok := w.heights.Load(peer.ID(key)); ok {
			heights[address] = new(height.(uint64))
		}
	}
	return heights
}

// LetIn lets the mirrors fetch from the node, and the node call them.
func (w *Watcher) LetIn(mesh *peer.Mesh) {
	addresses := map[peer.ID]string{}
	for key, address := range w.Mirrors {
		addresses[peer.ID(key)] = address
	}
	mesh.SetMirrors(addresses, catchup.MirrorTopics...)
}

// Run watches them until ctx ends, or the node cannot save a handover.
func (w *Watcher) Run(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	for key, address := range w.Mirrors {
		behind := new(lag)
		w.Metrics.Factory().NewGaugeFunc(prometheus.GaugeOpts{
			Name: "mirror_lag_seconds", ConstLabels: prometheus.Labels{"mirror": address, "key": key.String()},
			Help: "How long this node has had a certified block that the mirror has not shown it.",
		}, func() float64 { return behind.at(time.Now()).Seconds() })
		group.Go(func() error { return w.watch(ctx, peer.ID(key), behind) })
	}
	return group.Wait()
}

func (w *Watcher) watch(ctx context.Context, id peer.ID, behind *lag) error {
	var last, weighed protocol.Outcome
	for range throttle.Every(ctx, askEvery) {
		behind.nodeHas(w.Certified(), time.Now())
		roster := w.Members.Roster()
		asking, cancel := context.WithTimeout(ctx, askPatience)
		news, err := w.Peers.NewsOf(asking, id, roster)
		cancel()
		if err != nil {
			w.heights.Delete(id)
			behind.mirrorHas(0) // What it showed may have been lost since, or be of a history that the committee has given up.
			continue
		}
		w.heights.Store(id, news.Height())
		if behind.mirrorHas(news.Height()); news.Certificate == nil {
			continue
		}
		if err := w.Members.Follow(news.Roster.HandoversSince(roster.Epoch())...); err != nil {
			return err
		}
		// A mirror that stands still may hold blocks that the nodes have lost.
		if outcome := news.Certificate.Outcome; outcome != last {
			last = outcome
		} else if outcome != weighed {
			if _, err := w.Submit(ctx, news.Certificate.Evidence(roster.Ledger)); protocol.CodeOf(err) != protocol.Unavailable {
				weighed = outcome
			}
		}
	}
	return ctx.Err()
}

// maxSightings bounds what is remembered of a mirror that is far behind. Its lag then errs on the high side.
const maxSightings = 1024

// A lag is when the node first had each height that the mirror still lacks, oldest first.
type lag struct {
	mu      sync.Mutex
	shown   uint64 // the height that the mirror showed when it was last asked
	lacking []sighting
}

type sighting struct {
	height uint64
	at     time.Time
}

func (l *lag) nodeHas(height uint64, now time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if n := len(l.lacking); n == maxSightings {
		l.lacking[n-1].height = height
	} else if height > l.shown && (n == 0 || l.lacking[n-1].height < height) {
		l.lacking = append(l.lacking, sighting{height, now})
	}
}

func (l *lag) mirrorHas(height uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.shown = height
	l.lacking = slices.DeleteFunc(l.lacking, func(s sighting) bool { return s.height <= height })
}

func (l *lag) at(now time.Time) time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.lacking) == 0 {
		return 0
	}
	return now.Sub(l.lacking[0].at)
}
