// Package rig runs the committee under test on this machine, one real process
// a node, does a workload's faults to it, and measures what it uses.
package rig

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"ferrowmere.coop/tallyline/app/local"
	"ferrowmere.coop/tallyline/client/dial"
	"ferrowmere.coop/tallyline/lab/link"
	"ferrowmere.coop/tallyline/lab/report"
	"ferrowmere.coop/tallyline/lab/workload"
	"ferrowmere.coop/tallyline/protocol"
)

// A Spec describes a rig.
type Spec struct {
	Dir  string
	Plan *workload.Plan
	// NodeBinary is the path of tallyline-node. LiarCommand starts, in its
	// place, a node that will lie at some time; see ServeLiar.
	NodeBinary  string
	LiarCommand []string
	// AbuserCommand starts a process that calls ServeAbuser.
	AbuserCommand []string
	// NodeRTT is added to each round trip between nodes.
	// It and NodeMbits are off by default: see their flags in cmd/tallyline-lab, and journal/thin-links.md.
	NodeRTT time.Duration
	// FarNodes, if there are any, are the only nodes whose links have NodeRTT.
	FarNodes []int
	// NodeMbits, if not zero, caps what each node sends to the others.
	NodeMbits float64
	// NodeCores, if not zero, is each node's GOMAXPROCS.
	NodeCores uint
	// Proxy, if set, is the program to put in front of each node: see package proxy, and its flag in cmd/tallyline-lab.
	Proxy string
	Log   *slog.Logger
}

// A Rig is a running committee. Its nodes keep their numbers, even when replaced.
type Rig struct {
	*local.Committee
	spec      Spec
	faults    []workload.Fault
	seats     []*seat
	wires     []wire
	newcomers map[*workload.Fault][]occupant
	transport *dial.Transport
	open      context.Context // ends at Close
	shut      func()

	fronts            map[*local.Node]*front
	releaseProxyPorts func()

	carriedBefore int64 // by the wires, until time 0

	mu     sync.Mutex
	active []*workload.Fault

	changing sync.Mutex // one change of committee at a time
	epoch    uint32
}

// Start creates a committee and waits until all its nodes are ready. The caller must Close it.
func Start(ctx context.Context, spec Spec) (*Rig, error) {
	committee, err := local.Create(local.Spec{
		Dir: spec.Dir, Binary: spec.NodeBinary, Nodes: spec.Plan.Nodes, GrantLifetime: spec.Plan.Lifetime(),
		Amend: func(charter *protocol.Charter) {
			for i := range charter.Nodes {
				overTLS(&charter.Nodes[i])
			}
		},
	})
	if err != nil {
		return nil, err
	}
	r := &Rig{Committee: committee, spec: spec, faults: spec.Plan.Faults(), transport: dial.New(dial.Options{})}
	r.open, r.shut = context.WithCancel(context.Background())
	if err := r.start(ctx); err != nil {
		r.Close()
		return nil, err
	}
	return r, nil
}

// An occupant is a node that holds a seat, now or after a change of committee.
type occupant struct {
	seat int
	node *local.Node
	card protocol.Node
}

// A wire leads from a holder of one seat to a holder of another.
type wire struct {
	*link.Wire
	from, to int
}

func (r *Rig) start(ctx context.Context) error {
	var occupants []occupant
	for i, card := range r.Roster.Charter.Nodes {
		r.seats = append(r.seats, &seat{number: i, log: r.spec.Log, node: r.Nodes[i], card: card})
		occupants = append(occupants, occupant{i, r.Nodes[i], card})
	}
	newcomers, err := r.makeNewcomers()
	if err != nil {
		return err
	}
	if err := r.certify(); err != nil {
		return err
	}
	if r.spec.Proxy != "" {
		if err := r.startProxies(ctx); err != nil {
			return err
		}
	}
	r.castLiars()
	occupants = append(occupants, newcomers...)
	for _, o := range occupants {
		if r.spec.NodeCores > 0 {
			o.node.Env = append(o.node.Env, fmt.Sprint("GOMAXPROCS=", r.spec.NodeCores))
		}
	}
	if r.spec.NodeRTT > 0 || r.spec.NodeMbits > 0 || len(r.subjectTo(is(workload.Partition))) > 0 {
		if err := r.layWires(occupants); err != nil {
			return err
		}
	}
	if err := r.each(r.seats, (*seat).start); err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	for _, s := range r.seats {
		group.Go(func() error { return s.node.WaitReady(ctx) })
	}
	return group.Wait()
}

