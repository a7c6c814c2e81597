package steward

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/internal/platform/throttle"
	"ferrowmere.coop/tallyline/protocol"
)

// TooFewArchives is the refusal of a recovery that could not promise to keep every confirmation.
const TooFewArchives protocol.Code = "too_few_archives"

const (
	// askPatience is how long one node has to answer one question about a recovery.
	askPatience = 8 * time.Second
	askEvery    = 250 * time.Millisecond
	// settleFor is how long the nodes must stay level. A distant peer or a mirror may yet bring them more blocks.
	settleFor = time.Second
)

// Archives is what the nodes of the newest committee say of their archives. A liar can make a
// recovery wait, by what it says here, but cannot make one unsafe.
type Archives struct {
	Roster *protocol.Roster `json:"-"`
	Intact []string         `json:"intact"`
	Lost   []string         `json:"lost"` // wiped, or put back to an earlier state
	Silent []string         `json:"silent"`
	// Behind are those of Intact and Lost that do not know of the handover which began the roster's epoch.
	Behind []string `json:"behind,omitempty"`

	reports []report // of the nodes that were asked
}

// A report is the part of a node's health that bears on a recovery.
type report struct {
	Intact  bool
	Epoch   uint32
	Applied uint64
	Frozen  *protocol.Frozen

	place  int
	node   protocol.Node
	silent bool
}

// SurveyArchives asks every node once, but for those named, whether or not it is serving. It follows any handovers.
func SurveyArchives(ctx context.Context, transport client.Transport, roster *protocol.Roster, without ...string) Archives {
	a := Archives{Roster: roster, Intact: []string{}, Lost: []string{}, Silent: []string{}}
	for place, node := range roster.Committee().Nodes {
		if !slices.Contains(without, node.Name) {
			a.reports = append(a.reports, report{place: place, node: node})
		}
	}
	replies := askEach(ctx, a.reports, func(ctx context.Context, r report) client.Status {
		status, _ := transport.Status(ctx, r.node, roster.Epoch()) // A node that fails is silent.
		return status
	})
	for i, reply := range replies {
		if newer := follow(roster, reply.Handovers); newer.Epoch() > roster.Epoch() {
			return SurveyArchives(ctx, transport, newer, without...)
		}
		r := &a.reports[i]
		switch r.silent = json.Unmarshal([]byte(reply.Health), r) != nil; {
		case r.silent:
			a.Silent = append(a.Silent, r.node.Name)
			continue
		case r.Intact:
			a.Intact = append(a.Intact, r.node.Name)
		default:
			a.Lost = append(a.Lost, r.node.Name)
		}
		if r.Epoch < roster.Epoch() {
			a.Behind = append(a.Behind, r.node.Name)
		}
	}
	return a
}

// askEach puts one question to several nodes at once.
func askEach[N, A any](ctx context.Context, nodes []N, ask func(context.Context, N) A) []A {
	ctx, cancel := context.WithTimeout(ctx, askPatience)
	defer cancel()
	answers := make([]A, len(nodes))
	var asking sync.WaitGroup
	for i, node := range nodes {
		asking.Go(func() { answers[i] = ask(ctx, node) })
	}
	asking.Wait()
	return answers
}

// MayLackHandover reports whether the roster's last handover may be in no archive: an honest node
// lacks it, and those that say that they have it are so few that all could be lying.
func (a Archives) MayLackHandover() bool { return a.allButLiars(len(a.Behind)) }

// allButLiars reports whether so many of the nodes that answered include an honest one, and may include every honest one.
func (a Archives) allButLiars(count int) bool {
	f := a.Roster.Committee().F()
	return count > f && len(a.Intact)+len(a.Lost)-count <= f
}

// endBeforeHandover reports whether only liars may have reached the block of the last handover, whoever has heard of it.
func (a Archives) endBeforeHandover() bool {
	handovers, short := a.Roster.HandoversSince(0), 0
	for _, r := range a.reports {
		if !r.silent && len(handovers) > 0 && r.Applied < handovers[len(handovers)-1].Outcome.Height {
			short++
		}
	}
	return a.allButLiars(short)
}

func follow(roster *protocol.Roster, handovers [][]byte) *protocol.Roster {
	for _, raw := range handovers {
		handover, err := protocol.DecodeConfirmation(raw)
		if err != nil {
			break
		}
		newer, err := roster.Follow(*handover)
		if err != nil {
			break
		}
		roster = newer
	}
	return roster
}

// Terms are what the stewards choose about a recovery.
type Terms struct {
	// AcceptLoss goes on from whatever the archives still hold, intact or not.
	AcceptLoss bool
	// Without names the nodes that take no part.
	Without []string
	// WithoutMirrors goes on though a mirror may have more blocks than the nodes.
	WithoutMirrors bool
}

