package ledger_test

import (
	"crypto/ed25519"
	"encoding/json"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/ledger/ledgertest"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/internal/testkit/knownbug"
	p "ferrowmere.coop/tallyline/protocol"
)

// A staffedShop has made sales and refunds, with amounts below 100, among other payments that are all larger.
type staffedShop struct {
	*ledgertest.Committee
	id, customer p.AccountID
	till, owner  p.PublicKey
	sales        []p.Amount // and refunds, oldest first
	spends       []p.SpendID
	hashes       []p.ShortHash
	shown        []p.Shown
}

func newStaffedShop(t *testing.T, rules int) *staffedShop {
	s := &staffedShop{Committee: ledgertest.Found(ledgertest.Options{Rules: rules}), till: fixture.Public("till"), owner: fixture.Public("shop")}
	member := func(key ed25519.PrivateKey) (p.AccountID, func(...p.Entry)) {
		account, device := s.Open(1e6, key)
		log, request := &fixture.Log{Coop: fixture.NewUnder(rules, "Test", 7), Device: device, Key: key}, uint64(0)
		pay := func(entries ...p.Entry) {
			first := log.Last() + 1
			for _, e := range entries {
				if log.Add(e); e.Amount < 100 {
					s.sales = append(s.sales, e.Amount)
				}
				s.spends, s.hashes = append(s.spends, p.SpendID{Device: device, Seq: log.Last()}), append(s.hashes, log.Entries[log.Last()-1].ShortHash())
				s.shown = append(s.shown, log.Payment(first-1, log.Last()).Shown())
			}
			request++
			equal(t, s.Confirm(log.Sync(first, log.Last(), p.Request{Number: request, Demand: p.Demand{Want: 1e5}})).Result.Code, p.OK)
		}
		pay()
		return account, pay
	}
	shop, shopPays := member(fixture.Key("shop"))
	customer, customerPays := member(fixture.Key("customer"))
	worker, workerPays := member(fixture.Key("worker"))
	s.id, s.customer = shop, customer
	s.Order(p.Action{Kind: p.AddDevice, Account: shop, Key: s.till, ReceiveOnly: true})
	s.Order(p.Action{Kind: p.SetLevy, Levy: p.Levy{Share: p.WholeSale}})
	wage, earlier := fixture.Spend(worker, 777), p.SpendID{Device: 1, Seq: 1}
	for i := range p.Amount(6) {
		if rules < 3 {
			customerPays(fixture.Spend(shop, 10+i), fixture.Spend(shop, 20+i))
		} else { // The owner is paid wages too, and gives some back.
			customerPays(p.Entry{To: shop, Amount: 10 + i, Ref: "till-4-eKq3x9TbwB7K/0.10"}, p.Entry{To: shop, Amount: 20 + i, Ref: "Fare @till4"}, fixture.Spend(shop, 888))
			shopPays(p.Entry{To: customer, Amount: 111, Refund: s.spends[len(s.spends)-1]}, p.Entry{To: customer, Amount: 7, Refund: s.spends[len(s.spends)-2]})
		}
		shopPays(append(slices.Repeat([]p.Entry{wage}, int(i*i)), p.Entry{To: customer, Amount: 1 + i, Refund: earlier}, wage)...)
	}
	shopPays(fixture.Spend(shop, 777), fixture.Spend(999, 777))
	workerPays(p.Entry{To: shop, Amount: 777, Refund: earlier})
	return s
}

func (s *staffedShop) read(key p.PublicKey, q p.Query) *p.View {
	if q.Account, q.Key = s.id, key; q.Height == 0 {
		q.Height = s.Height()
	}
	return fixture.Must(s.View(&q))
}

func amountsOf(lines []p.Line) (amounts []p.Amount) {
	for _, line := range lines {
		amounts = append(amounts, line.Amount)
	}
	return amounts
}

func TestAStaffTillsStatementHasEverySaleAndRefundInFullPages(t *testing.T) {
	for rules := 2; rules <= p.NewestRules; rules++ {
		newStaffedShop(t, rules).checkPages(t)
	}
}

func (s *staffedShop) checkPages(t *testing.T) {
	for _, newest := range []bool{false, true} {
		for size := 1; size <= len(s.sales)+1; size++ {
			var got []p.Amount
			for q := (p.Query{Kind: p.QueryStatement, Limit: size, Newest: newest}); ; {
				page := s.read(s.till, q).Statement
				require.NotEmpty(t, page.Entries, "a cursor must not tell of lines that are withheld")
				if got, q.Cursor = append(got, amountsOf(page.Entries)...), page.Next; len(page.Next) == 0 {
					break
				}
				require.Len(t, page.Entries, size)
			}
			if newest {
				slices.Reverse(got)
			}
			require.Equal(t, s.sales, got)
		}
	}
}

