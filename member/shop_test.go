package member_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/device/ordered"
	"ferrowmere.coop/tallyline/device/ordered/orderedtest"
	"ferrowmere.coop/tallyline/device/sales"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/member"
	"ferrowmere.coop/tallyline/protocol"
)

// trade carries out the steps about bills and events.
func (w *world) trade(p *phone, s step) (said []string, err error) {
	var bill member.Issued
	switch s[1] {
	case "bills":
		id := s.after("named")
		if other, borrowed := strings.CutSuffix(id, "'s"); borrowed {
			id = w.requests[other].Reference
		}
		bill, err = p.Issue(id, s.amount(), "")
	case "reports":
		list := fixture.Must(p.Untold(nil))
		for _, b := range list {
			said = append(said, b.ID, map[bool]string{true: "repeated"}[b.Repeated])
		}
		if !slices.Contains(s, "untold") {
			err = p.ToldOf(list)
		}
	case "finds":
		if bill, err = p.Issued(s[2]); w.requests[s[2]].Reference != "" {
			bill, err = p.Issued(w.requests[s[2]].Reference)
		}
	case "cancels":
		bill, err = p.Cancel(s[2])
	case "awaits":
		for cursor, more := "", true; more; {
			page := fixture.Must(p.Unpaid(cursor, 2))
			for _, b := range page.Bills {
				said = append(said, b.Due.String())
			}
			cursor, more = page.Cursor, page.Cursor != ""
		}
	case "opens", "offers":
		draft := fixture.Must(p.Read(w.requests[s[2]].Text))
		if draft.Patience = time.Hour; slices.Contains(s, "online") {
			require.True(w, p.Ask(w.Context(), w.client(), &draft))
		}
		said = []string{min(draft.Amount, draft.Most).String(), map[bool]string{true: "unsure"}[draft.Unsure]}
		if s[1] == "offers" {
			amount, err := draft.Payable(member.Offer{Amount: s.amount(), Part: slices.Contains(s, "part"), Unattended: slices.Contains(s, "unattended")})
			if err != nil {
				return nil, err
			}
			said = []string{amount.String()}
		}
	case "orders", "stops", "resumes", "honours":
		return w.stand(p, s)
	case "listens":
		err = p.Listen(false)
	case "tells":
		return p.tell(s)
	default:
		w.Fatalf("there is no step %q", s[1])
	}
	if err != nil || bill.Issued == nil {
		return said, err
	} else if name := s.after("as"); name != "" {
		w.requests[name] = member.Request{Text: bill.Link, Amount: bill.Due, Reference: bill.Ref}
	}
	return []string{string(bill.State), bill.Paid.String(), map[bool]string{true: "repeated"}[bill.Repeated], string(bill.Stopped)}, nil
}

// tell reads events as a shop does. Only when it asks for news does it pass over those whose ids it has had.
func (p *phone) tell(s step) (said []string, _ error) {
	var had []string
	if slices.Contains(s, "news") {
		had = p.had
	}
	events, err := p.Events(p.told, 1000)
	for _, e := range events {
		if p.told, p.had = e.Place, append(p.had, e.ID); slices.Contains(had, e.ID) || slices.Contains(s, "quietly") {
			continue
		}
		said = append(said, e.Type)
		if payment, ok := e.Data.(*sales.Transfer); ok && slices.Contains(s, "amounts") {
			said = append(said, payment.Amount.String())
		} else if bill, ok := e.Data.(*sales.Issued); ok && bill.Excess > 0 && slices.Contains(s, "amounts") {
			said = append(said, bill.Excess.String())
		}
	}
	return said, err
}

func (w *world) shop() *phone {
	for _, line := range []string{"open shop 100.00 till", "open ana 100.00 phone", "till bills 9.00 named a as q", "phone pays q as r"} {
		w.play(strings.Fields(line))
	}
	require.NoError(w, w.phones["till"].Listen(true))
	return w.phones["till"]
}

func TestASaleThatIsKilledAnywhereHasEachEventOnce(t *testing.T) {
	sell := func(w *world, a member.Account) {
		a.Device.Together(func(d *device.Device) {
			_, _ = member.Account{Device: d}.Issue("b", 1_00, "")
			_, _ = member.Account{Device: d}.Receive(w.receipts["r"], sales.Counter{})
		})
		_, _ = a.Sync(t.Context(), w.client(), client.PlanSync(a.Device, client.Urgent))
	}
	killAtEachWrite(t, (*world).shop, sell, func(w *world, till *phone) {
		sell(w, till.Account)
		require.Equal(t, "bill.accepted bill.confirmed", w.play(step{"till", "tells"}))
		require.Len(t, fixture.Must(till.Outbox(sales.Place{}, 10)), 2)
		require.Equal(t, "1.00", w.play(step{"till", "awaits"}))
		require.Empty(t, w.play(step{"till", "warns"}), "the table must not seem to have lost rows")
	})
}

