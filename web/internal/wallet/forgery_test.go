package wallet

import (
	"encoding/base64"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/ledger/ledgertest"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

// Mallory cheats with her own device, and wraps the payment in a forged grant that names Tom. The ledger bars her device,
// which says nothing of the account in the grant.
func TestACheatCannotHaveAnotherMemberNamedForIt(t *testing.T) {
	for name, cheat := range map[string]func(mallory *phone, p *protocol.Payment, grant *protocol.Standing){
		"a fork": func(mallory *phone, _ *protocol.Payment, _ *protocol.Standing) {
			fixture.Must(mallory.Pay(t.Context(), Draft{Account: mallory.member().Wallet.account(), Amount: 1}))
			mallory.sync()
		},
		"beyond her grant": func(_ *phone, p *protocol.Payment, grant *protocol.Standing) {
			p.Entry.Amount, p.Total, grant.Allowance = 9000_00, 9000_00, 9000_00
		},
	} {
		t.Run(name, func(t *testing.T) {
			n := newTown(t)
			stall, tom, mallory := n.member(), n.member(), n.member()
			tom.pay(stall.ask("1"), 0)
			tom.sync()
			require.NotEmpty(t, stall.sync().Payments[0].Name)

			request := stall.ask("5")
			r := fixture.Must(device.ParseReceipt(mallory.backup().pay(request, 0)))
			cheat(mallory, &r.Payment, r.Grant.Result.Standing)
			r.Grant.Result.Standing.Account = tom.Wallet.account()
			r.Grant.Outcome.Epoch, r.Payment.Epoch = 1, 1
			r.Grant.Outcome.Results = r.Grant.Path.Root(r.Grant.Result.Leaf())
			r.Payment.Sign(n.Founding.Ledger, mallory.device.Identity().Key)
			taken := stall.take(device.FormatReceipt(r), request)
			require.True(t, taken.Unproven)

			for range 3 {
				fixture.Must(stall.Sync(t.Context(), SyncWish{HandIn: true}))
			}
			p := fixture.Must(stall.Payment(t.Context(), Lookup{taken.ID}))
			require.Equal(t, device.Refused, p.Status)
			require.NotEmpty(t, p.Claim)
			require.Empty(t, p.Name, "Tom is named on a payment that was refused as %s", p.Reason)
			require.Equal(t, device.Forged, stall.view().Notices[0].Why)
		})
	}
}

// Mallory has the keys of a committee that has retired. The stall may know that, and that all its grants have expired, or not.
func TestARetiredCommitteesKeysCannotHaveAnotherMemberNamedForAFork(t *testing.T) {
	for name, c := range map[string]struct{ heard, expired bool }{
		"its grants have expired":     {true, true},
		"its grants are still good":   {true, false},
		"the stall has not heard yet": {false, false},
	} {
		t.Run(name, func(t *testing.T) {
			n := newTown(t)
			stall, tom, mallory := n.member(), n.member(), n.member()
			request := stall.ask("5")
			r := fixture.Must(device.ParseReceipt(mallory.backup().pay(request, 0)))
			fixture.Must(mallory.Pay(t.Context(), Draft{Account: tom.Wallet.account(), Amount: 1}))
			mallory.sync()
			if c.heard {
				n.HandOver()
			}
			if c.expired {
				n.Pass(2 * ledgertest.Lifetime)
			}
			tom.sync()
			tom.pay(stall.ask("1"), 0)
			tom.sync()
			require.NotEmpty(t, stall.sync().Payments[0].Name)
			require.Equal(t, c.heard, stall.device.Roster().Epoch() == 1)
			if !c.heard {
				n.HandOver()
			}

			forgeAccount(n, r, tom)
			taken := stall.take(device.FormatReceipt(r), request)
			require.Equal(t, c.expired, taken.Unproven)

			for range 3 {
				fixture.Must(stall.Sync(t.Context(), SyncWish{HandIn: true}))
			}
			p := fixture.Must(stall.Payment(t.Context(), Lookup{taken.ID}))
			require.Equal(t, device.Refused, p.Status)
			require.Empty(t, p.Name, "Tom is named on a payment that was refused as %s", p.Reason)
			require.Equal(t, []device.Notice{{Kind: device.ReceiptRefused, Why: protocol.Forked, Amount: 5_00, Spend: r.Payment.ID()}}, stall.view().Notices)
			require.NotContains(t, fixture.Must(stall.device.Receipts())[0].Problem().Error(), tom.Wallet.account().String())
		})
	}
}

func TestAPaymentThatIsPaidDoesNotKeepTheNameInAForgedGrant(t *testing.T) {
	n := newTown(t)
	stall, tom, mallory := n.member(), n.member(), n.member()
	request := stall.ask("5")
	r := fixture.Must(device.ParseReceipt(mallory.pay(request, 0)))
	n.HandOver()
	forgeAccount(n, r, tom)
	require.NotEmpty(t, stall.take(device.FormatReceipt(r), request).Name)
	fixture.Must(stall.Sync(t.Context(), SyncWish{HandIn: true}))
	paid := fixture.Must(stall.device.Receipts())[0]
	require.Equal(t, device.Confirmed, paid.Progress)
	require.Equal(t, mallory.Wallet.account(), paid.From)
	require.Empty(t, paid.Name)
}

func TestARetiredCommitteesKeysCannotRenameAnAccountAtATillThatKnowsOfTheHandover(t *testing.T) {
	n := newTown(t)
	stall, tom, mallory := n.member(), n.member(), n.member()
	request := stall.ask("5")
	r := fixture.Must(device.ParseReceipt(mallory.pay(request, 0)))
	n.HandOver()
	stall.sync()
	r.Grant.Result.Standing.Name = "The Bakery"
	forgeAccount(n, r, tom)
	stall.take(device.FormatReceipt(r), request)
	require.Empty(t, stall.own.NameOf(tom.Wallet.account()))
}

// forgeAccount has its committee's keys sign a receipt's grant again, for another member's account.
func forgeAccount(n town, r *protocol.Receipt, other *phone) {
	r.Grant.Result.Standing.Account = other.Wallet.account()
	r.Grant.Outcome.Results = r.Grant.Path.Root(r.Grant.Result.Leaf())
	for i, vote := range r.Grant.Votes {
		r.Grant.Votes[i].Signature = r.Grant.Outcome.Sign(n.Roster().EpochID(r.Payment.Epoch), fixture.NodeKey(r.Payment.Epoch, vote.Node))
	}
}

// The first answer was never told, so the second showing repeats it.
func TestATrueGrantDoesNotVouchForTheNameInAForgedOneThatWasShownFirst(t *testing.T) {
	n := newTown(t)
	stall, tom, mallory := n.member(), n.member(), n.member()
	r := fixture.Must(device.ParseReceipt(mallory.pay(stall.ask("5"), 0)))
	n.HandOver()
	stall.sync()
	r.Grant.Result.Standing.Name = "The Bakery"
	forgeAccount(n, r, tom)
	forged := device.FormatReceipt(r)
	r.Payment.Epoch, r.Grant.Outcome.Epoch = 1, 1
	r.Grant.Outcome.Height = n.Height() + 1
	r.Grant.Result.Standing.Name = "Mallory"
	r.Payment.Sign(n.Founding.Ledger, mallory.device.Identity().Key)
	forgeAccount(n, r, mallory)
	for _, text := range []string{forged, device.FormatReceipt(r)} {
		fixture.Must(stall.Receive(t.Context(), Receiving{Text: text}))
	}
	require.Empty(t, stall.own.NameOf(tom.Wallet.account()))
}

// cardFor returns a request to pay a phone's account, under a name that three keys of the first committee have signed.
func cardFor(n town, payee *phone, name string) *Request {
	card, q := protocol.NameCard{Name: name}, protocol.Query{Kind: protocol.QueryName, Account: payee.Wallet.account()}
	for i := range 3 {
		card.Votes = append(card.Votes, protocol.Vote{Node: i, Signature: q.AnswerMessage(n.Founding.Ledger, []byte(name)).Sign(fixture.NodeKey(0, i))})
	}
	bare, _, _ := strings.Cut(fixture.Must(payee.device.StandingInvoice(5_00)), "&name=")
	return &Request{Text: bare + "&name=" + base64.RawURLEncoding.EncodeToString(card.Encode())}
}

func TestARetiredCommitteesNameCardNamesOnlyTheRequestThatItIsOn(t *testing.T) {
	n := newTown(t)
	payer, mallory, tom := n.member(), n.member(), n.member()
	n.HandOver()
	payer.sync()
	draft := payer.scan(cardFor(n, mallory, "The Bakery"))
	typed := func(d Draft, to *phone) string {
		return fixture.Must(payer.Draft(t.Context(), Typed{Draft: d, Account: to.Wallet.account().String(), Amount: "1"})).Name
	}
	require.Equal(t, "The Bakery", draft.Name, "a printed name outlasts its committee")
	require.Equal(t, "The Bakery", typed(draft, mallory))
	require.Empty(t, typed(draft, tom))
	require.Empty(t, typed(Draft{}, mallory), "the name was saved")
}

// The wallet has not heard of the handover, so it cannot tell that the keys have retired.
func TestANameCardCannotRenameAnAccountThatTheWalletKnows(t *testing.T) {
	n := newTown(t)
	payer, tom := n.member(), n.member()
	name := payer.scan(tom.ask("5")).Name
	require.NotEmpty(t, name)
	n.HandOver()
	require.Equal(t, name, payer.scan(cardFor(n, tom, "The Bakery")).Name)
	require.Equal(t, name, payer.scan(&Request{Text: tom.Wallet.account().String()}).Name)
}

func TestANameFromACardIsNotKeptOnceItsCommitteeIsKnownToHaveRetired(t *testing.T) {
	n := newTown(t)
	payer, mallory, tom := n.member(), n.member(), n.member()
	typed := func(to *phone) string { return payer.scan(&Request{Text: to.Wallet.account().String()}).Name }
	paid := payer.scan(tom.ask("5"))
	fixture.Must(payer.Pay(t.Context(), paid))
	require.Equal(t, paid.Name, everyPayment(payer.Wallet)[0].Name)
	n.HandOver()
	require.Equal(t, "The Bakery", payer.scan(cardFor(n, mallory, "The Bakery")).Name, "it has not heard of the handover")
	payer.sync()
	require.Empty(t, typed(mallory), "the forged name was kept")
	own := mallory.ask("5")
	require.Equal(t, fixture.Must(payer.device.PayeeName(own.Text)), payer.scan(own).Name, "the forged name hides the true one")
	require.NotEmpty(t, paid.Name)
	require.Equal(t, paid.Name, typed(tom), "the statement names whoever was paid")
}
