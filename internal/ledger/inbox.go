package ledger

import (
	"bytes"
	"slices"

	"ferrowmere.coop/tallyline/internal/platform/codec"
	"ferrowmere.coop/tallyline/protocol"
)

// The inbox keeps orders while they gather signatures, and then what became of them. It carries none out.
// Snapshots and past heights share it, so neither the list nor a proposal in it is ever changed in place.

const (
	// Each steward has this much room, so that one cannot fill the nodes' memory, or crowd out the others.
	maxProposals     = 512
	maxProposalBytes = 4 << 20

	// A proposal stays for as long after its end as its invitations are of use. If its steward needs the room, it
	// stays only a day. That is not shorter because the past holds on to whatever has been in the inbox.
	proposalKept      = protocol.InvitationLife
	proposalKeptLeast = protocol.Period(24 * 60 * 60 * 1000)

	inboxPageBytes = 2 << 20
)

type proposal struct {
	protocol.Proposal
	id      protocol.Hash
	expires protocol.Time
}

func (p *proposal) ended() protocol.Time {
	if p.Decided != 0 {
		return p.Decided
	}
	return p.expires
}

// editProposals changes the proposals that a test picks.
func (l *Ledger) editProposals(pick func(*proposal) bool, change func(*proposal)) {
	if !slices.ContainsFunc(l.inbox, pick) {
		return
	}
	l.inbox = slices.Clone(l.inbox)
	for i, p := range l.inbox {
		if pick(p) {
			l.inbox[i] = new(*p)
			change(l.inbox[i])
		}
	}
}

// withdrawnFrom returns the keys whose signatures on an order do not count.
func (l *Ledger) withdrawnFrom(id protocol.Hash) []protocol.PublicKey {
	if i := slices.IndexFunc(l.inbox, func(p *proposal) bool { return p.id == id }); i >= 0 {
		return l.inbox[i].Withdrawn
	}
	return nil
}

// propose adds an order's signatures to those in the inbox. Given a batch, it also puts the order there in the steward's own name.
// So a steward who gets another's order in first, under a false batch, does not hide it.
func (l *Ledger) propose(a allowedAction) protocol.Result {
	o, err := protocol.DecodeProposed(l.id, a.Proposed)
	if err != nil {
		return protocol.Result{Code: protocol.Malformed}
	}
	id := o.ID(l.id)
	if _, decided := l.orderIndex[id]; decided { // Submitting it tells how.
		return protocol.Result{}
	} else if o.Expires < l.now || o.Expires > l.now.Add(protocol.MaxOrderLife) {
		return protocol.Result{Code: protocol.OrderExpired}
	}
	if a.Batch != (protocol.ShortHash{}) && !slices.ContainsFunc(l.inbox, func(p *proposal) bool { return p.id == id && p.By == a.Key && p.Batch == a.Batch }) {
		if !l.present().IsSteward(a.Key) || l.present().StewardsAmong(o.Signatures) == 0 {
			return protocol.Result{Code: protocol.NotAllowed}
		}
		p := &proposal{protocol.Proposal{Number: l.proposals + 1, Batch: a.Batch, By: a.Key, Withdrawn: l.withdrawnFrom(id)}, id, o.Expires}
		l.addSignatures(p, o)
		inbox := l.inbox
		if !hasRoom(inbox, p) {
			inbox = l.inboxLess(proposalKeptLeast, func(q *proposal) bool { return q.By == p.By })
		}
		if !hasRoom(inbox, p) {
			return protocol.Result{Code: protocol.InboxFull}
		}
		l.inbox, l.proposals = append(slices.Clip(inbox), p), p.Number
	}
	l.editProposals(func(p *proposal) bool { return p.id == id }, func(p *proposal) { l.addSignatures(p, o) })
	return protocol.Result{}
}

// addSignatures gives a proposal those of o's signatures that could count.
func (l *Ledger) addSignatures(p *proposal, o *protocol.Order) {
	all := o.Signatures
	if kept, err := protocol.DecodeProposed(l.id, p.Order); err == nil {
		all = slices.Concat(kept.Signatures, all)
	}
	merged := &protocol.Order{Nonce: o.Nonce, Expires: o.Expires, Action: o.Action}
	signers := protocol.Bylaws{Stewards: slices.Concat(l.present().Stewards, l.present().Newcomers(&o.Action))}
	for _, e := range all {
		if signers.IsSteward(e.Key) && !merged.SignedBy(e.Key) {
			merged.Signatures = append(merged.Signatures, e)
		}
	}
	if encoded := (protocol.Command{Order: merged}).Encode(l.id); !bytes.Equal(encoded, p.Order) { // or the past would hold every copy
		p.Order = encoded
	}
}

