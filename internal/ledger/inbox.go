package ledger

import (
	"bytes"
	"cmp"
	"slices"

	"ferrowmere.coop/tallyline/internal/platform/codec"
	"ferrowmere.coop/tallyline/protocol"
)

// The inbox is a list of notes about orders that are gathering signatures. It carries none out.
// A command only adds to the list, so snapshots and past heights share it, and no command's cost depends on its length.

const (
	// A batch stays for as long after its end as its invitations are of use. If its steward has used over half of the
	// room, it stays only a day. That is not shorter because the past holds on to whatever has been in the inbox.
	proposalKept      = protocol.InvitationLife
	proposalKeptLeast = protocol.Period(24 * 60 * 60 * 1000)

	inboxPageBytes = 2 << 20
)

type note struct {
	protocol.Note
	expires protocol.Time // of the order, if the note proposes it; or when it did so, if the order had been decided
}

// An inboxIndex is what the notes add up to.
type inboxIndex struct {
	standings map[protocol.Hash]standing
	listings  map[listing]protocol.Time // when it was made, if the order had been decided, and otherwise zero
	used      map[protocol.PublicKey]protocol.InboxUse
}

// A standing is all that is known of one order, whoever has proposed it. The zero standing is that of any other order.
type standing struct {
	signed, withdrawn []protocol.PublicKey
	ends              protocol.Time // when it expires, or was decided
	decided           bool
}

// A batch is each steward's own, since the ledger cannot tell whether its name is true. So no steward can add to another's.
type batch struct {
	by   protocol.PublicKey
	name protocol.ShortHash
}

// A listing is one order in one batch.
type listing struct {
	batch
	order protocol.Hash
}

func (l *Ledger) indexInbox() {
	l.inboxIndex = inboxIndex{map[protocol.Hash]standing{}, map[listing]protocol.Time{}, map[protocol.PublicKey]protocol.InboxUse{}}
	for _, n := range l.inbox {
		l.inboxIndex.add(n)
	}
}

func (x inboxIndex) add(n *note) {
	s := x.standings[n.ID]
	if n.Proposes() {
		var late protocol.Time
		if s.decided {
			late = n.expires
		}
		x.listings[listing{batch{n.By, n.Batch}, n.ID}], x.used[n.By] = late, x.used[n.By].With(n.Order)
		s.ends = cmp.Or(s.ends, n.expires)
	}
	for _, e := range n.Signatures {
		s.signed = append(s.signed, e.Key)
	}
	if n.Withdrawn {
		s.withdrawn = append(s.withdrawn, n.By)
	}
	if n.Decided != 0 {
		s.ends, s.decided = n.Decided, true
	}
	x.standings[n.ID] = s
}

func (l *Ledger) note(n protocol.Note, expires protocol.Time) {
	l.notes++
	n.Number = l.notes
	l.inbox = append(l.inbox, &note{n, expires})
	l.inboxIndex.add(l.inbox[len(l.inbox)-1])
}

// propose adds an order's signatures to those in the inbox. Given a batch, it first puts the order there in the steward's own name.
func (l *Ledger) propose(a allowedAction) protocol.Result {
	o, id, notes := l.command.Proposed, l.command.ProposedID, l.notes
	done, decided := l.remembered(id)
	decided = decided && done.bindsStewards(o.Action.Kind)
	_, listed := l.listings[listing{batch{a.Key, a.Batch}, id}]
	switch {
	case !decided && (o.Expires < l.now || o.Expires > l.now.Add(protocol.MaxOrderLife)):
		return protocol.Result{Code: protocol.OrderExpired}
	case !decided && l.isAhead(o):
		return protocol.Result{Code: protocol.Malformed}
	case a.Batch == protocol.ShortHash{} || listed:
	case !l.present().IsSteward(a.Key) || l.present().StewardsAmong(o.Signatures) == 0:
		return protocol.Result{Code: protocol.NotAllowed}
	default:
		unsigned := protocol.Command{Order: o.Unsigned()}.Encode(l.id)
		if !l.used[a.Key].With(unsigned).Fits() {
			return protocol.Result{Code: protocol.InboxFull}
		}
		ends := o.Expires
		if decided { // Otherwise the batch could have had its time already, and its room be used again each hour.
			ends = l.now
		}
		l.note(protocol.Note{ID: id, By: a.Key, Batch: a.Batch, Order: unsigned}, ends)
	}
	l.noteSignatures(id, o)
	if decided { // It may be a part of an import, whose other parts still wait.
		l.decide(id, o, protocol.Result{Code: done.code, Account: done.account})
	} else if l.notes > notes && !l.wasDone(&o.Action) && l.isSuperseded(o, Signer{}) {
		// So nobody else signs it in vain. The check is costly, so a repeat that adds nothing goes without.
		l.decide(id, o, protocol.Result{Code: protocol.Superseded})
	}
	return protocol.Result{}
}

