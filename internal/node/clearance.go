package node

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"ferrowmere.coop/tallyline/internal/ledger"
	"ferrowmere.coop/tallyline/internal/node/catchup"
	"ferrowmere.coop/tallyline/internal/peer"
	"ferrowmere.coop/tallyline/protocol"
)

// A handover cannot be taken back, so an order to change the committee counts only with the
// clearances of 2f+1 present nodes, each of which has just probed the new ones (probe.go). The
// node that is handed the order gathers them. Without them it is passed over like any rubbish,
// so a liar who orders it bare can neither carry it out nor use it up. Nodes clear it only for a
// few minutes after a steward has submitted it, so one that failed cannot be brought back by others.

// TopicClearance: an order; the peer's clearance of it, or else a code and the reason why not.
const TopicClearance peer.Topic = "clearance"

const (
	// clearanceLife keeps a liar from saving clearances until the new nodes have been switched off.
	// It is six heartbeats, since an idle ledger's time moves in steps.
	clearanceLife    = protocol.Period(3 * time.Minute / time.Millisecond)
	clearanceTimeout = probeTimeout + 5*time.Second // A client gives up on a call after 16 s.
)

// passes reports whether a verified command may go to the ledger, in a block of some time.
func (t *term) passes(command *protocol.Verified, now protocol.Time) bool {
	return command.Order.Passes(t.roster.Committee(), now)
}

// withClearances returns an admitted command as it must be ordered, or why it cannot be.
func (t *term) withClearances(ctx context.Context, command *protocol.Verified) (*protocol.Verified, error) {
	if !command.Order.Ends(t.roster.Committee()) {
		return command, nil
	}
	order := *command.Order
	order.Clearances = nil
	if _, err := t.checkChange(&order); err != nil {
		return nil, err
	}
	clearances, err := shared(ctx, t, "gather", &order, func(ctx context.Context) ([]protocol.Clearance, error) {
		return t.gatherClearances(ctx, &order)
	})
	if err != nil {
		return nil, err
	}
	cleared := order
	cleared.Clearances = clearances
	return t.verifier.Verify(protocol.Command{Order: &cleared}.Encode(t.roster.Ledger))
}

// shared does one piece of work on an order for all who ask meanwhile: anyone who has seen it can.
func shared[T any](ctx context.Context, t *term, what string, order *protocol.Order, work func(context.Context) (T, error)) (value T, err error) {
	id := order.ID(t.roster.Ledger)
	select {
	case result := <-t.clearing.DoChan(what+string(id[:]), func() (any, error) { return work(context.WithoutCancel(ctx)) }):
		return result.Val.(T), result.Err
	case <-ctx.Done():
		return value, ctx.Err()
	}
}

// checkChange refuses a change of committee whatever its nodes might say, or returns the ledger's time.
func (t *term) checkChange(order *protocol.Order) (now protocol.Time, err error) {
	var allowed bool
	t.books.look(func(l *ledger.Ledger) {
		now = l.Time()
		_, allowed = l.SignerOf(order)
	})
	now = max(now, t.roster.Charter.Founded) // before the first block
	switch {
	case !allowed:
		return now, protocol.NotAllowed.Err()
	case order.Expires < now:
		return now, protocol.OrderExpired.Err()
	case !order.Wanted(t.roster.Charter, now):
		return now, protocol.Errorf(protocol.NotAllowed, "a change of committee is tried only while a steward is submitting it; submit it again with a steward's key")
	}
	return now, order.Action.Committee.CheckAddresses()
}

// A verdict is one node's clearance, or its refusal, or neither if it has said nothing of use.
type verdict struct {
	clearance *protocol.Clearance
	refusal   error
	from      protocol.Node
}

