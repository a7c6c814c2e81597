package client_test

import (
	"context"
	"crypto/ed25519"
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	. "ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/ledger/ledgertest"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

func TestPayingUsesTheNetworkOnlyForAPaymentThatDoesNotFit(t *testing.T) {
	n := newNetwork(t)
	phone := n.newMember(1000)
	require.NoError(t, phone.SetWant(100))
	phone.sync()
	n.count()
	pay := func(amount protocol.Amount, fetches bool, want protocol.Code) {
		t.Helper()
		_, fetched, err := n.client().Pay(n.soon(), phone.Device, device.Bill{To: 1, Amount: amount})
		calls, _ := n.count()
		require.Equal(t, []any{want, fetches, fetches}, []any{protocol.CodeOf(err), fetched, calls > 0})
	}
	pay(100, false, protocol.OK)
	pay(0, false, protocol.BadAmount)
	pay(1001, true, protocol.OverGrant)
	pay(101, true, protocol.OK)
	n.Pass(ledgertest.Lifetime + time.Hour)
	pay(1, true, protocol.OK)
}

func TestAGapNamesOnlyOtherDevicesThatCanStillPay(t *testing.T) {
	const now = protocol.Time(1000)
	view := &protocol.AccountView{Time: 900, Free: 5, Devices: []protocol.DeviceView{
		{Device: 1, Escrow: 30, Expires: now + 1},
		{Device: 2, Escrow: 10, Expires: now + 1},
		{Device: 3, Escrow: 20, Expires: now + 1},
		{Device: 4, Escrow: 99, Expires: now},
		{Device: 5, Escrow: 99, Expires: now + 1, Lost: true},
		{Device: 6, Escrow: 99, Expires: now + 1, Held: true},
		{Device: 7, Escrow: 99, Expires: now + 1, Barred: protocol.Forked},
		{Device: 8, Expires: now + 1},
	}}
	want := Gap{Fits: 30, Missing: 12, AsOf: 900, Free: 5, TiedUp: 198, Others: []protocol.DeviceView{view.Devices[2], view.Devices[1]}}
	require.Equal(t, want, GapOf(device.Status{Device: 1, Remaining: 30}, view, 42, now.Std()))
}

func TestWhatIsTiedUpIsPromisedOnlyAsFarAsTheCapAndTheReserveGo(t *testing.T) {
	devices := []protocol.DeviceView{{Escrow: 60, Lost: true, Claimable: 7}, {Escrow: 40, Held: true, Claimable: 9}, {Escrow: 5, Claimable: 3}, {Lost: true}}
	for _, c := range []struct {
		cap, lendable, advanced, advance protocol.Amount
		bound                            Bound
	}{
		{200, 200, 0, 100, ""},
		{100, 100, 0, 100, ""},
		{200, 0, 100, 0, ""},
		{200, 0, 150, 0, ""},
		{50, 50, 20, 30, ByCap},
		{50, 10, 0, 10, ByReserve},
		{50, 0, 0, 0, ByReserve},
	} {
		got := TiedUpIn(&protocol.AccountView{Devices: devices, AdvanceCap: c.cap, Lendable: c.lendable, Advanced: c.advanced})
		require.Equal(t, TiedUp{Amount: 100, Advance: c.advance, From: 7, Bound: c.bound}, got)
	}
}

func TestAGapNeedsNoViewAndAPaymentThatFitsHasNone(t *testing.T) {
	require.Equal(t, Gap{Fits: 12, Others: []protocol.DeviceView{}}, GapOf(device.Status{Remaining: 30}, nil, 12, time.Time{}))
}

func TestAPaymentIsRefusedInTheDevicesOwnWordsIfNothingCanBeFetched(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		phone := n.newMember(1000)
		n.set(dead, all...)
		_, fetched, err := n.client().Pay(n.soon(), phone.Device, device.Bill{To: 1, Amount: 1001})
		require.Equal(t, []any{protocol.OverGrant, false}, []any{protocol.CodeOf(err), fetched})
	})
}

func TestOnlyAnotherDeviceInGoodStandingCouldBeMain(t *testing.T) {
	view := &protocol.AccountView{Devices: []protocol.DeviceView{
		{Device: 1}, {Device: 2, Main: true}, {Device: 3, Lost: true}, {Device: 4, ReceiveOnly: true}, {Device: 5, Barred: protocol.Forked},
	}}
	for id := range protocol.DeviceID(7) {
		require.Equal(t, id == 1, CouldBeMain(device.Status{Device: id}, view), "device %d", id)
	}
	require.False(t, CouldBeMain(device.Status{Device: 1}, nil))
}

