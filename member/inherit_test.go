package member_test

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/client/clienttest"
	"ferrowmere.coop/tallyline/device/sales"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/member"
	"ferrowmere.coop/tallyline/protocol"
)

// lostWithRentDue leaves the device "new" with the rent resumed, and "tablet" with it offered.
func (w *world) lostWithRentDue() *phone {
	w.plays("open ana 100.00 phone tablet", "open ben 0.00", "phone orders ben 10.00 every week named rent", "phone honours confirming", "add new to ana replacing phone",
		"wait 168h", "tablet syncs", "tablet honours confirming", "new syncs", "new honours confirming", "new resumes rent")
	return w.phones["new"]
}

func takeOver(w *world, a member.Account) {
	a.AfterSync(w.Context(), w.client(), &client.Exchanged{Refilled: true})
}

func TestATakeoverThatIsKilledAnywhereEndsWithOneDevicePayingOnce(t *testing.T) {
	killAtEachWrite(t, (*world).lostWithRentDue, takeOver, func(w *world, heir *phone) {
		w.plays("new syncs", "new honours confirming", "new syncs", "tablet syncs", "tablet honours confirming")
		require.Equal(t, []string{"20.00"}, w.balances("ben"))
		require.Empty(t, fixture.Must(w.phones["tablet"].Standing()))
		require.Equal(t, sales.Owned, fixture.Must(heir.Standing())[0].Legacy.Stage)
	})
}

func TestAnOrderOutlivesADeviceThatIsLostWhileItTakesItOver(t *testing.T) {
	killAtEachWrite(t, (*world).lostWithRentDue, takeOver, func(w *world, _ *phone) {
		w.order(protocol.Action{Kind: protocol.SetLimit, Account: w.accounts["ana"], Amount: 500_00}) // the lost devices carry the rest
		w.plays("add newer to ana replacing new", "newer syncs", "newer honours confirming")
		require.Len(t, fixture.Must(w.phones["newer"].Standing()), 1)
		said := w.plays("newer resumes rent", "newer honours confirming")
		require.Equal(t, []string{"20.00"}, w.balances("ben"), said)
	})
}

func TestTheSyncThatTakesAnOrderOverListsWhatItPays(t *testing.T) {
	w := newWorld(t)
	heir := w.lostWithRentDue()
	require.NoError(t, heir.NoteDue())
	takeOver(w, heir.Account)
	require.Equal(t, []string{"20.00"}, w.balances("ben"))
	require.Len(t, fixture.Must(heir.UntoldInstalments()), 1)
}

func TestASyncWithNoChangeOfOrdersMakesNoMoreRequests(t *testing.T) {
	w := newWorld(t)
	requests := func(name string) int32 {
		var n atomic.Int32
		c := client.New(w.live.Founding, clienttest.Nodes{Committee: w.live, Link: func(_ context.Context, _ protocol.Node, _ []byte, deliver func()) error {
			n.Add(1)
			deliver()
			return nil
		}}, client.Options{Patience: time.Hour})
		p := w.phones[name]
		r := fixture.Must(p.Sync(t.Context(), c, client.PlanSync(p.Device, client.Routine)))
		p.AfterSync(t.Context(), c, &r)
		return n.Load()
	}
	w.plays("open ana 100.00 phone tablet", "open ben 0.00")
	requests("phone") // for the names on their requests
	requests("tablet")
	plain := requests("phone")
	w.plays("phone orders ben 10.00 every week named rent after 48h")
	require.Equal(t, []int32{plain + 1, plain, plain}, []int32{requests("phone"), requests("phone"), requests("tablet")})
	w.plays("phone retires")
	require.Greater(t, requests("tablet"), plain)
	require.Equal(t, plain, requests("tablet"), "while the order waits")
	w.plays("tablet resumes rent")
	require.Greater(t, requests("tablet"), plain)
	require.Equal(t, plain, requests("tablet"), "once it is taken over")
	w.order(protocol.Action{Kind: protocol.RenameAccount, Account: w.accounts["ben"], Name: "A stranger"})
	require.Equal(t, plain, requests("tablet"))
}

func TestADeviceThatIsReportedLostShowsNoNextPayment(t *testing.T) {
	w := newWorld(t)
	w.plays("rules 3", "open ana 100.00 phone", "open ben 0.00", "phone orders ben 10.00 every week named rent", "phone honours confirming", "add new to ana replacing phone", "wait 200h", "phone syncs")
	order := fixture.Must(w.phones["phone"].Standing())[0]
	require.Equal(t, []any{"", 0, protocol.Lost}, []any{order.Next, order.Due, order.Why})
}

