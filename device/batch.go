package device

import (
	"fmt"
	"time"

	"ferrowmere.coop/tallyline/device/sales"
	"ferrowmere.coop/tallyline/protocol"
)

// MaxBatch is the most payments in one batch. So many fit a device's budget of bytes, unless their notes are long.
const MaxBatch = 20_000

// A Batch is payments that were saved together, and so have numbers in a row.
type Batch struct {
	Payments  []Payment
	Total     protocol.Amount
	Remaining protocol.Amount
	Repeated  time.Time // as in Paid
}

// A BadRow is the refusal of a batch for one of its bills.
type BadRow struct {
	Index int
	Cause error
}

func (b *BadRow) Error() string {
	return fmt.Sprintf("payment %d of the batch: %v", b.Index+1, b.Cause)
}
func (b *BadRow) Unwrap() error { return b.Cause }

// PayBatch saves plain payments once under a name. They are one record with that name, so whatever
// happens, all are saved or none is. It signs no receipts, since each would repeat all the payments before it.
func (d *Device) PayBatch(name string, bills []Bill) (Batch, error) {
	if name == "" {
		return Batch{}, protocol.Errorf(protocol.Malformed, "a batch needs a name")
	}
	return get(d, func() (Batch, error) {
		b, a, err := d.checkBatch(name, bills)
		if err != nil {
			return b, err
		} else if b.Repeated.IsZero() {
			a.Time = d.Clock.entryTime()
			d.writeAll(b, a.Time)
			d.keepAnswer(Name{Text: name, Uncased: true}, a)
		}
		for i, p := range b.Payments {
			p.Time = a.Time
			b.Payments[i] = d.payment(a.Seq+uint64(i), p.Entry)
		}
		b.Remaining = d.remaining()
		return b, nil
	})
}

// CheckBatch refuses all that PayBatch would refuse, and pays nothing. The name may be empty.
func (d *Device) CheckBatch(name string, bills []Bill) (Batch, error) {
	return get(d, func() (Batch, error) {
		b, _, err := d.checkBatch(name, bills)
		return b, err
	})
}

// checkBatch also returns the answer that is kept under the name, or else the one to keep, without its time.
func (d *Device) checkBatch(name string, bills []Bill) (Batch, *answer, error) {
	b, digest, err := d.draftBatch(bills)
	var a *answer
	if b.Remaining = d.remaining(); err == nil && name != "" {
		a, err = d.named(Name{Text: name, Uncased: true})
	}
	switch {
	case err != nil:
	case a != nil && a.digest != string(digest[:]):
		err = protocol.Errorf(NameUsed, "nothing was paid now: other payments were made under that name, for %s in all, from entry %d on; "+
			"put only what they left unpaid in a batch with a new name", a.Amount, a.Seq)
	case a != nil:
		b.Repeated = time.Unix(a.Time, 0).UTC()
	default:
		for i, bill := range bills { // only now, since an earlier release may have paid the batch
			if err := bill.checkNote(); err != nil {
				return b, nil, &BadRow{i, err}
			}
		}
		a = &answer{answerHeader{Seq: d.log.end.Seq + 1, Amount: b.Total}, "", string(digest[:])}
		_, err = d.approve(Bill{}, protocol.Entry{Amount: b.Total})
	}
	return b, a, err
}

func (d *Device) draftBatch(bills []Bill) (b Batch, digest protocol.Hash, _ error) {
	if len(bills) == 0 {
		return b, digest, protocol.Errorf(protocol.Malformed, "a batch needs at least one payment")
	} else if len(bills) > MaxBatch {
		return b, digest, protocol.Errorf(protocol.TooLarge, "a batch has at most %d payments; split it", MaxBatch)
	}
	for i, bill := range bills {
		e := bill.entry(0)
		if err := d.checkEntry(&e, bill.Ref); err != nil {
			return b, digest, &BadRow{i, err}
		} else if bill.Single || bill.Refund != (protocol.SpendID{}) {
			return b, digest, &BadRow{i, protocol.Errorf(protocol.Malformed, "a request or a refund must be paid by itself")}
		} else if b.Total += e.Amount; b.Total > protocol.MaxAmount {
			return b, digest, protocol.Errorf(protocol.BadAmount, "a batch can add up to at most %s", protocol.MaxAmount)
		}
		digest, b.Payments = protocol.Chain(digest, &e), append(b.Payments, Payment{Entry: e})
	}
	return b, digest, nil
}

// writeAll adds a batch to the log.
func (d *Device) writeAll(b Batch, date int64) {
	granted := d.grantedAt(new(protocol.Entry))
	for _, p := range b.Payments {
		if p.Time = date; sales.NamedIn(&p.Entry) == 0 { // so that Receipt can make one later
			p.GrantedAt = granted
		}
		d.write(p.Entry)
	}
}