// PlanRecovery waits until the nodes are frozen and level, and returns the action that starts them afresh from there,
// with the roster whose epoch that ends. If ctx ends first, the error says what it was waiting for.
func PlanRecovery(ctx context.Context, transport client.Transport, roster *protocol.Roster, terms Terms) (protocol.Action, *protocol.Roster, error) {
	var level protocol.Base
	since, obstacle := time.Now(), error(protocol.Errorf(protocol.Unavailable, "the nodes were not level for long enough; try again, with a longer --timeout"))
	for first := true; ; first = false {
		a := SurveyArchives(ctx, transport, roster, terms.Without...)
		if roster = a.Roster; ctx.Err() != nil && !first {
			return protocol.Action{}, roster, obstacle
		}
		switch action, err := a.plan(terms); {
		case protocol.CodeOf(err) == protocol.Unavailable:
			level, obstacle = protocol.Base{}, err
			a.showHandover(ctx, transport)
		case err != nil || action.Plan.Base == level && time.Since(since) >= settleFor:
			return action, roster, err
		case action.Plan.Base != level:
			level, since = action.Plan.Base, time.Now()
		}
		throttle.Sleep(ctx, askEvery)
	}
}

// showHandover gives the last handover's certificate to the frozen nodes that have its block, and still wait for that.
func (a Archives) showHandover(ctx context.Context, transport client.Transport) {
	epoch := a.Roster.Epoch()
	outgoing := askEach(ctx, a.outgoing(), func(ctx context.Context, node protocol.Node) report { return askForReport(ctx, transport, node, epoch) })
	askEach(ctx, append(outgoing, a.reports...), func(ctx context.Context, r report) error {
		return r.giveHandover(ctx, transport, a.Roster) // The next survey shows whether it helped.
	})
}

// askForReport asks one node. If it fails, it is taken to be in epoch 0, and not frozen.
func askForReport(ctx context.Context, transport client.Transport, node protocol.Node, epoch uint32) report {
	r := report{node: node}
	status, _ := transport.Status(ctx, node, epoch)
	_ = json.Unmarshal([]byte(status.Health), &r)
	return r
}

// giveHandover gives a node the certificate of the roster's last handover, if it is frozen and waits for that.
func (r report) giveHandover(ctx context.Context, transport client.Transport, roster *protocol.Roster) (err error) {
	epoch := roster.Epoch()
	isLast := func(b protocol.Base) bool { return b.Outcome == roster.EpochID(epoch) }
	if r.Epoch < epoch && r.Frozen != nil && slices.ContainsFunc(r.Frozen.Bases, isLast) {
		_, err = transport.Submit(ctx, r.node, roster.HandoversSince(epoch - 1)[0].Evidence(roster.Ledger), epoch)
	}
	return err
}

// outgoing returns the nodes that left at the last handover, if they may alone have its block.
func (a Archives) outgoing() []protocol.Node {
	if !a.MayLackHandover() {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(a.Roster.CommitteeOf(a.Roster.Epoch()-1).Nodes), func(n protocol.Node) bool { return a.Roster.Committee().Index(n.Key) >= 0 })
}

// plan returns the action that goes on from a state which every node can reach, and so has all of their blocks.
// The error is Unavailable if waiting may help.
func (a Archives) plan(terms Terms) (action protocol.Action, err error) {
	committee := a.Roster.Committee()
	if len(a.reports)+len(terms.Without) != len(committee.Nodes) || len(terms.Without) > committee.F() {
		return action, protocol.Errorf(protocol.BadCommittee, "leave out at most %d nodes, each by its name in the committee", committee.F())
	}
	if !terms.AcceptLoss && len(a.reports)-len(a.Lost) < committee.Quorum() {
		return action, protocol.Errorf(TooFewArchives, "the archives of %s have been wiped or put back, and it takes %d intact ones to be sure of keeping every confirmation; "+
			"bring back a lost disk, or read what it may cost in the runbook and order `tallyline committee recover --accept-loss`", strings.Join(a.Lost, ", "), committee.Quorum())
	}
	base, err := a.commonBase(terms.AcceptLoss)
	if !terms.WithoutMirrors && terms.AcceptLoss {
		err = cmp.Or(a.checkMirrorsAnswer(), err)
	}
	if !terms.WithoutMirrors && err == nil {
		err = a.checkMirrorsAreLevel(base)
	}
	if err != nil {
		return action, err
	}
	action = protocol.Action{Kind: protocol.Recover, Committee: committee.Next(), Plan: &protocol.Plan{Base: base, Rank: 1}}
	for _, r := range a.reports {
		action.Plan.Tickets, action.Plan.Rank = append(action.Plan.Tickets, r.Frozen.Ticket), max(action.Plan.Rank, a.rankOf(r.Frozen.Promised)+1)
		if terms.AcceptLoss {
			action.Archives = append(action.Archives, r.place)
		}
	}
	return action, nil
}

