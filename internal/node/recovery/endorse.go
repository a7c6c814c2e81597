package recovery

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"ferrowmere.coop/tallyline/internal/ledger"
	"ferrowmere.coop/tallyline/internal/peer"
	"ferrowmere.coop/tallyline/internal/platform/disk"
	"ferrowmere.coop/tallyline/protocol"
)

// A sitting is a stretch in which a frozen node's archive and roster stay as they are.
type sitting struct {
	*Recovery
	roster   *protocol.Roster // whose newest epoch is to end
	verifier protocol.Verifier
	began    time.Time
	own      protocol.Base   // where the archive ends, durably
	last     *ledger.Applied // what that block gave, if it is a handover
	orders   chan submission
	refused  map[protocol.Hash]time.Time // when agree last refused each order that a peer has endorsed

	mu      sync.Mutex
	ledger  *ledger.Ledger            // a copy of the state at own
	tails   []tail                    // that it has kept
	tips    map[peer.ID]protocol.Base // where each peer last said that its archive ends
	carried *protocol.Motion          // of the highest rank that it has heard of, or nil
	heard   []stance                  // the last from each node of the committee
}

// A submission is an order, and the way back to whoever sent it.
type submission struct {
	order   *protocol.Order
	verdict chan error
}

func (r *Recovery) newSitting(roster *protocol.Roster) (s *sitting, err error) {
	s = &sitting{
		Recovery: r, roster: roster, began: time.Now(), orders: make(chan submission), refused: map[protocol.Hash]time.Time{}, tips: map[peer.ID]protocol.Base{},
		carried: r.pledgeFor(roster.Epoch()).signed, heard: make([]stance, len(roster.Committee().Nodes)),
	}
	if s.verifier, err = r.host.Verifiers(roster.Epoch()); err != nil {
		return nil, err
	}
	s.ledger, s.last = r.host.Fork()
	s.own = s.baseOf(s.ledger)
	_, err = r.host.Store.Sync()
	return s, cmp.Or(err, disk.MakeFolder(disk.OS, r.host.Home.RecoveryDir()), sweep(r.host.Home, tailSuffix))
}

func (s *sitting) baseOf(l *ledger.Ledger) protocol.Base {
	return protocol.Base{Height: l.Height(), Time: l.Time(), Outcome: l.OutcomeHash(), Ends: l.Epoch() > s.roster.Epoch()}
}

func (s *sitting) fork() *ledger.Ledger {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.ledger.Clone()
}

// bases lists the states that the node may endorse, with the carried motion that leads to the last of them, if there
// is one. A handover that it has signed may be complete, so after that it endorses only a carried motion's, of no lower rank.
func (s *sitting) bases() (bases []protocol.Base, carried *protocol.Motion) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.pledgeFor(s.roster.Epoch()).signed == nil {
		bases = append(bases, s.own)
		for _, t := range s.tails {
			if !slices.Contains(bases, t.base) {
				bases = append(bases, t.base)
			}
		}
	}
	if s.carried != nil {
		bases = append(bases, s.carried.Base(s.roster.Ledger))
	}
	return bases, s.carried
}

// beforeHandovers lists the bases after which a peer's archive ends in a handover.
func (s *sitting) beforeHandovers() (bases []protocol.Base) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, t := range s.tails {
		if t.beforeHandover {
			bases = append(bases, t.base)
		}
	}
	return bases
}

// holds reports whether the node has the blocks that lead to a handover.
func (s *sitting) holds(end protocol.Base) bool {
	_, err := disk.OS.Stat(historyPath(s.host.Home, end.Outcome))
	return err == nil || end == s.own
}

// Report returns what the node tells the stewards, or nil if it is not frozen.
func (r *Recovery) Report() *protocol.Frozen {
	if !r.Frozen() {
		return nil
	}
	roster := r.host.Roster()
	report, pledged := &protocol.Frozen{Ticket: r.host.Ticket.id, Bases: []protocol.Base{}}, r.pledgeFor(roster.Epoch())
	if order := pledged.promised(); order != nil {
		report.Promised = protocol.Command{Order: order}.Encode(roster.Ledger)
	}
	if s := r.sitting.Load(); s != nil && s.roster.Epoch() == roster.Epoch() {
		var carried *protocol.Motion
		if report.Bases, carried = s.bases(); carried != nil && !s.holds(carried.Base(roster.Ledger)) {
			report.Lacking = []protocol.Base{carried.Base(roster.Ledger)}
		}
		report.BeforeHandovers = s.beforeHandovers()
	}
	return report
}

// answerPatience is how long the sender of an order waits for the node to judge it.
const answerPatience = 5 * time.Second

