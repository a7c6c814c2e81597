package device

import (
	"maps"
	"math"
	"slices"

	"ferrowmere.coop/tallyline/protocol"
)

// A History is what a device has heard of its account. The device checks receipts, requests and refunds against it.
// Its methods must not call the device.
type History interface {
	// Find returns the lines of the statement that keep accepts. It looks at the newest, and at least at those
	// older ones that were made or confirmed at since or later, in Unix seconds.
	Find(since int64, keep func(*protocol.Line) bool) Found
	// Role says what the account's list of devices leaves to this one.
	Role() Role
}

// Values of since for History.Find.
const (
	WholeHistory int64 = 0
	NewestOnly   int64 = math.MaxInt64
)

// Found is the answer to a search of a History.
type Found struct {
	Lines []protocol.Line
	// Recorded is how far the history is known to have all of the device's own entries. The log keeps those after it.
	Recorded uint64
	Epoch    uint32            // the lines allow for any rollback before this one
	Of       protocol.DeviceID // as in Role
}

// A Role says which payments are a device's own, besides those that name it. Devices cannot talk to each other,
// so the rule must not change while they are apart: it goes by their age, and a device takes over only from one that is gone.
type Role struct {
	// Of is the device whose history this is, or 0 if that is not known. Any other device has no role from it.
	Of      protocol.DeviceID
	Takes   Turn // as the oldest device in use, it calls good the receipts that name none
	Refunds Turn // as the oldest in use that can pay, it refunds those, and what ReceiveOnly devices took
	// ReceiveOnly lists the account's devices that can never pay.
	ReceiveOnly []protocol.DeviceID
}

// A Turn is the time for which a device has had a Role. The zero Turn has not begun.
type Turn struct {
	Begun bool `json:"begun,omitzero"`
	// Since is a certified time by which the devices that came before it were gone, or 0 if there were none.
	Since protocol.Time `json:"since,omitzero"`
}

func (t Turn) covers(at protocol.Time) bool { return t.Begun && at >= t.Since }

// refunds reports whether a payment to the account is for this device to pay back. at is a time before which no other can have.
func (r Role) refunds(self protocol.DeviceID, payment *protocol.Entry, at protocol.Time) bool {
	if till := namedIn(payment); till != 0 && !slices.Contains(r.ReceiveOnly, till) {
		return till == self
	}
	return r.Refunds.covers(at)
}

// find and role are called before the storage is locked, since the history may have to lock one of its own.
func (d *Device) find(since int64, keep func(*protocol.Line) bool) Found {
	if d.config.History == nil {
		return Found{Recorded: math.MaxUint64}
	}
	found := d.config.History.Find(since, keep)
	if d.isAnothers(found.Of) {
		found.Recorded = 0 // The lines are still the account's.
	}
	return d.standing(found, d.Roster())
}

// standing returns what a search found, or nothing if a loss has been accepted since. An operation that judges a payment
// asks again in its turn at the storage, since the text in hand, or another process, may have brought a handover after the search.
func (d *Device) standing(found Found, roster *protocol.Roster) Found {
	if d.config.History != nil && roster.LossAcceptedSince(found.Epoch) {
		return Found{}
	}
	return found
}

func (d *Device) role() Role {
	if d.config.History == nil {
		return Role{}
	}
	if role := d.config.History.Role(); !d.isAnothers(role.Of) {
		return role
	}
	return Role{}
}

func (d *Device) isAnothers(history protocol.DeviceID) bool {
	return history != 0 && history != d.Identity().Device
}

// about keeps the line of a spend, and those of its refunds.
func about(id protocol.SpendID) func(*protocol.Line) bool {
	return func(line *protocol.Line) bool {
		return line.Device == id.Device && line.Seq == id.Seq || line.Refund == id
	}
}

// withRefunds adds to some lines the refunds of each, and of the kept receipts for some bills, by their FirstRef.
func (d *Device) withRefunds(since int64, lines []protocol.Line, refs map[string]bool) ([]protocol.Line, error) {
	ids := map[protocol.SpendID]bool{}
	for i := range lines {
		ids[protocol.SpendID{Device: lines[i].Device, Seq: lines[i].Seq}] = true
	}
	err := d.do(func() error {
		shelved := d.shelvedParts(slices.Collect(maps.Keys(refs))...)
		for _, part := range d.parts(nil, func(e *protocol.Entry) bool { return refs[FirstRef(e.Ref)] }, shelved...) {
			ids[part.SpendID] = true
		}
		return nil
	})
	return append(lines, d.find(since, func(line *protocol.Line) bool { return ids[line.Refund] }).Lines...), err
}

// forgets reports whether some of the device's own entries are neither in its log nor sure to have been searched.
func (d *Device) forgets(history Found) bool { return history.Recorded < d.log.base.Seq }

// mayHavePaid reports whether an entry that has left the log may have paid a request. Any clock may be wrong, but a request
// keeps its date. The log's own dates cover the other requests for the same bill, which are made soon after a part is paid.
func (d *Device) mayHavePaid(request Bill) bool {
	return request.Made <= d.latestPaid || d.log.base.Time >= request.Made.Add(-ShowWithin).Std().Unix()
}

func (s *state) notePaid(request Bill) {
	if request.Made > s.latestPaid {
		s.latestPaid = request.Made
		s.unsaved = s.appendLatestPaid(s.unsaved)
	}
}

func (s *state) appendLatestPaid(b []byte) []byte {
	if s.latestPaid == 0 {
		return b
	}
	return appendNumber(append(b, partLatestPaid), int64(s.latestPaid))
}
