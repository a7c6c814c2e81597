package client

import (
	"cmp"

	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/protocol"
)

// This file alone decides what has become of a receipt, and what is still to be done
// about it. settle.go fetches the facts in bulk, and pursue.go one by one.

// A receipt is one that the device keeps, with what has been learnt of it so far.
type receipt struct {
	device.Unsettled
	facts // read after the last hand-in

	handedIn  bool
	verdict   protocol.Code // of the hand-in, or the nodes' refusal of it
	sequenced bool          // the verdict is the ledger's, and not the nodes' refusal
	putOff    bool          // it lies behind a gap, and waits for a later sync
	spent     bool          // the device keeps only some of its stretches, and those are confirmed
	accused   bool          // f+1 nodes were each given it, as the proof of a fork
}

// facts are what the ledger has under a receipt's number. The zero value says that it has nothing.
type facts struct {
	confirmed bool               // the payer's log is confirmed that far; an update does not say so if another account was paid
	paid      bool               // the payee's statement has this very payment,
	payer     protocol.AccountID // from this account
	bounced   bool
	barred    bool // the payer's device is barred
}

// readView takes in the answer to a query about this receipt alone.
func (m *receipt) readView(v *protocol.SpendView) {
	m.facts = facts{confirmed: v.Confirmed, paid: m.Is(v.Line), bounced: v.Bounced, barred: v.Barred != protocol.OK}
	if m.paid {
		m.payer = v.Line.From
	}
}

// readUpdate takes in an update about some receipts. The update has one digest for all the spends that paid
// the account. If any of those spends differs from its receipt, the digest does not match, and none counts as paid.
func readUpdate(receipts []*receipt, u *protocol.Update) {
	var digest protocol.PaidDigest
	for i, m := range receipts {
		if u.Fates[i] == protocol.Credited {
			digest.Add(m.From, &m.Entry)
		}
	}
	same := digest.Sum() == u.Paid
	for i, m := range receipts {
		m.facts = facts{confirmed: u.Fates[i] != protocol.Unconfirmed, paid: same && u.Fates[i] == protocol.Credited, payer: m.From}
	}
}

// fate returns the receipt with its Progress as it now stands.
//
// Only a line of the payee's statement proves payment. A verdict does not, because the
// ledger also confirms a spend that bounces. A payee gives up on a cheat's receipt
// only once the cheat is barred, because the receipt is the proof of the cheating.
func (m *receipt) fate(roster *protocol.Roster) device.Received {
	r := m.Received
	switch {
	case m.verdict == protocol.UnknownDevice:
		r.Progress, r.Why = device.Refused, m.verdict
	case r.Unproven() && !m.sequenced && m.verdict != protocol.NothingNew:
		// Until a node has checked its key, it could be a forged copy of someone else's payment.
	case m.paid:
		r.Progress, r.Why, r.From = device.Confirmed, protocol.OK, m.payer
		if m.Forged(roster) { // Only a true grant shows that it was not paid before this device's turn.
			r.Why = device.WrongTill
		}
	case m.bounced:
		r.Progress, r.Why = device.Refused, device.Bounced
	case m.barred && m.displaced() && m.handedIn:
		r.Progress, r.Why = device.Refused, protocol.Forked
	case !m.sequenced:
	case m.barred && (m.verdict == protocol.Forked || m.verdict == protocol.OverGrant || m.verdict == protocol.BadTail):
		r.Progress, r.Why = device.Refused, m.verdict
	case !m.displaced() && m.Forged(roster):
		r.Progress, r.Why = device.Refused, device.Forged
	}
	// The ledger's verdict is on the device. Only the grant says whose that is, so a forged one must not get its account called a cheat.
	if r.Progress == device.Refused && r.Why != protocol.UnknownDevice && m.Forged(roster) {
		r.Why = device.Forged
	}
	return r
}

// waits says why a receipt is still open, once all has been tried.
func (m *receipt) waits() protocol.Code {
	switch {
	case m.displaced():
		return protocol.Forked
	case m.spent:
		return device.NeedsRest
	case m.putOff, m.verdict == protocol.Gap:
		return device.NeedsPayer
	case m.verdict == protocol.NoCredit, m.verdict == protocol.Ahead:
		return protocol.NoCredit
	case m.verdict == protocol.NothingNew: // it would get the verdict that it had before
		return cmp.Or(m.Waits, m.verdict)
	case m.Waits == device.TooLong: // its text must still be kept
		return m.Waits
	}
	return m.verdict
}

// displaced reports whether another entry was confirmed under the receipt's number.
func (m *receipt) displaced() bool { return m.confirmed && !m.paid && !m.bounced }

// due reports whether to hand in a receipt whose fate is open.
func (m *receipt) due() bool {
	if m.displaced() {
		return !m.accused
	}
	return !m.handedIn && !m.putOff
}
