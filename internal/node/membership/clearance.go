package membership

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/singleflight"

	"ferrowmere.coop/tallyline/internal/ledger"
	"ferrowmere.coop/tallyline/internal/node/catchup"
	"ferrowmere.coop/tallyline/internal/node/home"
	"ferrowmere.coop/tallyline/internal/node/replica"
	"ferrowmere.coop/tallyline/internal/peer"
	"ferrowmere.coop/tallyline/internal/platform/throttle"
	"ferrowmere.coop/tallyline/protocol"
)

// A handover cannot be taken back, so an order to change the committee counts only with the
// clearances of 2f+1 present nodes, each of which has just probed the new ones (probe.go). The
// node that is handed the order gathers them. An order without them is left out of its block,
// so a Byzantine node that proposes the bare order can neither carry it out nor use it up. Nodes clear
// an order only for a few minutes after a steward has submitted it, so nobody else can retry one that failed.

// TopicClearance asks a peer to clear an order. The reply is its clearance, or else a code and a reason.
const TopicClearance peer.Topic = "clearance"

const (
	// clearanceLife keeps a liar from saving clearances until the new nodes have been switched off.
	// It is six heartbeats, since an idle ledger's time moves in steps.
	clearanceLife    = protocol.Period(3 * time.Minute / time.Millisecond)
	clearanceTimeout = probeTimeout + 5*time.Second // A client gives up on its first calls after 16 s.
)

// A Clearer gives and gathers clearances, as a member of one committee.
type Clearer struct {
	roster   *protocol.Roster
	verifier protocol.Verifier
	prober   *Prober
	replica  *replica.Replica
	mesh     *peer.Mesh
	home     *home.Home
	log      *slog.Logger

	underway singleflight.Group
}

// NewClearer clears orders for the roster's newest committee.
func NewClearer(p *Prober, roster *protocol.Roster, verifier protocol.Verifier) *Clearer {
	return &Clearer{roster: roster, verifier: verifier, prober: p, replica: p.replica, mesh: p.mesh, home: p.members.home, log: p.members.log}
}

// WithClearances returns an admitted command as it must go to consensus, or why it may not.
func (c *Clearer) WithClearances(ctx context.Context, command *protocol.Verified) (*protocol.Verified, error) {
	if command.Order != nil && command.Order.Action.Kind == protocol.Recover {
		return nil, protocol.Errorf(protocol.NotAllowed, "only a frozen node takes an order to recover")
	} else if !command.Order.Ends(c.roster.Committee()) {
		return command, nil
	}
	order := *command.Order
	order.Clearances = nil
	if _, err := c.checkChange(&order); err != nil {
		return nil, err
	}
	clearances, err := shared(ctx, c, "gather", &order, func(ctx context.Context) ([]protocol.Clearance, error) {
		present := c.roster.Committee()
		return gatherClearances(ctx, present, c.home.PublicKey(), c.prober.tripFor(present, order.Action.Committee), func(ctx context.Context, node protocol.Node) (verdict, bool) {
			return c.askClearance(ctx, node, &order)
		})
	})
	if err != nil {
		return nil, err
	}
	cleared := order
	cleared.Clearances = clearances
	return c.verifier.Verify(protocol.Command{Order: &cleared}.Encode(c.roster.Ledger))
}

// shared does one piece of work on an order for all who ask meanwhile, since anyone who has seen the order can ask.
func shared[T any](ctx context.Context, c *Clearer, what string, order *protocol.Order, work func(context.Context) (T, error)) (value T, err error) {
	id := order.ID(c.roster.Ledger)
	select {
	case result := <-c.underway.DoChan(what+string(id[:]), func() (any, error) { return work(context.WithoutCancel(ctx)) }):
		return result.Val.(T), result.Err
	case <-ctx.Done():
		return value, ctx.Err()
	}
}

// checkChange refuses a change of committee for the reasons that need no probe. It also returns the ledger's time.
func (c *Clearer) checkChange(order *protocol.Order) (now protocol.Time, err error) {
	var allowed bool
	c.replica.Look(func(l *ledger.Ledger) {
		now = l.Time()
		_, allowed = l.SignerOf(order)
	})
	now = max(now, c.roster.Charter.Founded) // before the first block
	switch {
	case !allowed:
		return now, protocol.NotAllowed.Err()
	case order.Expires < now:
		return now, protocol.OrderExpired.Err()
	case !order.Wanted(c.roster.Committee(), now):
		return now, protocol.Errorf(protocol.NotAllowed, "a change of committee is tried only while a steward is submitting it; submit it again with a steward's key")
	}
	next := order.Action.Committee
	return now, cmp.Or(c.roster.Committee().AllowNext(&next.Bylaws), next.CheckAddresses())
}

// A verdict is one node's clearance, or its refusal, or neither if it has said nothing of use.
type verdict struct {
	clearance *protocol.Clearance
	refusal   error
	from      protocol.Node
}

