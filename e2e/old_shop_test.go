package e2e

import (
	"encoding/json"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"ferrowmere.coop/tallyline/app/cli"
	"ferrowmere.coop/tallyline/app/local"
	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/client/dial"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/device/folder"
	"ferrowmere.coop/tallyline/device/sales"
	"ferrowmere.coop/tallyline/internal/ledger/ledgertest"
	"ferrowmere.coop/tallyline/internal/platform/keyfile"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

var (
	shopSales  = flag.Int("shop-sales", 10, "the old shop's sales a day")
	shopTimed  = flag.Int("shop-timed", 40, "how many sales to time with one caller; 16 callers make four times as many")
	shopRounds = flag.Int("shop-rounds", 1, "how often to time each shop, in turn")
	shopReport = flag.String("shop-report", "", "write the old shop's figures to this `file`")
)

// With -shop-sales, this is the benchmark old-shop. It demands only right answers, and reports the times.
func TestLong_ANewShopAndAYearOldOneHearOfEverySale(t *testing.T) {
	w := ownWorld(t, local.Spec{})
	roster, transport := fixture.Must(cli.ReadCharter(w.CharterFile())), dial.New(dial.Options{})
	defer transport.Close()
	m := &market{world: w, nodes: client.New(roster, transport, client.Options{}), count: *shopTimed}
	m.openCustomers(m.count / 4)
	shops := map[string]string{"new": t.TempDir(), "old": t.TempDir()}
	for _, w.work = range shops {
		w.member("shop", "0", "till")
	}
	w.work = shops["old"]
	ageShop(w, fixture.Must(device.Open(folder.Open(w.path("till")), device.Config{Roster: roster})))
	report := map[string]map[string][]float64{"new": {}, "old": {}}
	for _, age := range slices.Repeat([]string{"new", "old"}, *shopRounds) {
		w.work = shops[age]
		for name, figure := range m.timeShop() {
			report[age][name] = append(report[age][name], math.Round(figure))
		}
	}
	figures := fixture.Must(json.MarshalIndent(report, "", "  "))
	if t.Logf("%s", figures); *shopReport != "" {
		w.check(os.WriteFile(*shopReport, figures, 0o644))
	}
}

// ageShop gives a till a year of bills, each paid by one of 100,000 made-up customers, and their events.
func ageShop(w *world, till *device.Device) {
	const day, atOnce = protocol.Time(24 * time.Hour / time.Millisecond), 2000
	now, total := protocol.TimeOf(time.Now()), 365**shopSales
	for done := 0; done < total; done += min(atOnce, *shopSales) {
		w.check(till.Table(func(t *sales.Table) error {
			then := now - 365*day + day*protocol.Time(done)/protocol.Time(*shopSales)
			t.Wall, t.Now, t.Heard = then, then, then
			t.Listen(false)
			var lines []protocol.Line
			for i := done; i < done+min(atOnce, *shopSales); i++ {
				ref, payer := sales.NewRef(t.Device, then, rand.Uint32(), "AAA"), 100_000+rand.N(100_000)
				t.Issue(fmt.Sprint("order-", i), ref, 9_00)
				lines = append(lines, protocol.Line{
					Kind: protocol.MovedBySpend, From: protocol.AccountID(payer), To: t.Account, Amount: 9_00, Device: protocol.DeviceID(payer),
					Seq: uint64(i + 1), Time: then.Std().Unix(), Ref: ref + "/9.00", Height: 1, Confirmed: then,
				})
			}
			t.KeepNews(sales.News{Page: sales.Page{Lines: lines}})
			t.Top = 0 // the real statement has none of them
			return nil
		}))
	}
}

type market struct {
	*world
	nodes     *client.Client
	customers []*device.Device
	count     int
	orders    atomic.Int64
	heard     sync.Map // when each bill's confirmation was
}

func (m *market) openCustomers(n int) {
	open, steward := protocol.Action{Kind: protocol.OpenAccounts}, fixture.Must(keyfile.Read(m.StewardFile(), keyfile.Steward))
	for i := range n {
		open.Openings = append(open.Openings, protocol.Opening{Name: fmt.Sprint("Customer ", i), Limit: 100_000_00})
	}
	first := fixture.Must(m.nodes.Order(m.Context(), open, steward)).Account
	for i := range protocol.AccountID(n) {
		id := device.Identity{Key: ledgertest.NewKey(), Account: first + i}
		id.Device = fixture.Must(m.nodes.Order(m.Context(), client.NewDevice{}.Action(id.Account, protocol.PublicKeyOf(id.Key)), steward)).Device
		m.customers = append(m.customers, fixture.Must(device.Create(new(device.Memory), device.Config{Roster: m.nodes.Roster()}, id)))
	}
}

// buy has a customer pay a new bill. A few customers are far busier than the rest.
func (m *market) buy(s *service) (id string, customer *device.Device, receipt string) {
	var bill served
	id, customer = fmt.Sprintf("order-%d-%d", rand.Uint32(), m.orders.Add(1)), m.customers[rand.N(1+rand.N(len(m.customers)))]
	_, answer := s.raw("POST /v1/bills", fmt.Sprintf(`{"id": %q, "amount": %d}`, id, 1+rand.N(50_00)))
	m.equal("the error", json.Unmarshal(answer, &bill), nil)
	return id, customer, fixture.Must(customer.Pay(fixture.Must(device.ParseInvoice(m.nodes.Roster().Ledger, bill.Request)))).Receipt
}

// sell returns the sales a second, each of which is a bill and its receipt. The service has to hand in every receipt meanwhile.
func (m *market) sell(s *service, callers, count int) float64 {
	var all sync.WaitGroup
	began := time.Now()
	for range callers {
		all.Go(func() {
			for range count / callers {
				_, _, receipt := m.buy(s)
				var verdict served
				_, answer := s.raw("POST /v1/receipts", fmt.Sprintf(`{"receipt": %q}`, receipt))
				m.equal("the error", json.Unmarshal(answer, &verdict), nil)
				m.equal("the outcome of "+string(answer), verdict.Outcome, "good")
			}
		})
	}
	all.Wait()
	return float64(count/callers*callers) / time.Since(began).Seconds()
}

// payFromAfar returns how many milliseconds after the payer's confirmation the shop had its event.
func (m *market) payFromAfar(s *service) float64 {
	id, customer, _ := m.buy(s)
	fixture.Must(m.nodes.Sync(m.Context(), customer, 0))
	confirmed := time.Now()
	m.eventually(id, func() bool { _, heard := m.heard.Load(id); return heard })
	at, _ := m.heard.Load(id)
	return float64(at.(time.Time).Sub(confirmed).Milliseconds())
}

func (m *market) follow(s *service, cursor string, heard *atomic.Int64) {
	for status := 200; status == 200; {
		var page served
		var answer []byte
		if status, answer = s.raw("GET /v1/events?wait=50&limit=1000&after="+cursor, ""); json.Unmarshal(answer, &page) == nil {
			cursor = page.Cursor
		}
		for _, e := range page.Events {
			if e.Type == "bill.confirmed" {
				m.heard.Store(e.Data.ID, time.Now())
				heard.Add(1)
			}
		}
	}
}

func (m *market) timeShop() map[string]float64 {
	began, figures := time.Now(), map[string]float64{}
	s := m.service("")
	defer s.kill()
	s.calls = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 32}}
	figures["start_ms"] = float64(time.Since(began).Milliseconds())
	var page served
	for more := true; more; more = len(page.Events) > 0 {
		_, answer := s.raw("GET /v1/events?limit=1000&after="+page.Cursor, "")
		m.check(json.Unmarshal(answer, &page))
	}
	var heard atomic.Int64
	m.orders.Store(0)
	go m.follow(s, page.Cursor, &heard)
	settle := func() {
		m.eventually("every bill's event", func() bool { return heard.Load() == m.orders.Load() })
		for _, customer := range m.customers {
			fixture.Must(m.nodes.Exchange(m.Context(), customer, client.Plan{Lines: client.NewestLines}))
		}
	}
	hear := func(name string, more func(int) bool) {
		waits := []float64{m.payFromAfar(s)}
		for more(len(waits)) {
			waits = append(waits, m.payFromAfar(s))
		}
		slices.Sort(waits)
		figures[name+"_median_ms"], figures[name+"_worst_ms"] = waits[len(waits)/2], waits[len(waits)-1]
	}
	settle()
	hear("hears", func(n int) bool { return n < min(50, m.count/10) })
	figures["sales_per_s_one_caller"] = m.sell(s, 1, m.count)
	settle()
	rate := make(chan float64, 1)
	go func() { rate <- m.sell(s, 16, 4*m.count) }()
	hear("hears_when_busy", func(int) bool { return len(rate) == 0 })
	figures["sales_per_s"] = <-rate
	settle()
	figures["storage_bytes"] = float64(fixture.Must(os.Stat(m.path("till/sales.db"))).Size())
	return figures
}