var (
	errEndorsed = protocol.Errorf(protocol.Unavailable, "it has endorsed the order, and waits for the others")
	errBusy     = protocol.Errorf(protocol.Unavailable, "it is fetching blocks, or waiting to hear from its peers")
)

// Submit gives a command to a frozen node. If it is an order to recover, the error says what the node has made of it,
// since its handover comes later. For anything else it returns nil.
func (r *Recovery) Submit(ctx context.Context, raw []byte) error {
	roster, s := r.host.Roster(), r.sitting.Load()
	if certificate := protocol.DecodeEvidence(roster.Ledger, raw); certificate != nil && s != nil {
		s.complete(certificate)
	}
	order := plannedOrder(roster.Ledger, raw)
	if order == nil {
		return nil
	} else if s == nil {
		return errBusy
	} else if err := s.checkOrder(order); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, answerPatience)
	defer cancel()
	verdict := make(chan error, 1)
	for orders := s.orders; ; orders = nil {
		select {
		case orders <- submission{order, verdict}:
		case err := <-verdict:
			return cmp.Or(err, errEndorsed)
		case <-ctx.Done():
			return errBusy
		}
	}
}

// complete follows the handover that the node was about to make, given its certificate. Liars may have put that
// together by themselves, and shown it only to the stewards.
func (s *sitting) complete(certificate *protocol.Certificate) {
	var handovers []protocol.Confirmation
	if s.own.Ends {
		handovers = append(handovers, *s.last.Handover(protocol.Certificate{Outcome: s.last.Outcome}))
	}
	if _, carried := s.bases(); carried != nil {
		handovers = append(handovers, carried.Handover)
	}
	for _, handover := range handovers {
		if handover.Outcome == certificate.Outcome {
			handover.Certificate = *certificate
			_ = s.host.Follow(handover) // Anybody can send one that does not verify.
		}
	}
}

// checkOrder refuses an order that the stewards have not given for this epoch. It sorts the signatures, since whoever
// passes the order on could otherwise make rivals of it without end.
func (s *sitting) checkOrder(order *protocol.Order) error {
	committee := s.roster.Committee()
	switch {
	case order.Action.Committee.Epoch != committee.Epoch+1:
		return protocol.Errorf(protocol.Unavailable, "it is in epoch %d, which the order does not end", committee.Epoch)
	case order.Ends(committee):
		return protocol.Errorf(protocol.BadCommittee, "the order names other nodes or bylaws than the present ones")
	case !committee.Authorize(order) || committee.StewardsAmong(order.Signatures) < len(order.Signatures):
		return protocol.Errorf(protocol.NotAllowed, "the order must be signed by %d of the present stewards, and by nobody else", committee.Threshold)
	case order.Action.Plan.Rank > uint64(time.Now().Unix()): // This bound grows, so a higher rank is always to be had.
		return protocol.Errorf(protocol.NotAllowed, "the order's rank is too high")
	}
	slices.SortFunc(order.Signatures, func(a, b protocol.Endorsement) int { return bytes.Compare(a.Key[:], b.Key[:]) })
	return order.Check(s.roster.Ledger)
}

func signAgain(why string) error {
	return protocol.Errorf(protocol.Superseded, "%s", why)
}

// consider endorses an order that checkOrder has passed, or refuses it with a *protocol.Error.
func (s *sitting) consider(order *protocol.Order) error {
	plan, id, epoch := order.Action.Plan, order.ID(s.roster.Ledger).ShortHash(), s.roster.Epoch()
	if p := s.pledge.Load(); p != nil && p.epoch > epoch {
		return protocol.Errorf(protocol.Unavailable, "it has been in epoch %d, and needs that handover back from its peers", p.epoch)
	}
	p := s.pledgeFor(epoch)
	if !slices.Contains(p.named, id) {
		if !slices.Contains(plan.Tickets, s.host.Ticket.id) {
			return signAgain("the order leaves it out, or it has been restarted since the draft")
		}
		p.named = append(slices.Clip(p.named[max(len(p.named)+1-maxNamed, 0):]), id)
		if err := s.savePledge(p); err != nil {
			return err
		}
	}
	bases, carried := s.bases()
	switch promised := p.promised(); {
	case promised != nil && order.CompareRank(promised) <= 0:
		if promised.ID(s.roster.Ledger).ShortHash() == id {
			return nil
		}
		return signAgain("it has endorsed an order of a higher rank")
	case len(order.Action.Archives) == 0 && !s.Intact():
		return signAgain("its archive is not intact, so it does not count")
	case !slices.Contains(bases, plan.Base):
		return signAgain("it cannot go on from the block that the order names")
	}
	p.endorsed = &protocol.Motion{Order: *order}
	if carried != nil && carried.Base(s.roster.Ledger) == plan.Base {
		p.endorsed.Handover = carried.Handover
	} else if handover, err := s.keepHistory(order); err != nil {
		return err
	} else if err := s.checkHidesNoLoss(order, &handover.Result); err != nil {
		return err
	} else {
		p.endorsed.Handover = *handover
	}
	if s.mayBeMadeUp(order) && p.endorsed.Handover.Result.Command == (protocol.ShortHash{}) { // The next recovery must then accept the loss.
		if err := s.host.Store.UnmarkIntact(); err != nil {
			return err
		}
	}
	p.endorsed.Endorse(s.roster.EpochID(epoch), s.host.Home.Key)
	if err := s.savePledge(p); err != nil {
		return err
	}
	s.host.Log.Info("endorsed an order to recover", "rank", plan.Rank, "height", plan.Base.Height)
	return nil
}

