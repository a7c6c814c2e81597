package console

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/client/clienttest"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/ledger/ledgertest"
	"ferrowmere.coop/tallyline/internal/platform/throttle"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

// Each try begins again with the first order, so one that runs out of time would do so for ever.
func TestAnImportIsApprovedOverASlowLinkAndASilentOneIsGivenUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		committee := ledgertest.New(t)
		var delay atomic.Int64
		nodes := clienttest.Nodes{Committee: committee, Link: func(ctx context.Context, _ protocol.Node, _ []byte, deliver func()) error {
			if err := throttle.Sleep(ctx, time.Duration(delay.Load())); err != nil {
				return err
			}
			deliver()
			return nil
		}}
		signIn := func(i int) Steward {
			c := Open(committee.Founding, nodes, new(device.Memory), committee.Now)
			c.key = committee.Stewards[i]
			return Steward{c, c.key}
		}
		ada, ben := signIn(0), signIn(1)
		file := MemberFile{Text: "name,limit\n"}
		for i := range protocol.MaxOpenings + 1 {
			file.Text += fmt.Sprintf("Member %d,100\n", i)
		}
		ref := fixture.Must(ada.Import(t.Context(), counted(file)))
		fixture.Must(ada.Approve(t.Context(), Approval{Ref: ref}))
		approve := SignedIn(ben.Console, Steward.Approve)

		delay.Store(int64(time.Hour))
		began := time.Now()
		_, err := approve(t.Context(), Approval{Ref: ref})
		fixture.WantCode(t, err, protocol.Unavailable)
		require.Equal(t, patience, time.Since(began))

		delay.Store(int64(3 * time.Second))
		_, err = approve(t.Context(), Approval{Ref: ref})
		require.NoError(t, err)
	})
}
