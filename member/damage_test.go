package member_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io/fs"
	"maps"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/client/clienttest"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/device/folder"
	"ferrowmere.coop/tallyline/device/ordered"
	"ferrowmere.coop/tallyline/device/ordered/orderedtest"
	"ferrowmere.coop/tallyline/device/sales"
	"ferrowmere.coop/tallyline/internal/ledger/ledgertest"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/member"
	"ferrowmere.coop/tallyline/protocol"
)

// A place is where a device is stored. Each copy of its table is some pieces: one file, or many pages.
type place interface {
	open() device.Home
	pieces(copy int) map[uint64][]byte
	replace(copy int, pieces map[uint64][]byte)
}

type inFolder string

func (dir inFolder) open() device.Home { return folder.Open(string(dir)) }

func (dir inFolder) path(copy int) string {
	return filepath.Join(string(dir), []string{folder.TableName, folder.TwinName}[copy])
}

func (dir inFolder) pieces(copy int) map[uint64][]byte {
	return map[uint64][]byte{0: fixture.Must(os.ReadFile(dir.path(copy)))}
}

func (dir inFolder) replace(copy int, pieces map[uint64][]byte) {
	if fixture.Must(0, os.Remove(dir.path(copy))); len(pieces) > 0 {
		fixture.Must(0, os.WriteFile(dir.path(copy), pieces[0], 0o600))
	}
}

type inBrowser struct {
	list  *device.Memory
	pages orderedtest.Pages
}

func (b *inBrowser) open() device.Home {
	b.list = b.list.Restart()
	b.list.Rows = ordered.TwinIn(&b.pages)
	return b.list
}

func copyOfPage(number uint64) int { return int(number>>50) - 1 }

func (b *inBrowser) pieces(copy int) map[uint64][]byte {
	pieces := maps.Clone(b.pages.Stored)
	maps.DeleteFunc(pieces, func(number uint64, _ []byte) bool { return copyOfPage(number) != copy })
	return pieces
}

func (b *inBrowser) replace(copy int, pieces map[uint64][]byte) {
	maps.DeleteFunc(b.pages.Stored, func(number uint64, _ []byte) bool { return copyOfPage(number) == copy })
	maps.Copy(b.pages.Stored, pieces)
}

func inEachPlace(t *testing.T, seeds uint64, test func(*testing.T, *tradingShop, *rand.Rand)) {
	for seed := range seeds {
		for name, where := range map[string]place{"folder": inFolder(t.TempDir()), "browser": &inBrowser{list: new(device.Memory)}} {
			t.Run(fmt.Sprint(name, "/seed ", seed), func(t *testing.T) {
				t.Parallel()
				s := newTradingShop(t, where)
				s.seed = seed
				test(t, s, rand.New(rand.NewPCG(seed, 0)))
			})
		}
	}
}

// harmed returns a copy that is deleted, put back, cut short, or has some bytes changed.
func harmed(pieces, earlier map[uint64][]byte, random *rand.Rand) map[uint64][]byte {
	number := slices.Sorted(maps.Keys(pieces))[random.IntN(len(pieces))]
	piece := bytes.Clone(pieces[number])
	at := random.IntN(len(piece))
	switch pieces[number] = piece; random.IntN(8) {
	case 0:
		return nil
	case 1:
		return earlier
	case 2:
		pieces[number] = piece[:at]
	case 3:
		clear(piece[at:min(at+5000, len(piece))])
	case 4: // a write that the disk has lost
		copy(piece[at:], earlier[number][min(at, len(earlier[number])):])
	case 5:
		pieces[number] = earlier[number]
	case 6: // where a page says what it holds
		piece[min(at&^4095+random.IntN(40), len(piece)-1)] ^= 1 << random.IntN(8)
	default:
		piece[at] ^= 1 << random.IntN(8)
	}
	return pieces
}

type tradingShop struct {
	member.Account
	place
	t        testing.TB
	ledger   *ledgertest.Committee
	payer    member.Account
	seed     uint64
	bills    int
	receipts []string
}

func newTradingShop(t testing.TB, where place) *tradingShop {
	s := &tradingShop{place: where, t: t, ledger: ledgertest.New(t)}
	create := func(home device.Home) member.Account {
		id := device.Identity{Key: ledgertest.NewKey()}
		id.Account, id.Device = s.ledger.Open(100_000_00, id.Key)
		a := member.Account{Device: fixture.Must(device.Create(home, s.config(), id))}
		s.sync(a)
		return a
	}
	s.Account, s.payer = create(where.open()), create(new(device.Memory))
	require.NoError(t, s.Listen(true))
	return s
}

