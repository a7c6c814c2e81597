package client

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/protocol"
)

// FetchTimeout is about as long as a member will stand at a stall, waiting for Pay.
const FetchTimeout = 6 * time.Second

// Pay makes a payment, and first fetches what the device lacks for it: credit, or a grant as new as the payee's terms ask.
// A payment that fits, or that is refused for any other reason, never touches the network. fetched says that the committee answered.
// If the bill has Wanted, only that calls the payment off, and the end of ctx ends only the fetch.
func (c *Client) Pay(ctx context.Context, d *device.Device, bill device.Bill) (paid device.Paid, fetched bool, err error) {
	fetched, err = c.WithCredit(ctx, cmp.Or(bill.Wanted, ctx), d, bill.Amount, func() (err error) {
		paid, err = d.Pay(bill)
		return err
	})
	return paid, fetched, err
}

// WithCredit calls pay, which saves payments for an amount in all. While they do not fit, it fetches their credit and calls it again,
// until the committee refuses or does not answer. The device's other payments and syncs may take what it has fetched, which is no refusal.
// The end of ctx ends the fetching, and cancelling wanted calls the payments off. fetched says that the committee answered.
func (c *Client) WithCredit(ctx, wanted context.Context, d *device.Device, amount protocol.Amount, pay func() error) (fetched bool, err error) {
	if err = pay(); !DoesNotFit(err) && protocol.CodeOf(err) != device.OutsideTerms {
		return false, err
	}
	release, inTurn := c.fetching.take(ctx)
	defer release()
	for saved, inVain := uint64(0), 0; ; inVain++ {
		synced, failure := Synced{}, ctx.Err()
		if inTurn {
			synced, failure = c.Fetch(ctx, d, amount)
		}
		if fetched = failure == nil; fetched {
			c.fetching.progress()
		}
		if !errors.Is(wanted.Err(), context.Canceled) { // the member may have walked away
			err = pay()
		}
		if synced.Saved > saved { // another payment has had its turn
			saved, inVain = synced.Saved, 0
		}
		overtaken := synced.Refusal == protocol.OK || synced.Refusal == protocol.StaleRequest
		if !DoesNotFit(err) || !fetched || !overtaken || inVain == maxRequests || wanted.Err() != nil {
			return fetched, err
		}
	}
}

// IfSignal runs a job that a payment can do without, and ends its context as soon as no node can be reached.
func (c *Client) IfSignal(ctx context.Context, job func(context.Context, *Client) error) error {
	ctx, giveUp := context.WithCancel(ctx)
	defer giveUp()
	options := c.options
	options.Waiting = func(trouble Trouble) {
		if c.options.Waiting(trouble); trouble == Unreachable {
			giveUp()
		}
	}
	if deadline, hurried := ctx.Deadline(); hurried { // There must be time to get past silent nodes.
		options.Patience = min(options.Patience, max(time.Millisecond, time.Until(deadline)/20))
	}
	if inHaste(ctx) {
		options.Patience = min(options.Patience, hastyPatience)
	}
	own := New(c.Roster(), c.transport, options)
	own.rankAs(c)
	defer c.rankAs(own)
	return job(ctx, own)
}

// rankAs takes over what another client knows of the nodes.
func (c *Client) rankAs(other *Client) {
	other.mu.Lock()
	served, shunned := other.served, maps.Clone(other.shunned)
	other.mu.Unlock()
	c.mu.Lock()
	defer c.mu.Unlock()
	c.served = served
	maps.Copy(c.shunned, shunned)
}

// Confirm hands over a device's log if there is signal, unless it is confirmed as far as an entry. It asks for no refill.
// Calls take turns, so that payments which are made at once share a command. Each turn starts with a pause.
// After an accepted loss the device may have to win its grant again, so it then takes up to FetchTimeout, even if ctx ends.
func (c *Client) Confirm(ctx context.Context, d *device.Device, seq uint64, pause time.Duration) error {
	release, inTurn := c.fetching.take(ctx)
	defer release()
	if status, err := d.Status(); err != nil || status.Confirmed >= seq {
		return err
	} else if !inTurn {
		return ctx.Err()
	}
	select {
	case <-time.After(pause):
	case <-ctx.Done():
		return ctx.Err()
	}
	if lossSince(d.Roster(), d.Certificate()) {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(context.WithoutCancel(ctx), FetchTimeout)
		defer cancel()
	}
	return c.IfSignal(ctx, func(ctx context.Context, own *Client) error {
		_, err := own.withSignal(ctx, d, (*exchange).report)
		if err == nil {
			c.fetching.progress()
		}
		return err
	})
}

