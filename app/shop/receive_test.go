package shop

import (
	"fmt"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/client/clienttest"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/device/ordered"
	"ferrowmere.coop/tallyline/internal/ledger/ledgertest"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/member"
	"ferrowmere.coop/tallyline/protocol"
)

// An unsure store can make one commit that takes effect, and yet fails.
type unsure struct {
	ordered.Store
	next atomic.Bool
}

func (s *unsure) Update(f func(ordered.Writer) error) error {
	if err := s.Store.Update(f); err != nil || !s.next.Swap(false) {
		return err
	}
	return protocol.Errorf(ordered.MaybeSaved, "the disk failed")
}

func TestAReceiptThatMayBeSavedGetsItsVerdictWhenTheCallIsMadeAgain(t *testing.T) {
	inStreet(t, func(s *street) {
		id, rows := device.Identity{Key: ledgertest.NewKey()}, &unsure{Store: ordered.Memory()}
		id.Account, id.Device = s.ledger.Open(0, id.Key)
		till := fixture.Must(device.Create(&device.Memory{Rows: rows}, device.Config{Roster: s.ledger.Founding, Now: s.ledger.Now}, id))
		fixture.Must(s.client(clienttest.Nodes{}).Sync(s.Context(), till, 0))
		payer, _ := s.open()
		bill := fixture.Must(member.Account{Device: till}.Issue("hay", 9_00, ""))
		paid := fixture.Must(payer.Pay(s.Context(), nil, device.Name{Text: "hay"}, fixture.Must(payer.Read(bill.Request))))

		service := fixture.Must(New(Config{Device: till, Client: s.client(clienttest.Nodes{}), Token: "secret"}))
		var running sync.WaitGroup
		running.Go(func() { service.Run(s.Context()) })
		s.Cleanup(running.Wait)
		synctest.Wait()
		rows.next.Store(true)
		for _, want := range []string{"maybe_saved", `"outcome":"good"`, "already_received"} {
			body := fmt.Sprintf(`{"bill": "hay", "receipt": %q}`, paid.Receipt)
			call, answer := httptest.NewRequest("POST", "/v1/receipts", strings.NewReader(body)), httptest.NewRecorder()
			call.Header.Set("Authorization", "Bearer secret")
			service.Handler().ServeHTTP(answer, call)
			require.Contains(s, answer.Body.String(), want)
		}
	})
}
