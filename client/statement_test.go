package client_test

import (
	"fmt"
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

func TestExtractsOfAdjoiningPeriodsHaveEachLineOnce(t *testing.T) {
	n := newNetwork(t)
	account, _ := n.Open(100)
	for amount := range protocol.Amount(4) {
		n.Order(protocol.Action{Kind: protocol.ChargeDues, Amount: amount + 1})
		n.Pass(24 * time.Hour)
	}
	read := func(x *Extract) (amounts []protocol.Amount, times []protocol.Time, _ error) {
		x.Account = account
		for line, err := range n.client().Reader(n.Stewards[0]).Extract(n.soon(), x) {
			if err != nil {
				return nil, nil, err
			}
			amounts, times = append(amounts, line.Amount), append(times, line.Confirmed)
		}
		return amounts, times, nil
	}
	var all Extract
	_, at, _ := read(&all)
	for x, want := range map[Extract][]protocol.Amount{
		{Until: at[1]}: {1}, {From: at[1], Until: at[3]}: {2, 3}, {From: at[3]}: {4},
		{From: at[1], Until: at[3], Newest: true}: {3, 2}, {From: at[1] + 1, Until: at[3] + 1, Newest: true}: {4, 3},
	} {
		got, _, err := read(&x)
		require.NoError(t, err)
		require.Equal(t, want, got)
	}

	next := n.Roster().Committee().Next()
	next.Nodes = fixture.Committee(1, 7).Nodes
	n.Order(protocol.Action{Kind: protocol.Recover, Committee: next, Archives: []int{0, 1, 2, 3, 4}})
	n.Pass(time.Second)
	_, _, err := read(&all)
	require.Equal(t, BadCursor, protocol.CodeOf(err), "lines before the cursor may be lost")
}

func TestAnExtractOfAPeriodThatHasEndedWaitsUntilTheLedgerHasClosedIt(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		account, _ := n.Open(100)
		end := n.Now().Add(10 * time.Second)
		time.Sleep(time.Until(end) + time.Second)
		count := func() (lines int, _ error) {
			for _, err := range n.client().Reader(n.Stewards[0]).Extract(t.Context(), &Extract{Account: account, Until: protocol.TimeOf(end)}) {
				if err != nil {
					return 0, err
				}
				lines++
			}
			return lines, nil
		}
		_, err := count()
		fixture.WantCode(t, err, protocol.Unavailable)

		time.AfterFunc(20*time.Second, func() { n.Order(protocol.Action{Kind: protocol.ChargeDues, Amount: 1}) })
		time.AfterFunc(50*time.Second, func() { n.Pass(30 * time.Second) })
		require.Equal(t, 1, fixture.Must(count()), "the line that was dated back")
	})
}

func TestABookmarkGivesEachLineOnceOrIsRefusedWhoeverReadsOn(t *testing.T) {
	n := newNetwork(t)
	key, office, till, buyer := n.openEmpty(false), n.blank(), n.blank(), n.newMember(1000)
	require.NoError(t, n.client().Enrol(n.soon(), office.Device, key.Account, NewDevice{}, key.Private()))
	require.NoError(t, n.client().Enrol(n.soon(), till.Device, key.Account, NewDevice{ReceiveOnly: true}, key.Private()))
	fixture.Must(buyer.Pay(device.Bill{To: key.Account, Amount: 5, Ref: fmt.Sprint(protocol.TillPrefix, till.Identity().Device)}))
	buyer.sync()
	office.sync()
	office.pay(buyer, 2) // A till for staff is not shown this, but is shown the refund in the same block.
	fixture.Must(office.Spend(device.Bill{To: buyer.account(), Amount: 1, Refund: protocol.SpendID{Device: buyer.Identity().Device, Seq: 1}}))
	office.sync()
	read := func(m member, after string, limit int) (amounts []protocol.Amount, next string, _ error) {
		x := Extract{Account: key.Account, After: fixture.Must(ParseBookmark(after)), Limit: limit}
		for line, err := range n.client().Reader(m.Identity().Key).Extract(n.soon(), &x) {
			if err != nil {
				return amounts, "", err
			}
			amounts = append(amounts, line.Amount)
		}
		return amounts, x.After.String(), nil
	}
	for _, c := range []struct {
		first, other member
		limit        int
		rest         []protocol.Amount
	}{{till, office, 0, nil}, {office, till, 2, []protocol.Amount{1}}, {office, till, 3, nil}} {
		_, cursor, err := read(c.first, "", c.limit)
		require.NoError(t, err)
		rest, _, err := read(c.first, cursor, 0)
		require.NoError(t, err)
		require.Equal(t, c.rest, rest)
		rest, _, err = read(c.other, cursor, 0)
		fixture.WantCode(t, err, BadCursor)
		require.Empty(t, rest)
	}

	released := fmt.Sprintf("%d-%d-%d-1", uint32(key.Account), n.Roster().Epoch(), n.Height())
	rest, _, err := read(office, fmt.Sprintf("%s-%.4s", released, protocol.HashOf([]byte(released))), 0)
	require.NoError(t, err)
	require.Equal(t, []protocol.Amount{1}, rest, "after a cursor as version 2 gave it")
}

func TestAStaffTillsBookmarkFromVersion2SkipsNoSaleUnderVersion3(t *testing.T) {
	c, owner, till := ledgertest.Found(ledgertest.Options{Rules: 2}), fixture.Key("owner"), fixture.Key("till")
	shop, _ := c.Open(0, owner)
	c.Order(protocol.Action{Kind: protocol.AddDevice, Account: shop, Key: protocol.PublicKeyOf(till), ReceiveOnly: true})
	released := fmt.Sprintf("%d-0-%d-2", uint32(shop), c.Height())
	read := func(key []byte) (last error) {
		x := Extract{Account: shop, After: fixture.Must(ParseBookmark(fmt.Sprintf("%s-%.4s", released, protocol.HashOf([]byte(released)))))}
		for _, last = range New(c.Roster(), clienttest.Nodes{Committee: c}, Options{Patience: time.Hour}).Reader(key).Extract(t.Context(), &x) {
		}
		return last
	}
	require.NoError(t, read(till))
	c.Amend(func(b *protocol.Bylaws) { b.Rules = 3 })
	c.Heartbeat()
	require.NoError(t, read(owner))
	fixture.WantCode(t, read(till), BadCursor)
}

func TestAnExtractWaitsForTheCloseThoughTheReadersClockIsSlow(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		account, _ := n.Open(100)
		time.Sleep(time.Until(n.Now()))
		end := n.Now().Add(25 * time.Second) // It has passed, though neither the newest block nor the reader's clock says so.
		time.AfterFunc(2*time.Second, func() { n.Order(protocol.Action{Kind: protocol.ChargeDues, Amount: 1}) })
		time.AfterFunc(10*time.Second, func() { n.Pass(30 * time.Second) })
		lines := 0
		for _, err := range n.client().Reader(n.Stewards[0]).Extract(t.Context(), &Extract{Account: account, Until: protocol.TimeOf(end)}) {
			require.NoError(t, err)
			lines++
		}
		require.Equal(t, 1, lines, "the line that was dated back")

		began := time.Now()
		require.NoError(t, n.client().AwaitClose(t.Context(), protocol.TimeOf(n.Now().Add(2*time.Minute))))
		require.Less(t, time.Since(began), time.Second, "a period that cannot have ended is not waited for")
	})
}
