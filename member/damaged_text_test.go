package member_test

import (
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/member"
	"ferrowmere.coop/tallyline/protocol"
)

// hay returns a bill whose request has a name card.
func (w *world) hay(t *testing.T) member.Issued {
	till := w.shop()
	fixture.Must(w.client().Exchange(t.Context(), till.Device, client.Plan{Card: true}))
	return fixture.Must(till.Issue("hay", 12_50, "Hay"))
}

func TestADamagedRequestIsRefusedOrPaysItsOwnBill(t *testing.T) {
	w := newWorld(t)
	bill := w.hay(t)
	phone := w.phones["phone"]
	want := fixture.Must(phone.Read(bill.Request))
	for _, text := range []string{bill.Request, bill.Link, member.Link("https://wallet.example/", bill.Request)} {
		for at := strings.Index(text, "?") + 2; at < len(text); at++ { // Less is only an account's number.
			start, rest := text[:at], text[at:]
			for _, damaged := range []string{start, start + " " + rest, start + "\u200b" + rest, start + "7" + rest, start + rest[1:]} {
				if got, err := phone.Read(damaged); err == nil {
					require.Equal(t, []any{want.To, want.Amount, want.Ref, want.Made}, []any{got.To, got.Amount, got.Ref, got.Made}, damaged)
				}
			}
		}
	}
}

func TestARequestWithNoCheckIsReadUnlessItsShapeShowsDamage(t *testing.T) {
	w := newWorld(t)
	bill := w.hay(t)
	phone, old := w.phones["phone"], regexp.MustCompile(`check=\w+&`).ReplaceAllString(bill.Request, "")
	require.Equal(t, fixture.Must(phone.Read(bill.Request)), fixture.Must(phone.Read(old)))
	for _, damaged := range []string{old[:160], strings.Replace(old, "%2F", "\u200b%2F", 1), strings.Replace(old, "instruction", "instr uction", 1)} {
		_, err := phone.Read(damaged)
		fixture.WantCode(t, err, device.BadInvoice)
	}
}

func TestANoteThatWouldNameATillIsRefusedUnlessItWasPaidBefore(t *testing.T) {
	w := newWorld(t)
	w.shop()
	phone, shop := w.phones["phone"], w.accounts["shop"]
	w.plays("phone syncs")
	for _, real := range []string{"till-7-eKq3x9TbwB7K", "till-7-eKq3x9TbwB7K/12.50", "Fare @till2"} {
		fixture.Must(phone.Pay(t.Context(), nil, device.Name{Text: "by " + real}, member.Draft{Bill: device.Bill{To: shop, Amount: 1, Ref: real}}))
	}
	for _, note := range []string{"till-9-float", "till-2-float of May"} {
		bill, name := device.Bill{To: shop, Amount: 1, Ref: note}, device.Name{Text: note}
		_, err := phone.Pay(t.Context(), nil, name, member.Draft{Bill: bill})
		fixture.WantCode(t, err, protocol.Malformed)
		typed := bill
		typed.OnlyNote = true
		_, err = phone.Device.PayBatch("batch "+note, []device.Bill{typed})
		fixture.WantCode(t, err, protocol.Malformed)

		fixture.Must(phone.Device.PayBatch("batch "+note, []device.Bill{bill})) // as earlier releases did
		require.NotZero(t, fixture.Must(phone.Device.PayBatch("batch "+note, []device.Bill{typed})).Repeated)
		bill.Name = name
		fixture.Must(phone.Device.Pay(bill))
		require.NotZero(t, fixture.Must(phone.Pay(t.Context(), nil, name, member.Draft{Bill: bill})).Repeated)
	}
}

func TestTheRequestForTheRestOfASharedBillIsNotCalledPaid(t *testing.T) {
	w := newWorld(t)
	till := w.shop()
	w.plays("open bob 100.00 bobs", "bobs syncs", "phone syncs")
	w.requests["q"] = member.Request{Text: fixture.Must(till.Issue("meal", 10_00, "")).Link}
	w.plays("phone pays q 4.00", "bobs pays q 3.00", "phone syncs", "bobs syncs")
	fixture.Must(w.client().Exchange(t.Context(), till.Device, client.Plan{Lines: 100, Why: client.Urgent}))
	phone := w.phones["phone"]
	rest := fixture.Must(phone.Read(fixture.Must(till.Issued("meal")).Link))
	require.EqualValues(t, 3_00, rest.Amount)
	_, err := rest.Payable(member.Offer{})
	fixture.WantCode(t, err, member.AmountNeeded)
	_, err = fixture.Must(phone.Read(w.requests["q"].Text)).Payable(member.Offer{})
	fixture.WantCode(t, err, device.AlreadyPaid)
}

func TestAPrintedCodeThatIsCutInItsNameCardIsRefused(t *testing.T) {
	w := newWorld(t)
	till := w.shop()
	fixture.Must(w.client().Exchange(t.Context(), till.Device, client.Plan{Card: true}))
	phone, code := w.phones["phone"], fixture.Must(till.Request(member.Asking{Amount: 6_00, Note: "Return fare", Standing: true})).Text
	fixture.Must(phone.Read(code))
	require.Contains(t, code, "&name=")
	for at := strings.Index(code, "&name=") + len("&name="); at < strings.Index(code, "&till="); at++ {
		_, err := phone.Read(code[:at])
		fixture.WantCode(t, err, device.BadInvoice)
	}
}

func TestARequestMayEndASentence(t *testing.T) {
	w := newWorld(t)
	request := fixture.Must(w.shop().Request(member.Asking{Amount: 6_00})).Text
	phone := w.phones["phone"]
	want := fixture.Must(phone.Read(request))
	for _, end := range []string{".", ",", ").", ">", "。"} {
		got := fixture.Must(phone.Read(request + end))
		require.Equal(t, want.Bill, got.Bill, end)
	}
}
