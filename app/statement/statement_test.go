package statement_test

import (
	"bytes"
	"context"
	"encoding/csv"
	"io"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	. "ferrowmere.coop/tallyline/app/statement"
	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/client/clienttest"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/ledger/ledgertest"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/member"
	"ferrowmere.coop/tallyline/protocol"
)

const day = 24 * time.Hour

type town struct {
	testing.TB
	*ledgertest.Committee
	nodes clienttest.Nodes
}

func newTown(t testing.TB) *town {
	c := ledgertest.New(t)
	return &town{t, c, clienttest.Nodes{Committee: c}}
}

func (n *town) client() *client.Client {
	return client.New(n.Founding, n.nodes, client.Options{Patience: time.Hour})
}

type trader struct {
	member.Account
	n      *town
	number protocol.AccountID
}

func (n *town) open(name string) trader {
	opening := protocol.Opening{Name: name, Limit: 1_000_000_00, Recovery: protocol.PublicKeyOf(ledgertest.NewKey())}
	return n.add(n.Order(protocol.Action{Kind: protocol.OpenAccounts, Openings: []protocol.Opening{opening}}).Account, client.NewDevice{})
}

func (n *town) add(account protocol.AccountID, as client.NewDevice) trader {
	id := device.Identity{Key: ledgertest.NewKey(), Account: account}
	id.Device = n.Order(as.Action(account, protocol.PublicKeyOf(id.Key))).Device
	m := trader{member.Account{Device: fixture.Must(device.Create(new(device.Memory), device.Config{Roster: n.Founding, Now: n.Now}, id))}, n, account}
	m.sync()
	return m
}

func (m trader) sync() {
	fixture.Must(m.Sync(m.n.Context(), m.n.client(), client.Plan{Lines: 100, Till: true}))
}

func (m trader) pay(to protocol.AccountID, ref string, amounts ...protocol.Amount) {
	for _, amount := range amounts {
		fixture.Must(m.Device.Spend(device.Bill{To: to, Amount: amount, Ref: ref}))
	}
	m.sync()
}

func (m trader) write(w io.Writer, format Format, part *client.Extract) error {
	c := m.n.client()
	part.Account = m.number
	return Source{Client: c, Reader: c.ReaderOf(m.Device), Device: m.Device}.Write(m.n.Context(), w, format, part)
}

func (m trader) file(format Format, part client.Extract) string {
	var text strings.Builder
	require.NoError(m.n, m.write(&text, format, &part))
	return text.String()
}

// cells returns some columns of a CSV file, with a bar between them.
func cells(file string, names ...string) (rows []string) {
	all := fixture.Must(csv.NewReader(strings.NewReader(strings.TrimPrefix(file, "\ufeff"))).ReadAll())
	for _, row := range all[1:] {
		var picked []string
		for _, name := range names {
			picked = append(picked, row[slices.Index(all[0], name)])
		}
		rows = append(rows, strings.Join(picked, "|"))
	}
	return rows
}

func inZone(t *testing.T, zone *time.Location) {
	was := time.Local
	time.Local = zone
	t.Cleanup(func() { time.Local = was })
}

func TestTheFirstColumnsStayAndNoTextIsAFormula(t *testing.T) {
	inZone(t, time.UTC)
	n := newTown(t)
	shop, ada := n.open("Shop"), n.open("@SUM(A1)")
	ada.pay(shop.number, "=1+1", 12_50)
	bill := fixture.Must(shop.Issue("-2+3", 50, "+cmd;=x"))
	ada.pay(shop.number, bill.Ref, 50)
	shop.sync()
	fixture.Must(shop.Refund(t.Context(), nil, device.Name{Text: "back"}, protocol.SpendID{Device: ada.Device.Identity().Device, Seq: 1}, 1_00))
	shop.sync()
	at := n.Now().Format(time.RFC3339)
	require.Equal(t, strings.NewReplacer("AT", at, "REF", bill.Ref).Replace("\ufeff"+`time,kind,from,to,amount,reference,device,seq,refund_of,height,confirmed,name,balance,bill,note
AT,spend,10000216,10000119,12.50,'=1+1,2,1,,8,AT,'@SUM(A1),12.50,,'=1+1
AT,spend,10000216,10000119,0.50,REF,2,2,,9,AT,'@SUM(A1),13.00,'-2+3,'+cmd;'=x
AT,spend,10000119,10000216,-1.00,,1,1,#2:1,11,AT,'@SUM(A1),12.00,,
`), shop.file(CSV, client.Extract{}))
}