// mayBeMadeUp reports whether an order that accepts a loss would only finish a handover that liars alone may hold.
func (s *sitting) mayBeMadeUp(order *protocol.Order) bool {
	base := order.Action.Plan.Base
	return len(order.Action.Archives) > 0 && base.Ends && base != s.own && len(s.holdersOf(base)) <= s.roster.Committee().F()
}

// checkHidesNoLoss refuses such an order if that handover's committee can work without its honest frozen nodes.
// Devices would never be told of the loss.
func (s *sitting) checkHidesNoLoss(order *protocol.Order, handover *protocol.Result) error {
	committee, next := s.roster.Committee(), handover.Committee
	if !s.mayBeMadeUp(order) {
		return nil
	}
	advice := "leave those nodes out"
	if handover.Command == (protocol.ShortHash{}) { // A recovery's would thaw them all.
		lacking := committee.F() + next.F() + 1
		for _, place := range order.Action.Archives {
			if next.Index(committee.Nodes[place].Key) >= 0 {
				lacking--
			}
		}
		joining := slices.DeleteFunc(slices.Clone(next.Nodes), func(n protocol.Node) bool { return committee.Index(n.Key) >= 0 })
		if lacking <= 0 || s.countFrozen(joining) >= lacking {
			return nil
		} else if len(joining) >= lacking {
			advice = "freeze its new nodes too, or else " + advice
		}
	}
	return signAgain(fmt.Sprintf("the handover could hide a loss, and too few archives hold it (%s); %s", strings.Join(s.holdersOf(order.Action.Plan.Base), ", "), advice))
}

// holdersOf names the peers whose archives end at a base.
func (s *sitting) holdersOf(base protocol.Base) (names []string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, node := range s.roster.Committee().Nodes {
		if s.tips[peer.ID(node.Key)] == base {
			names = append(names, node.Name)
		}
	}
	return names
}

// keepHistory saves the blocks from the end of the archive to the handover that an order leads to, and returns that
// handover. The order's base must be the node's own, or a tail's.
func (s *sitting) keepHistory(order *protocol.Order) (*protocol.Confirmation, error) {
	h, base := s.host.Home, order.Action.Plan.Base
	s.mu.Lock()
	path := s.tailTo(base)
	s.mu.Unlock()
	l, applied, draft := s.fork(), s.last, historyPath(h, protocol.Hash{})
	err := saveBlocks(draft, func(keep func([]byte) error) (err error) {
		if base != s.own {
			err = readBlocks(path, s.own.Height, func(block *protocol.Block) (err error) {
				if block.Height > base.Height {
					return nil
				}
				applied, err = s.replay(l, block)
				return errors.Join(err, keep(block.Encode()))
			})
		}
		if err != nil || base.Ends {
			return err
		}
		if applied, err = s.carryOut(l, order); err != nil {
			return err
		}
		return keep(applied.Block.Encode())
	})
	if err != nil {
		return nil, err
	}
	err = cmp.Or(disk.OS.Rename(draft, historyPath(h, l.OutcomeHash())), disk.SyncFolder(disk.OS, h.RecoveryDir()))
	return applied.Handover(protocol.Certificate{Outcome: applied.Outcome}), err
}

// carryOut makes the block that holds only an order to recover.
func (s *sitting) carryOut(l *ledger.Ledger, order *protocol.Order) (*ledger.Applied, error) {
	command, err := s.verifier.Verify(protocol.Command{Order: order}.Encode(s.roster.Ledger))
	if err != nil {
		return nil, err
	}
	applied := l.Apply(l.Height()+1, max(l.Time(), s.roster.Charter.Founded), []*protocol.Verified{command})
	if applied.Committee == nil {
		return nil, protocol.Errorf(protocol.NotAllowed, "the ledger refuses the order: %v", applied.Results[0].Code.Err())
	}
	return applied, nil
}