// gatherClearances asks the committee until 2f+1 have cleared the order, or too few are left who might.
func (t *term) gatherClearances(ctx context.Context, order *protocol.Order) (clearances []protocol.Clearance, _ error) {
	ctx, cancel := context.WithTimeout(ctx, clearanceTimeout)
	defer cancel()
	present := t.roster.Committee()
	verdicts := make(chan verdict, len(present.Nodes))
	for _, node := range present.Nodes {
		go func() {
			v := t.askClearance(ctx, node.Key, order)
			v.from = node
			verdicts <- v
		}()
	}
	var refusals, reports []string
	var reason error // this node's own, or else one that an honest node gives
	for range present.Nodes {
		switch v := <-verdicts; {
		case v.clearance != nil:
			clearances = append(clearances, *v.clearance)
		case v.refusal != nil:
			refusals = append(refusals, v.refusal.Error())
			reports = append(reports, fmt.Sprintf("%s says %q", v.from.Name, v.refusal.Error()))
			alike := slices.DeleteFunc(slices.Clone(refusals), func(words string) bool { return words != v.refusal.Error() })
			if v.from.Key == t.key || len(alike) > present.F() {
				reason = cmp.Or(reason, v.refusal)
			}
		default:
			reports = append(reports, v.from.Name+" has not answered")
		}
		if len(clearances) == present.Quorum() {
			return clearances, nil
		} else if reason != nil && len(refusals) > present.F() {
			break
		}
	}
	slices.Sort(reports) // so that honest nodes use the same words
	return nil, cmp.Or(reason, protocol.Errorf(protocol.NotCleared, "the present committee carries on, because only %d of its nodes have cleared the change, and it takes %d: %s",
		len(clearances), present.Quorum(), strings.Join(reports, "; ")))
}

func (t *term) askClearance(ctx context.Context, key protocol.PublicKey, order *protocol.Order) verdict {
	if key == t.key {
		clearance, refusal := t.clear(ctx, order)
		return verdict{clearance: clearance, refusal: refusal}
	}
	reply, _ := t.mesh.Call(ctx, peer.ID(key), TopicClearance, protocol.Command{Order: order}.Encode(t.roster.Ledger))
	switch parts, _ := catchup.Unpack(reply); len(parts) {
	case 1:
		if k, err := protocol.DecodeClearance(parts[0]); err == nil && k.Key == key && k.Clears(t.roster.Ledger, order) && t.fresh(k) {
			return verdict{clearance: k}
		}
	case 2:
		if code := protocol.Code(parts[0]); code == protocol.NodeNotReady || code == protocol.NodeCatchingUp {
			return verdict{refusal: protocol.Errorf(code, "%.2000s", parts[1])}
		}
	}
	return verdict{}
}

// fresh reports whether a clearance will last until it is ordered. A liar's might be about to lapse.
func (t *term) fresh(k *protocol.Clearance) (fresh bool) {
	t.books.look(func(l *ledger.Ledger) {
		fresh = k.Until >= max(l.Time(), t.roster.Charter.Founded).Add(clearanceLife/2)
	})
	return fresh
}

// answerClearance serves TopicClearance.
func (n *Node) answerClearance(ctx context.Context, _ peer.ID, request []byte) ([]byte, error) {
	t, err := n.serving()
	if err != nil {
		return nil, err
	}
	command, err := t.verifyCommand(ctx, request)
	if err != nil || !command.Order.Ends(t.roster.Committee()) {
		return nil, cmp.Or(err, protocol.BadCommittee.Err())
	}
	clearance, refusal := t.clear(ctx, command.Order)
	if refusal != nil {
		return catchup.Pack([][]byte{[]byte(protocol.CodeOf(refusal)), []byte(refusal.Error())}), nil
	}
	return catchup.Pack([][]byte{clearance.Encode()}), nil
}

// clear lets the nodes that an order names fetch the archive, and signs if they are ready.
func (t *term) clear(ctx context.Context, order *protocol.Order) (*protocol.Clearance, error) {
	now, err := t.checkChange(order)
	if err != nil {
		return nil, err
	}
	return shared(ctx, t, "probe", order, func(ctx context.Context) (*protocol.Clearance, error) {
		for _, node := range order.Action.Committee.Nodes {
			t.mesh.Invite(peer.ID(node.Key), min(order.Expires.Std().Sub(now.Std()), protocol.MaxOrderLife.Std()))
		}
		if err := t.probeAll(ctx, order.Action.Committee); err != nil {
			t.log.Warn("not changing the committee", "why", err)
			return nil, err
		}
		return order.Clear(t.roster.Ledger, t.home.Key, now.Add(clearanceLife)), nil
	})
}
