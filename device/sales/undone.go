package sales

import (
	"bytes"
	"encoding/binary"
	"slices"

	"ferrowmere.coop/tallyline/protocol"
)

// An accepted loss lets back in whoever the lost blocks had shut out of an account. Only the member's devices remember who that was.
// Each keeps a witness of it, which it replaces only when that changes.

// Undone lists the kinds of order that this transaction has found an accepted loss to have undone.
func (t *Table) Undone() []protocol.ActionKind { return t.news.undone }

// A witness is kept after its epoch, and a digest of its safeguards.
const witnessHeader = 4 + len(protocol.Hash{})

// KeepWitness keeps that of a view, if it is wanted.
func (t *Table) KeepWitness(view *protocol.AccountView, w protocol.Witness) {
	if w != nil && t.WantsWitness(view) {
		t.store.Put([]byte{theWitness}, append(t.headerOf(view), w...))
	}
}

// WantsWitness reports false if the last witness shows the same as a view, or is still needed.
// Two views of a pause are never the same, since it may have ended and begun again between them.
func (t *Table) WantsWitness(view *protocol.AccountView) bool {
	return !t.DropLines && (view.Paused || !bytes.HasPrefix(t.store.Get([]byte{theWitness}), t.headerOf(view))) && t.LostWitness() == nil
}

func (t *Table) headerOf(view *protocol.AccountView) []byte {
	shown, _ := binary.Append(slices.Clone(view.Recovery[:]), binary.BigEndian, view.Paused)
	for _, d := range view.Devices {
		if d.Lost {
			shown = append(shown, d.Key[:]...)
		}
	}
	digest := protocol.HashOf(shown)
	return append(binary.BigEndian.AppendUint32(nil, t.Epoch), digest[:]...)
}

// LostWitness returns the one that is kept, if a loss has been accepted since.
func (t *Table) LostWitness() protocol.Witness {
	kept := t.store.Get([]byte{theWitness})
	if len(kept) <= witnessHeader || !t.Roster.LossAcceptedSince(binary.BigEndian.Uint32(kept)) {
		return nil
	}
	return slices.Clone(kept[witnessHeader:])
}

// DropWitness makes room for the next.
func (t *Table) DropWitness() { t.store.Delete([]byte{theWitness}) }