func TestABillsIDAndNoteAreOnItsPaymentsAndRefunds(t *testing.T) {
	n := newTown(t)
	shop, ada := n.open("Shop"), n.open("Ada")
	bill := fixture.Must(shop.Issue("INV-2027-0042", 12_00, "Two loaves"))
	paid := fixture.Must(ada.Pay(t.Context(), nil, device.Name{Text: "bread"}, fixture.Must(ada.Read(bill.Request))))
	ada.pay(shop.number, member.WithTill("Fare", shop.Device.Identity().Device), 1_00)
	shop.sync()
	fixture.Must(shop.Refund(t.Context(), nil, device.Name{Text: "back"}, protocol.SpendID{Device: ada.Device.Identity().Device, Seq: paid.Seq}, 2_00))
	shop.sync()
	ada.sync()
	read := func(m trader) []string { return cells(m.file(CSV, client.Extract{}), "name", "amount", "bill", "note") }
	require.Equal(t, []string{"Ada|12.00|INV-2027-0042|Two loaves", "Ada|1.00||Fare", "Ada|-2.00|INV-2027-0042|Two loaves"}, read(shop))
	require.Equal(t, []string{"Shop|-12.00||Two loaves", "Shop|-1.00||Fare", "Shop|2.00||Two loaves"}, read(ada))
	require.Equal(t, []string{"Ada|12.00||", "Ada|1.00||Fare", "Ada|-2.00||"}, read(n.add(shop.number, client.NewDevice{})))
}

// tenDays has a shop trade in every way, and returns when each day began, and when the last ended.
func tenDays(n *town) (shop trader, starts []protocol.Time) {
	shop, ada := n.open("Shop"), n.open("Ada")
	for i := range protocol.Amount(10) {
		n.Pass(day)
		starts = append(starts, protocol.TimeOf(n.Now()))
		ada.pay(shop.number, "", 1_00+i, 2_00, 2_00)
		shop.pay(ada.number, "", 3*i+1)
		switch i {
		case 2, 8:
			n.Order(protocol.Action{Kind: protocol.ChargeDues, Amount: 30 + i})
		case 4:
			shop.pay(ada.number+50, "bounces", 7)
		case 6:
			shop.pay(shop.number, "to itself", 9)
		}
	}
	n.Pass(day)
	return shop, append(starts, protocol.TimeOf(n.Now()))
}

func TestALineHasTheSameBalanceInEveryPartOfAStatement(t *testing.T) {
	n := newTown(t)
	shop, starts := tenDays(n)
	read := func(part client.Extract) []string {
		return cells(shop.file(CSV, part), "height", "kind", "seq", "amount", "balance")
	}
	whole, sum := read(client.Extract{}), protocol.Amount(0)
	for _, row := range whole {
		row := strings.Split(row, "|")
		sum += fixture.Must(protocol.ParseSignedAmount(row[3]))
		require.Equal(t, sum.String(), row[4])
	}
	require.Equal(t, []any{45, n.Account(shop.number).Balance}, []any{len(whole), sum})

	for _, cut := range append(starts, 1, starts[10].Add(protocol.Period(400*day/time.Millisecond))) {
		require.Equal(t, whole, append(read(client.Extract{Until: min(cut, starts[10])}), read(client.Extract{From: cut})...))
		newest := append(read(client.Extract{From: cut, Newest: true}), read(client.Extract{Until: min(cut, starts[10]), Newest: true})...)
		slices.Reverse(newest)
		require.Equal(t, whole, newest)
	}

	var paged []string
	for part := (client.Extract{Limit: 2}); len(paged) < len(whole); {
		var text strings.Builder
		require.NoError(t, shop.write(&text, CSV, &part))
		rows := cells(text.String(), "height", "kind", "seq", "amount", "balance")
		require.NotEmpty(t, rows)
		paged = append(paged, rows...)
	}
	require.Equal(t, whole, paged)
}