// deaf delivers commands, and loses the answers until its signal is back.
type deaf struct {
	*network
	back time.Time
}

func (d deaf) Submit(ctx context.Context, node protocol.Node, command []byte, epoch uint32) (Reply, error) {
	reply, err := d.network.Submit(ctx, node, command, epoch)
	if time.Now().Before(d.back) {
		return Reply{}, dead.err
	}
	return reply, err
}

func TestAFetchForAPaymentThatIsNotMadeIsTakenBack(t *testing.T) {
	for name, attempt := range map[string]func(*network, context.CancelFunc) *Client{
		"its answer is lost": func(n *network, _ context.CancelFunc) *Client {
			return New(n.Founding, deaf{n, time.Now().Add(FetchTimeout)}, Options{})
		},
		"every answer is lost": func(n *network, _ context.CancelFunc) *Client {
			return New(n.Founding, deaf{n, time.Now().Add(time.Hour)}, Options{})
		},
		"it is called off as the answer comes": func(n *network, callOff context.CancelFunc) *Client {
			return New(n.Founding, n, Options{Confirmed: func([]byte, *protocol.Confirmation) { callOff() }})
		},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T, n *network) {
				phone := n.newMember(1000)
				require.NoError(t, phone.SetWant(100))
				phone.sync()
				phone.pay(phone, 30)
				ctx, callOff := context.WithTimeout(t.Context(), FetchTimeout)
				defer callOff()
				began := time.Now()
				_, _, err := attempt(n, callOff).Pay(ctx, phone.Device, device.Bill{To: 1, Amount: 900})
				fixture.WantCode(t, err, protocol.OverGrant)
				require.Less(t, time.Since(began), 2*FetchTimeout)
				require.EqualValues(t, 70, n.Account(phone.account()).Escrow)
				require.EqualValues(t, 70, fixture.Must(phone.Status()).Remaining)
				phone.pay(phone, 70)
				require.EqualValues(t, 2, phone.sync().Confirmed)
			})
		})
	}
}

func TestAFetchThatIsTakenBackWinsNothingHoweverLateItOrItsAnswerComes(t *testing.T) {
	for _, lateAnswer := range []bool{false, true} {
		n := newNetwork(t)
		phone := n.newMember(1000)
		require.NoError(t, phone.SetWant(100))
		phone.sync()
		fetch := fixture.Must(phone.AskToPay(900)).Command
		require.NoError(t, phone.Withdraw())
		phone = phone.backup()
		if lateAnswer {
			require.EqualValues(t, 100, fixture.Must(phone.Adopt(n.Confirm(fetch))).Remaining)
		}
		n.Confirm(fixture.Must(phone.Report()).Command)
		_, _ = n.Committee.Submit(fetch)
		require.EqualValues(t, 100, n.Account(phone.account()).Escrow)
	}
}

func TestAFetchThatFailsUndoesNoSync(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		phone := n.newMember(2000)
		require.NoError(t, phone.SetWant(500))
		phone.sync()
		fail := func(c *Client) {
			_, _, err := c.Pay(n.soon(), phone.Device, device.Bill{To: 1, Amount: 1500})
			fixture.WantCode(t, err, protocol.OverGrant)
		}
		phone.pay(phone, 495)
		var during sync.Once
		overtaken := New(n.Founding, n, Options{Confirmed: func([]byte, *protocol.Confirmation) {
			during.Do(func() { fail(New(n.Founding, deaf{n, time.Now().Add(time.Hour)}, Options{})) })
		}})
		require.EqualValues(t, 500, fixture.Must(overtaken.Sync(t.Context(), phone.Device, 0)).Remaining)

		phone.pay(phone, 495)
		during = sync.Once{}
		fail(New(n.Founding, deaf{n, time.Now().Add(time.Hour)}, Options{Waiting: func(Trouble) { during.Do(func() { phone.sync() }) }}))
		require.EqualValues(t, 500, fixture.Must(phone.Status()).Remaining)
	})
}