// DoesNotFit reports whether a payment was refused for want of a grant that covers it.
func DoesNotFit(err error) bool {
	return protocol.CodeOf(err) == protocol.OverGrant || protocol.CodeOf(err) == device.GrantExpired
}

// A Gap says how much of a payment a device can make, and where the rest of the account's credit was last seen.
type Gap struct {
	Fits    protocol.Amount `json:"fits"`
	Missing protocol.Amount `json:"missing"`

	AsOf   protocol.Time         `json:"as_of"`   // 0 if the device has never read its account
	Free   protocol.Amount       `json:"free"`    // with what the reserve would advance
	Others []protocol.DeviceView `json:"others"`  // those that can pay, the richest first
	TiedUp protocol.Amount       `json:"tied_up"` // on devices that are lost or expired
}

// GapOf measures a payment against a device, and the last view of its account, which may be nil.
func GapOf(status device.Status, account *protocol.AccountView, amount protocol.Amount, now time.Time) Gap {
	g := Gap{Fits: min(amount, status.Remaining), Missing: max(0, amount-status.Remaining), Others: []protocol.DeviceView{}}
	if account == nil {
		return g
	}
	g.AsOf, g.Free, g.TiedUp = account.Time, max(0, account.Free-account.DuesOwed), TiedUpIn(account).Amount
	lent := lendableNow(*account, status.Device)
	g.Free, g.TiedUp = g.Free+lent, g.TiedUp-lent
	for _, d := range account.Devices {
		if d.Device != status.Device && d.Escrow > 0 && !d.Lost && !d.Held && d.Barred == protocol.OK && d.Expires > protocol.TimeOf(now) {
			g.Others = append(g.Others, d)
		}
	}
	slices.SortStableFunc(g.Others, func(a, b protocol.DeviceView) int { return cmp.Compare(b.Escrow, a.Escrow) })
	return g
}

// lendableNow returns what the reserve would advance to a device against the others' abandoned grants.
func lendableNow(account protocol.AccountView, to protocol.DeviceID) protocol.Amount {
	account.Devices = slices.DeleteFunc(slices.Clone(account.Devices), func(d protocol.DeviceView) bool { return d.Device == to || d.Claimable > account.Time })
	return TiedUpIn(&account).Advance
}

// CouldBeMain reports whether a device is in good standing, and another is the main one.
func CouldBeMain(status device.Status, account *protocol.AccountView) bool {
	d, found := DeviceIn(account, status.Device)
	return found && !d.Main && !d.Lost && !d.ReceiveOnly && d.Barred == protocol.OK
}

// DeviceIn finds a device in a view of its account, which may be nil.
func DeviceIn(account *protocol.AccountView, id protocol.DeviceID) (_ protocol.DeviceView, found bool) {
	if account != nil {
		if i := slices.IndexFunc(account.Devices, func(d protocol.DeviceView) bool { return d.Device == id }); i >= 0 {
			return account.Devices[i], true
		}
	}
	return protocol.DeviceView{}, false
}

// TiedUp is the credit on devices that are lost, or whose grants have expired. What they have not
// spent returns to the account if they sync. Until then, only an advance from the reserve can replace it.
type TiedUp struct {
	Amount protocol.Amount `json:"amount"`
	// Advance is how much more the reserve would lend against it as things stand, starting at From.
	Advance protocol.Amount `json:"advance"`
	From    protocol.Time   `json:"from"`
	// Bound is what keeps the advances below Amount, if anything does.
	Bound Bound `json:"bound,omitzero"`
}

// A Bound limits an account's advances.
type Bound string

const (
	ByCap     Bound = "cap"     // the account's own
	ByReserve Bound = "reserve" // it has no more to lend
)

// TiedUpIn adds up what is tied up in an account.
func TiedUpIn(account *protocol.AccountView) (t TiedUp) {
	for _, d := range account.Devices {
		if d.Escrow > 0 && (d.Lost || d.Held) {
			t.Amount, t.From = t.Amount+d.Escrow, min(d.Claimable, cmp.Or(t.From, d.Claimable))
		}
	}
	t.Advance = max(0, min(t.Amount, account.AdvanceCap)-account.Advanced)
	if account.Lendable < t.Advance {
		t.Advance, t.Bound = account.Lendable, ByReserve
	} else if account.AdvanceCap < t.Amount {
		t.Bound = ByCap
	}
	return t
}
