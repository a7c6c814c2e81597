package web_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/device/sales"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	payer "ferrowmere.coop/tallyline/member"
	"ferrowmere.coop/tallyline/protocol"
)

func TestLong_AMemberIsWarnedThatAnotherDeviceIsPayingAndIsToldIfBothDid(t *testing.T) {
	c := up(t)
	ferry := c.AddDevice(c.OpenAccount("Ferry", 10_00).Account, "", 1_00)
	ada := readyMember(t, c, "Ada Thorne", 400_00)
	other := c.AddDevice(ada.key.Account, "tablet", 10_00)
	link := payer.Link("https://wallet.example/", fixture.Must(ferry.Invoice(3_00)))
	bill, now := fixture.Must(payer.Account{Device: other}.Read(link)).Bill, fixture.Must(c.Client.Latest(t.Context()))
	pledge := protocol.Pledge{To: bill.To, Ref: sales.FirstRef(bill.Ref), Height: now.Height, Time: now.Time}
	require.Equal(t, protocol.OK, c.Client.Pledge(t.Context(), other, pledge).Code)
	fixture.Must(other.Pay(bill))

	ada.Press("Pay")
	ada.paste(link)
	ada.Press("Pay 3.00")
	ada.See("Nothing was paid here", "Another of your devices may be paying")
	ada.Inspect("being-paid")
	c.Sync(other)
	ada.Press("Pay 3.00 anyway")
	ada.See("already paid this request")

	request := fixture.Must(ferry.Invoice(2_00))
	ada.Press("Back", "Back", "Pay")
	ada.paste(request)
	ada.Press("Pay 2.00")
	ada.See("Let them scan this receipt")
	fixture.Must(other.Pay(fixture.Must(payer.Account{Device: other}.Read(request)).Bill))
	c.Sync(other)
	ada.Press("Done")
	ada.call("sync", map[string]any{"read": true})
	ada.See("2.00 more than a bill asked")
	ada.Inspect("overpaid")
}
