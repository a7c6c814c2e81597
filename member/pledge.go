package member

import (
	"cmp"
	"context"
	"time"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/protocol"
)

// Two devices that ask at the same moment both hear that a request is unpaid. So if the account has another device
// that can pay, each first pledges to pay it, and the ledger gives the request to one at a time.

// The check fails closed. A payment goes ahead only on the committee's fresh yes, on a fresh finding that there is no signal, or if the member says to pay anyway.

// mostReads bounds how often a payer reads a request's payments again. Each of the account's other devices may pay a part first.
const mostReads = 6

var (
	errPledged   = protocol.Errorf(protocol.Pledged, "nothing was paid: another of the account's devices has begun to pay this request; sync that device, and see whether it has paid")
	errUnchecked = protocol.Errorf(protocol.Unavailable, "nothing was paid: the committee has not said whether another device is paying this request; try again")
	errTooOld    = protocol.Errorf(protocol.Unavailable, "nothing was paid: this request is older than the payments that the device keeps, so only the committee can say whether it is paid; try again with signal")
)

// A pledger saves one payment.
type pledger struct {
	Account
	draft *Draft
	sent  *protocol.Pledge // the last that the ledger may have taken
	done  bool             // the payment may go ahead
	tried bool             // it did not fit at first
}

// save checks once more if the program was held up between its check and the payment.
func (p *pledger) save(ctx context.Context) (device.Paid, error) {
	fetched := p.tried
	p.tried = true
	paid, err := p.saveOnce(ctx, fetched)
	if err != device.ErrCheckLapsed {
		return paid, err
	}
	p.done = false
	p.Ask(ctx, p.draft.committee, p.draft)
	return p.saveOnce(ctx, fetched)
}

// pay saves the payment, unless what allows it has grown old.
func (p *pledger) pay() (device.Paid, error) {
	bill := p.draft.Bill
	if bill.Single && !p.draft.Anyway {
		bill.Checked = p.draft.checked
	}
	return p.Device.Pay(bill)
}

// saveOnce pledges only for a payment that the device would make, and as late as it can.
func (p *pledger) saveOnce(ctx context.Context, fetched bool) (device.Paid, error) {
	d := p.draft
	for reads := 1; ; reads++ {
		if d.Found = d.found; p.done || !d.Single {
			return p.pay()
		}
		askAgain := fetched && reads == 1 && !d.answered && d.committee != nil // the credit may have come over a line that Ask took for dead
		if !askAgain && !d.pledges && d.doubt() == nil {
			return p.pay()
		} else if paid, err := p.Device.Rehearse(d.Bill); err != device.ErrWouldPay {
			return paid, err
		}
		doubt := d.doubt()
		if d.pledges {
			verdict := p.pledge(ctx)
			doubt, askAgain = doubtOf(verdict), verdict == protocol.StaleRequest && reads < mostReads // another device has paid, or has given up
		}
		if askAgain {
			d.Patience = d.patienceAfter(fetched)
			p.Ask(ctx, d.committee, d)
		} else if p.done = doubt == nil || d.Anyway; !p.done {
			return device.Paid{}, cmp.Or(ctx.Err(), doubt)
		}
	}
}

// patienceAfter lets a payer who has just been answered about credit wait as long about the request.
func (d Draft) patienceAfter(fetched bool) time.Duration {
	if fetched && d.atCounter() {
		return answerAtCounter
	}
	return d.Patience
}

// doubt says why what Ask has learnt is not enough to pay on.
func (d Draft) doubt() error {
	switch {
	case d.answered:
		return nil
	case !d.checked.IsZero() && !d.noSignal:
		return errUnchecked
	case d.Dropped:
		return errTooOld
	}
	return nil
}

// doubtOf says why the verdict on a pledge is not enough to pay on.
func doubtOf(verdict protocol.Code) error {
	switch verdict {
	case protocol.OK:
		return nil
	case protocol.Pledged:
		return errPledged
	case protocol.Unavailable, protocol.StaleRequest:
		return errUnchecked
	}
	return protocol.Errorf(protocol.Unavailable, "nothing was paid: the committee would not make sure that no other device pays this request (%s); sync, and try again", verdict)
}

// pledge waits a while for a device that holds the request, since that will usually have paid in a moment, and for a budget to be regained.
func (p *pledger) pledge(ctx context.Context) (verdict protocol.Code) {
	d, began := p.draft, time.Now()
	defer func() { d.waited, d.checked = d.waited+time.Since(began), began }()
	pledge, err := p.Device.Pledge(d.Bill, d.Most, d.read)
	if err != nil {
		return protocol.Unavailable
	}
	patience := d.waits().Answer
	if d.paced {
		patience += heavyPause
	}
	ctx, cancel := context.WithTimeout(d.paceOf(ctx), patience)
	defer cancel()
	for pause := 50 * time.Millisecond; ; pause = min(2*pause, time.Second) {
		now := d.committee.Pledge(ctx, p.Device, pledge).Code
		if now == protocol.OK || now == protocol.Unavailable {
			p.sent = &pledge
		}
		if now == protocol.Unavailable && verdict != protocol.OK {
			return verdict
		} else if verdict = now; verdict != protocol.Pledged && verdict != protocol.OverBudget {
			return verdict
		} else if sleep(ctx, nil, pause); ctx.Err() != nil {
			return verdict
		}
	}
}

// withdraw frees the request for other devices, when the payment has not been made after all. If that fails, a later sync frees it.
func (p *pledger) withdraw(ctx context.Context) {
	if p.sent == nil {
		return
	}
	ctx, cancel := client.Patiently(p.draft.paceOf(context.WithoutCancel(ctx)), p.draft.waits().Quiet)
	defer cancel()
	// The same pledge may stand for a payment that another program has made on this device.
	if status, err := p.Device.Status(); err == nil && p.draft.committee.Confirm(ctx, p.Device, status.Saved, 0) == nil {
		p.sent.Withdraw = true
		p.draft.committee.Pledge(ctx, p.Device, *p.sent)
	}
}
