package sales

import (
	"iter"
	"slices"

	"ferrowmere.coop/tallyline/device/ordered"
	"ferrowmere.coop/tallyline/internal/platform/codec"
	"ferrowmere.coop/tallyline/protocol"
)

// A handIn is what a till needs to have a receipt paid.
type handIn struct {
	packed    []byte // see packHandIns
	unchecked []byte // the receipt itself, if its grant could not be checked
}

func (h *handIn) walk(c *codec.Codec) {
	codec.Blob(c, &h.packed)
	codec.Blob(c, &h.unchecked)
}

func (t *Table) handIn(k Key) (h handIn) {
	t.read(keyOf(theHandIns, k.Number), h.walk)
	return h
}

// addReceipt stores a new row with its hand-in. others are the rows with its number.
func (t *Table) addReceipt(s *Sale, h handIn, others []*Sale) {
	t.join(s, others)
	t.last++
	if s.Number = t.last; len(h.packed) > 0 {
		t.keepHandIn(s, h)
	}
	t.add(s)
}

// keepHandIn must be called before the row is added, or within a change of it.
func (t *Table) keepHandIn(s *Sale, h handIn) {
	if s.Receipt.Stretched = 0; hasStretches(h.packed) {
		s.Receipt.Stretched = len(h.packed)
	}
	t.write(keyOf(theHandIns, s.Number), h.walk)
}

// HandIns returns the command that hands in a receipt, and its stretches, which go before it, in order.
// They are the same each time. The command is empty if the table lacks it.
func (t *Table) HandIns(q *Question) (stretches [][]byte, command []byte) {
	return unpackHandIns(t.handIn(q.key).packed)
}

// Recall gives a payment from KeepUnseen its receipt.
func (t *Table) Recall(q *Question, receipt *protocol.Receipt) {
	if s := t.get(q.key); s != nil {
		t.change(s, func() {
			s.Marks |= Recalled
			t.keepHandIn(s, handIn{packed: packHandIns(t.Roster.Ledger, receipt)})
		})
	}
}

// packHandIns returns what a payee keeps of a receipt: its one hand-in, or 0, which starts no command, and then all of them.
func packHandIns(ledger protocol.Hash, receipt *protocol.Receipt) []byte {
	var commands [][]byte
	for _, p := range receipt.HandIns() {
		commands = append(commands, protocol.Command{HandIn: p}.Encode(ledger))
	}
	if len(commands) == 1 {
		return commands[0]
	}
	return append([]byte{0}, codec.Pack(commands)...)
}

func hasStretches(packed []byte) bool { return len(packed) > 0 && packed[0] == 0 }

func unpackHandIns(packed []byte) (stretches [][]byte, command []byte) {
	if !hasStretches(packed) {
		return nil, packed
	}
	all, err := codec.Unpack(packed[1:], len(packed))
	if err != nil || len(all) == 0 {
		ordered.Abort(ordered.ErrCorrupt)
	}
	return all[:len(all)-1], all[len(all)-1]
}

// dropStretches keeps at most the last few of a receipt's stretches. It must be called within a change of the row.
func (t *Table) dropStretches(s *Sale, keep int) {
	h := t.handIn(s.Key)
	if stretches, own := unpackHandIns(h.packed); len(stretches) > keep {
		if h.packed = own; keep > 0 {
			h.packed = append([]byte{0}, codec.Pack(append(stretches[len(stretches)-keep:], own))...)
		}
		t.keepHandIn(s, h)
	}
}

// Only its grant bounds a receipt, and a grant may be huge, or forged. So a till takes only so many stretches at a time.
// Once the ledger has confirmed those, the same text gives it the next. No honest receipt is too long to settle.
const (
	// PayersRoom is for the stretches of all the open receipts of one key: some 200,000 payments with the longest references.
	PayersRoom = 8 << 20
	// strangersRoom is for those of all the open receipts whose grants could not be checked.
	strangersRoom = 1 << 20
	// leastRoom is each receipt's, whatever the others take. It holds far more than QR codes do, which cannot be shown again later.
	leastRoom = 256 << 10

	stranger = LaterCommittee | LaterVersion | GrantOffPath
)

// roomFor returns how many bytes of a receipt's stretches may be kept. Only a payer itself can use up its room.
func (t *Table) roomFor(s *Sale) int {
	payers, strangers := PayersRoom, strangersRoom
	for k := range t.under(stretched) {
		sameKey := k.Receipt.Signer == s.Receipt.Signer
		if sameKey && k.SpendID == s.SpendID {
			continue
		} else if sameKey {
			payers -= k.Receipt.Stretched
		}
		if k.Receipt.Found&stranger != 0 {
			strangers -= k.Receipt.Stretched
		}
	}
	if s.Receipt.Found&stranger != 0 {
		payers = min(payers, strangers)
	}
	return max(payers, leastRoom)
}

// ConfirmedOf returns the entry up to which the stretches of a kept receipt are confirmed, or 0.
func (t *Table) ConfirmedOf(p *protocol.Payment) uint64 {
	s := t.shown(p.ID(), signerOf(p))
	if s == nil || s.Answer.Waits != NeedsRest {
		return 0
	}
	stretches, _ := unpackHandIns(t.handIn(s.Key).packed)
	if len(stretches) == 0 {
		return 0
	}
	command, err := protocol.DecodeCommand(t.Roster.Ledger, stretches[len(stretches)-1])
	if err != nil || command.HandIn == nil {
		return 0
	}
	return command.HandIn.Seq
}

// A rival is a receipt that was refused because its number is taken. It may prove a fork, so the payee
// keeps it, apart from its payments, until the committee has seen it.

// maxRivals is far more than a till is shown between two syncs. The oldest are dropped first, so a rival that proves nothing is not kept for ever.
const maxRivals = 100

func (t *Table) rivals() iter.Seq[*Sale] {
	return rows(t.store.Ascend(ordered.Prefix([]byte{theRivals})))
}

func (t *Table) keepRival(s *Sale, h handIn) {
	kept := slices.Collect(t.rivals())
	if i := slices.IndexFunc(kept, func(k *Sale) bool { return k.same(s) && k.Receipt.Signer == s.Receipt.Signer }); i >= 0 || len(kept) == maxRivals {
		t.DropRival(&Question{key: kept[max(0, i)].Key})
	}
	t.last++
	s.Key = Key{Number: t.last}
	_, own := unpackHandIns(h.packed) // which is all that proves the fork
	t.keepHandIn(s, handIn{packed: own})
	t.write(s.in(theRivals), s.walk)
}

// Rivals lists the rivals. Each must be handed in after the receipt that has its number, or it could be paid in that one's place.
func (t *Table) Rivals() (list []Question) {
	for s := range t.rivals() {
		list = append(list, Question{Received: t.received(s), key: s.Key})
	}
	return list
}

// DropRival forgets one of the Rivals.
func (t *Table) DropRival(q *Question) {
	t.store.Delete(q.key.in(theRivals))
	t.store.Delete(keyOf(theHandIns, q.key.Number))
}