func (s *tradingShop) config() device.Config {
	return device.Config{Roster: s.ledger.Founding, Now: s.ledger.Now}
}

func (s *tradingShop) restart() { s.Device = fixture.Must(device.Open(s.open(), s.config())) }

func (s *tradingShop) sync(a member.Account) {
	c := client.New(s.ledger.Founding, clienttest.Nodes{Committee: s.ledger}, client.Options{Patience: ledgertest.Lifetime})
	fixture.Must(a.Sync(s.t.Context(), c, client.PlanSync(a.Device, client.ForNews)))
}

// trade issues some bills, takes a receipt for the last, and makes a named payment.
func (s *tradingShop) trade(bills int) {
	var bill member.Issued
	for range bills {
		bill, s.bills = fixture.Must(s.Issue(fmt.Sprint("order-", s.bills), 1_00, strings.Repeat("Honey", 8))), s.bills+1
	}
	receipt := fixture.Must(s.payer.Pay(s.t.Context(), nil, device.Name{Text: bill.ID}, fixture.Must(s.payer.Read(bill.Request)))).Receipt
	verdict := fixture.Must(s.show(receipt))
	require.Equal(s.t, member.Good, verdict.Outcome)
	require.NoError(s.t, s.Told(verdict.Ticket))
	require.Zero(s.t, fixture.Must(s.payWage(len(s.receipts))).Repeated)
	s.receipts = append(s.receipts, receipt)
}

func (s *tradingShop) show(receipt string) (member.Verdict, error) {
	return s.Receive(fixture.Must(device.ParseReceipt(receipt)), sales.Counter{})
}

func (s *tradingShop) payWage(n int) (device.Paid, error) {
	return s.Device.Pay(device.Bill{To: s.payer.Device.Identity().Account, Amount: 1, Name: device.Name{Text: fmt.Sprint("wage-", n)}})
}

// saved is all that the shop has acknowledged.
func (s *tradingShop) saved() string {
	all := []any{
		fixture.Must(s.Events(sales.Place{}, math.MaxInt)), fixture.Must(s.Outbox(sales.Place{}, math.MaxInt)), fixture.Must(s.Device.Receipts()),
	}
	require.NoError(s.t, s.Device.Edit(func(t *sales.Table) {
		for n := range s.bills {
			all = append(all, t.Issued(fmt.Sprint("order-", n)))
		}
		for _, q := range t.Questions() {
			_, command := t.HandIns(&q)
			all = append(all, command)
		}
	}))
	return string(fixture.Must(json.Marshal(all)))
}

func TestLong_RandomDamageToEitherCopyOfTheTableLosesNothing(t *testing.T) {
	inEachPlace(t, 4, func(t *testing.T, s *tradingShop, random *rand.Rand) {
		var earlier [2][]map[uint64][]byte
		for round := range 40 {
			for copy := range earlier {
				earlier[copy] = append(earlier[copy], s.pieces(copy))
			}
			if s.trade(1 + random.IntN(12)); random.IntN(4) == 0 {
				s.sync(s.payer)
				s.sync(s.Account)
				require.NoError(t, s.Delivered(fixture.Must(s.Outbox(sales.Place{}, 1))[0]))
			}
			want, copy := s.saved(), random.IntN(2)
			s.replace(copy, harmed(s.pieces(copy), earlier[copy][random.IntN(round+1)], random))
			if random.IntN(2) == 0 { // a program that is running meets it first
				require.Equal(t, want, s.saved(), "round %d", round)
				s.trade(1)
				want = s.saved()
			}
			s.restart()
			require.Equal(t, want, s.saved(), "round %d", round)
			require.Empty(t, fixture.Must(s.Device.Notices()))
			n := random.IntN(len(s.receipts))
			_, err := s.show(s.receipts[n])
			fixture.WantCode(t, err, device.AlreadyReceived)
			require.NotZero(t, fixture.Must(s.payWage(n)).Repeated)
			// Reading every page mends what nothing has read, so that each round's damage is to one copy only.
			require.NoError(t, ordered.Memory().Update(ordered.CopyOf(s.open().Store())))
			s.restart()
		}
	})
}

