package wallet

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"ferrowmere.coop/tallyline/client/storage"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/protocol"
)

// MaxCarried is how many parcels and replies a wallet carries at once.
const MaxCarried = 200

// The refusals of a carrier's bag.
const (
	BagFull    protocol.Code = "bag_full"
	ParcelLost protocol.Code = "parcel_lost"
)

var errLost = protocol.Errorf(ParcelLost, "the wallet no longer has that parcel, or the browser has damaged it")

// bagLists starts the name of each list of the bag.
const bagLists = "parcels/"

const bagIndex = bagLists + "index"

// A CarriedState is how far a neighbour's parcel has come.
type CarriedState string

const (
	Waiting       CarriedState = "waiting"
	Replied       CarriedState = "replied"
	Undeliverable CarriedState = "undeliverable"
)

// Carried is what a carrier knows of one parcel.
type Carried struct {
	ID    protocol.Hash `json:"id"`    // of the parcel, so that one which is scanned twice is carried once
	Label string        `json:"label"` // the sender's own text, which nobody has checked
	Taken protocol.Time `json:"taken"`
	State CarriedState  `json:"state"`
	Why   protocol.Code `json:"why,omitzero"` // if it is Undeliverable
	Slot  int           `json:"slot"`
}

// list names the list that holds the parcel or, once there is one, the reply.
func (c Carried) list() string { return fmt.Sprintf("%s%d/%s", bagLists, c.Slot, c.State) }

// A bag keeps the parcels that a wallet carries, and their replies. Each is in a list of its own, which is written before the
// index names it. So a crash leaves at most an unused list, which the next parcel in that slot replaces, and damage costs one parcel.
// The lists are used only while the index is locked.
type bag struct{ config Config }

func (w *Wallet) bag() bag { return bag{w.config} }

// errUnchanged ends an edit that has nothing to save.
var errUnchanged = errors.New("unchanged")

// index is a new handle each time, since a damaged list is deleted, and its records are then numbered from the start again.
func (b bag) index() *storage.Value[[]Carried] {
	return storage.NewValue[[]Carried](b.config.Storage(bagIndex))
}

func (b bag) all() ([]Carried, error) { return b.index().Read() }

func (b bag) edit(change func(*[]Carried) error) error {
	if err := b.index().Edit(change); err != errUnchanged {
		return err
	}
	return nil
}

// editOne is edit for one parcel. It does nothing if that has been removed, as in another tab.
func (b bag) editOne(id protocol.Hash, change func(all *[]Carried, i int) error) error {
	return b.edit(func(all *[]Carried) error {
		if i := indexOf(*all, id); i >= 0 {
			return change(all, i)
		}
		return errUnchanged
	})
}

func indexOf(all []Carried, id protocol.Hash) int {
	return slices.IndexFunc(all, func(c Carried) bool { return c.ID == id })
}

// put keeps a parcel, unless the bag has it already. If the index is damaged, what it listed is lost, and the bag starts again.
func (b bag) put(label string, parcel []byte) (kept Carried, err error) {
	if _, err := b.all(); errors.Is(err, device.ErrCorrupt) {
		_ = b.config.Drop(bagLists) // if that fails, so does the edit
	}
	kept = Carried{ID: protocol.HashOf(parcel), Label: label, Taken: protocol.TimeOf(b.config.Now()), State: Waiting}
	err = b.edit(func(all *[]Carried) error {
		if i := indexOf(*all, kept.ID); i >= 0 && (*all)[i].State != Undeliverable {
			kept = (*all)[i]
			return errUnchanged
		} else if i >= 0 {
			*all = slices.Delete(*all, i, i+1)
		}
		if len(*all) >= MaxCarried {
			return protocol.Errorf(BagFull, "a wallet carries at most %d parcels and replies", MaxCarried)
		}
		for slices.ContainsFunc(*all, func(c Carried) bool { return c.Slot == kept.Slot }) {
			kept.Slot++
		}
		*all = append(*all, kept)
		return b.write(kept, parcel)
	})
	return kept, err
}

// waiting returns the parcels that are still to be delivered. One that the browser has lost becomes Undeliverable.
func (b bag) waiting() (ids []protocol.Hash, parcels [][]byte, failure error) {
	err := b.edit(func(all *[]Carried) error {
		outcome := errUnchanged
		for i, c := range *all {
			if c.State != Waiting {
				continue
			} else if parcel, err := b.read(c); err == nil {
				ids, parcels = append(ids, c.ID), append(parcels, parcel)
			} else if protocol.CodeOf(err) == ParcelLost {
				(*all)[i].State, (*all)[i].Why, outcome = Undeliverable, ParcelLost, nil
			} else {
				failure = err
			}
		}
		return outcome
	})
	return ids, parcels, cmp.Or(err, failure)
}

func (b bag) reply(id protocol.Hash) (reply []byte, err error) {
	err = errLost
	failure := b.editOne(id, func(all *[]Carried, i int) error {
		if c := (*all)[i]; c.State == Replied {
			reply, err = b.read(c)
		}
		return errUnchanged
	})
	return reply, cmp.Or(failure, err)
}

// settle keeps a parcel's reply, or why it can have none, unless another tab has done so.
func (b bag) settle(id protocol.Hash, reply []byte, why protocol.Code) error {
	return b.editOne(id, func(all *[]Carried, i int) error {
		c := &(*all)[i]
		if c.State != Waiting {
			return errUnchanged
		} else if why != protocol.OK {
			c.State, c.Why = Undeliverable, why
			return nil
		}
		c.State = Replied
		return b.write(*c, reply)
	})
}

// remove deletes the lists before their entry, so that it works on a full disk.
func (b bag) remove(id protocol.Hash) error {
	return b.editOne(id, func(all *[]Carried, i int) error {
		slot := (*all)[i].Slot
		*all = slices.Delete(*all, i, i+1)
		return b.config.Drop(fmt.Sprintf("%s%d/", bagLists, slot))
	})
}

func (b bag) read(c Carried) ([]byte, error) {
	records, err := b.config.records(c.list())
	if errors.Is(err, device.ErrCorrupt) || err == nil && len(records) != 1 {
		return nil, errLost
	} else if err != nil {
		return nil, err
	}
	return records[0], nil
}

func (b bag) write(c Carried, content []byte) error {
	if err := b.config.Drop(c.list()); err != nil { // what a crash has left there may be damaged
		return err
	}
	list := b.config.Storage(c.list())
	if _, _, err := list.Lock(); err != nil {
		return err
	}
	defer list.Unlock()
	return list.Replace(content)
}
