package device

import (
	"cmp"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/device/ordered"
	"ferrowmere.coop/tallyline/device/sales"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

func TestPaymentsThatAreMadeTogetherShareOneRecord(t *testing.T) {
	_, payer, shop := newPair(t)
	writes := payer.dieAtEachWrite(func(p *phone) {
		p.Together(func(d *Device) {
			for n := range 5 {
				_, _ = d.Spend(Bill{To: shop.Account, Amount: 1, Name: Name{Text: fmt.Sprint(n)}})
			}
		})
	}, func(p *phone) { require.Contains(t, []uint64{0, 5}, fixture.Must(p.Status()).Saved) })
	require.Equal(t, 1, writes)
}

func TestAPaymentThatMayBeRunTwiceNeedsAName(t *testing.T) {
	_, payer, shop := newPair(t)
	payer.Together(func(d *Device) {
		fixture.WantCode(t, errOf(d.Pay(Bill{To: shop.Account, Amount: 1})), protocol.Malformed)
	})
}

// The wallet goes on after a panic.
func TestAPanicInATurnGivesNoNumberToTwoPayments(t *testing.T) {
	_, payer, shop := newPair(t)
	require.Panics(t, func() {
		payer.Together(func(d *Device) {
			panic(fixture.Must(d.Pay(Bill{To: shop.Account, Amount: 1, Name: Name{Text: "first"}})))
		})
	})
	second := payer.pay(shop, 2)
	payer.restart()
	require.Equal(t, second.Seq, fixture.Must(payer.Status()).Saved)
}

// A dying disk takes one more record, and then cannot even be read.
type dying struct {
	Home
	failed bool
}

func (f *dying) Lock() ([][]byte, bool, error) {
	if f.failed {
		return nil, false, errDisk
	}
	return f.Home.Lock()
}

func (f *dying) Append(record []byte) error  { return f.fail(f.Home.Append(record)) }
func (f *dying) Replace(record []byte) error { return f.fail(f.Home.Replace(record)) }

func (f *dying) fail(error) error {
	f.failed = true
	return ordered.MaybeSaved.Err()
}

func TestATurnThatMayHaveBeenSavedSaysSo(t *testing.T) {
	_, payer, shop := newPair(t)
	payer.storage = &dying{Home: payer.memory}
	var err error
	payer.Together(func(d *Device) { _, err = d.Pay(Bill{To: shop.Account, Amount: 1, Name: Name{Text: "rent"}}) })
	fixture.WantCode(t, err, ordered.MaybeSaved)
}

// An unsureStore commits, but then fails, once.
type unsureStore struct {
	ordered.Store
	failure error
}

func (s *unsureStore) Update(f func(ordered.Writer) error) (err error) {
	err, s.failure = cmp.Or(s.Store.Update(f), s.failure), nil
	return err
}

func TestATurnWhoseTableMayHaveBeenSavedCallsNoNewReceiptARepeat(t *testing.T) {
	_, payer, shop := newPair(t)
	receipt := payer.pay(shop, 1).Receipt
	shop.memory.Rows = &unsureStore{shop.memory.Store(), ordered.MaybeSaved.Err()}
	var err error
	shop.Together(func(d *Device) { _, err = d.Receive(receipt) })
	fixture.WantCode(t, err, ordered.MaybeSaved)
}

// A hiccuping disk refuses its first write, and counts those that follow.
type hiccuping struct {
	Home
	writes int
}

func (h *hiccuping) Append(record []byte) error  { return h.write(h.Home.Append, record) }
func (h *hiccuping) Replace(record []byte) error { return h.write(h.Home.Replace, record) }

func (h *hiccuping) write(write func([]byte) error, record []byte) error {
	if h.writes++; h.writes == 1 {
		return errDisk
	}
	return write(record)
}

func TestAfterAFailedWriteADeviceWritesNothingMoreInThatTurn(t *testing.T) {
	_, payer, _ := newPair(t)
	disk := &hiccuping{Home: payer.memory}
	payer.storage = disk
	err := payer.do(func() error {
		payer.noteCore()
		return payer.keep(nil, func(*sales.Table) {})
	})
	require.ErrorIs(t, err, errDisk)
	require.Equal(t, 1, disk.writes)
}