func TestLong_RandomDamageToBothCopiesOfTheTableIsNeverSilent(t *testing.T) {
	inEachPlace(t, 40, func(t *testing.T, s *tradingShop, random *rand.Rand) {
		s.trade(3)
		earlier := [2]map[uint64][]byte{s.pieces(0), s.pieces(1)}
		for range random.IntN(4) * 4 {
			s.trade(1 + random.IntN(9))
		}
		fixture.Must(s.Issue(fmt.Sprint("order-", s.bills), 2_00, ""))
		s.bills++
		want := s.saved()
		for copy := range earlier {
			s.replace(copy, harmed(s.pieces(copy), earlier[copy], random))
		}
		if s.restart(); s.saved() != want {
			s.sync(s.Account)
			s.restart()
			require.Equal(t, []device.Notice{{Kind: device.ListUnreadable}}, fixture.Must(s.Device.Notices()))
			require.Contains(t, s.saved(), "events.lost")
		}
		for n, receipt := range s.receipts {
			verdict, err := s.show(receipt)
			require.True(t, err != nil || verdict.Outcome != member.Good, "receipt %d is good twice", n)
			paid, err := s.payWage(n)
			require.True(t, !paid.Repeated.IsZero() || protocol.CodeOf(err) == device.NameUsed, "wage %d: %v", n, err)
		}
		s.trade(1)
	})
}

func TestFilesThatAreBothDamagedAreKept(t *testing.T) {
	dir := inFolder(t.TempDir())
	s := newTradingShop(t, dir)
	for copy := range 2 {
		dir.replace(copy, map[uint64][]byte{0: []byte("rubbish")})
	}
	s.trade(1)
	require.Len(t, fixture.Must(fs.Glob(os.DirFS(string(dir)), "sales.*.damaged-*")), 2)
}

func TestAReadErrorAtAnyStepOfARebuildCondemnsNoDevice(t *testing.T) {
	for fatal, reads := 1, 1; fatal <= reads; fatal++ {
		browser := &inBrowser{list: new(device.Memory)}
		s := newTradingShop(t, browser)
		s.trade(2)
		earlier := maps.Clone(browser.pages.Stored)
		fixture.Must(s.Issue("hay", 1_00, ""))
		reads, browser.pages.Stored, browser.pages.Fail = 0, earlier, func(step string) error {
			if step == "read" {
				if reads++; reads == fatal {
					return syscall.EIO
				}
			}
			return nil
		}
		if _, err := s.Device.Receipts(); err != nil {
			require.ErrorContains(t, err, syscall.EIO.Error())
			require.NotContains(t, err.Error(), "new device")
			require.NotEqual(t, device.CorruptLog, protocol.CodeOf(err))
		}
		browser.pages.Fail = nil
		bills, receipts := s.kept()
		require.Equal(t, []int{2, 1}, []int{bills, receipts}, "read %d", fatal)
	}
}

// kept counts the bills and the receipts that the shop still has.
func (s *tradingShop) kept() (bills, receipts int) {
	for n := range s.bills {
		if _, err := s.Issued(fmt.Sprint("order-", n)); err == nil {
			bills++
		}
	}
	return bills, len(fixture.Must(s.Device.Receipts()))
}

// spoil changes a byte wherever one copy has a text.
func (s *tradingShop) spoil(copy int, text string) {
	pieces := s.pieces(copy)
	for number, piece := range pieces {
		pieces[number] = bytes.ReplaceAll(piece, []byte(text), []byte("?"+text[1:]))
	}
	s.replace(copy, pieces)
}

func TestAPageThatNeitherCopyHasCostsOnlyItsOwnRows(t *testing.T) {
	inEachPlace(t, 2, func(t *testing.T, s *tradingShop, _ *rand.Rand) {
		for range 5 {
			s.trade(3)
		}
		const filler = "a row that fills its page"
		require.NoError(t, s.Device.Edit(func(t *sales.Table) {
			for _, name := range []string{"filler 1", "filler 2", "filler 3"} {
				t.KeepMemo([]byte(name), bytes.Repeat([]byte(name+filler), 600))
			}
		}))
		if s.spoil(0, "2"+filler); s.seed == 0 {
			s.spoil(1, "2"+filler)
		} else {
			s.replace(1, nil)
		}
		s.restart()
		require.NoError(t, s.Device.CheckTable())
		require.Equal(t, []device.Notice{{Kind: device.ListUnreadable}}, fixture.Must(s.Device.Notices()))
		bills, receipts := s.kept()
		require.Equal(t, []int{15, 5}, []int{bills, receipts})
		for _, r := range fixture.Must(s.Device.Unsettled()) {
			s.ledger.Confirm(fixture.Must(s.Device.HandIn(r)))
		}
		require.EqualValues(t, 5_00, s.ledger.Account(s.Device.Identity().Account).Balance)
	})
}

