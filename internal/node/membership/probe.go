package membership

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"ferrowmere.coop/tallyline/internal/consensus"
	"ferrowmere.coop/tallyline/internal/node/catchup"
	"ferrowmere.coop/tallyline/internal/node/replica"
	"ferrowmere.coop/tallyline/internal/peer"
	"ferrowmere.coop/tallyline/internal/platform/codec"
	"ferrowmere.coop/tallyline/internal/platform/pin"
	"ferrowmere.coop/tallyline/internal/platform/throttle"
	"ferrowmere.coop/tallyline/protocol"
)

// TopicProbe asks whether a node is ready. The request is a question, and the reply is a fitness in one byte.
const TopicProbe peer.Topic = "probe"

const (
	// A node that is not fit is probed again for a while. A probe that has begun may take longer than that,
	// since it is three round trips on a link of its own. The others go on meanwhile, as it may be a liar's that never ends.
	probeEvery, probeFor = 250 * time.Millisecond, 4 * time.Second
	probeTimeout         = 10 * time.Second
	// usualTrip is the longest round trip that probeTimeout and clearanceTimeout allow for. To ask for a clearance takes six.
	usualTrip = 2 * time.Second
	// probeSlack is how many blocks short of the present committee a node may be.
	probeSlack = 4 * catchup.NewsEvery
)

// A Prober checks whether other nodes are ready to join a committee, and answers their checks of this one.
type Prober struct {
	members *Membership
	replica *replica.Replica
	mesh    *peer.Mesh
	// peersOnly is for a simulated network, which carries no calls to the devices' port.
	peersOnly bool
	anyRules  bool // a lie, for tests
	hasVoted  func() bool

	nomination  chan struct{} // wakes a node that has no seat
	hasCaughtUp atomic.Bool
}

// NewProber starts answering probes. hasVoted says whether this node votes in the present committee, and is not called before SetCaughtUp.
func NewProber(members *Membership, mesh *peer.Mesh, hasVoted func() bool, peersOnly, anyRules bool) *Prober {
	p := &Prober{members: members, replica: members.replica, mesh: mesh, hasVoted: hasVoted, peersOnly: peersOnly, anyRules: anyRules, nomination: make(chan struct{}, 1)}
	mesh.Serve(TopicProbe, p.answerProbe)
	return p
}

// SetCaughtUp records whether the node's last attempt to catch up succeeded.
func (p *Prober) SetCaughtUp(caughtUp bool) { p.hasCaughtUp.Store(caughtUp) }

// HasCaughtUp returns that.
func (p *Prober) HasCaughtUp() bool { return p.hasCaughtUp.Load() }

// withTimeout is context.WithTimeout, but longer in proportion if the round trip to a quorum is over usualTrip.
// It judges that only when the time is up, since the calls that it limits have measured the network afresh by then.
func withTimeout(ctx context.Context, timeout time.Duration, trip func() time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		defer cancel()
		if throttle.Sleep(ctx, timeout) == nil {
			throttle.Sleep(ctx, time.Duration(float64(timeout)*float64(trip()-usualTrip)/float64(usualTrip)))
		}
	}()
	return ctx, cancel
}

// quorumTrip is the round trip to the slowest of the 2f nearest peers. While the honest ones are in reach, liars cannot
// make it longer than an honest one's, and so cannot put a refusal off until the steward has gone.
func (p *Prober) quorumTrip() time.Duration {
	present, trips := p.members.Roster().Committee(), []time.Duration{0} // the first is to this node
	for _, node := range present.Nodes {
		if trip := p.mesh.RoundTrip(peer.ID(node.Key)); trip > 0 {
			trips = append(trips, trip)
		}
	}
	slices.Sort(trips)
	return trips[min(len(trips), present.Quorum())-1]
}

// tripFor returns the round trip that a change's limits allow for: to a quorum, or to the furthest node without which the
// change cannot be made. Such a node can put a refusal off, but it could have made the change fail anyway.
func (p *Prober) tripFor(present, next *protocol.Committee) func() time.Duration {
	return func() time.Duration {
		trip := p.quorumTrip()
		for _, node := range next.Nodes {
			if !stays(present, node) || needsAll(present, next) {
				trip = max(trip, p.mesh.TripTo(p.members.dialled(node.Peer)))
			}
		}
		return trip
	}
}

// A question is what a node must be ready for.
type question struct {
	height uint64
	rules  int
	boxKey protocol.PublicKey // on its card
}

func (q *question) walk(c *codec.Codec) {
	codec.Number(c, &q.height)
	codec.Number(c, &q.rules)
	c.Fixed(q.boxKey[:])
}

// A fitness is what a probe finds of a node.
type fitness byte

const (
	unreachable fitness = iota
	fit
	behind
	lacksSecret
	lacksVoteRecord
	unreachableByDevices
	lacksRules
	deniedSecret // by the order itself. A node that says so is not believed, or it could block any change.
	sitsOut      // it is otherwise fit, but has a seat and does not vote yet
	lacksHistory // it has caught up, but its archive or its index is not whole yet
)

