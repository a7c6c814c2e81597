package member

import (
	"context"
	"time"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/device/sales"
	"ferrowmere.coop/tallyline/protocol"
)

// Two devices that ask at the same moment both hear that a request is unpaid. So if the account has another device
// that can pay, each first pledges to pay it, and the ledger gives the request to one at a time.

// mostReads bounds how often a payer reads a request's payments again. Each of the account's other devices may pay a part first.
const mostReads = 6

var errUnpledged = protocol.Errorf(protocol.Unavailable, "nothing was paid: the committee has not said whether another device is paying this link; try again")

// A pledger saves one payment.
type pledger struct {
	Account
	draft *Draft
	sent  *protocol.Pledge // the last that the ledger may have taken
	done  bool             // it needs no further pledge
}

// save pledges only for a payment that the device would make, and as late as it can.
func (p *pledger) save(ctx context.Context) (device.Paid, error) {
	d := p.draft
	for reads := 1; ; reads++ {
		if d.Unsaved = d.unsaved; p.done || !d.pledges {
			return p.Device.Pay(d.Bill)
		} else if paid, err := p.Device.Rehearse(d.Bill); err != device.ErrWouldPay {
			return paid, err
		}
		verdict := p.pledge(ctx)
		if verdict.Code == protocol.StaleRequest && reads < mostReads { // another device has paid, or has given up
			if p.Ask(ctx, d.committee, d) {
				continue
			}
			verdict.Code = protocol.Pledged
		}
		switch unheard := verdict.Code == protocol.Unavailable || verdict.Code == protocol.StaleRequest; {
		case d.Anyway:
		case verdict.Code == protocol.Pledged:
			return device.Paid{}, protocol.Errorf(protocol.Pledged, "nothing was paid: another of the account's devices has begun to pay this request; sync that device, and see whether it has paid")
		case unheard && d.Afar: // At a counter, silence counts as no signal.
			return device.Paid{}, errUnpledged
		}
		p.done = true // Any other refusal is about the device, whose grant is still good.
	}
}

// pledge waits a while for a device that holds the request, since that will usually have paid in a moment.
func (p *pledger) pledge(ctx context.Context) (verdict protocol.Result) {
	d, began := p.draft, time.Now()
	defer func() { d.waited += time.Since(began) }()
	status, _ := p.Device.Status() // paying meets the same error
	pledge := protocol.Pledge{To: d.To, Ref: sales.FirstRef(d.Ref), After: status.Saved, Height: d.read.Height, Time: d.read.Time}
	ctx, cancel := context.WithTimeout(ctx, d.patience())
	defer cancel()
	for pause := 50 * time.Millisecond; ; pause = min(2*pause, time.Second) {
		now := d.committee.Pledge(ctx, p.Device, pledge)
		if now.Code == protocol.OK || now.Code == protocol.Unavailable {
			p.sent = &pledge
		}
		if now.Code == protocol.Unavailable && verdict.Code == protocol.Pledged {
			return verdict
		} else if verdict = now; verdict.Code != protocol.Pledged {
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
	ctx, cancel := client.Patiently(context.WithoutCancel(ctx), p.draft.patience())
	defer cancel()
	// The same pledge may stand for a payment that another program has made on this device.
	if status, err := p.Device.Status(); err == nil && p.draft.committee.Confirm(ctx, p.Device, status.Saved, 0) == nil {
		p.sent.Withdraw = true
		p.draft.committee.Pledge(ctx, p.Device, *p.sent)
	}
}