// pages reads a CSV as a script does, which keeps only the text of the cursor. It returns the rows, and the last cursor.
func (m trader) pages(part client.Extract, cursor string, most int) (rows []string, _ string) {
	for range most {
		var text strings.Builder
		part.After = fixture.Must(client.ParseBookmark(cursor))
		require.NoError(m.n, m.write(&text, CSV, &part))
		page := cells(text.String(), "height", "kind", "seq", "amount", "balance")
		if rows, cursor = append(rows, page...), part.After.String(); len(page) == 0 {
			break
		}
	}
	return rows, cursor
}

func TestPagingThroughACSVDoesNotReadTheLaterLinesEachTime(t *testing.T) {
	linesAskedFor := func(sales int, from protocol.Time) int64 {
		n := newTown(t)
		shop := busyShop(n, sales)
		whole, _ := shop.pages(client.Extract{}, "", 1)
		var asked atomic.Int64
		n.onQuery(func(q *protocol.Query) error {
			if q.Kind == protocol.QueryStatement {
				asked.Add(int64(q.PageSize()))
			}
			return nil
		})
		paged, _ := shop.pages(client.Extract{From: from, Limit: 500}, "", 100)
		require.Equal(t, whole, paged)
		return asked.Load()
	}
	for _, from := range []protocol.Time{0, 1} {
		require.Less(t, linesAskedFor(10_000, from), 5*linesAskedFor(2500, from), "four times as many sales")
	}
}

func TestTheBalanceIsRightAfterAnyCursor(t *testing.T) {
	n := newTown(t)
	shop, starts := tenDays(n)
	whole, _ := shop.pages(client.Extract{}, "", 1)
	for lines := 1; lines <= len(whole); lines++ {
		first, cursor := shop.pages(client.Extract{Limit: lines}, "", 1)
		// A plain statement gives the cursor that earlier releases did.
		plain := client.Extract{Account: shop.number, Limit: lines}
		for _, err := range n.client().ReaderOf(shop.Device).Extract(t.Context(), &plain) {
			require.NoError(t, err)
		}
		for _, cursor := range []string{cursor, plain.After.String()} {
			rest, _ := shop.pages(client.Extract{Limit: 20}, cursor, 100)
			require.Equal(t, whole, slices.Concat(first, rest))

			// A script may move its first day on, past lines that it has not read.
			later, _ := shop.pages(client.Extract{From: starts[5]}, "", 1)
			rest, _ = shop.pages(client.Extract{From: starts[5], Limit: 20}, cursor, 100)
			require.Equal(t, strings.Join(whole[max(lines, len(whole)-len(later)):], "\n"), strings.Join(rest, "\n"))
		}
	}
}

func TestACursorKeepsABalanceBelowZeroAndNoneFromATillForStaff(t *testing.T) {
	n := newTown(t)
	shop, ada := n.open("Shop"), n.open("Ada")
	till := n.add(shop.number, client.NewDevice{ReceiveOnly: true})
	shop.pay(ada.number, "wages", 50_00)
	for _, id := range []string{"A1", "A2"} {
		ada.pay(shop.number, fixture.Must(till.Issue(id, 3_00, "")).Ref, 3_00)
	}
	whole, _ := shop.pages(client.Extract{}, "", 1)
	require.Contains(t, whole[2], "|-44.00")
	_, owners := shop.pages(client.Extract{Limit: 2}, "", 1)
	_, tills := till.pages(client.Extract{Limit: 1}, "", 1)
	for _, cursor := range []string{owners, tills} {
		rest, _ := shop.pages(client.Extract{}, cursor, 1)
		require.Equal(t, whole[2:], rest)
		rest, _ = till.pages(client.Extract{}, cursor, 1)
		require.Equal(t, []string{strings.TrimSuffix(whole[2], "-44.00")}, rest)
	}
	_, err := client.ParseBookmark(strings.Replace(owners, "--4700-", "-4700-", 1))
	fixture.WantCode(t, err, client.BadCursor)
}