// suits reports whether a node is ready for the next committee. One that sits out may do so there too. The present
// committee bears that as one of its faults, but a smaller one might never make the blocks that end it.
func (f fitness) suits(present, next *protocol.Committee) bool {
	return f == fit || f == sitsOut && next.F() >= present.F()
}

// passes reports whether the node becomes fit by itself.
func (f fitness) passes() bool { return f == behind || f == sitsOut || f == lacksHistory }

// explain uses the same words on every node, so that a client can tell an honest refusal from a liar's.
func (f fitness) explain(node protocol.Node) string {
	switch f {
	case behind:
		return fmt.Sprintf("%q is still fetching the archive (if its log shows no progress, it cannot reach the present nodes)", node.Name)
	case lacksHistory:
		return fmt.Sprintf("%q is still fetching its history, and this change needs more whole archives than there are", node.Name)
	case sitsOut:
		return fmt.Sprintf("%q is not voting yet, and a smaller committee needs all its nodes", node.Name)
	case lacksSecret, deniedSecret:
		return fmt.Sprintf("%q cannot open the secret on its card, or lacks one (a present operator adds them with `tallyline-node vouch`)", node.Name)
	case lacksRules:
		return fmt.Sprintf("%q runs a build that does not support those rules (its operator must upgrade it)", node.Name)
	case lacksVoteRecord:
		return fmt.Sprintf("%q has lost its data folder, and could not vote at first (make it afresh with `tallyline-node init`)", node.Name)
	case unreachableByDevices:
		return fmt.Sprintf("%q does not answer devices at %s", node.Name, node.API)
	}
	return fmt.Sprintf("%q does not answer at %s (is it running, with this charter, and with seeds if the charter's nodes have gone?)", node.Name, node.Peer)
}

// probeAll says why a committee could not take over, or returns nil.
//
// A node that answers may still be Byzantine, so the change must add no fault of its own: every node
// that is new or has moved must be fit. Of the nodes that stay as they are, f may be missing; otherwise
// a Byzantine node could block its own removal by staying silent. If the committee shrinks, it
// tolerates fewer faults, so every node must be fit. So too for new rules, which stop each node that lacks them.
// A node that lacks history counts as one of those f, even if it is new, so 2f+1 archives are whole.
// And every node, even one that is missing, must have been given all the secrets.
func (p *Prober) probeAll(ctx context.Context, roster *protocol.Roster, next *protocol.Committee) error {
	present, height := roster.Committee(), p.replica.Certified()
	found := make([]fitness, len(next.Nodes))
	for _, node := range roster.LackingSecrets(next, p.members.home.BoxSecret()) {
		found[next.Index(node.Key)] = deniedSecret
	}
	return probeEach(ctx, present, next, found, p.tripFor(present, next), func(ctx context.Context, node protocol.Node) fitness {
		return p.probe(ctx, node, height, next.Rules, !stays(present, node))
	})
}

// probeEach adds to what has been found until the next committee could take over, or all have been tried for long enough.
func probeEach(ctx context.Context, present, next *protocol.Committee, found []fitness, trip func() time.Duration,
	probe func(context.Context, protocol.Node) fitness,
) error {
	ctx, cancel := withTimeout(ctx, probeTimeout, trip)
	defer cancel()
	lastTry := time.Now().Add(probeFor)
	var mu sync.Mutex
	var probes, awaited sync.WaitGroup
	for i, node := range next.Nodes {
		if found[i] == deniedSecret {
			continue
		}
		awaited.Add(1)
		probes.Go(func() {
			triedEnough := sync.OnceFunc(awaited.Done)
			defer triedEnough()
			for range throttle.Every(ctx, probeEvery) {
				f := probe(ctx, node)
				mu.Lock()
				if ctx.Err() == nil || found[i] == unreachable {
					found[i] = f
				}
				if judge(present, next, found) == nil {
					cancel()
				}
				if mu.Unlock(); f.suits(present, next) {
					return
				} else if time.Now().After(lastTry) {
					triedEnough()
				}
			}
		})
	}
	awaited.Wait()
	cancel()
	probes.Wait()
	return judge(present, next, found)
}

func stays(present *protocol.Committee, node protocol.Node) bool {
	i := present.Index(node.Key)
	return i >= 0 && present.Nodes[i].Peer == node.Peer && present.Nodes[i].API == node.API && present.Nodes[i].BoxKey == node.BoxKey
}

func needsAll(present, next *protocol.Committee) bool {
	return next.F() < present.F() || next.Rules > present.Rules
}