func TestNoQueryTellsAStaffTillOfOtherMoney(t *testing.T) {
	s := newStaffedShop(t, 2)
	update := s.read(s.till, p.Query{Kind: p.QueryUpdate, Limit: 200, Newest: true, Named: true, Spends: s.spends})
	require.ElementsMatch(t, s.sales, amountsOf(update.Statement.Entries))
	require.Equal(t, p.Names{s.customer: "Member"}, update.Names)
	for _, account := range []*p.AccountView{update.Account, s.read(s.till, p.Query{Kind: p.QueryAccount}).Account} {
		require.True(t, account.SalesOnly)
		require.NotRegexp(t, `"(balance|limit|set_limit|escrow|free|advance_cap|dues_owed|tip|used|want|expires)":[^0]`, string(fixture.Must(json.Marshal(account))))
	}
	told := func(view *p.View) (amounts []p.Amount) {
		for _, v := range view.Spends {
			if v.Line != nil {
				amounts = append(amounts, v.Line.Amount)
			} else {
				equal(t, v, p.SpendView{SpendID: v.SpendID})
			}
		}
		return amounts
	}
	require.ElementsMatch(t, s.sales, told(s.read(s.till, p.Query{Kind: p.QuerySpends, Spends: s.spends})))
	receipts := append([]p.Amount{777, 777}, s.sales...) // it may have been shown the shop's own payment, and the worker's refund
	require.ElementsMatch(t, s.sales, told(update))
	require.ElementsMatch(t, s.sales, told(s.read(s.till, p.Query{Kind: p.QuerySpends, Spends: s.spends, ShortHashes: s.hashes})))
	require.ElementsMatch(t, receipts, told(s.read(s.till, p.Query{Kind: p.QuerySpends, Spends: s.spends, ShortHashes: s.hashes, Shown: s.shown})))

	require.NotZero(t, s.read(s.owner, p.Query{Kind: p.QueryAccount}).Account.Balance)
	require.Contains(t, amountsOf(s.read(s.owner, p.Query{Kind: p.QueryStatement}).Statement.Entries), p.Amount(777))
}

func TestAStaffTillIsScreenedAtEveryHeightOnceAllNodesHaveTheRule(t *testing.T) {
	s := newStaffedShop(t, 1)
	old := p.Query{Kind: p.QueryStatement, Height: s.Height()}
	require.Equal(t, s.read(s.owner, old), s.read(s.till, old), "nodes that are not upgraded must co-sign it")
	s.Amend(func(b *p.Bylaws) { b.Rules = 2 })
	require.Equal(t, s.sales, amountsOf(s.read(s.till, old).Statement.Entries))
}

func TestAStaffTillDoesNotReadWagesThatItsAccountIsPaid(t *testing.T) {
	c, employer := ledgertest.New(t), fixture.Key("employer")
	ada, _ := c.Open(0, fixture.Key("ada"))
	_, office := c.Open(1000_00, employer)
	c.Order(p.Action{Kind: p.AddDevice, Account: ada, Key: fixture.Public("stall"), ReceiveOnly: true})
	log := &fixture.Log{Coop: fixture.New("Test", 7), Device: office, Key: employer}
	c.Confirm(log.Sync(1, 0, p.Request{Number: 1, Demand: p.Demand{Want: 500_00}}))
	log.Add(p.Entry{To: ada, Amount: 412_50, Ref: "wages for week 3"})
	equal(t, c.Confirm(log.Sync(1, 1, p.Request{})).Result.Code, p.OK)
	if lines := fixture.Must(c.View(&p.Query{Kind: p.QueryStatement, Account: ada, Key: fixture.Public("stall"), Height: c.Height()})).Statement.Entries; len(lines) > 0 {
		t.Errorf("the till reads the owner's wages of %s", lines[0].Amount)
	}
}

func TestAStaffTillHearsOfAPaymentThatNobodyAskedForOnlyByItsReceipt(t *testing.T) {
	for rules := 3; rules <= p.NewestRules; rules++ {
		s := newStaffedShop(t, rules)
		forged := make([]p.Shown, len(s.shown))
		for _, q := range []p.Query{{Kind: p.QueryUpdate}, {Kind: p.QuerySpends}, {Kind: p.QuerySpends, ShortHashes: s.hashes}, {Kind: p.QuerySpends, ShortHashes: s.hashes, Shown: forged}} {
			require.Less(t, slices.Max(s.told(t, s.till, q)), p.Amount(100))
		}
		byReceipt := s.told(t, s.till, p.Query{Kind: p.QuerySpends, ShortHashes: s.hashes, Shown: s.shown})
		require.Contains(t, byReceipt, p.Amount(888))
		require.NotContains(t, byReceipt, p.Amount(111))
	}
}

// told asks about every spend, and returns the amounts that a key is told. It must be told nothing at all of the rest, unless they are its own.
func (s *staffedShop) told(t *testing.T, key p.PublicKey, q p.Query) (amounts []p.Amount) {
	q.Spends = s.spends
	for _, v := range s.read(key, q).Spends {
		if v.Line != nil {
			amounts = append(amounts, v.Line.Amount)
		} else if key != s.owner || v.Device != 1 {
			equal(t, v, p.SpendView{SpendID: v.SpendID})
		}
	}
	return amounts
}