// onQuery has every query pass a function, which may refuse it.
func (n *town) onQuery(pass func(*protocol.Query) error) {
	n.nodes.Link = func(_ context.Context, _ protocol.Node, message []byte, deliver func()) error {
		if q, err := protocol.DecodeQuery(n.Founding.Ledger, message); err == nil {
			if err := pass(q); err != nil {
				return err
			}
		}
		deliver()
		return nil
	}
}

func TestPaymentsThatArriveMeanwhileDoNotUpsetTheBalances(t *testing.T) {
	n := newTown(t)
	shop, starts := tenDays(n)
	for i, format := range []Format{CSV, OFX} {
		part := client.Extract{From: starts[9]}
		want, dues := shop.file(format, part), protocol.Amount(100*i)
		n.onQuery(func(q *protocol.Query) error {
			if q.Kind == protocol.QueryStatement {
				dues++
				n.Order(protocol.Action{Kind: protocol.ChargeDues, Amount: dues})
			}
			return nil
		})
		require.Equal(t, want, shop.file(format, part))
		require.Greater(t, dues, protocol.Amount(100*i))
		n.nodes.Link = nil
	}
}

func TestATillForStaffGetsNoBalance(t *testing.T) {
	n := newTown(t)
	shop, ada := n.open("Shop"), n.open("Ada")
	till := n.add(shop.number, client.NewDevice{ReceiveOnly: true})
	ada.pay(shop.number, "wages", 50_00)
	ada.pay(shop.number, fixture.Must(till.Issue("A1", 3_00, "")).Ref, 3_00)
	require.Equal(t, []string{"3.00||A1"}, cells(till.file(CSV, client.Extract{From: 1}), "amount", "balance", "bill"))
	fixture.WantCode(t, till.write(io.Discard, OFX, new(client.Extract)), NoBalance)
}

func TestBadWishesAreRefusedBeforeAnythingIsWritten(t *testing.T) {
	shop := newTown(t).open("Shop")
	var text bytes.Buffer
	fixture.WantCode(t, shop.write(&text, "qif", new(client.Extract)), protocol.Malformed)
	fixture.WantCode(t, shop.write(&text, OFX, &client.Extract{Limit: 1}), protocol.Malformed)
	fixture.WantCode(t, shop.write(&text, CSV, fixture.Must(Period(0, "2027-01-02", "2027-01-01"))), BadPeriod)
	_, err := Period(0, "", "2027-02-30")
	fixture.WantCode(t, err, BadPeriod)
	require.Zero(t, text.Len())
}

func busyShop(n *town, sales int) trader {
	shop, ada := n.open("Shop"), n.open("Ada")
	for range sales / 500 {
		ada.pay(shop.number, "bun", slices.Repeat([]protocol.Amount{1}, 500)...)
	}
	return shop
}

func TestLinesAreWrittenAsTheyComeAndAFileThatBreaksOffShowsIt(t *testing.T) {
	n := newTown(t)
	shop := busyShop(n, 5000)
	whole := cells(shop.file(CSV, client.Extract{}), "seq", "balance")
	for _, format := range []Format{OFX, CSV} {
		var text strings.Builder
		var written atomic.Int64
		n.onQuery(func(*protocol.Query) error {
			if written.Load() > 0 {
				return protocol.NotAllowed.Err()
			}
			return nil
		})
		var part client.Extract
		fixture.WantCode(t, shop.write(counting{&text, &written}, format, &part), protocol.NotAllowed)
		if n.nodes.Link = nil; format == OFX {
			require.NotContains(t, text.String(), "</BANKTRANLIST>")
			continue
		}
		first := cells(text.String(), "seq", "balance")
		require.Less(t, len(first), len(whole))
		require.Equal(t, whole, append(first, cells(shop.file(CSV, part), "seq", "balance")...))
	}
}

type counting struct {
	io.Writer
	bytes *atomic.Int64
}

func (c counting) Write(b []byte) (int, error) {
	c.bytes.Add(int64(len(b)))
	return c.Writer.Write(b)
}
