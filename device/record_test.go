package device

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"reflect"
	"testing"
	"time"

	"ferrowmere.coop/tallyline/internal/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

// live does something at random with a device and with one that pays it.
func live(rng *rand.Rand, p, other *phone) {
	switch rng.IntN(12) {
	case 0:
		p.sync()
	case 1:
		p.ask() // and the answer is lost
	case 2:
		fixture.WantCode(p.t, p.Surrender(), protocol.OK)
	case 3:
		p.committee.Pass(time.Duration(rng.Int64N(int64(8 * day))))
	case 4:
		p.offset += time.Duration(rng.Int64N(int64(4*day))) - 2*day
	case 5:
		other.sync()
		_, _ = p.Receive(other.pay(p, 1).Receipt) // it may have expired
	case 6:
		for _, claim := range fixture.Must(p.Claims()) {
			claim.Progress, claim.Why = Progress(rng.IntN(3)), protocol.Forked
			fixture.WantCode(p.t, p.Settle(protocol.TimeOf(p.committee.Now()), []Received{claim.Received}), protocol.OK)
		}
	default:
		_, _ = p.Spend(Bill{To: other.Account, Amount: protocol.Amount(1 + rng.IntN(300)), Ref: "x"[:rng.IntN(2)]})
	}
}

func TestARestartLosesNothingAndFindsNothingNew(t *testing.T) {
	for seed := range uint64(5) {
		_, p, other := newPair(t)
		p.committee.Order(protocol.Action{Kind: protocol.SetLimit, Account: other.Account, Amount: 1000})
		p.recent = int(seed)
		p.restart()
		rng := rand.New(rand.NewPCG(seed, 0))
		for step := range 300 {
			live(rng, p, other)
			fixture.Must(p.Status())
			q := p.backup()
			if p.core != q.core || p.log.base != q.log.base || p.log.end != q.log.end || !bytes.Equal(p.log.data, q.log.data) ||
				!bytes.Equal(p.proof, q.proof) || !reflect.DeepEqual(fixture.Must(p.Receipts()), fixture.Must(q.Receipts())) {
				t.Fatalf("seed %d, step %d: had\n%+v\nand loaded\n%+v", seed, step, p.state, q.state)
			}
		}
	}
}

// failing is a storage whose next write fails, after taking effect or not.
type failing struct {
	*Memory
	armed, takesEffect bool
}

var errDisk = errors.New("the disk is full")

func (f *failing) write(write func([]byte) error, record []byte) error {
	if !f.armed {
		return write(record)
	}
	if f.takesEffect {
		_ = write(record)
	}
	f.armed, f.loaded = false, false
	return errDisk
}

func (f *failing) Append(record []byte) error  { return f.write(f.Memory.Append, record) }
func (f *failing) Replace(record []byte) error { return f.write(f.Memory.Replace, record) }

func TestNothingSignedLeavesUnlessItIsSaved(t *testing.T) {
	for takesEffect, balance := range map[bool]protocol.Amount{false: 1, true: 101} {
		_, payer, shop := newPair(t)
		storage := &failing{Memory: payer.memory.Clone(), takesEffect: takesEffect}
		payer.Device = fixture.Must(Open(storage, payer.config()))

		storage.armed = true
		if paid, err := payer.Pay(Bill{To: shop.Account, Amount: 100}); err != errDisk || paid != (Paid{}) {
			t.Fatalf("paid %+v, %v", paid, err)
		}
		storage.armed = true
		if offer, err := payer.Ask(0); err != errDisk || offer.Command != nil {
			t.Fatalf("offered %+v, %v", offer, err)
		}
		payer.pay(shop, 1)
		payer.sync()
		shop.expectBalance(balance)
	}
}

func TestOnlyTheRightStorageOpens(t *testing.T) {
	_, payer, _ := newPair(t)
	_, err := Open(new(Memory), payer.config())
	fixture.WantCode(t, err, NoDevice)
	_, err = Create(payer.memory.Clone(), payer.config(), payer.Identity())
	fixture.WantCode(t, err, DeviceExists)
	_, err = Open(payer.memory.Clone(), Config{Roster: fixture.New("Another", 4).Roster})
	fixture.WantCode(t, err, protocol.WrongLedger)

	for code, record := range map[protocol.Code][]byte{protocol.NewerVersion: {partStart, formatVersion + 1}, CorruptLog: {partStart, formatVersion}} {
		_, err = load(payer.roster, [][]byte{record})
		fixture.WantCode(t, err, code)
	}
}

func FuzzLoad(f *testing.F) {
	c, payer, shop := newPair(f)
	fixture.Must(shop.Receive(payer.pay(shop, 30).Receipt))
	c.HandOver()
	for _, p := range []*phone{payer, shop} {
		fixture.WantCode(f, p.Learn(c.Roster()), protocol.OK)
		records, _, _ := p.memory.Clone().Lock()
		f.Add(bytes.Join(records, nil))
	}
	f.Fuzz(func(t *testing.T, record []byte) {
		storage := new(Memory)
		fixture.WantCode(t, storage.Append(record), protocol.OK)
		d, err := Open(storage, payer.config())
		if protocol.CodeOf(err) == "failed" {
			t.Fatalf("an error with no name: %v", err)
		}
		if err == nil { // and then nothing may panic
			_, _ = d.Pay(Bill{To: 1, Amount: 1})
			_, _ = d.Ask(0)
			_, _ = d.Claims()
		}
	})
}