// layWires puts a proxy on the way from each node to each other.
func (r *Rig) layWires(occupants []occupant) error {
	uplinks := map[*local.Node]*link.Uplink{}
	for _, o := range occupants {
		uplinks[o.node] = link.NewUplink(r.spec.NodeMbits)
	}
	for _, from := range occupants {
		from.node.Config.Dial = map[string]string{}
		for _, to := range occupants {
			if from.node == to.node {
				continue
			}
			rtt := r.spec.NodeRTT
			if far := r.spec.FarNodes; len(far) > 0 && !slices.Contains(far, from.seat) && !slices.Contains(far, to.seat) {
				rtt = 0
			}
			proxy, err := link.NewWire(to.card.Peer, rtt, uplinks[from.node], uplinks[to.node])
			if err != nil {
				return err
			}
			r.wires = append(r.wires, wire{proxy, from.seat, to.seat})
			from.node.Config.Dial[to.card.Peer] = proxy.Address()
		}
		if err := from.node.SaveConfig(); err != nil {
			return err
		}
	}
	return nil
}

// Close ends the nodes and the proxies. The folder stays, and `tallyline-node up` can start it again.
func (r *Rig) Close() {
	r.shut()
	_ = r.each(r.seats, func(s *seat) error { s.stop((*local.Node).Kill); return nil })
	r.closeProxies()
	r.Committee.Close()
	r.transport.Close()
	for _, wire := range r.wires {
		wire.Close()
	}
	for _, node := range r.Nodes {
		if node.Config.Dial != nil {
			node.Config.Dial = nil
			_ = node.SaveConfig() // the run's verdict does not depend on it
		}
	}
}

// Honest lists the nodes now in the committee that never lie.
func (r *Rig) Honest() (nodes []protocol.Node) {
	for _, s := range r.honestSeats() {
		_, card := s.holder()
		nodes = append(nodes, card)
	}
	return nodes
}

func (r *Rig) honestSeats() []*seat {
	liars := r.subjectTo(workload.Action.IsLie)
	return slices.DeleteFunc(slices.Clone(r.seats), func(s *seat) bool { return slices.Contains(liars, s) })
}

// Spoilt counts the nodes that count against f for good: those that lie or lose what they had saved.
func (r *Rig) Spoilt() int {
	return len(r.subjectTo(func(a workload.Action) bool { return a.IsLie() || a.HarmsDisk() }))
}

// subjectTo lists the seats that meet a matching fault at any time.
func (r *Rig) subjectTo(matches func(workload.Action) bool) []*seat {
	return slices.DeleteFunc(slices.Clone(r.seats), func(s *seat) bool {
		return !slices.ContainsFunc(r.faults, func(f workload.Fault) bool { return hits(&f, s.number, matches) })
	})
}

func hits(f *workload.Fault, node int, matches func(workload.Action) bool) bool {
	return slices.Contains(f.Nodes, node) && slices.ContainsFunc(f.Do, matches)
}

func is(actions ...workload.Action) func(workload.Action) bool {
	return func(a workload.Action) bool { return slices.Contains(actions, a) }
}

// each does something to several seats at the same moment.
func (r *Rig) each(seats []*seat, do func(*seat) error) error {
	errs := make([]error, len(seats))
	var group sync.WaitGroup
	for i, s := range seats {
		group.Go(func() { errs[i] = do(s) })
	}
	group.Wait()
	return errors.Join(errs...)
}

// Prepare is called just before time 0. It copies the disks that will be put
// back later, and starts the measuring of what nodes use.
func (r *Rig) Prepare() error {
	if err := r.each(r.subjectTo(is(workload.OldDisk)), (*seat).keepDisk); err != nil {
		return err
	}
	r.carriedBefore = r.Carried()
	for _, f := range r.fronts {
		f.cpuBefore = f.CPU()
	}
	return r.each(r.seats, func(s *seat) error { s.resetUsage(); return nil })
}

// Carried is how many bytes have passed between nodes since Prepare, or 0 if they have no wires between them.
func (r *Rig) Carried() (bytes int64) {
	for _, wire := range r.wires {
		bytes += wire.Carried()
	}
	return bytes - r.carriedBefore
}

// Usage says what each node has used since Prepare.
func (r *Rig) Usage() (nodes []report.Node) {
	for _, s := range r.seats {
		used := s.usage()
		if node, _ := s.holder(); r.fronts[node] != nil {
			used.ProxyCPU = report.Round(r.fronts[node].CPU() - r.fronts[node].cpuBefore)
		}
		nodes = append(nodes, used)
	}
	return nodes
}

// Deaths describes each time that a node's process ended without being told to, or it panicked while serving a caller.
// A liar's counts too: one that has died is no test of the others.
func (r *Rig) Deaths() (deaths []string) {
	for _, s := range r.seats {
		s.mu.Lock()
		deaths = append(deaths, s.deaths...)
		if line := s.node.Panicked(); line != "" {
			deaths = append(deaths, fmt.Sprintf("node %d logged %s", s.number, line))
		}
		if f := r.fronts[s.node]; f != nil && f.Err() != nil {
			deaths = append(deaths, fmt.Sprintf("in front of node %d, %v", s.number, f.Err()))
		}
		s.mu.Unlock()
	}
	return deaths
}