// rankOf returns the rank of an encoded order, or 0 unless the stewards have signed it and a node could have endorsed it.
func (a Archives) rankOf(raw []byte) uint64 {
	command, err := protocol.DecodeCommand(a.Roster.Ledger, raw)
	if err != nil || command.Order == nil || command.Order.Action.Plan == nil || command.Order.Check(a.Roster.Ledger) != nil || !a.Roster.Committee().Authorize(command.Order) ||
		command.Order.Action.Plan.Rank > uint64(time.Now().Unix()) {
		return 0
	}
	return command.Order.Action.Plan.Rank
}

// commonBase returns the lowest state that every node can reach, which has nothing from a node that is left out. But a
// node may be left out only for its handover, and an accepted loss then keeps the blocks before that.
func (a Archives) commonBase(acceptLoss bool) (protocol.Base, error) {
	var obstacles, ends byReason
	for _, r := range a.reports {
		switch {
		case r.silent:
			obstacles.add(r.node, "no answer")
		case r.Epoch < a.Roster.Epoch():
			obstacles.add(r.node, fmt.Sprintf("the handover that began epoch %d is not known there", a.Roster.Epoch()))
		case r.Frozen == nil:
			obstacles.add(r.node, fmt.Sprintf("not frozen, which takes `tallyline-node freeze %d`", a.Roster.Epoch()))
		case len(r.Frozen.Bases) == 0:
			obstacles.add(r.node, "fetching blocks, or waiting for peers")
		default:
			ends.add(r.node, fmt.Sprintf("block %d (%.8s)", r.Frozen.Bases[0].Height, r.Frozen.Bases[0].Outcome))
		}
	}
	const advice = "Try again, or leave a node out with --without NAME"
	if a.MayLackHandover() {
		for _, node := range a.outgoing() {
			obstacles.add(node, fmt.Sprintf("left then and may have its block, so must be running, after `tallyline-node freeze %d`", a.Roster.Epoch()-1))
		}
		return protocol.Base{}, protocol.Errorf(protocol.Unavailable, `the nodes are not ready. %s. Read "If a handover is lost" in the runbook`, obstacles)
	} else if len(obstacles) > 0 && a.endBeforeHandover() {
		return protocol.Base{}, protocol.Errorf(protocol.Unavailable, "the nodes are not ready. %s. They have not reached the block that began epoch %d. "+
			`Try again while their heights rise; if those do not, read "If a handover is lost" in the runbook`, obstacles, a.Roster.Epoch())
	} else if len(obstacles) > 0 {
		return protocol.Base{}, protocol.Errorf(protocol.Unavailable, "the nodes are not ready. %s. "+advice, obstacles)
	}
	common := slices.DeleteFunc(slices.Clone(a.reports[0].Frozen.Bases), func(b protocol.Base) bool {
		return slices.ContainsFunc(a.reports, func(r report) bool { return !slices.Contains(r.Frozen.Bases, b) }) ||
			!slices.ContainsFunc(a.reports, func(r report) bool { return !slices.Contains(r.Frozen.Lacking, b) })
	})
	if len(common) == 0 {
		return protocol.Base{}, protocol.Errorf(protocol.Unavailable, "the nodes cannot all reach one block; their logs say why. They end at these. %s. "+advice, ends)
	}
	base := slices.MinFunc(common, func(b, c protocol.Base) int { return cmp.Compare(b.Height, c.Height) })
	if acceptLoss {
		return a.riseToHandover(base, common)
	}
	return base, nil
}

// riseToHandover returns the highest block before a handover that an honest node has checked, or else base. It waits
// until every node has that block.
func (a Archives) riseToHandover(base protocol.Base, common []protocol.Base) (protocol.Base, error) {
	var lacking byReason
	for _, naming := range a.reports {
		for _, b := range naming.Frozen.BeforeHandovers {
			var others byReason
			named := 0
			for _, r := range a.reports {
				if slices.Contains(r.Frozen.BeforeHandovers, b) {
					named++
				} else if !slices.Contains(r.Frozen.Bases, b) {
					others.add(r.node, fmt.Sprintf("has not fetched block %d", b.Height))
				}
			}
			if b.Height > base.Height && named > a.Roster.Committee().F() {
				base, lacking = b, others
			}
		}
	}
	if !slices.Contains(common, base) {
		return protocol.Base{}, protocol.Errorf(protocol.Unavailable, "the nodes are not ready. %s. Keep the nodes that you leave out frozen, running and in reach, and try again. "+
			"If they are gone, restart the others, which gives up the blocks that only those had", lacking)
	}
	return base, nil
}

