package device

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"reflect"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/testkit/fixture"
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
		for _, claim := range fixture.Must(p.Unsettled()) {
			p.settle(Progress(rng.IntN(3)), claim.Received)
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
	_, err = Open(payer.memory.Clone(), Config{Roster: fixture.New("Another", 4).Roster, Light: true})
	fixture.WantCode(t, err, protocol.WrongLedger)

	for code, record := range map[protocol.Code][]byte{protocol.NewerVersion: {partStart, formatVersion + 1}, CorruptLog: {partStart, formatVersion}} {
		_, err = load(payer.roster, [][]byte{record})
		fixture.WantCode(t, err, code)
	}
}

func TestADamagedLogIsRefusedAndNeverHalfRead(t *testing.T) {
	_, payer, shop := newPair(t)
	payer.pay(shop, 1)
	payer.sync()
	require.NoError(t, payer.compact())
	whole, _, _ := payer.memory.Clone().Lock()
	changed := func(change func(*state)) []byte {
		s := payer.state
		change(&s)
		s.noteCore()
		return s.unsaved
	}
	start := func(base position) []byte { return appendPart([]byte{partStart}, formatVersion, &base) }
	unsigned := payer.ask()
	unsigned.Votes = nil
	for name, record := range map[string][]byte{
		"a part of no kind":          {0},
		"a cut core":                 {partCore, 1},
		"a cut entry":                {partEntry, 4},
		"a cut number":               {partClock},
		"a long blob":                {partProof, 4, 0},
		"a negative blob":            {partProof, 1},
		"rubbish for a handover":     appendPart(nil, partHandover, nil, []byte{1}),
		"a false handover":           appendHandovers(nil, []protocol.Confirmation{*unsigned}),
		"a part of the first format": {partForgotten, 0, 0, 0, 1, 0, 0, 0, 0, 0, 0, 0, 1},
		"a pending stray":            appendPart(nil, partStray, &stray{1, Pending}),
		"confirmed past its end":     changed(func(s *state) { s.Confirmed++ }),
		"confirmed before it":        changed(func(s *state) { s.Confirmed-- }),
		"dropped past its end":       changed(func(s *state) { s.log.base.Seq++ }),
	} {
		_, err := load(payer.roster, [][]byte{whole[0], record})
		require.ErrorIs(t, err, ErrCorrupt, name)
	}
	for _, first := range [][]byte{start(position{Seq: 1 << 62}), start(position{Time: -1}), start(position{Time: latestEntryTime + 1}), append([]byte{partCore}, whole[0][1:]...)} {
		_, err := load(payer.roster, [][]byte{first})
		require.ErrorContains(t, err, "record 1: it is cut short or garbled")
	}
	_, err := load(payer.roster, [][]byte{start(position{})})
	require.ErrorIs(t, err, ErrCorrupt)
}

// An unusable is a storage that cannot be locked.
type unusable struct{ Home }

func (unusable) Lock() ([][]byte, bool, error) { return nil, false, errDisk }

func TestAStorageThatFailsMakesNoDevice(t *testing.T) {
	_, payer, _ := newPair(t)
	require.Equal(t, errDisk, errOf(Open(unusable{}, payer.config())))
	require.Equal(t, errDisk, errOf(Create(unusable{}, payer.config(), payer.Identity())))
	require.Equal(t, errDisk, errOf(Create(&failing{Memory: new(Memory), armed: true}, payer.config(), payer.Identity())))
}

func TestADeviceThatCannotNoteTheTimeStillShowsWhatItHasSaved(t *testing.T) {
	c, payer, shop := newPair(t)
	paid, storage := payer.pay(shop, 1), &failing{Memory: payer.memory.Clone(), armed: true}
	c.Pass(time.Hour)
	d := fixture.Must(Open(storage, payer.config()))
	storage.armed = true
	shop.expectReceive(fixture.Must(d.Receipt(paid.Seq)), protocol.OK)
	storage.armed = true
	require.Empty(t, fixture.Must(d.Receipts()))
	storage.armed = true
	require.Equal(t, errDisk, errOf(d.Pay(Bill{To: shop.Account, Amount: 1})))
}

// A counting is a storage that counts what it is asked to write.
type counting struct {
	*Memory
	appends, replaces int
}

func (c *counting) Append(record []byte) error  { c.appends++; return c.Memory.Append(record) }
func (c *counting) Replace(record []byte) error { c.replaces++; return c.Memory.Replace(record) }

func (p *phone) count() *counting {
	storage := &counting{Memory: p.memory.Clone()}
	p.memory, p.Device = storage.Memory, fixture.Must(Open(storage, p.config()))
	return storage
}

func TestADeviceWritesNothingToAStorageThatItHasLeft(t *testing.T) {
	c, payer, _ := newPair(t)
	storage := payer.count()
	c.Pass(time.Hour)
	var left counting
	require.NoError(t, payer.Leave(new(Memory), func([]byte) error { left = *storage; return nil }))
	require.Equal(t, left.appends+left.replaces, storage.appends+storage.replaces)
}

func TestADeviceThatIsOnlyLookedAtWritesOnceAMinute(t *testing.T) {
	c, payer, _ := newPair(t)
	c.HandOver()
	require.NoError(t, payer.Learn(c.Roster()))
	storage := payer.count()
	for range 10 {
		payer.offset += 13 * time.Second
		payer.expectRemaining(1000)
	}
	require.Equal(t, 2, storage.appends+storage.replaces)
}

func TestTheStorageIsRewrittenOnlyWhenMostOfItIsDead(t *testing.T) {
	c, payer, shop := newPair(t)
	storage := shop.count()
	var kept []Received
	for range 50 {
		kept = append(kept, fixture.Must(shop.Receive(payer.pay(shop, 1).Receipt)))
	}
	require.LessOrEqual(t, storage.replaces, 1)
	shop.settle(Confirmed, kept...)
	c.Pass(lifetime)
	shop.sync()
	require.Less(t, len(shop.memory.Bytes()), 2500)
	require.LessOrEqual(t, storage.replaces, 5)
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
			_, _ = d.Unsettled()
		}
	})
}

func TestARecordWhoseGrantIsOutsideItsLogIsRefused(t *testing.T) {
	_, payer, shop := newPair(t)
	payer.pay(shop, 30)
	payer.sync()
	payer.pay(shop, 30)
	for _, tip := range []uint64{0, 3, 1 << 63} { // dropped, or never made
		damaged := payer.backup()
		damaged.Grant.Tip = tip
		require.NoError(t, damaged.compact())
		_, err := Open(damaged.memory.Clone(), payer.config())
		require.ErrorIs(t, err, ErrCorrupt, tip)
	}
}
