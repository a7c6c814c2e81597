// Package phone pays and syncs as a member's wallet does, at a cost that lets one machine play a million of them.
// A test beside the wallet holds the entries and requests of the two against each other.
package phone

import (
	"context"
	"time"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/protocol"
)

// keptSpends is how many confirmed spends a wallet keeps.
const keptSpends = 500

// Config is what a phone is given each time that it is opened.
type Config struct {
	Roster  *protocol.Roster
	Now     func() time.Time
	Storage device.Home
	// Recall makes a receipt that was drawn. It may be nil.
	Recall func(protocol.SpendID) (*protocol.Receipt, error)
}

// A Phone is a device, with what it has heard of its account.
type Phone struct {
	*device.Device
}

// Create makes a phone in empty storage.
func Create(c Config, id device.Identity) (*Phone, error) {
	return c.open(func(s device.Home, c device.Config) (*device.Device, error) { return device.Create(s, c, id) })
}

// Open opens the phone that the storage holds.
func Open(c Config) (*Phone, error) { return c.open(device.Open) }

func (c Config) open(with func(device.Home, device.Config) (*device.Device, error)) (*Phone, error) {
	d, err := with(c.Storage, device.Config{Roster: c.Roster, Now: c.Now, Recent: keptSpends, DropLines: true, Recall: c.Recall})
	if err != nil {
		return nil, err
	}
	return &Phone{d}, nil
}

// A Sale is a payment to make.
type Sale struct {
	To     protocol.AccountID
	Amount protocol.Amount
	// Request is the till's that the payer scans. If it is nil, the payer types the account and the amount.
	Request *Request
}

// A Request has what a till's request is made from.
type Request struct {
	Till   device.Identity
	Heard  protocol.Time // when the till last synced
	Random uint32
}

// Bill returns what a wallet would have its device pay. The bill is not marked as Single, which
// changes no entry, and would have the payer search its whole log for earlier parts of it.
func (s Sale) Bill() device.Bill {
	bill := device.Bill{To: s.To, Amount: s.Amount}
	if r := s.Request; r != nil {
		bill.Ref = device.DrawnRef(r.Till, r.Heard, r.Random, s.Amount)
	}
	return bill
}

// EntryBytes adds up the encoded sizes of the entries from first on, and counts them.
func (p *Phone) EntryBytes(first uint64) (bytes, entries int, _ error) {
	made, err := p.Payments()
	var buffer []byte
	for i := range made {
		if made[i].Seq >= first {
			buffer = protocol.AppendEntry(buffer[:0], &made[i].Entry, made[max(i-1, 0)].Time)
			bytes, entries = bytes+len(buffer), entries+1
		}
	}
	return bytes, entries, err
}

// A Wish says why a sync is made, and whom to tell of its progress. See client.Plan.
type Wish struct {
	HandIn, Returning bool
	Keeps             *client.Appointment
	Refilled          func(client.Synced)
	Informed          func()
	Awaited           func() bool
}

// Synced is what a sync brought.
type Synced struct {
	client.Exchanged
	Fills bool // a wallet would now call Fill
}

// Sync does all that a wallet does with signal.
func (p *Phone) Sync(ctx context.Context, c *client.Client, wish Wish) (s Synced, err error) {
	why := client.Routine
	if wish.HandIn {
		why = client.Urgent
	} else if wish.Returning {
		why = client.Returning
	}
	plan := client.PlanSync(p.Device, why)
	plan.Keeps, plan.Refilled, plan.Informed, plan.Awaited = wish.Keeps, wish.Refilled, wish.Informed, wish.Awaited
	known, _ := p.Statement() // no sync fails for want of it
	s.Exchanged, err = c.Exchange(ctx, p.Device, plan)
	s.Fills = err == nil && known.Lacks() && s.Quiet && !s.Crowded
	return s, err
}

// Fill fetches what the phone lacks of the statement, as a wallet does that is left alone, until another sync is awaited.
func (p *Phone) Fill(ctx context.Context, c *client.Client, awaited func() bool) error {
	for !awaited() {
		if known, err := p.Statement(); err != nil || !known.Lacks() {
			return err
		} else if _, err := c.Fill(ctx, p.Device); err != nil {
			return err
		}
	}
	return nil
}
