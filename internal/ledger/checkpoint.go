package ledger

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"ferrowmere.coop/tallyline/protocol"
)

// checkpointVersion goes up whenever walk lists anything else.
const checkpointVersion = 1

// WriteTo writes the snapshot as a checkpoint. Every node writes the same bytes
// for the same height, so an audit can compare it with a replay.
func (s *Snapshot) WriteTo(w io.Writer) (int64, error) {
	st := &stream{w: w}
	s.walk(st)
	st.flush()
	return st.written, st.err
}

// Restore reads a checkpoint, and checks the invariant.
func Restore(charter *protocol.Charter, r io.Reader) (*Ledger, error) {
	s := state{charter: charter, id: charter.ID()}
	st := &stream{r: bufio.NewReaderSize(r, streamBuffer)}
	s.walk(st)
	if st.err == nil {
		st.err = s.checkLinks()
	}
	if st.err == nil {
		st.err = s.Check()
	}
	if st.err != nil {
		return nil, fmt.Errorf("cannot restore the checkpoint: %w", st.err)
	}
	return s.open(), nil
}

func (s *state) walk(st *stream) {
	version, id := uint64(checkpointVersion), s.id
	number(st, &version)
	if version > checkpointVersion {
		st.fail(protocol.Errorf(protocol.NewerVersion, "a newer Tallyline wrote it; upgrade this one"))
	}
	if st.fixed(id[:]); id != s.id {
		st.fail(protocol.Errorf(protocol.WrongLedger, "it is another ledger's"))
	}
	number(st, &s.height, &s.spends, &s.pace)
	number(st, &s.now, &s.sweepAt)
	number(st, &s.epoch)
	number(st, &s.limits, &s.lent)
	st.fixed(s.outcome[:])

	walkTable(st, &s.accounts, (*account).walk)
	walkTable(st, &s.balances, func(a *protocol.Amount, st *stream) { number(st, a) })
	walkTable(st, &s.accountNames, walkText)
	walkTable(st, &s.devices, (*device).walk)
	walkTable(st, &s.deviceNames, walkText)
	walkList(st, &s.undated, func(id *protocol.DeviceID, st *stream) { number(st, id) })
	walkTable(st, &s.recent, (*recentSpends).walk)
	walkTable(st, &s.waitingHeads, func(heads *[]waitingHead, st *stream) {
		walkList(st, heads, func(p *waitingHead, st *stream) { st.fixed(p[:]) })
	})
	walkList(st, &s.undatedSpends, func(row *uint32, st *stream) { number(st, row) })
	walkTable(st, &s.stops, (*stop).walk)
	walkList(st, &s.orders, (*doneOrder).walk)
}

func (a *account) walk(st *stream) {
	number(st, &a.limit, &a.setLimit, &a.escrow, &a.advanced, &a.advanceCap)
	st.fixed(a.recovery[:])
	number(st, &a.invitedUntil)
	number(st, &a.newest, &a.main)
	number(st, &a.generation, &a.enrolments)
	st.flags(&a.capSet, &a.paused, &a.suspended, &a.selfReset)
}

func (d *device) walk(st *stream) {
	st.fixed(d.key[:])
	st.fixed(d.head[:])
	st.fixed(d.salt[:])
	number(st, &d.account)
	number(st, &d.older)
	number(st, &d.tip, &d.used, &d.request, &d.granted, &d.barredAt, &d.waitingAt)
	number(st, &d.escrow, &d.cap, &d.demand.Want, &d.demand.Need)
	number(st, &d.demand.AsMain, &d.demand.AsOther)
	number(st, &d.since, &d.released[0].until, &d.released[1].until, &d.owed.until)
	number(st, &d.released[0].amount, &d.released[1].amount, &d.owed.amount)
	number(st, &d.recent, &d.waitingRow)
	number(st, &d.offence)
	st.flags(&d.lost, &d.receiveOnly, &d.resting)
}

