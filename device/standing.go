package device

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"ferrowmere.coop/tallyline/device/sales"
	"ferrowmere.coop/tallyline/internal/platform/codec"
	"ferrowmere.coop/tallyline/protocol"
)

// Standing orders cannot be fetched again, so they are in the record and not in the table.

// StandingOrders lists the device's standing orders, by their IDs.
func (d *Device) StandingOrders() ([]sales.Standing, error) {
	return get(d, func() ([]sales.Standing, error) {
		list := make([]sales.Standing, len(d.orders))
		if len(list) == 0 {
			return list, nil
		}
		return list, d.consult(func(t *sales.Table) {
			for i, id := range slices.Sorted(maps.Keys(d.orders)) {
				list[i] = d.order(t, id)
			}
		})
	})
}

// EditStanding keeps what edit makes of an order, unless that fails, and returns the order. One with no ID stands for none.
// An order's ID is part of its payments' names, so its case makes no difference either.
func (d *Device) EditStanding(id string, edit func(*sales.Table, *sales.Standing) error) (sales.Standing, error) {
	id = uncased(id)
	return get(d, func() (s sales.Standing, refusal error) {
		err := d.consult(func(t *sales.Table) {
			s = d.order(t, id)
			refusal = edit(t, &s)
			t.Derive(&s)
		})
		if err = cmp.Or(err, refusal); err != nil {
			return s, err
		}
		var encoded []byte
		if s.ID != "" {
			encoded = codec.Append(nil, s.WalkKept)
		}
		if !bytes.Equal(encoded, d.orders[id]) {
			d.putOrder(id, encoded)
			d.unsaved = appendPart(d.unsaved, partKeptOrder, nil, []byte(id), encoded)
		}
		return s, nil
	})
}

// order adds to an order what the log says of its payments. It leaves out those that can no longer come back.
func (s *state) order(t *sales.Table, id string) (order sales.Standing) {
	if s.orders[id] == nil {
		return order
	}
	_ = codec.Decode(s.orders[id], order.WalkKept) // readOrder has checked it
	order.Tries = slices.DeleteFunc(order.Tries, func(try sales.Try) bool { return s.stands(try.Seq) })
	for i, try := range order.Tries {
		if s.progress(try.Seq) == Refused {
			order.Tries[i].Refusal = s.whyRefused(try.Seq)
		}
	}
	if t.Derive(&order); s.Life&lost != 0 {
		order.Why, order.Next, order.Due, order.From = protocol.Lost, "", 0, 0
	}
	return order
}

// stands reports whether a payment has not come back, and no longer can.
func (s *state) stands(seq uint64) bool { return seq <= s.log.base.Seq && s.progress(seq) != Refused }

// unsettledSeq returns the number of the payment with a name, or 0 if there is none or it stands.
func (s *state) unsettledSeq(name protocol.Hash, memo []byte) uint64 {
	a := s.answers[name]
	if a == nil && len(memo) > 1 {
		a = readAnswer(codec.Reader(memo[1:]))
	}
	if a == nil || s.stands(a.Seq) {
		return 0
	}
	return a.Seq
}

func (s *state) putOrder(id string, encoded []byte) {
	if s.orders == nil {
		s.orders = map[string][]byte{}
	}
	if s.orders[id] = encoded; len(encoded) == 0 {
		delete(s.orders, id)
	}
}

func (s *state) readOrder(c *codec.Codec) {
	id, encoded := string(readBlob(c)), readBlob(c)
	if s.putOrder(id, encoded); len(encoded) > 0 {
		c.Fail(codec.Decode(encoded, new(sales.Standing).WalkKept))
	}
}

func (s *state) appendOrders(b []byte) []byte {
	for _, id := range slices.Sorted(maps.Keys(s.orders)) {
		b = appendPart(b, partKeptOrder, nil, []byte(id), s.orders[id])
	}
	return b
}

// ordersSize is roughly what appendOrders writes.
func (s *state) ordersSize() (size int) {
	for id, encoded := range s.orders {
		size += len(id) + len(encoded)
	}
	return size
}
