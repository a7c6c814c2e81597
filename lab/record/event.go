package record

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"time"
)

// Kind says what happened to a device.
type Kind uint8

// The kinds of event, with the fields of Event that each one fills besides At.
const (
	// Saved is a run of Count spends that ends at Seq, adds up to Amount and
	// has Digest. At is just before the last of them. Receipts says that they had receipts.
	Saved Kind = iota + 1
	// Refused is a spend of Amount that the device would not make.
	Refused
	// Syncing and Surrendering start a network action.
	Syncing
	Surrendering
	// Asked is the first sending of the request numbered Request.
	Asked
	// Released is the first sending of the word that, of the grants won up to Request, the device
	// keeps only Amount after entry Seq. No outcome above Height had been seen.
	Released
	// Answered is a standing that 2f+1 nodes certified at Height: the log is
	// confirmed up to Seq, and the request numbered Request won Amount from the
	// next entry on. The device is advised to give Advice back. The
	// block's time was Ahead of this machine's clock, by which the ledger's expiry of the grant was Left away.
	Answered
	// Held follows an Answered whose verdict was that the grant won by Request has expired.
	Held
	// Done ends a network action; the device takes all up to Seq as confirmed.
	Done
	// Crashed, Restored and Lost are the workload's actions of those names.
	Crashed
	Restored
	Lost
	// Aged is the clock jumping forward by Ahead, for which it had stood still.
	Aged
	// ClockSet is the clock being set to Ahead of the truth, which may be negative.
	ClockSet
	// Looked is the device saying that it can pay Amount.
	Looked
	// HungUp is the same when an attempt at a network action is over, so that no answer is on its way in.
	HungUp
	// ShownPaid is the device showing its own entry Seq as confirmed.
	ShownPaid
	// Credited is Count receipts that the device has just called confirmed, with their Digest.
	Credited
	// Listed is the Fate in the end of a receipt that no Credited counts: entry Seq of device Payer, for Amount.
	Listed
	// Unlisted is Count receipts that still wait in the end, and are too many to list.
	Unlisted
	// Sampled is the same as Listed for any receipt, but its Fate just then.
	Sampled
	// ToldBalance is the balance, Amount, that came with a confirmation at Height.
	ToldBalance
	// Read is the balance, Amount, as of Height, and the news above the height Since: a Run of Count lines
	// with Digest, which begins with the line Oldest at the height OldestAt. Cut says that it had no room for more.
	Read
	// Missing is the trace of a device whose record was lost. Any entries that it made up to Seq had receipts.
	// Restored follows if the workload restores it.
	Missing
	// Stepped is the machine's date having jumped by Ahead, which may be negative, since the event before: it was set, or the machine
	// was suspended. Every clock on the machine has jumped with it, but At has not.
	Stepped
	// Unheard says that a sync was cut off before the client had taken any confirmation, though one may have been Answered.
	Unheard
)

// Event is one step of a device's trace.
type Event struct {
	Kind    Kind
	At      time.Duration // since the shard began; kept to the millisecond
	Seq     uint64
	Amount  int64
	Request uint64
	Height  uint64
	Count   uint64
	Digest  uint64
	Advice  int64
	Ahead   time.Duration

	Receipts bool
	Payer    uint64
	Fate     Fate

	Since, Oldest, OldestAt uint64
	Cut                     bool

	Left time.Duration
}

// Digest fingerprints one spend. Fingerprints are added up, so a run of spends
// has the same digest however it is cut into segments. It guards against
// faults, not against an adversary who searches for collisions.
func Digest(seq, payee uint64, amount int64) uint64 {
	return Mix(Mix(Mix(seq)+payee) + uint64(amount))
}

// Mix scrambles x, one to one.
func Mix(x uint64) uint64 {
	const golden = 0x9e3779b97f4a7c15 // 2^64 over the golden ratio: odd, and with no pattern
	x = (x + 1) * golden
	x = (x ^ x>>32) * golden
	return x ^ x>>29
}

// An event is packed as varints: its kind, a mask of the fields that are not
// zero, and those fields.
const fieldCount = 17

// Append adds an event to the trace.
func (t *Trace) Append(e Event) {
	fields := [fieldCount]uint64{
		uint64(e.At.Milliseconds()), e.Seq, uint64(e.Amount), e.Request, e.Height,
		uint64(e.Advice), e.Count, e.Digest, uint64(e.Ahead.Milliseconds()),
		bit(e.Receipts), e.Payer, uint64(e.Fate), e.Since, e.Oldest, e.OldestAt, bit(e.Cut),
		uint64(e.Left.Milliseconds()),
	}
	var mask uint64
	for i, f := range fields {
		if f != 0 {
			mask |= 1 << i
		}
	}
	t.Packed = binary.AppendUvarint(append(t.Packed, byte(e.Kind)), mask)
	for _, f := range fields {
		if f != 0 {
			t.Packed = binary.AppendUvarint(t.Packed, f)
		}
	}
}

func bit(set bool) uint64 {
	if set {
		return 1
	}
	return 0
}

// Events unpacks the trace.
func (t *Trace) Events() ([]Event, error) {
	var events []Event
	for r := bytes.NewReader(t.Packed); r.Len() > 0; {
		e, err := readEvent(r)
		if err != nil {
			return nil, fmt.Errorf("the trace of device %d is damaged: %w", t.Device, err)
		}
		events = append(events, e)
	}
	return events, nil
}

func readEvent(r *bytes.Reader) (Event, error) {
	kind, err := r.ReadByte()
	if err != nil {
		return Event{}, err
	}
	mask, err := binary.ReadUvarint(r)
	var f [fieldCount]uint64
	for i := 0; i < fieldCount && err == nil; i++ {
		if mask&(1<<i) != 0 {
			f[i], err = binary.ReadUvarint(r)
		}
	}
	return Event{
		Kind: Kind(kind), At: time.Duration(f[0]) * time.Millisecond, Seq: f[1], Amount: int64(f[2]),
		Request: f[3], Height: f[4], Advice: int64(f[5]), Count: f[6], Digest: f[7],
		Ahead: time.Duration(f[8]) * time.Millisecond, Receipts: f[9] != 0, Payer: f[10], Fate: Fate(f[11]),
		Since: f[12], Oldest: f[13], OldestAt: f[14], Cut: f[15] != 0, Left: time.Duration(f[16]) * time.Millisecond,
	}, err
}
