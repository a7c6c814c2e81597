package device

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/device/sales"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

// These tests show this build what a later one might write. No version will use these tags.
var (
	skippable = protocol.Extension("").With(1001, []byte("a hint"))
	required  = protocol.Extension("").With(1002, nil)
)

// laterGrant returns a handover to a version of the rules, and then the phone's grant as the new committee would sign it.
func (p *phone) laterGrant(rules int, x protocol.Extension) (handover, grant protocol.Confirmation) {
	coop, next := &fixture.Coop{Roster: p.committee.Founding}, fixture.Committee(1, 7)
	next.Rules = rules
	handover.Result.Committee = next
	handover.Certificate = coop.Certify(protocol.Outcome{Height: 100, Time: fixture.Founded, Results: handover.Result.Leaf()}, 5)
	grant.Result = fixture.Must(protocol.DecodeConfirmation(p.proof)).Result
	grant.Result.Extension = x
	grant.Certificate = coop.Certify(protocol.Outcome{Epoch: 1, Height: 101, Time: fixture.Founded, Results: grant.Result.Leaf()}, 5, handover)
	return handover, grant
}

func TestATillKeepsALaterReceiptAndCallsItGoodOnlyIfItUnderstandsEnough(t *testing.T) {
	const later = protocol.NewestRules + 1
	for name, c := range map[string]struct {
		rules          int
		grant, entry   protocol.Extension
		doubt, refusal protocol.Code
	}{
		"a plain spend under later rules":   {rules: later, grant: skippable},
		"a grant that must be understood":   {rules: later, grant: required, doubt: protocol.NewerVersion},
		"a later kind of entry":             {rules: later, entry: required, doubt: protocol.NewerVersion},
		"one that claims it may be skipped": {rules: later, entry: skippable, doubt: protocol.NewerVersion},
		"a kind that the rules do not have": {rules: protocol.NewestRules, entry: skippable, refusal: protocol.BadReceipt},
	} {
		t.Run(name, func(t *testing.T) {
			_, payer, shop := newPair(t)
			handover, grant := payer.laterGrant(c.rules, c.grant)
			roster, e := fixture.Must(payer.roster.Follow(handover)), protocol.Entry{To: shop.Account, Amount: 5, Extension: c.entry}
			payment := fixture.Must(protocol.SignPayment(roster, payer.Key[:], payer.log.segment(payer.Device.Device, 0, 0), e, 0, 5))
			r, err := shop.Receive(FormatReceipt(&protocol.Receipt{Grant: grant, Payment: *payment, Handovers: []protocol.Confirmation{handover}}))
			fixture.WantCode(t, err, c.refusal)
			fixture.WantCode(t, r.Doubt(), c.doubt)
			if err != nil {
				return
			}

			shop.restart()
			kept := fixture.Must(shop.Unsettled())[0]
			require.Equal(t, protocol.Command{HandIn: payment}.Encode(roster.Ledger), fixture.Must(shop.HandIn(kept)))
			require.False(t, kept.Forged(roster))
			require.True(t, kept.Is(new(e.Line(payer.Account, kept.SpendID))))
			require.True(t, fixture.Must(shop.Status()).Outdated)
		})
	}
}

// The third release calls a log damaged if a part that it knows is longer than it expects.
func TestAStandingOrderIsKeptInAPartThatTheThirdReleaseKnowsToBeNewer(t *testing.T) {
	_, payer, shop := newPair(t)
	fixture.Must(payer.EditStanding("rent", func(_ *sales.Table, s *sales.Standing) error {
		s.Schedule = sales.Schedule{ID: "rent", To: shop.Account, Amount: 1, Every: "day", First: "2999-01-01"}
		return nil
	}))
	part := appendPart(nil, partNameFolded+1, nil, []byte("rent"), payer.orders["rent"])
	require.Contains(t, string(payer.memory.Bytes()), string(part))
	require.Equal(t, part, payer.appendOrders(nil))
}

func TestAnUpdatedTillChecksAReceiptThatItCouldOnlyKeep(t *testing.T) {
	for _, c := range []struct {
		also sales.Findings
		why  protocol.Code
	}{{0, protocol.OK}, {sales.OldPayment, sales.WrongTill}} {
		_, payer, shop := newPair(t)
		payer.sync()
		text := fixture.Must(payer.Pay(fixture.Must(ParseInvoice(shop.Ledger, fixture.Must(shop.Invoice(1000)))))).Receipt
		require.NoError(t, shop.Table(func(t *sales.Table) error { // as the older build did
			_, err := t.Take(sales.Checked{Receipt: fixture.Must(ParseReceipt(text)), Found: sales.LaterVersion | c.also}, nil)
			return err
		}))

		_, err := shop.Receive(text)
		fixture.WantCode(t, err, AlreadyReceived)
		require.NotContains(t, err.Error(), "update")
		kept := fixture.Must(shop.Receipts())
		require.Len(t, kept, 1)
		require.Equal(t, c.why, kept[0].Why)
	}
}

func TestADeviceMakesNoEntryThatTheLedgerWouldNotRead(t *testing.T) {
	_, payer, shop := newPair(t)
	_, err := payer.Pay(Bill{To: shop.Account, Amount: 5, Extension: skippable})
	fixture.WantCode(t, err, protocol.NewerVersion)
	payer.expectRemaining(1000)
}

func TestLaterTextsAskForAnUpdate(t *testing.T) {
	c, _, shop := newPair(t)
	invoice := fixture.Must(shop.Invoice(5))
	for text, want := range map[string]protocol.Code{
		invoice + "&rules=2&unreq-x=1": protocol.OK, invoice + "&req-deposit=1": protocol.NewerVersion, LaterPrefix + "1234": protocol.NewerVersion,
	} {
		_, err := ParseInvoice(c.Founding.Ledger, text)
		fixture.WantCode(t, err, want)
	}
	shop.expectReceive(LaterPrefix+"1234", protocol.NewerVersion)
}

// The phone's own handle stands for a tab that was left open, and the new one for a downgrade.
func TestWhatALaterBuildStoredIsNeitherUsedNorCalledDamage(t *testing.T) {
	for name, write := range map[string]func(*phone) []byte{
		"a new part": func(*phone) []byte { return []byte{255, 7} },
		"a new entry": func(*phone) []byte {
			return protocol.AppendEntry([]byte{partEntry}, &protocol.Entry{Amount: 1, Extension: required}, 0)
		},
		"a new grant": func(p *phone) []byte {
			_, grant := p.laterGrant(protocol.NewestRules+1, required)
			return appendPart(nil, partProof, nil, grant.Encode())
		},
	} {
		t.Run(name, func(t *testing.T) {
			_, payer, _ := newPair(t)
			require.NoError(t, payer.memory.Append(write(payer)))
			stored := payer.memory.Bytes()
			_, err := Open(payer.memory.Clone(), payer.config())
			require.Equal(t, protocol.ErrNewer, err)

			payer.memory.loaded = false
			payer.expectRefusal(1, protocol.NewerVersion)
			require.Equal(t, stored, payer.memory.Bytes())
		})
	}
}