// A full store does each transaction's work, and then fails to commit it.
type full struct{ ordered.Store }

func (s full) Update(f func(ordered.Writer) error) error {
	return s.Store.Update(func(w ordered.Writer) error { return errors.Join(f(w), syscall.ENOSPC) })
}

func TestATurnThatCannotBeSavedFailsAndLeavesNoTrace(t *testing.T) {
	w := newWorld(t)
	till := w.shop()
	rows := till.memory.Rows
	till.memory.Rows = full{rows}
	var err error
	till.Device.Together(func(d *device.Device) { _, err = member.Account{Device: d}.Receive(w.receipts["r"], sales.Counter{}) })
	require.ErrorIs(t, err, syscall.ENOSPC)
	fixture.Must(till.Device.Pay(device.Bill{To: w.accounts["ana"], Amount: 1}))
	till.memory.Rows = rows
	require.Empty(t, w.play(step{"till", "warns"}))
	require.Equal(t, "good", w.play(step{"till", "takes", "r"}))
}

func TestADeviceThatCouldNotStoreItsNewsSaysThatItIsBehind(t *testing.T) {
	w := newWorld(t)
	till := w.shop()
	w.play(step{"phone", "syncs"})
	rows := till.memory.Rows
	till.memory.Rows = full{rows}
	_, err := till.Sync(t.Context(), w.client(), client.PlanSync(till.Device, client.ForNews))
	require.ErrorIs(t, err, syscall.ENOSPC)
	till.memory.Rows = rows
	require.Equal(t, "open 0.00", w.play(step{"till", "finds", "a"}))
	require.True(t, fixture.Must(till.Summary()).Behind)
	w.play(step{"till", "reads"})
	require.True(t, fixture.Must(till.Summary()).Behind, "it still lacks the news")
	w.play(step{"till", "syncs"})
	require.Equal(t, "confirmed 9.00", w.play(step{"till", "finds", "a"}))
	require.False(t, fixture.Must(till.Summary()).Behind)
}

func TestABillThatWasNotSavedDoesNotComeBackInPlaceOfItsRetry(t *testing.T) {
	w := newWorld(t)
	till := w.shop()
	rows := till.memory.Rows
	till.memory.Rows = full{rows}
	_, err := till.Issue("b", 1_00, "")
	require.ErrorIs(t, err, syscall.ENOSPC)
	till.memory.Rows = rows
	saved := fixture.Must(till.Issue("b", 1_00, "Honey"))
	w.play(step{"till", "damaged"})
	require.Equal(t, saved, fixture.Must(till.Issued("b")))
	require.Len(t, fixture.Must(till.Unpaid("", 10)).Bills, 2)
}

func TestSalesThatAreTakenTogetherShareOneCommit(t *testing.T) {
	till := newWorld(t).shop()
	generation := func() (n uint64) {
		require.NoError(t, till.memory.Rows.View(func(r ordered.Reader) error { n = r.Generation(); return nil }))
		return n
	}
	before := generation()
	till.Device.Together(func(d *device.Device) {
		for i := range 50 {
			fixture.Must(member.Account{Device: d}.Issue(fmt.Sprint(i), 1_00, ""))
		}
	})
	require.Equal(t, before+1, generation())
	require.Len(t, fixture.Must(till.Unpaid("", 100)).Bills, 51)
}

func TestACursorMissesNothingThoughTheDeviceHadNotNotedItsEvents(t *testing.T) {
	w := newWorld(t)
	till := w.shop()
	unnoted := till.memory.Clone()
	for _, line := range []string{"till takes r", "phone syncs", "till syncs", "till bills 1.00 named b", "till cancels b", "till tells"} {
		w.play(strings.Fields(line))
	}
	till.memory, unnoted.Rows = unnoted, nil
	w.play(step{"till", "syncs"})
	require.Contains(t, w.play(step{"till", "tells"}), "events.lost")
}

func TestDamageDuringAnAcceptedLossRefusesNoBillUnasked(t *testing.T) {
	w := newWorld(t)
	w.shop()
	for _, line := range []string{"phone syncs", "till syncs", "backup", "restore", "till hears", "till damaged"} {
		w.play(strings.Fields(line))
	}
	require.Equal(t, "pending 0.00", w.play(step{"till", "finds", "a"}))
	w.play(step{"till", "syncs"})
	require.Equal(t, "confirmed 9.00", w.play(step{"till", "finds", "a"}))
}

func TestWhicheverPageIsDamagedEachPaymentKeepsItsOneEvent(t *testing.T) {
	w := newWorld(t)
	till := w.shop()
	for _, line := range []string{"till takes r", "till bills 2.00 named b as q2", "phone pays q2", "phone pays shop 0.01 times 90", "phone syncs", "till syncs"} {
		w.play(strings.Fields(line))
	}
	want, pages := fixture.Must(till.Events(sales.Place{}, 100)), till.inPages()
	require.Len(t, want, 93)
	log := till.memory.Clone()
	for _, number := range fixture.Must(pages.Numbers()) {
		till.memory = log.Clone()
		damaged := &orderedtest.Pages{Stored: maps.Clone(pages.Stored)}
		damaged.Stored[number], till.memory.Rows = []byte{}, ordered.TwinIn(damaged)
		w.play(step{"till", "syncs"})
		require.Equal(t, want, fixture.Must(till.Events(sales.Place{}, 100)), number)
		require.Equal(t, want, fixture.Must(till.Outbox(sales.Place{}, 100)), number)
	}
}