// ids notes the ID of each piece of news, and fails if one has had another.
type ids map[string]string

func (known ids) add(t *testing.T, events []member.Event) {
	for _, e := range events {
		if e.Type == "events.lost" || slices.Contains(slices.Collect(maps.Values(known)), e.ID) {
			continue
		}
		news := e.Type + string(fixture.Must(json.Marshal(e.Data)))
		require.Empty(t, known[news], "it has come again under a new ID: %s", news)
		require.NotContains(t, e.Type, "pending", "that would be the last that the shop heard of a sale")
		known[news] = e.ID
	}
}

func TestLong_RandomPairsOfFaultsAreNoticedAndRepeatNothing(t *testing.T) {
	inEachPlace(t, 12, func(t *testing.T, s *tradingShop, random *rand.Rand) {
		var earlier [2][]map[uint64][]byte
		told := ids{}
		for round := range 8 {
			for copy := range earlier {
				earlier[copy] = append(earlier[copy], s.pieces(copy))
			}
			for range 1 + random.IntN(5) {
				if s.trade(1 + random.IntN(9)); random.IntN(3) == 0 {
					s.sync(s.payer)
					s.sync(s.Account)
				}
			}
			events := fixture.Must(s.Events(sales.Place{}, math.MaxInt))
			told.add(t, events)
			want, back := s.saved(), random.IntN(round+1)
			for copy := range earlier {
				s.replace(copy, harmed(s.pieces(copy), earlier[copy][back], random))
			}
			if random.IntN(2) == 0 { // or else a program that is running meets it
				s.restart()
			}
			require.NoError(t, s.Device.CheckTable())
			notices, whole := fixture.Must(s.Device.Notices()), s.saved() == want
			s.ledger.Pass(time.Minute)
			s.sync(s.payer)
			s.sync(s.Account)
			later := fixture.Must(s.Events(events[len(events)-1].Place, math.MaxInt))
			if told.add(t, later); whole {
				require.Empty(t, notices, "round %d", round)
			} else {
				require.Equal(t, []device.Notice{{Kind: device.ListUnreadable}}, notices, "round %d", round)
				require.Equal(t, "events.lost", later[0].Type, "round %d", round)
				require.NoError(t, s.Device.Seen(notices))
			}
			confirmed := 0
			for news := range told {
				if strings.HasPrefix(news, "bill.confirmed") || strings.HasPrefix(news, "incoming.confirmed") {
					confirmed++
				}
			}
			require.Equal(t, len(s.receipts), confirmed, "round %d: each sale is told of once", round)
			require.EqualValues(t, 1_00*len(s.receipts), fixture.Must(s.Takings(0, math.MaxInt64)).Total, "round %d", round)
			s.restart()
			for n, receipt := range s.receipts {
				verdict, err := s.show(receipt)
				require.True(t, err != nil || verdict.Outcome != member.Good, "round %d: receipt %d is good twice", round, n)
				paid, err := s.payWage(n)
				require.True(t, !paid.Repeated.IsZero() || protocol.CodeOf(err) == device.NameUsed, "wage %d: %v", n, err)
			}
		}
	})
}

func TestBothCopiesPutBackByOneCommitAreNoticed(t *testing.T) {
	inEachPlace(t, 2, func(t *testing.T, s *tradingShop, _ *rand.Rand) {
		bill := fixture.Must(s.Issue("hay", 1_00, ""))
		receipt := fixture.Must(s.payer.Pay(t.Context(), nil, device.Name{Text: "hay"}, fixture.Must(s.payer.Read(bill.Request)))).Receipt
		verdict := fixture.Must(s.show(receipt))
		if s.seed == 0 {
			s.sync(s.payer)
			s.sync(s.Account)
		}
		untold := [2]map[uint64][]byte{s.pieces(0), s.pieces(1)}
		require.NoError(t, s.Told(verdict.Ticket))
		for copy, pieces := range untold {
			s.replace(copy, pieces)
		}
		s.restart()
		again, err := s.show(receipt)
		require.True(t, err != nil || again.Outcome != member.Good, "the receipt is good twice")
		require.Equal(t, []device.Notice{{Kind: device.ListUnreadable}}, fixture.Must(s.Device.Notices()))
	})
}

