package device

import (
	"crypto/ed25519"
	"math/bits"

	"ferrowmere.coop/tallyline/device/ordered"
	"ferrowmere.coop/tallyline/device/sales"
	"ferrowmere.coop/tallyline/protocol"
)

// state is all that a device knows, besides its table. An operation changes it, and notes each
// change in unsaved; record.go has the format.
type state struct {
	core
	stamps  stamps
	log     log
	proof   []byte               // the encoded confirmation of Grant, which receipts show; with no grant, the latest
	strays  map[uint64]strayFact // by sequence number; see bounce.go
	notices []Notice
	answers map[protocol.Hash]*answer
	orders  map[string][]byte // the standing orders, encoded, by their IDs
	stall   *stall            // nil until it needs one
	turns   *turns            // nil until it has had one
	roster  *protocol.Roster

	missedNews  bool // the table could not store what the committee last said
	ordersMoved bool // see adoptOrders

	grounds    grounds    // of Grant
	ungrounded bool       // while it loads: the last core has come with no grounds
	parcel     uint64     // the last request that has gone in a parcel
	parcels    []Dispatch // the latest, in order

	ripening   ripening
	latestPaid protocol.Time // the latest date of any single request that it has paid

	usedNames  []int64 // the fingerprints of those that are not Brief
	oldNames   []int64 // those that version 2 kept, as the names were written
	namesMoved bool    // the table has some of the answers
	// noted is the table's Reach as the record has it, and reached as this program last saw it.
	noted, reached sales.Reach
	// mark is the last commit of its table that the record has, and lastMark the last that this program saw.
	mark, lastMark ordered.Mark
	recorded       uint64   // the table has taken in the log up to here, during this operation
	old            *upgrade // nil once it is upgraded

	unsaved    []byte // the record that the operation under way will write
	savedClock clock
	stored     int    // bytes in the storage
	rewritten  uint64 // the last entry that its first record has; opening hashes each later one
}

// core is the part of the state that has a fixed size. It is stored as
// encoding/binary lays it out, so to change it is to change the format.
type core struct {
	Ledger  protocol.Hash
	Key     [ed25519.PrivateKeySize]byte
	Account protocol.AccountID
	Device  protocol.DeviceID
	Life    life
	Stamp   int64 // from its storage, if that is Stamped

	Origin protocol.Origin // of its account. One that was created with its numbers has none until its first answer.
	AtHome bool            // it was dropped, and since the last loss a read has shown its key on its own account

	Clock clock
	Heard stopwatch // since the last certified time that it heard

	Newest uint64 // the height of the newest that it has been told, since any rollback

	Confirmed uint64
	Basis     protocol.Basis
	Epoch     uint32             // of the last answer
	Accounts  protocol.AccountID // a spend after Confirmed to a lower id cannot bounce
	Grant     grant
	Want      protocol.Amount // what the member asked it to carry, or Automatic
	Habits    habits

	_ bool // these two keep the layout of stored records
	_ age

	LastRequest uint64
	// Requests are the newest few. Each is at the index that is its number modulo 4.
	Requests [4]request

	Released uint64 // it has given up some or all of the grants won by requests up to this one
}

// A life is the set of reasons for which a device has stopped. Only dropped is ever taken back.
type life uint8

const (
	inUse    life = 0
	copied   life = 1 // it is a copy or a restored backup, or another such has been in use
	stranded life = 2 // a rollback dropped entries that the device no longer has
	lost     life = 4 // it was reported lost, or has retired
	dropped  life = 8 // an accepted loss took its enrolment, which has not been given again
)

// err is the refusal that a device gives to a payment: that of its highest reason.
func (l life) err() error {
	return stoppedBy[bits.Len8(uint8(l))]
}

var stoppedBy = [...]error{nil, errRestoredCopy, errStranded, protocol.Lost.Err(), ErrDropped}

// mustRetire reports whether the device has stopped, and the ledger does not know. It then asks for nothing.
func (l life) mustRetire() bool { return l != inUse && l&lost == 0 }

// stop ends the device's paying, and returns the reason. It still hands over its log, and settles its receipts.
func (s *state) stop(as life) error {
	if s.Life == inUse {
		s.notify(Notice{Kind: DeviceStopped, Why: protocol.CodeOf(as.err()), Amount: max(0, s.Grant.left(s.log.end))})
	}
	if s.Life&as == 0 {
		s.Life |= as
		s.noteCore()
	}
	return as.err()
}

// A grant is the Standing that the device pays from, as grant.go has decided it. With no Request it is none.
type grant struct {
	Request uint64    // the number of the request that won it
	Watch   stopwatch // since that request
	// WonBy is no earlier than the ledger's date for it. Its block's time may be stale, so the device's own date counts if that is later.
	WonBy     protocol.Time
	Lifetime  protocol.Period
	Tip       uint64
	UsedAtTip protocol.Amount
	Allowance protocol.Amount // less what it has given back since, or is advised to
	Ended     bool            // it has seen a certified time past the grant's expiry, which no reading of its clock undoes
}

// A request is what the device remembers of having asked for a refill.
type request struct {
	Number uint64
	At     protocol.Time // by the wall clock
	Up     Uptime
}

func (c *core) request(number uint64) *request { return &c.Requests[number%uint64(len(c.Requests))] }

// left returns what the grant still allows after a position, expired or not.
func (g *grant) left(p position) protocol.Amount {
	if g.Request == 0 {
		return 0
	}
	return g.Allowance - (p.Used - g.UsedAtTip)
}

func (s *state) expired() bool { return s.Grant.Request != 0 && s.timeLeft() <= 0 }

// surelyExpired does not go by the wall clock, which may yet be put right.
func (s *state) surelyExpired() bool {
	return s.expired() && (s.Grant.Ended || s.Grant.Watch.Sure >= s.lifetime())
}

func (s *state) remaining() protocol.Amount {
	if s.expired() || s.Life != inUse {
		return 0
	}
	return max(0, s.Grant.left(s.log.end))
}

// write adds an entry, which must have passed its Check, to the log.
func (s *state) write(e protocol.Entry) {
	s.unsaved = append(append(s.unsaved, partEntry), s.log.add(&e)...)
}
