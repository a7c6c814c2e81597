package wallet

import (
	"cmp"
	"context"
	"encoding/base64"
	"strings"

	"ferrowmere.coop/tallyline/app/qr"
	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/protocol"
)

// The refusals of one that is given where the other is wanted.
const (
	IsAReply  protocol.Code = "is_a_reply"
	IsAParcel protocol.Code = "is_a_parcel"
)

// parcelPrefix starts the text of a code that holds a parcel or a reply. The file's bytes follow, in base64.
const parcelPrefix = "tallyparcel:"

// A Handed parcel or reply passes between two devices as either of these.
type Handed struct {
	Text string `json:"text,omitzero"` // empty if it is too long for a code
	File []byte `json:"file,omitzero"` // the same as the command line's
}

func handOver(file []byte) Handed {
	if text := parcelPrefix + base64.RawURLEncoding.EncodeToString(file); qr.Fits(text) {
		return Handed{text, file}
	}
	return Handed{File: file}
}

// take returns the bytes of what was handed over, and its cover.
func (w *Wallet) take(h Handed) (file []byte, cover protocol.Cover, err error) {
	file = h.File
	if text, isCode := strings.CutPrefix(h.Text, parcelPrefix); isCode {
		file, _ = base64.RawURLEncoding.DecodeString(text) // what is cut short fails its checksum
	}
	cover, err = client.Describe(w.device.Roster(), file)
	return file, cover, err
}

// A Label tells a carrier whose parcel it is.
type Label struct{ Label string }

// PackParcel needs no network.
func (w *Wallet) PackParcel(_ context.Context, l Label) (Handed, error) {
	file, err := client.Pack(w.device, strings.TrimSpace(l.Label))
	if err != nil {
		return Handed{}, err
	}
	return handOver(file), nil
}

// Opened is what came of a reply.
type Opened struct {
	// AsOf is the time of its news. It is 0 if the device has had newer, or is no longer told any.
	AsOf protocol.Time `json:"asOf"`
	// Next is what it has left for another parcel.
	Next client.Next `json:"next"`
}

// OpenReply checks the reply to one of the wallet's own parcels, and applies it. It needs no network.
// Unlike a sync, it does not clear the notebook's Strangers, since it may have been made before they were paid.
func (w *Wallet) OpenReply(_ context.Context, h Handed) (o Opened, err error) {
	file, cover, err := w.take(h)
	if err != nil {
		return o, err
	} else if !cover.Reply {
		return o, protocol.Errorf(IsAParcel, "this is a parcel, and not its reply")
	}
	r, err := client.Open(w.device, file)
	if o.Next = r.Next; r.Account != nil {
		o.AsOf = r.Account.Time
	}
	return o, err
}

// TakeParcel keeps a neighbour's parcel, durably. Taking it again changes nothing.
func (w *Wallet) TakeParcel(_ context.Context, h Handed) (Carried, error) {
	file, cover, err := w.take(h)
	if err != nil {
		return Carried{}, err
	} else if cover.Reply {
		return Carried{}, protocol.Errorf(IsAReply, "this is a reply, and not a parcel")
	}
	w.parcelsStuck.Store(false)
	return w.bag().put(client.Tidy(cover.Label), file)
}

// Parcels lists what the wallet carries, in the order in which it was taken.
func (w *Wallet) Parcels(context.Context, None) ([]Carried, error) {
	all, err := w.bag().all()
	return append([]Carried{}, all...), err
}

// Carrying counts what the wallet carries.
type Carrying struct {
	Waiting int `json:"waiting"`
	// Done is how many have a reply, or a refusal, for their senders.
	Done int `json:"done"`
}

func (w *Wallet) carrying() (n Carrying) {
	all, _ := w.bag().all() // Parcels reports that, and it must not keep the member from paying
	for _, c := range all {
		if c.State == Waiting {
			n.Waiting++
		}
	}
	n.Done = len(all) - n.Waiting
	return n
}

// A ParcelID is the ID of one of the Parcels.
type ParcelID struct{ ID protocol.Hash }

// Reply returns the reply to a parcel that the wallet has delivered. It stays until RemoveParcel, since a scan may fail.
func (w *Wallet) Reply(_ context.Context, p ParcelID) (Handed, error) {
	file, err := w.bag().reply(p.ID)
	if err != nil {
		return Handed{}, err
	}
	return handOver(file), nil
}

// RemoveParcel forgets a parcel and its reply.
func (w *Wallet) RemoveParcel(_ context.Context, p ParcelID) (None, error) {
	return None{}, w.bag().remove(p.ID)
}

// DeliverParcels delivers all that wait, together, and keeps their replies. It fails if any of them still waits.
func (w *Wallet) DeliverParcels(ctx context.Context, _ None) (_ None, failure error) {
	bag := w.bag()
	ids, files, failure := bag.waiting()
	if len(ids) == 0 {
		return None{}, failure
	}
	return None{}, w.online(ctx, patience, func(ctx context.Context, c *client.Client) error {
		c.Hurry() // A carrier has signal only for a while, and its own sync may be waiting.
		for i, d := range c.Deliver(ctx, files) {
			err := d.Err
			if why := protocol.CodeOf(err); why != protocol.Unavailable {
				err = bag.settle(ids[i], d.Reply, why)
			}
			failure = cmp.Or(failure, err)
		}
		return failure
	})
}

// delivering is the Trouble of a sync that waits for deliverFirst.
const delivering client.Trouble = "delivering"

// deliverFirst keeps a sync from handing in receipts ahead of the parcels. One may be for a payment that a sender made after packing,
// and that parcel would then win no refill. It fails only if the committee cannot be reached: no parcel may stop its carrier's syncs.
func (w *Wallet) deliverFirst(ctx context.Context) error {
	if w.parcelsStuck.Load() || w.carrying().Waiting == 0 {
		return nil
	} else if status, err := w.device.Status(); err != nil || status.Waiting == 0 {
		return err
	}
	w.deliversFirst.Store(true)
	defer w.deliversFirst.Store(false)
	for range 2 { // signal may have come just as the first try ended
		if _, err := w.DeliverParcels(ctx, None{}); err == nil {
			return nil
		}
		if err := w.online(ctx, patience, func(ctx context.Context, c *client.Client) error {
			c.Hurry()
			_, err := c.Latest(ctx)
			return err
		}); err != nil {
			return err
		}
	}
	w.parcelsStuck.Store(true)
	return nil
}