func TestBillsThatWerePaidInPartsOrRefundedAreNotToldOfAgainAfterALoss(t *testing.T) {
	inEachPlace(t, 3, func(t *testing.T, s *tradingShop, _ *rand.Rand) {
		inParts := fixture.Must(s.Issue("hay", 2_00, ""))
		earlier := [2]map[uint64][]byte{s.pieces(0), s.pieces(1)}
		for part := range 2 {
			draft := fixture.Must(s.payer.Read(fixture.Must(s.Issued(inParts.ID)).Request))
			draft.Amount = 1_00
			fixture.Must(s.payer.Pay(t.Context(), nil, device.Name{Text: fmt.Sprint(part)}, draft))
			s.sync(s.payer)
			s.sync(s.Account)
		}
		if s.seed > 0 { // a refund that comes before its payment is confirmed
			s.trade(1)
			earlier = [2]map[uint64][]byte{s.pieces(0), s.pieces(1)}
			fixture.Must(s.Device.Pay(device.Refunding(fixture.Must(s.Device.Receipts())[0])))
			s.sync(s.Account)
			s.sync(s.payer)
			s.sync(s.Account)
		}
		if s.seed == 2 { // every event is left
			earlier = [2]map[uint64][]byte{s.pieces(0), s.pieces(1)}
			fixture.Must(s.Issue("oats", 1_00, ""))
		}
		told := fixture.Must(s.Events(sales.Place{}, 99))
		for copy, pieces := range earlier {
			s.replace(copy, pieces)
		}
		s.sync(s.Account)
		for _, e := range fixture.Must(s.Events(told[len(told)-1].Place, 99))[1:] {
			require.True(t, slices.ContainsFunc(told, func(old member.Event) bool { return old.ID == e.ID }), e.Type)
		}
		for _, paid := range fixture.Must(device.FromTable(s.Device, func(t *sales.Table) []sales.PaidBill { return t.UntoldBills(nil) })) {
			require.True(t, paid.Repeated, "a sync may have listed %s before", paid.ID)
		}
	})
}

func TestAnUnreadEventShowsItsBillAsPaidThoughTheFirstPartComesBackLast(t *testing.T) {
	s := newTradingShop(t, &inBrowser{list: new(device.Memory)})
	fixture.Must(s.Issue("hay", 2_00, ""))
	earlier := [2]map[uint64][]byte{s.pieces(0), s.pieces(1)}
	for part, others := range []int{1200, 0} { // more than a sync's news
		draft := fixture.Must(s.payer.Read(fixture.Must(s.Issued("hay")).Request))
		draft.Amount = 1_00
		fixture.Must(s.payer.Pay(t.Context(), nil, device.Name{Text: fmt.Sprint(part)}, draft))
		for range others {
			fixture.Must(s.payer.Device.Spend(device.Bill{To: draft.To, Amount: 1}))
		}
		s.sync(s.payer)
		s.sync(s.Account)
	}
	ofTheBill := func() []member.Event {
		return slices.DeleteFunc(fixture.Must(s.Events(sales.Place{}, math.MaxInt)), func(e member.Event) bool { return !strings.HasPrefix(e.Type, "bill.") })
	}
	told := ofTheBill()
	for copy, pieces := range earlier {
		s.replace(copy, pieces)
	}
	s.sync(s.Account)
	again := ofTheBill()
	require.Len(t, again, 2)
	for i, e := range again {
		require.Equal(t, []string{told[i].ID, "bill.confirmed"}, []string{e.ID, e.Type})
	}
}

func TestABillStaysRefundedThoughTheRowOfItsRefundIsLost(t *testing.T) {
	s := newTradingShop(t, inFolder(t.TempDir()))
	s.trade(1)
	s.sync(s.payer)
	s.sync(s.Account)
	s.ledger.Pass(time.Hour)
	fixture.Must(s.Device.Pay(device.Refunding(fixture.Must(s.Device.Receipts())[0])))
	for n := range 3 * device.DefaultRecent { // until the log has forgotten the refund
		if fixture.Must(s.Device.Spend(device.Bill{To: s.payer.Device.Identity().Account, Amount: 1})); n%50 == 0 {
			s.ledger.Pass(time.Hour)
			s.sync(s.Account)
		}
	}
	require.NoError(t, s.open().Store().Update(func(w ordered.Writer) error {
		n := 0
		for key := range w.Ascend(ordered.Prefix([]byte("r"))) {
			if n++; n > 1 { // all the payments but the first
				w.Delete(key)
			}
		}
		return nil
	}))
	require.Equal(t, sales.IsRefunded, fixture.Must(s.Issued("order-0")).State)
	require.Contains(t, fixture.Must(s.Device.Notices()), device.Notice{Kind: device.ListUnreadable})
}