func TestAThiefsListOffersNothingThatNoMemberCouldOrder(t *testing.T) {
	w := newWorld(t)
	w.plays("open ana 100.00 phone", "open ben 0.00")
	var list sales.List
	for i, spoil := range []func(*sales.Schedule){
		func(s *sales.Schedule) { s.Every = "second" }, func(s *sales.Schedule) { s.First = "soon" }, func(s *sales.Schedule) { s.Amount = -1 },
		func(s *sales.Schedule) { s.ID = "\x1b[2J" }, func(s *sales.Schedule) { s.Ref = "a\nb" }, func(s *sales.Schedule) { s.ID = "rent" }, func(s *sales.Schedule) { s.ID = "rent" },
	} {
		list = append(list, sales.Item{Schedule: sales.Schedule{ID: fmt.Sprint(i), To: w.accounts["ben"], Amount: 1_00, Every: "day", First: "2999-01-01"}})
		spoil(&list[i].Schedule)
	}
	id := w.phones["phone"].Device.Identity()
	w.live.Confirm(protocol.Memo{Device: id.Device, Of: id.Device, Number: 1, Body: list.Encode()}.Sign(w.live.Founding.Ledger, id.Key))
	require.Equal(t, "0 of rent needs_review", w.plays("add new to ana replacing phone", "new syncs", "new honours confirming"))
}

func TestEveryOrderThatADeviceAcceptsFitsItsList(t *testing.T) {
	for length, fits := range map[int]bool{50: true, 200: false} {
		w := newWorld(t)
		w.plays("open ana 100.00 phone", "open ben 0.00")
		added := 0
		for i := range member.MaxStanding {
			s := sales.Schedule{ID: fmt.Sprintf("%0*d", length, i), To: w.accounts["ben"], Amount: 1_00, Ref: strings.Repeat("x", 32), Every: "fortnight", First: "2999-01-01", Last: "3000-01-01"}
			if _, _, err := w.phones["phone"].OrderAnyway(s, time.UTC); err == nil {
				added++
			} else {
				fixture.WantCode(t, err, protocol.TooLarge)
			}
		}
		require.Equal(t, fits, added == member.MaxStanding)
		w.plays("phone honours confirming", "add new to ana replacing phone", "new syncs", "new honours confirming")
		require.Len(t, fixture.Must(w.phones["new"].Standing()), added)
	}
}

func TestADeviceThatHasSyncedShowsCorrectedNames(t *testing.T) {
	w := newWorld(t)
	w.plays("open ana 100.00 phone", "open bne 0.00", "open yc 100.00 other", "phone pays bne 1.00", "other pays ana 1.00", "other syncs", "phone syncs")
	for _, name := range []string{"Ben", "Benjamin"} {
		w.order(protocol.Action{Kind: protocol.RenameAccount, Account: w.accounts["bne"], Name: name})
		w.order(protocol.Action{Kind: protocol.RenameAccount, Account: w.accounts["yc"], Name: "Cy"})
		w.plays("phone syncs")
		require.Equal(t, name, w.phones["phone"].NameOf(w.accounts["bne"]))
		var shown []string
		for _, p := range fixture.Must(w.phones["phone"].Sales(t.Context(), nil, member.Search{Limit: 5})).Payments {
			shown = append(shown, p.Name)
		}
		require.ElementsMatch(t, []string{name, "Cy"}, shown)
	}
}

func TestATakeoverThatLosesSignalAnywhereEndsWithOneDevicePayingOnce(t *testing.T) {
	for calls, cutOff := int32(0), true; cutOff; calls++ {
		w := newWorld(t)
		heir := w.lostWithRentDue()
		ctx, cut := context.WithCancel(t.Context())
		var made atomic.Int32
		heir.AfterSync(ctx, client.New(w.live.Founding, clienttest.Nodes{Committee: w.live, Link: func(_ context.Context, _ protocol.Node, _ []byte, deliver func()) error {
			n := made.Add(1)
			if n <= calls+1 { // the last of these arrives, and its answer does not
				deliver()
			}
			if n > calls {
				cut()
			}
			return ctx.Err()
		}}, client.Options{Patience: time.Hour}), &client.Exchanged{Refilled: true})
		cutOff = ctx.Err() != nil
		cut()
		w.plays("new syncs", "new honours confirming", "new syncs", "tablet syncs", "tablet honours confirming")
		require.Equal(t, []string{"20.00"}, w.balances("ben"), calls)
		require.Empty(t, fixture.Must(w.phones["tablet"].Standing()), calls)
	}
}