func TestAShopHearsOfAPaymentWithoutHandingInItsReceiptsOrSpendingItsBudget(t *testing.T) {
	w := newWorld(t)
	till := w.shop()
	for _, line := range []string{"till takes r", "open ben 100.00 other", "till bills 2.00 named b as q2", "other pays q2", "other syncs"} {
		w.play(strings.Fields(line))
	}
	height := w.live.Height()
	ctx, heard := context.WithCancel(t.Context())
	till.Hear(ctx, w.client(), heard)
	require.Equal(t, height, w.live.Height())
	require.Equal(t, "confirmed 2.00", w.play(step{"till", "finds", "b"}))
}

func TestALinkIsReadWholeOrNotAtAll(t *testing.T) {
	w := newWorld(t)
	till := w.shop()
	for _, address := range []string{"wallet.example", "javascript:alert(1)", "https://wallet.example/#pay"} {
		require.Error(t, till.SetWallet(address))
	}
	require.NoError(t, till.SetWallet("https://wallet.example"))
	fixture.Must(w.client().Exchange(t.Context(), till.Device, client.Plan{Card: true}))
	bill := fixture.Must(till.Issue("hay", 240_00, "#bill/ & más <b>"))
	require.True(t, strings.HasPrefix(bill.Link, "https://wallet.example/#bill/"), bill.Link)
	draft := fixture.Must(w.phones["phone"].Read(bill.Link[:72] + "\r\n" + bill.Link[72:]))
	require.Equal(t, []any{bill.Ref, protocol.Amount(240_00), "#bill/ & más <b>", "shop"}, []any{sales.FirstRef(draft.Ref), draft.Amount, draft.Note, draft.Payee})
	for _, end := range []string{".", ").", ">,", "»"} {
		require.Equal(t, draft, fixture.Must(w.phones["phone"].Read(bill.Link+end)))
	}
	for end := range bill.Link {
		_, err := w.phones["phone"].Read(bill.Link[:end])
		require.Equal(t, device.BadInvoice, protocol.CodeOf(err))
	}
}

func TestALinkWithNoWalletsAddressIsReadWholeOrNotAtAll(t *testing.T) {
	w := newWorld(t)
	link := member.Link("", fixture.Must(w.shop().Issue("hay", 240_00, "Hay")).Request)
	require.True(t, fixture.Must(w.phones["phone"].Read(link+".")).Afar)
	for end := strings.Index(link, "?") + 2; end < len(link); end++ { // Less is only an account's number.
		_, err := w.phones["phone"].Read(link[:end])
		require.Equal(t, device.BadInvoice, protocol.CodeOf(err), link[:end])
	}
}

func TestABillWhosePaymentVersionTwoGaveUpOnIsFoundPaid(t *testing.T) {
	w := newWorld(t)
	require.Equal(t, "bill.confirmed incoming.confirmed", w.plays("open shop 100.00 office", "open ana 100.00 phone", "add till to shop receive-only", "till window -1", "till syncs", "till listens",
		"till bills 1.00 named known as q", "till bills 9.00 named paid as q2", "till bills 5.00 named back as q3", "till bills 4.00 named open", "till requests 0.01 printed as fare",
		"phone pays q", "phone pays fare", "phone syncs", "till syncs", "till tells"))
	w.plays("phone pays q2", "phone pays q3 as r", "phone syncs", "office syncs", "phone pays fare times 1200", "phone syncs", "office refunds r", "office syncs",
		"phone pays fare times 150", "phone syncs", "wait 2000h")
	till := w.phones["till"]
	fixture.Must(w.client().Exchange(t.Context(), till.Device, client.Plan{Lines: 100, Why: client.Urgent}))
	require.NoError(t, till.Device.Edit(func(t *sales.Table) { t.Gaps = nil })) // as version 2 did
	require.Equal(t, "open 0.00", w.plays("till syncs", "till tells", "till finds paid"))

	require.NoError(t, till.Device.Edit((*sales.Table).RecheckBills))
	require.Equal(t, "bill 9.00 of 9.00", w.plays("till syncs"))
	require.ElementsMatch(t, []string{"bill.confirmed", "bill.refunded", "bill.refunded", "outgoing.confirmed"}, strings.Fields(w.plays("till tells")), "each payment and refund has its event")
	require.Equal(t, "4.00", w.plays("till awaits"))
	require.False(t, fixture.Must(till.Summary()).Lacks)
}