// gatherClearances asks the committee until 2f+1 have cleared the order, or too few are left who might. While it waits
// for some, who may be liars, it asks again any whose call has failed: that may be a node that is restarting.
func gatherClearances(ctx context.Context, present *protocol.Committee, self protocol.PublicKey, trip func() time.Duration,
	ask func(context.Context, protocol.Node) (v verdict, reached bool),
) (clearances []protocol.Clearance, _ error) {
	ctx, cancel := withTimeout(ctx, clearanceTimeout, trip)
	defer cancel()
	verdicts := make(chan verdict, 2*len(present.Nodes))
	for _, node := range present.Nodes {
		go func() {
			v, reached := ask(ctx, node)
			for verdicts <- v; !reached && throttle.Sleep(ctx, probeEvery) == nil; {
				if v, reached = ask(ctx, node); reached {
					verdicts <- v
				}
			}
		}()
	}
	var refusals []string
	var reason error                           // this node's own, or else one that an honest node gives
	reports := map[protocol.PublicKey]string{} // of each node that has been tried, and has not cleared it
	for len(clearances)+len(reports) < len(present.Nodes) {
		switch v := <-verdicts; {
		case v.clearance != nil:
			clearances = append(clearances, *v.clearance)
			delete(reports, v.from.Key)
		case v.refusal != nil:
			refusals = append(refusals, v.refusal.Error())
			reports[v.from.Key] = fmt.Sprintf("%s says %q", v.from.Name, v.refusal.Error())
			alike := slices.DeleteFunc(slices.Clone(refusals), func(words string) bool { return words != v.refusal.Error() })
			if v.from.Key == self || len(alike) > present.F() {
				reason = cmp.Or(reason, v.refusal)
			}
		default:
			reports[v.from.Key] = v.from.Name + " has not answered"
		}
		if len(clearances) == present.Quorum() {
			return clearances, nil
		} else if reason != nil && len(refusals) > present.F() {
			break
		}
	}
	sorted := slices.Sorted(maps.Values(reports)) // so that honest nodes use the same words
	return nil, cmp.Or(reason, protocol.Errorf(protocol.NotCleared, "the present committee carries on, because only %d of its nodes have cleared the change, and it takes %d: %s",
		len(clearances), present.Quorum(), strings.Join(sorted, "; ")))
}

func (c *Clearer) askClearance(ctx context.Context, node protocol.Node, order *protocol.Order) (v verdict, reached bool) {
	if v.from = node; node.Key == c.home.PublicKey() {
		v.clearance, v.refusal = c.clear(ctx, order)
		return v, true
	}
	reply, err := c.call(ctx, node, order)
	switch parts, _ := catchup.Unpack(reply); len(parts) {
	case 1:
		if k, err := protocol.DecodeClearance(parts[0]); err == nil && k.Key == node.Key && k.Clears(c.roster.Ledger, order) && c.fresh(k) {
			v.clearance = k
		}
	case 2:
		if code := protocol.Code(parts[0]); code == protocol.NodeNotReady || code == protocol.NodeCatchingUp {
			v.refusal = protocol.Errorf(code, "%.2000s", parts[1])
		}
	}
	return v, err == nil
}

// call shows an order to a present node. One that the order moves is called at its new address, where it must be for the order to pass.
func (c *Clearer) call(ctx context.Context, node protocol.Node, order *protocol.Order) ([]byte, error) {
	id, request, next := peer.ID(node.Key), protocol.Command{Order: order}.Encode(c.roster.Ledger), order.Action.Committee
	if i := next.Index(node.Key); i >= 0 && next.Nodes[i].Peer != node.Peer {
		return c.mesh.CallAt(ctx, id, c.prober.members.dialled(next.Nodes[i].Peer), TopicClearance, request)
	}
	return c.mesh.Call(ctx, id, TopicClearance, request)
}

// fresh reports whether a clearance will last until it is in a block. A liar's might be about to lapse.
func (c *Clearer) fresh(k *protocol.Clearance) (fresh bool) {
	c.replica.Look(func(l *ledger.Ledger) {
		fresh = k.Until >= max(l.Time(), c.roster.Charter.Founded).Add(clearanceLife/2)
	})
	return fresh
}

// Answer returns the reply to a peer that asks on TopicClearance about a verified command.
func (c *Clearer) Answer(ctx context.Context, command *protocol.Verified) ([]byte, error) {
	if !command.Order.Ends(c.roster.Committee()) {
		return nil, protocol.BadCommittee.Err()
	}
	clearance, refusal := c.clear(ctx, command.Order)
	if refusal != nil {
		return catchup.Pack([][]byte{[]byte(protocol.CodeOf(refusal)), []byte(refusal.Error())}), nil
	}
	return catchup.Pack([][]byte{clearance.Encode()}), nil
}

// longestStay is as long as a steward's command asks for.
const longestStay = protocol.Period(5 * time.Minute / time.Millisecond)

// stay is how long a wanted order's nodes are invited for. It has a bound, since now may be old, as after a pause.
func stay(order *protocol.Order, now protocol.Time) time.Duration {
	return min(protocol.Period(min(order.Expires, order.Submitted[0].Until)-now), longestStay).Std()
}

// clear lets the nodes that an order names fetch the archive while a steward is submitting it, and signs if they are ready.
func (c *Clearer) clear(ctx context.Context, order *protocol.Order) (*protocol.Clearance, error) {
	now, err := c.checkChange(order)
	if err != nil {
		return nil, err
	}
	return shared(ctx, c, "probe", order, func(ctx context.Context) (*protocol.Clearance, error) {
		c.prober.members.invite(order.Action.Committee, stay(order, now))
		if err := c.prober.probeAll(ctx, c.roster, order.Action.Committee); err != nil {
			c.log.Warn("not changing the committee", "why", err)
			return nil, err
		}
		return order.Clear(c.roster.Ledger, c.home.Key, now.Add(clearanceLife)), nil
	})
}
