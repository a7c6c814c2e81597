package console

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"sync"
	"time"

	"ferrowmere.coop/tallyline/protocol"
)

const (
	nodePatience = 2500 * time.Millisecond
	keptBeats    = 200
	// maxLag is how much older than the newest a node's certificate may be, before it counts as behind.
	maxLag = protocol.Period(30_000)
)

// A NodeState is how a node was found.
type NodeState string

// The states. A node tells only the first five of itself.
const (
	Ready       NodeState = "ready"
	CatchingUp  NodeState = "catching_up"
	NoQuorum    NodeState = "no_quorum"
	Recovering  NodeState = "recovering"
	RolledBack  NodeState = "rolled_back"
	Behind      NodeState = "behind"
	Unreachable NodeState = "unreachable"
	Untrue      NodeState = "untrue" // it sent a certificate that is none
)

// A Reading is one node at one moment. A certificate proves Height and Time;
// the rest is the node's own word.
type Reading struct {
	Name   string        `json:"name"`
	State  NodeState     `json:"state"`
	Height uint64        `json:"height"`
	Time   protocol.Time `json:"time"`
	Millis int64         `json:"millis"`
	Build  string        `json:"build"`
	Rules  int           `json:"rules"` // the newest version that it supports
	Syncs  uint64        `json:"-"`
}

// A Beat is all nodes at one moment.
type Beat struct {
	At    protocol.Time `json:"at"`
	Nodes []Reading     `json:"nodes"`
	// Syncs is how many a minute there were since the beat before; nil if too few nodes can tell.
	Syncs *float64 `json:"syncs"`
}

// Health is the committee, over the time that the page has been open.
type Health struct {
	Quorum int    `json:"quorum"`
	Beats  []Beat `json:"beats"`
}

type pulse struct {
	mu    sync.Mutex
	beats []Beat
}

// Health asks every node how it is, and returns that after the earlier answers.
func (c *Console) Health(ctx context.Context, _ None) (Health, error) {
	c.pulse.mu.Lock()
	defer c.pulse.mu.Unlock()
	beat, roster := Beat{At: protocol.TimeOf(c.now())}, c.client.Roster()
	committee := roster.Committee()
	beat.Nodes = make([]Reading, len(committee.Nodes))
	var asking sync.WaitGroup
	for i, node := range committee.Nodes {
		asking.Go(func() { beat.Nodes[i] = c.read(ctx, roster, node) })
	}
	asking.Wait()
	markBehind(beat.Nodes)

	beats := c.pulse.beats
	if len(beats) > 0 {
		beat.Syncs = syncRate(beats[len(beats)-1], beat, committee.Quorum())
	}
	c.pulse.beats = append(beats[max(0, len(beats)+1-keptBeats):], beat)
	return Health{committee.Quorum(), slices.Clone(c.pulse.beats)}, nil
}

func (c *Console) read(ctx context.Context, roster *protocol.Roster, node protocol.Node) Reading {
	ctx, cancel := context.WithTimeout(ctx, nodePatience)
	defer cancel()
	start := c.now()
	status, _ := c.transport.Status(ctx, node, roster.Epoch()) // a node that refuses still says how it is
	reading := Reading{Name: node.Name, State: Unreachable, Millis: c.now().Sub(start).Milliseconds()}
	var health struct {
		State NodeState
		Syncs uint64
		Build string
		Rules int
	}
	if json.Unmarshal([]byte(status.Health), &health) != nil {
		return reading
	}
	reading.State, reading.Syncs, reading.Build, reading.Rules = CatchingUp, health.Syncs, fmt.Sprintf("%.60s", health.Build), health.Rules
	if health.State == NoQuorum || health.State == Recovering || health.State == RolledBack {
		reading.State = health.State
	}
	if len(status.Handovers) > 0 {
		c.client.Recent(ctx) // follows them; if it cannot, the next beat tries again
	}
	if len(status.Certificate) == 0 {
		return reading
	}
	certificate, err := protocol.DecodeCertificate(status.Certificate)
	if err != nil || c.client.Roster().VerifyCertificate(certificate) != nil {
		reading.State = Untrue
		return reading
	}
	reading.Height, reading.Time = certificate.Outcome.Height, certificate.Outcome.Time
	if health.State == Ready {
		reading.State = Ready
	}
	return reading
}

func markBehind(nodes []Reading) {
	var newest protocol.Time
	for _, n := range nodes {
		newest = max(newest, n.Time)
	}
	for i, n := range nodes {
		if n.State == Ready && n.Time.Add(maxLag) < newest {
			nodes[i].State = Behind
		}
	}
}

// syncRate takes the median of at least 2f+1 nodes' counts, which f liars cannot
// move outside the honest ones.
func syncRate(before, after Beat, quorum int) *float64 {
	var counts []uint64
	for _, now := range after.Nodes {
		i := slices.IndexFunc(before.Nodes, func(n Reading) bool { return n.Name == now.Name })
		// A count that went down is that of a node which has restarted.
		if i >= 0 && now.State == Ready && before.Nodes[i].State == Ready && now.Syncs >= before.Nodes[i].Syncs {
			counts = append(counts, now.Syncs-before.Nodes[i].Syncs)
		}
	}
	if len(counts) < quorum || after.At <= before.At {
		return nil
	}
	slices.Sort(counts)
	return new(float64(counts[len(counts)/2]) / protocol.Period(after.At-before.At).Std().Minutes())
}
