package wallet

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

func TestAReceiptThatAnswersNoSingleRequestIsGoodAtOneTillOnly(t *testing.T) {
	n, ctx := newTown(t), t.Context()
	sheet, ada := n.account(), n.member()
	office, gate := n.join(sheet), n.join(sheet) // the office has not heard of the gate
	fare := new(fixture.Must(gate.Request(ctx, Asking{Amount: "2", Note: strings.Repeat("Fare @9 ", 9), Standing: true})))
	goodAt := func(request *Request, tills ...*phone) (good []protocol.DeviceID) {
		receipt := ada.pay(request, 2_00)
		for _, till := range tills {
			if till.take(receipt, nil).Pending == protocol.OK {
				good = append(good, till.id())
			}
		}
		return good
	}
	for range 2 {
		require.Equal(t, []protocol.DeviceID{gate.id()}, goodAt(fare, office, gate))
		require.Equal(t, []protocol.DeviceID{office.id()}, goodAt(&Request{Text: office.Wallet.account().String()}, office, gate))
		office.sync()
	}
	for _, p := range gate.view().Payments {
		require.NotContains(t, p.Note, fmt.Sprint(tillPrefix, gate.id()))
	}

	fixture.Must(gate.Retire(ctx, None{}))
	office.sync()
	require.Equal(t, []protocol.DeviceID{office.id()}, goodAt(fare, office), "the code outlasts its till")
}