// byReason lists nodes, grouped by what is said of them.
type byReason []struct{ names, reason string }

func (g *byReason) add(node protocol.Node, reason string) {
	for i := range *g {
		if (*g)[i].reason == reason {
			(*g)[i].names += ", " + node.Name
			return
		}
	}
	*g = append(*g, struct{ names, reason string }{node.Name, reason})
}

func (g byReason) String() string {
	var parts []string
	for _, group := range g {
		parts = append(parts, group.names+": "+group.reason)
	}
	return strings.Join(parts, "; ")
}

// SubmitRecovery gives an order to recover to every node until it has begun the next epoch at an honest one, and returns
// the roster from then. Unless it has a rival, the nodes finish by themselves once one of them has endorsed it.
func SubmitRecovery(ctx context.Context, transport client.Transport, roster *protocol.Roster, order *protocol.Order) (*protocol.Roster, error) {
	if order.Action.Plan == nil {
		return roster, protocol.Errorf(protocol.Superseded, "an earlier version drafted this order to recover; have the nodes frozen, and draft it again")
	}
	var mu sync.Mutex // guards roster and answers
	answers := map[protocol.PublicKey]string{}
	command, next := protocol.Command{Order: order}.Encode(roster.Ledger), order.Action.Committee
	asking, done := context.WithCancel(ctx)
	defer done()
	var askers sync.WaitGroup
	for known, i := roster, 0; i < len(next.Nodes) && known.Epoch() < next.Epoch; i++ {
		askers.Go(func() {
			for node := next.Nodes[i]; asking.Err() == nil; throttle.Sleep(asking, askEvery) {
				briefly, cancel := context.WithTimeout(asking, askPatience)
				_, err := transport.Submit(briefly, node, command, known.Epoch())
				status, _ := transport.Status(briefly, node, known.Epoch())
				cancel()
				mu.Lock()
				if refusal, ok := err.(*protocol.Error); ok && status.Health != "" {
					answers[node.Key] = fmt.Sprintf("%.400q", refusal)
				}
				if roster = follow(roster, status.Handovers); roster.Epoch() >= next.Epoch {
					done()
				}
				mu.Unlock()
			}
		})
	}
	askers.Wait()
	if roster.Outlived(order) {
		return roster, StaleOrder(roster, order)
	} else if roster.Epoch() >= next.Epoch {
		return roster, spreadHandover(ctx, transport, roster)
	}
	var said byReason
	for _, node := range next.Nodes {
		said.add(node, cmp.Or(answers[node.Key], "no answer"))
	}
	return roster, protocol.Errorf(protocol.Unavailable, "the recovery has not finished. %s. Do what the nodes say. Failing that, have every node frozen, "+
		"and draft the order again, --without up to %d that do not endorse it", said, next.F())
}

// spreadHandover waits until more than f of the nodes that ended the last epoch have its handover, and gives it to those
// that wait for it. Liars may have completed it by themselves. The other nodes hear of it from any honest one.
func spreadHandover(ctx context.Context, transport client.Transport, roster *protocol.Roster) error {
	epoch := roster.Epoch()
	committee := roster.CommitteeOf(epoch - 1)
	ctx, enough := context.WithCancel(ctx)
	defer enough()
	var holders atomic.Int64
	var askers sync.WaitGroup
	for _, node := range committee.Nodes {
		askers.Go(func() {
			for has := false; !has && ctx.Err() == nil; throttle.Sleep(ctx, askEvery) {
				briefly, cancel := context.WithTimeout(ctx, askPatience)
				r := askForReport(briefly, transport, node, epoch)
				_ = r.giveHandover(briefly, transport, roster) // Its next report shows whether that helped.
				cancel()
				if has = r.Epoch >= epoch; has && int(holders.Add(1)) > committee.F() {
					enough()
				}
			}
		})
	}
	if askers.Wait(); int(holders.Load()) > committee.F() {
		return nil
	}
	return protocol.Errorf(protocol.Unavailable, "the order has been carried out, but only %d of the nodes could be seen to know that; "+
		"see that the others are running and in reach, and submit it again", holders.Load())
}

// StaleOrder is the refusal of an order to recover that a roster has outlived.
func StaleOrder(roster *protocol.Roster, order *protocol.Order) error {
	return protocol.Errorf(protocol.Superseded, "this order to recover is stale: it is to begin epoch %d, and the ledger is in epoch %d, which it did not begin. "+
		"If the committee confirms nothing, have the nodes frozen, and draft a new order", order.Action.Committee.Epoch, roster.Epoch())
}