// judge applies the rule of probeAll to what has been found of each node.
func judge(present, next *protocol.Committee, found []fitness) error {
	var needed, spared []int
	for i, node := range next.Nodes {
		if found[i].suits(present, next) {
			continue
		} else if stays(present, node) && found[i] != deniedSecret || found[i] == lacksHistory {
			spared = append(spared, i)
		} else {
			needed = append(needed, i)
		}
	}
	if len(spared) > next.F() || needsAll(present, next) {
		needed = append(needed, spared...)
	}
	if len(needed) == 0 {
		return nil
	}
	code, reasons := protocol.NodeCatchingUp, []string{}
	for _, i := range needed {
		if reasons = append(reasons, found[i].explain(next.Nodes[i])); !found[i].passes() {
			code = protocol.NodeNotReady
		}
	}
	return protocol.Errorf(code, "the present committee carries on, because %s; submit the order again once that has changed", strings.Join(reasons, ", and "))
}

// CheckRunning says why a recovery must not end with a change of committee that was cleared some time ago, or
// returns nil. Every new node must answer, and all but f of the whole. While the ledger is stopped, none has caught up.
func (p *Prober) CheckRunning(ctx context.Context, next *protocol.Committee) error {
	present, found := p.members.Roster().Committee(), make([]fitness, len(next.Nodes))
	ctx, cancel := withTimeout(ctx, probeTimeout, p.tripFor(present, next))
	defer cancel()
	var probes sync.WaitGroup
	for i, node := range next.Nodes {
		probes.Go(func() { found[i] = p.probe(ctx, node, 0, next.Rules, !stays(present, node)) })
	}
	probes.Wait()
	reasons, lacksNew := []string{}, false
	for i, node := range next.Nodes {
		if found[i] != fit && !found[i].passes() {
			reasons, lacksNew = append(reasons, found[i].explain(node)), lacksNew || present.Index(node.Key) < 0
		}
	}
	if lacksNew || len(reasons) > next.F() {
		return fmt.Errorf("it hands over to nodes that are not running: %s", strings.Join(reasons, ", and "))
	}
	return nil
}

// probe asks a node how it is, at the addresses on its card.
func (p *Prober) probe(ctx context.Context, node protocol.Node, height uint64, rules int, isNew bool) fitness {
	q := question{height, rules, node.BoxKey}
	if node.Key == p.members.key {
		return p.fitness(q) // Its addresses are for the others to try.
	}
	answersDevices := make(chan bool, 1)
	go func() { answersDevices <- !isNew || p.peersOnly || p.reachesAPI(ctx, node) }()
	reply, err := p.mesh.CallAt(ctx, peer.ID(node.Key), p.members.dialled(node.Peer), TopicProbe, codec.Append(nil, q.walk))
	if err != nil || len(reply) != 1 || fitness(reply[0]) == deniedSecret {
		return unreachable
	}
	if f := fitness(reply[0]); f != fit && f != sitsOut && f != lacksHistory || <-answersDevices {
		return f
	}
	return unreachableByDevices
}

func (p *Prober) reachesAPI(ctx context.Context, node protocol.Node) bool {
	conn, err := (&tls.Dialer{Config: pin.Client(node.Key[:])}).DialContext(ctx, "tcp", p.members.dialled(node.API))
	if err == nil {
		conn.Close()
	}
	return err == nil
}

// answerProbe serves TopicProbe. A node with no seat takes it as the cue to fetch the archive.
func (p *Prober) answerProbe(_ context.Context, _ peer.ID, request []byte) ([]byte, error) {
	var q question
	if err := codec.Decode(request, q.walk); err != nil {
		return nil, err
	}
	return []byte{byte(p.fitness(q))}, nil
}

func (p *Prober) fitness(q question) fitness {
	inForce := p.members.Roster().Committee().Rules
	switch {
	case max(q.rules, inForce) > protocol.NewestRules && !p.anyRules:
		return lacksRules
	case q.boxKey != p.members.home.BoxSecret().Public():
		return lacksSecret
	case p.members.Seated():
	case !consensus.HasVoteRecord(p.members.home.EngineDir()):
		return lacksVoteRecord
	default:
		select {
		case p.nomination <- struct{}{}:
		default:
		}
	}
	if !p.hasCaughtUp.Load() || p.replica.Store.Height()+probeSlack < q.height {
		return behind
	} else if p.replica.Store.Lacking() > 0 || q.rules > inForce && p.replica.Store.Reindexing() {
		return lacksHistory
	} else if p.members.Seated() && !p.hasVoted() {
		return sitsOut
	}
	return fit
}

// StandBy waits for a handover or a probe, and reports whether it was probed.
func (p *Prober) StandBy(parent context.Context) (probed bool, err error) {
	ctx, cancel := context.WithCancel(parent)
	var waiting sync.WaitGroup
	waiting.Go(func() {
		select {
		case <-p.nomination:
			probed = true
			cancel()
		case <-ctx.Done():
		}
	})
	if _, err = p.members.Hear(ctx, p.members.Roster(), func(catchup.News) bool { return false }); errors.Is(err, context.Canceled) {
		err = nil
	}
	cancel()
	waiting.Wait()
	return probed, cmp.Or(err, parent.Err())
}