func TestALostDeviceCannotTestGuessesAtItsAccountsPayments(t *testing.T) {
	for rules := 1; rules <= p.NewestRules; rules++ {
		s := newStaffedShop(t, rules)
		s.Order(p.Action{Kind: p.ReportLost, Account: s.id, Device: 1})
		guessed := s.told(t, s.owner, p.Query{Kind: p.QuerySpends, ShortHashes: s.hashes})
		require.Contains(t, guessed, p.Amount(1), "its own refund")
		require.NotContains(t, guessed, p.Amount(10))
		require.Contains(t, s.told(t, s.owner, p.Query{Kind: p.QuerySpends, ShortHashes: s.hashes, Shown: s.shown}), p.Amount(10))
	}
}

// A till of an earlier release calls typed payments good if it finds itself first among the devices in use.
func TestAStaffTillIsNeverListedAsTheOldestDeviceWhileTypedPaymentsAreHiddenFromIt(t *testing.T) {
	for rules := 2; rules <= p.NewestRules; rules++ {
		s := newStaffedShop(t, rules)
		isOldest := func(v *p.AccountView) bool {
			return v.Devices[slices.IndexFunc(v.Devices, func(d p.DeviceView) bool { return !d.Lost })].Key == s.till
		}
		account, update := p.Query{Kind: p.QueryAccount}, p.Query{Kind: p.QueryUpdate}
		require.Len(t, s.read(s.till, account).Account.Devices, 2)
		s.Order(p.Action{Kind: p.ReportLost, Account: s.id, Device: 1})
		answer := func(q p.Query) *p.Answer {
			view := s.read(s.till, q)
			require.Equal(t, rules < 3, isOldest(view.Account))
			return &p.Answer{Body: q.Body(view)}
		}
		for _, read := range []*p.AccountView{fixture.Must(answer(account).View()).Account, &fixture.Must(answer(update).Update()).Account} {
			require.Len(t, read.Devices, 2)
			require.True(t, isOldest(read), "this build reads only the true devices")
		}
	}
}

func TestAStaffTillDoesNotReadTheRefundOfWagesThatAreUnconfirmed(t *testing.T) {
	c, phone := ledgertest.New(t), fixture.Key("ada")
	ada, device := c.Open(1000_00, phone)
	employer, office := c.Open(1000_00, fixture.Key("employer"))
	c.Order(p.Action{Kind: p.AddDevice, Account: ada, Key: fixture.Public("stall"), ReceiveOnly: true})
	log := &fixture.Log{Coop: fixture.New("Test", 7), Device: device, Key: phone}
	c.Confirm(log.Sync(1, 0, p.Request{Number: 1, Demand: p.Demand{Want: 500_00}}))
	log.Add(p.Entry{To: employer, Amount: 412_50, Refund: p.SpendID{Device: office, Seq: 1}})
	equal(t, c.Confirm(log.Sync(1, 1, p.Request{})).Result.Code, p.OK)
	if lines := fixture.Must(c.View(&p.Query{Kind: p.QueryStatement, Account: ada, Key: fixture.Public("stall"), Height: c.Height()})).Statement.Entries; len(lines) > 0 {
		t.Errorf("the till reads that wages of %s were paid back", lines[0].Amount)
	}
}

// A cursor of release 2.0.0 is a height, and a count of the lines to pass over there.
func TestAReleasedStaffTillsCursorSkipsNoSaleWhenTheRulesChange(t *testing.T) {
	if knownbug.Shown(t, 2622, "the cursor skips") {
		return
	}
	c, phone := ledgertest.Found(ledgertest.Options{Rules: 2}), fixture.Key("customer")
	s := &staffedShop{Committee: c, till: fixture.Public("till")}
	s.id, _ = c.Open(0, fixture.Key("shop"))
	_, device := c.Open(1000, phone)
	c.Order(p.Action{Kind: p.AddDevice, Account: s.id, Key: s.till, ReceiveOnly: true})
	log := &fixture.Log{Coop: fixture.NewUnder(2, "Test", 7), Device: device, Key: phone}
	c.Confirm(log.Sync(1, 0, p.Request{Number: 1, Demand: p.Demand{Want: 500}}))
	log.Add(fixture.Spend(s.id, 1))
	log.Add(p.Entry{To: s.id, Amount: 2, Ref: "@till3"})
	equal(t, c.Confirm(log.Sync(1, 2, p.Request{})).Result.Code, p.OK)
	counted := len(s.read(s.till, p.Query{Kind: p.QueryStatement, Limit: 1}).Statement.Entries)
	c.Amend(func(b *p.Bylaws) { b.Rules = 3 })
	if rest := s.read(s.till, p.Query{Kind: p.QueryStatement}).Statement.Entries[counted:]; len(rest) == 0 {
		t.Error("the cursor skips the sale")
	}
}
