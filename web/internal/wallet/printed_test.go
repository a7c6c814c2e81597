package wallet

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

func TestAReceiptThatAnswersNoSingleRequestIsGoodAtOneTillOnly(t *testing.T) {
	n, ctx := newTown(t), t.Context()
	sheet, ada := n.account(), n.member()
	office, gate := n.join(sheet), n.join(sheet) // the office has not heard of the gate
	fare := new(fixture.Must(gate.Request(ctx, Asking{Amount: "2", Note: strings.Repeat("Fare @till9 ", 9), Standing: true})))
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
		require.NotContains(t, p.Note, client.WithTill("", gate.id()))
	}

	_, till := client.SplitTill("4 pies @50")
	require.Zero(t, till)

	// A receipt that is only beyond the terms turns good once it is confirmed, so that must not be the reason given.
	fixture.Must(office.SetTerms(ctx, TypedTerms{Most: "1"}))
	require.Equal(t, device.WrongTill, office.take(ada.pay(fare, 0), nil).Pending)
	fixture.Must(office.SetTerms(ctx, TypedTerms{}))

	fixture.Must(gate.Retire(ctx, None{}))
	office.sync()
	require.Equal(t, []protocol.DeviceID{office.id()}, goodAt(fare, office), "the code outlasts its till")
}