// noteSignatures keeps those of an order's signatures that are new and could count, if it is in the inbox.
func (l *Ledger) noteSignatures(id protocol.Hash, o *protocol.Order) {
	s, proposed := l.standings[id]
	if !proposed {
		return
	}
	signers := protocol.Bylaws{Stewards: slices.Concat(l.present().Stewards, l.present().Newcomers(&o.Action))}
	n := protocol.Note{ID: id}
	for _, e := range o.Signatures {
		if signers.IsSteward(e.Key) && !slices.Contains(s.signed, e.Key) {
			n.Signatures = append(n.Signatures, e)
		}
	}
	if len(n.Signatures) > 0 {
		l.note(n, 0)
	}
}

// withdraw voids one steward's signature on some orders, in whatever copy it comes. It is no veto: the others can still sign.
func (l *Ledger) withdraw(a allowedAction) protocol.Result {
	result := protocol.Result{Code: protocol.NotWaiting}
	for _, id := range a.Orders {
		if s, proposed := l.standings[id]; proposed && !s.decided && l.now <= s.ends {
			if result.Code = protocol.OK; !slices.Contains(s.withdrawn, a.Key) {
				l.note(protocol.Note{ID: id, By: a.Key, Withdrawn: true}, 0)
			}
		}
	}
	return result
}

// decide records the result of an order that is in the inbox, however it reached the ledger.
func (l *Ledger) decide(id protocol.Hash, o *protocol.Order, result protocol.Result) {
	if s, proposed := l.standings[id]; proposed && !s.decided {
		l.noteSignatures(id, o)
		l.note(protocol.Note{ID: id, Decided: l.now, Code: result.Code, Account: result.Account}, 0)
	}
}

// sweepInbox drops the batches that have had their time, and all notes about orders that are then in none.
func (l *Ledger) sweepInbox() {
	batches, orders := map[batch]bool{}, map[protocol.Hash]bool{} // that stay
	for p, late := range l.listings {
		period := proposalKept
		if used := l.used[p.by]; used.Orders > protocol.MaxProposals/2 || used.Bytes > protocol.MaxProposalBytes/2 {
			period = proposalKeptLeast
		}
		batches[p.batch] = batches[p.batch] || l.now <= max(l.standings[p.order].ends, late).Add(period)
	}
	for p := range l.listings {
		orders[p.order] = orders[p.order] || batches[p.batch]
	}
	l.inbox = slices.DeleteFunc(slices.Clone(l.inbox), func(n *note) bool {
		return !orders[n.ID] || n.Proposes() && !batches[batch{n.By, n.Batch}]
	})
	l.indexInbox()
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
	const overhead = 200 // of a note or a signature, roughly
	for _, n := range b.inbox {
		if n.Number <= q.Since {
			continue
		}
		if size += len(n.Order) + overhead*(1+len(n.Signatures)); size > inboxPageBytes {
			page.More = true
			break
		}
		page.Notes = append(page.Notes, n.Note)
	}
	return page, nil
}

// appointClerk refuses a key that is or was a steward's, and finish dismisses a clerk who becomes one.
// So removing a steward leaves that key with no office.
func (l *Ledger) appointClerk(a allowedAction) protocol.Result {
	if slices.ContainsFunc(l.bylaws, func(b protocol.Bylaws) bool { return b.IsSteward(a.Clerk.Key) }) {
		return protocol.Result{Code: protocol.StewardsKey}
	}
	l.setClerk(a.Clerk)
	return protocol.Result{}
}

func (l *Ledger) setClerk(next protocol.Clerk) {
	if next.Key != l.clerk.Key {
		l.voidInvitations(true)
		if l.Rules() >= 5 && l.clerk.Key != (protocol.PublicKey{}) {
			l.mark(clerkLeftSetting.of())
		}
	}
	l.clerk = next
}

func (s *state) walkInbox(st *stream) {
	c := st.Codec
	walkText(&s.clerk.Name, c)
	c.Fixed(s.clerk.Key[:])
	codec.Signed(c, &s.clerk.Limit)
	codec.Signed(c, &s.clerk.Accounts)
	codec.Signed(c, &s.notes)
	walkList(st, &s.inbox, func(n **note, _ *codec.Codec) {
		if st.Reading() {
			*n = new(note)
		}
		(*n).walk(st)
	})
}

func (n *note) walk(st *stream) {
	c := st.Codec
	c.Fixed(n.ID[:])
	c.Fixed(n.Batch[:])
	c.Fixed(n.By[:])
	codec.Signed(c, &n.Number)
	codec.Signed(c, &n.expires, &n.Decided)
	codec.Blob(c, &n.Code)
	codec.Signed(c, &n.Account)
	c.Flags(&n.Withdrawn)
	walkList(st, &n.Signatures, func(e *protocol.Endorsement, c *codec.Codec) {
		c.Fixed(e.Key[:])
		c.Fixed(e.Signature[:])
	})
	pieces := slices.Collect(slices.Chunk(n.Order, maxRowBytes/2)) // an order is longer than a row may be
	walkList(st, &pieces, func(piece *[]byte, c *codec.Codec) {
		text := string(*piece)
		walkText(&text, c)
		*piece = []byte(text)
	})
	if st.Reading() && len(pieces) > 0 {
		n.Order = bytes.Join(pieces, nil)
	}
}
