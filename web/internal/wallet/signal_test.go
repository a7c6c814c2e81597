package wallet

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

func TestAJobGoesOnForAsLongAsTheCommitteeAnswers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		phone := newTown(t).member()
		syncAfter := func(limit time.Duration, waits ...time.Duration) error {
			return phone.online(t.Context(), limit, func(ctx context.Context, c *client.Client) (err error) {
				for _, wait := range waits {
					time.Sleep(wait)
					if _, err = c.Sync(ctx, phone.device, 0); err != nil {
						break
					}
				}
				return err
			})
		}
		require.NoError(t, syncAfter(patience, patience*3/4, patience*3/4))
		fixture.WantCode(t, syncAfter(patience, 0, patience+time.Second), protocol.Unavailable)
		fixture.WantCode(t, syncAfter(client.FetchTimeout, client.FetchTimeout*3/4, client.FetchTimeout*3/4), protocol.Unavailable)
	})
}
