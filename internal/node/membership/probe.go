package membership

import (
	"cmp"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"ferrowmere.coop/tallyline/internal/consensus"
	"ferrowmere.coop/tallyline/internal/node/catchup"
	"ferrowmere.coop/tallyline/internal/node/replica"
	"ferrowmere.coop/tallyline/internal/peer"
	"ferrowmere.coop/tallyline/internal/platform/pin"
	"ferrowmere.coop/tallyline/internal/platform/throttle"
	"ferrowmere.coop/tallyline/protocol"
)

// TopicProbe asks whether a node is ready. The request is a height in 8 bytes, then the sealing
// secret on the node's card. The reply is its fitness, in one byte.
const TopicProbe peer.Topic = "probe"

const (
	// A node that is not fit is probed again for a while. A probe that has begun may take longer than that,
	// since it is three round trips on a link of its own.
	probeEvery, probeFor = 250 * time.Millisecond, 4 * time.Second
	probeTimeout         = 10 * time.Second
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

	nomination  nomination
	hasCaughtUp atomic.Bool
}

// NewProber starts answering probes.
func NewProber(members *Membership, mesh *peer.Mesh, peersOnly bool) *Prober {
	p := &Prober{members: members, replica: members.replica, mesh: mesh, peersOnly: peersOnly, nomination: make(nomination, 1)}
	mesh.Serve(TopicProbe, p.answerProbe)
	return p
}

// SetCaughtUp records whether the node's last attempt to catch up succeeded.
func (p *Prober) SetCaughtUp(caughtUp bool) { p.hasCaughtUp.Store(caughtUp) }

// A fitness is what a probe finds of a node.
type fitness byte

const (
	unreachable fitness = iota
	fit
	behind
	lacksSecret
	lacksVoteRecord
	unreachableByDevices
)