func TestAnEmptyDeviceThatTakesBackAFetchKeepsItsShare(t *testing.T) {
	spareGets := func(slip bool) protocol.Amount {
		n := newNetwork(t)
		keys := []ed25519.PrivateKey{ledgertest.NewKey(), ledgertest.NewKey()}
		account, id := n.Open(100_000, keys...)
		main := n.newDevice(device.Identity{Key: keys[0], Account: account, Device: id})
		spare := n.newDevice(device.Identity{Key: keys[1], Account: account, Device: id + 1})
		require.NoError(t, errors.Join(main.SetWant(device.Automatic), spare.SetWant(device.Automatic)))
		if main.pay(n.newMember(0), main.sync().Remaining); slip {
			fixture.Must(main.AskToPay(20))
			require.NoError(t, main.Withdraw())
		}
		n.Confirm(fixture.Must(main.Report()).Command)
		return spare.sync().Remaining
	}
	require.Equal(t, spareGets(false), spareGets(true))
}

func TestAPaymentThatIsCalledOffIsNotMadeEvenIfItFitsByThen(t *testing.T) {
	n := newNetwork(t)
	phone := n.newMember(1000)
	phone.pay(phone, 1000)
	ctx, callOff := context.WithCancel(t.Context())
	defer callOff()
	c := New(n.Founding, n, Options{Confirmed: func([]byte, *protocol.Confirmation) { phone.sync(); callOff() }})
	_, _, err := c.Pay(ctx, phone.Device, device.Bill{To: 1, Amount: 20})
	fixture.WantCode(t, err, protocol.OverGrant)
	require.EqualValues(t, 1000, fixture.Must(phone.Status()).Remaining)
}

// outOfReach shakes hands with no node.
type outOfReach struct{ *network }

func (outOfReach) Connect(context.Context, protocol.Node) (time.Duration, error) { return 0, dead.err }

func TestAFetchThatNeverLeftTheDeviceKeepsNobodyWaiting(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		phone := n.newMember(1000)
		require.NoError(t, phone.SetWant(100))
		phone.sync()
		ctx, giveUp := context.WithTimeout(t.Context(), FetchTimeout)
		defer giveUp()
		began := time.Now()
		c := New(n.Founding, outOfReach{n}, Options{Waiting: func(Trouble) { giveUp() }}) // as the wallet does
		_, _, err := c.Pay(ctx, phone.Device, device.Bill{To: 1, Amount: 900})
		fixture.WantCode(t, err, protocol.OverGrant)
		require.Zero(t, time.Since(began))
		require.EqualValues(t, 100, phone.sync().Remaining)
		require.EqualValues(t, 100, n.Account(phone.account()).Escrow)
	})
}

// oneInReach shakes hands with a single node.
type oneInReach struct {
	Transport
	node protocol.PublicKey
}

func (o oneInReach) Connect(ctx context.Context, node protocol.Node) (time.Duration, error) {
	if node.Key != o.node {
		return 0, dead.err
	}
	return o.Transport.Connect(ctx, node)
}

func TestAFetchThatReachedOneNodeUnansweredIsTakenBack(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		phone := n.newMember(1000)
		require.NoError(t, phone.SetWant(100))
		phone.sync()
		ctx, giveUp := context.WithTimeout(t.Context(), FetchTimeout)
		defer giveUp()
		var won protocol.Amount
		cutOff := scripted{network: n, submit: func(_ protocol.Node, _ []byte, honest func() (Reply, error)) (Reply, error) {
			_, _ = honest()
			if ctx.Err() == nil {
				won = n.Account(phone.account()).Escrow
				giveUp()
			}
			return Reply{}, dead.err
		}}
		c := New(n.Founding, oneInReach{cutOff, n.Founding.Committee().Nodes[3].Key}, Options{})
		_, _, err := c.Pay(ctx, phone.Device, device.Bill{To: 1, Amount: 900})
		fixture.WantCode(t, err, protocol.OverGrant)
		require.GreaterOrEqual(t, won, protocol.Amount(900))
		require.EqualValues(t, 100, n.Account(phone.account()).Escrow)
	})
}

func TestAGapCountsWhatTheReserveWouldAdvanceNow(t *testing.T) {
	account := &protocol.AccountView{Free: 280_00, AdvanceCap: 500_00, Lendable: 5000_00, Devices: []protocol.DeviceView{{Device: 1, Lost: true, Escrow: 700_00, Claimable: 100}}}
	for at, free := range map[protocol.Time]protocol.Amount{99: 280_00, 100: 780_00} {
		account.Time = at
		gap := GapOf(device.Status{Device: 2, Remaining: 20_00}, account, 320_00, at.Std())
		require.Equal(t, []protocol.Amount{free, 980_00 - free}, []protocol.Amount{gap.Free, gap.TiedUp})
	}
}
