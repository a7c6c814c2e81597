package shop

import (
	"context"
	"net/http"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/device/ordered"
	"ferrowmere.coop/tallyline/device/sales"
	"ferrowmere.coop/tallyline/internal/ledger/ledgertest"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/member"
)

// hanging is a shop that never answers the event "slow", and takes any other at once.
type hanging struct{}

func (hanging) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.Header.Get("Webhook-Id") == "slow" {
		<-r.Context().Done()
		return nil, r.Context().Err()
	}
	return &http.Response{StatusCode: http.StatusOK, Body: http.NoBody}, nil
}

func TestWebhooksThatHangHoldUpNoOtherBills(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := fixture.Must(NewWebhook("http://127.0.0.1/hooks", NewSecret()))
		h.client.Transport = hanging{}
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		for range 100 {
			go h.insist(ctx, member.Event{ID: "slow"})
		}
		synctest.Wait()
		began := time.Now()
		require.True(t, h.insist(ctx, member.Event{ID: "other"}))
		require.Less(t, time.Since(began), time.Second)
	})
}

// A fullStore fails each transaction while full is set.
type fullStore struct {
	ordered.Store
	full *atomic.Bool
}

func (s fullStore) Update(f func(ordered.Writer) error) error {
	if s.full.Load() {
		return syscall.ENOSPC
	}
	return s.Store.Update(f)
}

// A taker is a shop that takes each event at once.
type taker func()

func (took taker) RoundTrip(*http.Request) (*http.Response, error) {
	took()
	return &http.Response{StatusCode: http.StatusOK, Body: http.NoBody}, nil
}

func TestABillsNextWebhookWaitsUntilTheLastIsNotedAsDelivered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, store := ledgertest.New(t), fullStore{ordered.Memory(), new(atomic.Bool)}
		create := func(home device.Home) member.Account {
			id := device.Identity{Key: ledgertest.NewKey()}
			id.Account, id.Device = c.Open(10_00, id.Key)
			d := fixture.Must(device.Create(home, device.Config{Roster: c.Founding, Now: c.Now}, id))
			fixture.Must(d.Adopt(c.Confirm(fixture.Must(d.Ask(0)).Command)))
			return member.Account{Device: d}
		}
		shop, payer := create(&device.Memory{Rows: store}), create(new(device.Memory))
		require.NoError(t, shop.Listen(true))
		draft := fixture.Must(payer.Read(fixture.Must(shop.Issue("hay", 1_00, "")).Request))
		fixture.Must(shop.Cancel("hay"))
		fixture.Must(shop.Device.Receive(fixture.Must(payer.Device.Pay(draft.Bill)).Receipt))

		var posts atomic.Int32
		s := &Service{Config: Config{Webhook: fixture.Must(NewWebhook("http://127.0.0.1/hooks", NewSecret()))}, turns: newTurns()}
		s.Webhook.client.Transport = taker(func() { store.full.Store(posts.Add(1) == 1) })
		go s.turns.run(shop.Device, t.Context().Done())
		go s.deliver(t.Context())
		time.Sleep(longestRetry)
		require.EqualValues(t, 1, posts.Load())
		store.full.Store(false)
		time.Sleep(2 * longestRetry)
		require.EqualValues(t, 2, posts.Load())
		require.Empty(t, fixture.Must(shop.Outbox(sales.Place{}, 9)))
	})
}