func hasRoom(inbox []*proposal, next *proposal) bool {
	count, size := 1, len(next.Order)
	for _, p := range inbox {
		if p.By == next.By {
			count, size = count+1, size+len(p.Order)
		}
	}
	return count <= maxProposals && size <= maxProposalBytes
}

// inboxLess returns the inbox without those of some proposals whose whole batch ended more than a period ago.
func (l *Ledger) inboxLess(period protocol.Period, among func(*proposal) bool) []*proposal {
	recent := map[protocol.ShortHash]bool{}
	for _, p := range l.inbox {
		recent[p.Batch] = recent[p.Batch] || l.now <= p.ended().Add(period)
	}
	return slices.DeleteFunc(slices.Clone(l.inbox), func(p *proposal) bool { return among(p) && !recent[p.Batch] })
}

// withdraw voids one steward's signature on a batch, in whatever copy it comes. It is no veto: the others can still sign.
func (l *Ledger) withdraw(a allowedAction) protocol.Result {
	waiting := map[protocol.Hash]bool{}
	for _, p := range l.inbox {
		if p.Batch == a.Batch && p.Decided == 0 && l.now <= p.expires {
			waiting[p.id] = true
		}
	}
	if len(waiting) == 0 {
		return protocol.Result{Code: protocol.NotWaiting}
	}
	l.editProposals(func(p *proposal) bool { return waiting[p.id] && !slices.Contains(p.Withdrawn, a.Key) },
		func(p *proposal) { p.Withdrawn = append(slices.Clip(p.Withdrawn), a.Key) })
	return protocol.Result{}
}

// decide records the result of an order that is in the inbox, however it reached the ledger.
func (l *Ledger) decide(id protocol.Hash, o *protocol.Order, result protocol.Result) {
	l.editProposals(func(p *proposal) bool { return p.id == id }, func(p *proposal) {
		p.Decided, p.Code, p.Account = l.now, result.Code, result.Account
		l.addSignatures(p, o)
	})
}

// Inbox answers a QueryInbox. The clerk is told only its own terms.
func (l *Ledger) Inbox(q *protocol.Query) (*protocol.Inbox, error) {
	b, err := l.lookBack(q.Height)
	if err != nil {
		return nil, err
	}
	page, size := &protocol.Inbox{Time: b.now, Epoch: b.epoch, Clerk: b.clerk}, 0
	if !b.present().IsSteward(q.Key) {
		return page, nil
	}
	for _, p := range b.inbox {
		if p.Number <= q.Since {
			continue
		}
		if size += len(p.Order); size > inboxPageBytes {
			page.More = true
			break
		}
		page.Proposals = append(page.Proposals, p.Proposal)
	}
	return page, nil
}

func (s *state) walkInbox(st *stream) {
	c := st.Codec
	walkText(&s.clerk.Name, c)
	c.Fixed(s.clerk.Key[:])
	codec.Signed(c, &s.clerk.Limit)
	codec.Signed(c, &s.clerk.Accounts)
	codec.Signed(c, &s.proposals)
	walkList(st, &s.inbox, func(p **proposal, _ *codec.Codec) {
		if st.Reading() {
			*p = new(proposal)
		}
		(*p).walk(st)
	})
}

func (p *proposal) walk(st *stream) {
	c := st.Codec
	c.Fixed(p.id[:])
	c.Fixed(p.Batch[:])
	c.Fixed(p.By[:])
	codec.Signed(c, &p.Number)
	codec.Signed(c, &p.expires, &p.Decided)
	codec.Blob(c, &p.Code)
	codec.Signed(c, &p.Account)
	walkList(st, &p.Withdrawn, func(key *protocol.PublicKey, c *codec.Codec) { c.Fixed(key[:]) })
	pieces := slices.Collect(slices.Chunk(p.Order, maxRowBytes/2)) // an order is longer than a row may be
	walkList(st, &pieces, func(piece *[]byte, c *codec.Codec) {
		text := string(*piece)
		walkText(&text, c)
		*piece = []byte(text)
	})
	if st.Reading() {
		p.Order = bytes.Join(pieces, nil)
	}
}
