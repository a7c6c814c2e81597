package shop

import (
	"context"
	"encoding/json"
	"errors"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/client/clienttest"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/platform/throttle"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

// run serves the till over a link that is shown each query, or nil for any other call.
func (s *street) run(link func(ctx context.Context, q *protocol.Query, deliver func()) error) *Service {
	nodes := clienttest.Nodes{Link: func(ctx context.Context, _ protocol.Node, message []byte, deliver func()) error {
		q, err := protocol.VerifyQuery(s.ledger.Founding.Ledger, message)
		if err != nil {
			q = nil
		}
		return link(ctx, q, deliver)
	}}
	service := fixture.Must(New(Config{Device: s.till.Device, Client: s.client(nodes), Token: "secret"}))
	var running sync.WaitGroup
	running.Go(func() { service.Run(s.Context()) })
	s.Cleanup(running.Wait)
	return service
}

func (s *street) statusOf(service *Service) (fields map[string]any) {
	call, answer := httptest.NewRequest("GET", "/v1/status", nil), httptest.NewRecorder()
	call.Header.Set("Authorization", "Bearer secret")
	service.Handler().ServeHTTP(answer, call)
	require.NoError(s, json.Unmarshal(answer.Body.Bytes(), &fields))
	return fields
}

func TestAServiceThatLacksLinesSaysHowFarItIsAndNotThatItHasSynced(t *testing.T) {
	inStreet(t, func(s *street) {
		for range 1500 {
			fixture.Must(s.farm.Device.Spend(device.Bill{To: s.till.Device.Identity().Account, Amount: 1}))
		}
		fixture.Must(s.client(clienttest.Nodes{}).Sync(s.Context(), s.farm.Device, 0))
		var pages atomic.Int32 // that may still pass
		pages.Store(1)
		service := s.run(func(_ context.Context, q *protocol.Query, deliver func()) error {
			if q != nil && q.Kind == protocol.QueryStatement && pages.Add(-1) < 0 {
				return errors.New("lost")
			}
			deliver()
			return nil
		})
		time.Sleep(time.Minute)
		status := s.statusOf(service)
		require.NotContains(s, status, "synced")
		require.Equal(s, true, status["behind"])
		require.Positive(s, status["history"].(map[string]any)["lines_fetched"])

		pages.Store(1000)
		time.Sleep(time.Minute)
		status = s.statusOf(service)
		require.Contains(s, status, "synced")
		require.NotContains(s, status, "behind")
		require.NotContains(s, status, "history")
	})
}

func TestAPaymentIsConfirmedBeforeTheRestOfALongRunOfHandIns(t *testing.T) {
	inStreet(t, func(s *street) {
		for range 10 { // Each one's receipt fills a batch.
			payer, _ := s.open()
			for range 499 {
				fixture.Must(payer.Device.Spend(device.Bill{To: payer.Device.Identity().Account, Amount: 1, Ref: "A long reference, of 32 letters."}))
			}
			paid := fixture.Must(payer.Device.Pay(device.Bill{To: s.till.Device.Identity().Account, Amount: 1}))
			fixture.Must(s.till.Device.Receive(paid.Receipt))
		}
		var batches atomic.Int32
		service := s.run(func(ctx context.Context, q *protocol.Query, deliver func()) error {
			if deliver(); q != nil && len(q.HandIns) > 0 {
				batches.Add(1)
				return throttle.Sleep(ctx, 2*client.DefaultPatience+time.Second)
			}
			return nil
		})
		for batches.Load() == 0 {
			time.Sleep(10 * time.Millisecond)
		}
		fixture.Must(s.till.Device.Spend(device.Bill{To: s.farm.Device.Identity().Account, Amount: 1}))
		service.changed()
		for fixture.Must(s.till.Device.Status()).Confirmed == 0 {
			time.Sleep(10 * time.Millisecond)
		}
		require.Positive(s, fixture.Must(s.till.Device.Status()).Waiting)
		time.Sleep(time.Minute)
		require.Zero(s, fixture.Must(s.till.Device.Status()).Waiting)
	})
}