func (r *recentSpends) walk(st *stream) {
	number(st, &r.undated)
	for i := range r.slots {
		number(st, &r.slots[i].amount)
		number(st, &r.slots[i].until)
	}
}

func (o *doneOrder) walk(st *stream) {
	st.fixed(o.id[:])
	number(st, &o.expires)
	walkText((*string)(&o.code), st)
	number(st, &o.account, &o.by.Account)
	number(st, &o.device, &o.by.Device)
	number(st, &o.by.generation)
}

// checkLinks makes sure that every index in a restored state can be followed.
func (s *state) checkLinks() error {
	ok := s.accounts.len > 0 && s.balances.len == s.accounts.len && s.accountNames.len == s.accounts.len &&
		s.devices.len > 0 && s.deviceNames.len == s.devices.len
	for id := range s.accounts.len {
		ok = ok && s.accounts.at(id).newest < s.devices.len
	}
	for id := range s.devices.len {
		d := s.devices.at(id)
		ok = ok && d.older < max(id, 1) && d.account < s.accounts.len && int(d.offence) < len(offences) && d.recent < s.recent.len && d.waitingRow < s.waitingHeads.len
	}
	for _, id := range s.undated {
		ok = ok && s.hasDevice(id)
	}
	for _, row := range s.undatedSpends {
		ok = ok && row < s.recent.len
	}
	if !ok {
		return errGarbled
	}
	return nil
}

var errGarbled = errors.New("it is garbled")

const streamBuffer = 256 << 10

// A stream writes or reads a checkpoint, so that each type lists its fields
// once for both. It keeps the first error.
type stream struct {
	r       *bufio.Reader // nil when writing
	w       io.Writer
	buf     []byte
	written int64
	err     error
}

func (st *stream) fail(err error) {
	if st.err == nil {
		st.err = err
	}
}

func (st *stream) flush() {
	if st.err == nil {
		n, err := st.w.Write(st.buf)
		st.written, st.err = st.written+int64(n), err
	}
	st.buf = st.buf[:0]
}

func (st *stream) fixed(b []byte) {
	if st.r == nil {
		st.buf = append(st.buf, b...)
	} else if _, err := io.ReadFull(st.r, b); err != nil {
		st.fail(err)
	}
}

func number[T ~uint8 | ~uint32 | ~uint64 | ~int | ~int64](st *stream, values ...*T) {
	for _, v := range values {
		if st.r == nil {
			if st.buf = binary.AppendVarint(st.buf, int64(*v)); len(st.buf) >= streamBuffer {
				st.flush()
			}
			continue
		}
		n, err := binary.ReadVarint(st.r)
		st.fail(err)
		*v = T(n)
	}
}

func (st *stream) flags(flags ...*bool) {
	var set uint8
	for i, f := range flags {
		if *f {
			set |= 1 << i
		}
	}
	if number(st, &set); st.r != nil {
		for i, f := range flags {
			*f = set>>i&1 == 1
		}
	}
}

func walkText(s *string, st *stream) {
	n := uint8(len(*s))
	if number(st, &n); st.r == nil {
		st.buf = append(st.buf, *s...)
	} else if n > 0 {
		b := make([]byte, n)
		st.fixed(b)
		*s = string(b)
	}
}

// walkTable and walkList grow as they read, so a false length allocates nothing.

func walkTable[I ~uint32, T any](st *stream, t *table[I, T], walk func(*T, *stream)) {
	n := t.len
	number(st, &n)
	for i := I(0); i < n && st.err == nil; i++ {
		if st.r != nil {
			t.add(*new(T))
		}
		walk(t.at(i), st)
	}
}

func walkList[T any](st *stream, list *[]T, walk func(*T, *stream)) {
	n := len(*list)
	number(st, &n)
	for i := 0; i < n && st.err == nil; i++ {
		if st.r != nil {
			*list = append(*list, *new(T))
		}
		walk(&(*list)[i], st)
	}
}
