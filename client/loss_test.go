package client_test

import (
	"context"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	. "ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/client/clienttest"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/ledger/ledgertest"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

// A backedUp committee has a second ledger, which takes every command until the last backup, and goes on after an accepted loss.
type backedUp struct {
	t            *testing.T
	live, backup *ledgertest.Committee
	taken        atomic.Bool
}

// A keptDevice is set up as the command line does it.
type keptDevice struct {
	*device.Device
	memory *device.Memory
	world  *backedUp
}

func newBackedUp(t *testing.T) *backedUp {
	return &backedUp{t: t, live: ledgertest.New(t), backup: ledgertest.New(t)}
}

func (w *backedUp) config() device.Config {
	return device.Config{Roster: w.live.Founding, Now: func() time.Time { return w.live.Now() }, Recent: 100}
}

func (w *backedUp) open(limit protocol.Amount) keptDevice {
	key := ledgertest.NewKey()
	account, id := w.live.Open(limit, key)
	if !w.taken.Load() {
		w.backup.Open(limit, key)
	}
	d := keptDevice{world: w, memory: new(device.Memory)}
	d.Device = fixture.Must(device.Create(d.memory, w.config(), device.Identity{Key: key, Account: account, Device: id}))
	require.NoError(w.t, d.SetWant(protocol.MaxAmount))
	require.NoError(w.t, d.refresh())
	return d
}

// acceptLoss goes on from the backup.
func (w *backedUp) acceptLoss() {
	w.backup.Pass(w.live.Now().Sub(w.backup.Now()) + time.Minute)
	next := w.backup.Roster().Committee().Next()
	next.Nodes = fixture.Committee(next.Epoch, 7).Nodes
	w.backup.Order(protocol.Action{Kind: protocol.Recover, Committee: next, Archives: []int{0, 1, 2, 3, 4, 5, 6}})
	w.backup.Pass(time.Second)
	w.live = w.backup
	require.True(w.t, w.live.Roster().LossAcceptedSince(0))
}

func (d keptDevice) refresh() error {
	w := d.world
	ctx, cancel := context.WithTimeout(w.t.Context(), time.Minute)
	defer cancel()
	nodes := clienttest.Nodes{Committee: w.live, Overhear: func(command []byte) {
		if !w.taken.Load() {
			_, _ = w.backup.Submit(command)
		}
	}}
	_, err := New(d.Roster(), nodes, Options{}).Exchange(ctx, d.Device, Plan{Lines: 100, Why: Urgent, Card: true})
	return err
}

func (d keptDevice) number() protocol.AccountID { return d.Identity().Account }

func (d keptDevice) balance() protocol.Amount { return d.world.live.Account(d.number()).Balance }

func (d keptDevice) sellsTo(payer keptDevice, amount protocol.Amount) device.Received {
	return fixture.Must(d.Receive(fixture.Must(payer.Pay(device.Bill{To: d.number(), Amount: amount})).Receipt))
}

// A mirror is a second behind, and that second may hold days of a device's payments.
func TestADeviceHandsOverAgainAllThatItsLastMinuteConfirmedHoweverMuch(t *testing.T) {
	w := newBackedUp(t)
	shop, payer := w.open(0), w.open(1000_00)
	w.taken.Store(true)
	for _, spends := range []int{700, 1, 200} {
		for range spends {
			fixture.Must(payer.Spend(device.Bill{To: shop.number(), Amount: 1}))
		}
		w.live.Pass(25 * time.Second)
		require.NoError(t, payer.refresh())
		fixture.Must(New(payer.Roster(), clienttest.Nodes{Committee: w.live}, Options{}).Fill(t.Context(), payer.Device))
		payer.memory = payer.memory.Clone()
		payer.Device = fixture.Must(device.Open(payer.memory, w.config()))
	}

	w.acceptLoss()
	require.NoError(t, payer.refresh())
	require.EqualValues(t, 901, shop.balance())
}

func TestAStrandedDeviceDoesNotCallItsLostPaymentsConfirmed(t *testing.T) {
	w := newBackedUp(t)
	shop, payer := w.open(0), w.open(1000_00)
	w.taken.Store(true)
	for range 101 {
		fixture.Must(payer.Spend(device.Bill{To: shop.number(), Amount: 1_00}))
	}
	require.NoError(t, payer.refresh())
	fixture.Must(New(payer.Roster(), clienttest.Nodes{Committee: w.live}, Options{}).Fill(t.Context(), payer.Device))
	w.live.Pass(time.Minute)
	require.NoError(t, payer.refresh())

	w.acceptLoss()
	for range 3 {
		fixture.WantCode(t, payer.refresh(), device.Stranded)
	}
	var confirmed protocol.Amount
	for _, p := range fixture.Must(payer.Payments()) {
		if p.Progress == device.Confirmed {
			confirmed += p.Amount
		}
	}
	require.LessOrEqual(t, confirmed, shop.balance(), "the payer lists more as confirmed than its payee has")
}

func TestALossLeavesOwnPaymentsInDoubtThroughRefillsAndRestartsUntilTheyAreAskedAbout(t *testing.T) {
	w := newBackedUp(t)
	shop, payer := w.open(0), w.open(1000_00)
	shop.sellsTo(payer, 1_00)
	require.NoError(t, payer.refresh())
	w.taken.Store(true)
	w.acceptLoss()
	for _, unsure := range []int{1, 0} {
		for range 10 { // its record is rewritten on the way
			fixture.Must(New(payer.Roster(), clienttest.Nodes{Committee: w.live}, Options{}).Sync(t.Context(), payer.Device, 0))
			restarted := fixture.Must(device.Open(payer.memory.Clone(), device.Config{Roster: w.live.Founding, Now: w.live.Now}))
			require.Len(t, fixture.Must(restarted.Unsure()), unsure)
			shop.sellsTo(payer, 1_00)
		}
		require.NoError(t, payer.refresh())
	}
}

func TestALongLogIsConfirmedAfterItsGrantWasLost(t *testing.T) {
	for _, spends := range []int{protocol.MaxSegmentEntries, protocol.MaxSegmentEntries + 1} {
		w := newBackedUp(t)
		shop, payer := w.open(0), w.open(0)
		raise := protocol.Action{Kind: protocol.SetLimit, Account: payer.number(), Amount: 5000_00}
		w.live.Order(raise)
		w.backup.Order(raise)
		w.taken.Store(true)
		require.NoError(t, payer.refresh())
		for range spends {
			fixture.Must(payer.Spend(device.Bill{To: shop.number(), Amount: 1_00}))
		}

		w.acceptLoss()
		var err error
		for range 5 {
			err = payer.refresh()
			w.live.Pass(24 * time.Hour)
		}
		require.EqualValues(t, spends*1_00, shop.balance(), "%d spends: %v", spends, err)
	}
}

func TestATillDoesNotTurnAwayAnHonestDeviceThatHasALostCheatsNumber(t *testing.T) {
	w := newBackedUp(t)
	shop := w.open(0)
	w.taken.Store(true)
	cheat := w.open(100_00)
	twin := fixture.Must(device.Create(new(device.Memory), device.Config{Roster: w.live.Founding, Now: w.live.Now, Light: true}, cheat.Identity()))
	for range 3 {
		_, _ = New(w.live.Founding, clienttest.Nodes{Committee: w.live}, Options{}).Sync(t.Context(), twin, 100_00)
	}
	shop.sellsTo(cheat, 1_00)
	_, err := shop.Receive(fixture.Must(twin.Pay(device.Bill{To: shop.number(), Amount: 2_00})).Receipt)
	require.Equal(t, protocol.Forked, protocol.CodeOf(err))
	for range 2 {
		require.NoError(t, shop.refresh())
	}

	w.acceptLoss()
	honest := w.open(100_00)
	require.Equal(t, cheat.Identity().Device, honest.Identity().Device)
	require.NoError(t, shop.refresh())
	receipt := fixture.Must(honest.Pay(device.Bill{To: shop.number(), Amount: 5_00})).Receipt
	restarted := fixture.Must(device.Open(shop.memory.Clone(), device.Config{Roster: w.live.Founding, Now: w.live.Now}))
	for _, till := range []*device.Device{shop.Device, restarted} {
		require.Equal(t, protocol.OK, fixture.Must(till.Receive(receipt)).Why)
	}
}

func TestALongLogIsConfirmedAfterALossThoughItsGrantWasSurrendered(t *testing.T) {
	w := newBackedUp(t)
	shop, payer := w.open(0), w.open(0)
	raise := protocol.Action{Kind: protocol.SetLimit, Account: payer.number(), Amount: 5000_00}
	w.live.Order(raise)
	w.backup.Order(raise)
	w.taken.Store(true)
	require.NoError(t, payer.refresh())
	const spends = 3*protocol.MaxSegmentEntries + 1
	for range spends {
		fixture.Must(payer.Spend(device.Bill{To: shop.number(), Amount: 1_00}))
	}
	require.NoError(t, payer.Surrender())

	w.acceptLoss()
	var err error
	for range 3 {
		err = payer.refresh()
	}
	require.EqualValues(t, spends*1_00, shop.balance(), "%v", err)
}

// Every command reads all that the device keeps. A busy till has 280,000 paid receipts, whose hand-ins would take hundreds of megabytes.
func TestLong_ATillKeepsEveryHandInOfAPaidReceiptButNotInItsRecord(t *testing.T) {
	w := newBackedUp(t)
	shop, early, regular, late := w.open(0), w.open(100_00), w.open(100_00), w.open(100_00)
	w.taken.Store(true)
	shop.sellsTo(early, 1_00)
	require.NoError(t, shop.refresh())
	for range 10 {
		w.live.Pass(time.Hour)
		for range protocol.MaxTailEntries / 2 {
			fixture.Must(regular.Spend(device.Bill{To: regular.number(), Amount: 1, Ref: strings.Repeat("x", protocol.MaxRefBytes)}))
		}
		for range protocol.MaxTailEntries / 2 {
			fixture.Must(shop.Receive(fixture.Must(regular.Pay(device.Bill{To: shop.number(), Amount: 1, Ref: strings.Repeat("x", protocol.MaxRefBytes)})).Receipt))
		}
		require.NoError(t, regular.refresh())
		require.NoError(t, shop.refresh())
	}
	shop.sellsTo(late, 40_00)
	for range 2 {
		require.NoError(t, shop.refresh())
	}

	require.Less(t, len(shop.memory.Bytes()), 2<<20, "the record that every command reads")

	w.acceptLoss()
	require.NoError(t, shop.Learn(w.live.Roster()))
	var size int
	for _, r := range fixture.Must(shop.Unsettled()) {
		command := fixture.Must(shop.HandIn(r))
		require.NotEmpty(t, command)
		size += len(command)
	}
	require.Greater(t, size, 33<<20, "the bytes of the hand-ins that it has kept")
	require.Less(t, len(shop.memory.Bytes()), 2<<20)

	state := func(payer keptDevice) device.Progress {
		all := fixture.Must(shop.Receipts())
		return all[slices.IndexFunc(all, func(r device.Received) bool { return r.From == payer.number() })].Progress
	}
	require.NoError(t, shop.refresh())
	require.Equal(t, []device.Progress{device.Confirmed, device.Confirmed}, []device.Progress{state(early), state(late)})
	require.Zero(t, fixture.Must(shop.Status()).Waiting)
	require.EqualValues(t, 41_00+10*protocol.MaxTailEntries/2, shop.balance())
}