// explain uses the same words on every node, so that a client can tell an honest refusal from a liar's.
func (f fitness) explain(node protocol.Node) string {
	switch f {
	case behind:
		return fmt.Sprintf("%q is still fetching the archive (if its log shows no progress, it cannot reach the present nodes)", node.Name)
	case lacksSecret:
		return fmt.Sprintf("%q cannot open the secret on its card (a present operator adds it with `tallyline-node vouch`)", node.Name)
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
// tolerates fewer faults, so every node must be fit.
func (p *Prober) probeAll(ctx context.Context, present, next *protocol.Committee) error {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	height := p.replica.Certified()
	lastTry := time.Now().Add(probeFor)
	var mu sync.Mutex
	found := make([]fitness, len(next.Nodes))
	var probes sync.WaitGroup
	for i, node := range next.Nodes {
		probes.Go(func() {
			for range throttle.Every(ctx, probeEvery) {
				f := p.probe(ctx, node, height, !stays(present, node))
				mu.Lock()
				if ctx.Err() == nil || found[i] == unreachable {
					found[i] = f
				}
				if judge(present, next, found) == nil {
					cancel()
				}
				if mu.Unlock(); f == fit || time.Now().After(lastTry) {
					return
				}
			}
		})
	}
	probes.Wait()
	return judge(present, next, found)
}

func stays(present *protocol.Committee, node protocol.Node) bool {
	i := present.Index(node.Key)
	return i >= 0 && present.Nodes[i].Peer == node.Peer && present.Nodes[i].API == node.API
}

// judge applies the rule of probeAll to what has been found of each node.
func judge(present, next *protocol.Committee, found []fitness) error {
	var needed, spared []int
	for i, node := range next.Nodes {
		if found[i] == fit {
			continue
		} else if stays(present, node) {
			spared = append(spared, i)
		} else {
			needed = append(needed, i)
		}
	}
	if len(spared) > next.F() || next.F() < present.F() {
		needed = append(needed, spared...)
	}
	if len(needed) == 0 {
		return nil
	}
	code, reasons := protocol.NodeCatchingUp, []string{}
	for _, i := range needed {
		if reasons = append(reasons, found[i].explain(next.Nodes[i])); found[i] != behind {
			code = protocol.NodeNotReady
		}
	}
	return protocol.Errorf(code, "the present committee carries on, because %s; submit the order again once that has changed", strings.Join(reasons, ", and "))
}

// CheckRunning says why a recovery must not end with a change of committee that was cleared some time ago, or
// returns nil. Every new node must answer, and all but f of the whole. While the ledger is stopped, none has caught up.
func (p *Prober) CheckRunning(ctx context.Context, next *protocol.Committee) error {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	present, found := p.members.Roster().Committee(), make([]fitness, len(next.Nodes))
	var probes sync.WaitGroup
	for i, node := range next.Nodes {
		probes.Go(func() { found[i] = p.probe(ctx, node, 0, !stays(present, node)) })
	}
	probes.Wait()
	reasons, lacksNew := []string{}, false
	for i, node := range next.Nodes {
		if found[i] != fit && found[i] != behind {
			reasons, lacksNew = append(reasons, found[i].explain(node)), lacksNew || present.Index(node.Key) < 0
		}
	}
	if lacksNew || len(reasons) > next.F() {
		return fmt.Errorf("it hands over to nodes that are not running: %s", strings.Join(reasons, ", and "))
	}
	return nil
}

// probe asks a node how it is, at the addresses on its card.
func (p *Prober) probe(ctx context.Context, node protocol.Node, height uint64, isNew bool) fitness {
	request := append(binary.BigEndian.AppendUint64(nil, height), node.SealSecret...)
	if node.Key == p.members.key {
		return p.fitness(height, node.SealSecret) // Its addresses are for the others to try.
	}
	answersDevices := make(chan bool, 1)
	go func() { answersDevices <- !isNew || p.peersOnly || p.reachesAPI(ctx, node) }()
	reply, err := p.mesh.CallAt(ctx, peer.ID(node.Key), p.members.dialled(node.Peer), TopicProbe, request)
	if err != nil || len(reply) != 1 {
		return unreachable
	}
	if f := fitness(reply[0]); f != fit || <-answersDevices {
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
	if len(request) < 8 {
		return nil, errors.New("the probe is malformed")
	}
	return []byte{byte(p.fitness(binary.BigEndian.Uint64(request), request[8:]))}, nil
}

func (p *Prober) fitness(height uint64, sealSecret []byte) fitness {
	roster := p.members.Roster()
	seal, err := p.members.home.BoxSecret().Unwrap(sealSecret, roster.Charter.SealKey)
	if err != nil {
		return lacksSecret
	}
	if !p.members.Seated() {
		if !consensus.HasVoteRecord(p.members.home.EngineDir()) {
			return lacksVoteRecord
		}
		p.nomination.offer(seal)
	}
	if !p.hasCaughtUp.Load() || p.replica.Store.Height()+probeSlack < height {
		return behind
	}
	return fit
}

// A nomination wakes a node that has no seat, with the secret that it needs to replay blocks.
type nomination chan protocol.BoxSecret

func (c nomination) offer(seal protocol.BoxSecret) {
	select {
	case c <- seal:
	default:
	}
}

// StandBy waits for a handover, or for a probe, whose secret it returns.
func (p *Prober) StandBy(parent context.Context) (seal *protocol.BoxSecret, err error) {
	ctx, cancel := context.WithCancel(parent)
	var waiting sync.WaitGroup
	waiting.Go(func() {
		select {
		case offered := <-p.nomination:
			seal = &offered
			cancel()
		case <-ctx.Done():
		}
	})
	if _, err = p.members.Hear(ctx, p.members.Roster(), func(catchup.News) bool { return false }); errors.Is(err, context.Canceled) {
		err = nil
	}
	cancel()
	waiting.Wait()
	return seal, cmp.Or(err, parent.Err())
}
