package shop

import (
	"context"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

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
