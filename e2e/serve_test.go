package e2e

import (
	"fmt"
	"html"
	"io"
	"math/rand/v2"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/app/local"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/internal/testkit/testbin"
)

func TestAShopSellsPaysAndRefundsThroughItsService(t *testing.T) {
	w := sharedWorld(t)
	w.member("shop", "100", "till")
	farm := w.member("farm", "100", "phone")
	w.do("sync --device till --want 1")
	s, cursor := w.service(""), ""
	w.says(s.url, "127.0.0.1")
	const order, its = `{"id": "2027/17 é", "amount": 900, "note": "Honey"}`, "/v1/bills/2027%2F17%20%C3%A9"
	bill := s.ask("POST /v1/bills", order)
	w.says(bill.Link, fmt.Sprintf("http://127.0.0.1:%d/#bill/", w.Port))
	w.equal("the same again", s.ask("POST /v1/bills", order).Request, bill.Request)
	w.equal("what is unpaid", s.ask("GET /v1/bills", "").Bills[0].Due, 900)
	_, picture := s.raw("GET "+its+"/picture", "")
	w.write("bill.png", string(picture))
	w.do("pay --device phone bill.png")
	w.do("sync --device phone")
	w.equal("the events", s.hears(&cursor, 1), []string{"bill.confirmed 2027/17 é"})
	bill = s.ask("GET "+its, "")
	w.equal("the bill", []any{bill.State, bill.Asked, bill.Paid, bill.Payments[0].From}, []any{"confirmed", 900, 900, farm})

	asked := w.do("request --device phone 3").Request
	for call, body := range map[string]string{
		"POST /v1/refunds":   fmt.Sprintf(`{"id": "back", "payment": %q}`, bill.Payments[0].ID),
		"POST /v1/payments":  fmt.Sprintf(`{"id": "hay", "to": %q, "amount": 5000, "ref": "hay"}`, farm),
		"POST /v1/payments?": fmt.Sprintf(`{"id": "eggs", "request": %q, "amount": 300}`, asked),
	} {
		first, second := s.ask(call, "%s", body), s.ask(call, "%s", body)
		w.equal("the second answer", []any{first.Repeated, second.Payment, second.Repeated != nil}, []any{nil, first.Payment, true})
	}
	require.Contains(t, s.hears(&cursor, 4), "bill.refunded 2027/17 é")
	w.equal("the farm's balance", w.balance("farm").Balance, 53_00)

	s.ask("POST /v1/bills", `{"id": "18", "amount": 100}`)
	w.equal("a cancelled bill", s.ask("DELETE /v1/bills/18", "").State, "cancelled")
	s.hears(&cursor, 1)
	w.refused("busy", "serve --device till --listen :0 --token-file token")
	go s.raw("GET /v1/events?wait=50&after="+cursor, "")
	w.check(s.process.Process.Signal(syscall.SIGTERM))
	w.check(s.process.Wait())
}

func TestARefundOfAPartIsAskedForAgainUnlessItIsADiscount(t *testing.T) {
	w := sharedWorld(t)
	w.member("shop", "100", "till")
	w.member("farm", "100", "phone")
	s := w.service("")
	bill := s.ask("POST /v1/bills", `{"id": "a", "amount": 1000}`)
	w.says(w.text("receive --device till %s", w.do("pay --device phone %s 6 --part", bill.Request).Receipt), "6.00 of 10.00")
	part := s.ask("GET /v1/bills/a", "").Payments[0].ID
	due := func(want int) { w.equal("what is due", s.ask("GET /v1/bills/a", "").Due, want) }
	w.do("refund --device till %s 1 --discount", part)
	due(4_00)
	s.ask("POST /v1/refunds", `{"id": "off", "payment": %q, "amount": 100, "discount": true}`, part)
	due(4_00)
	w.refused("name_used", "refund --device till %s 1 --id off", part)
	w.do("refund --device till %s 1", part)
	due(5_00)
}

func TestTheServiceRefusesBadCallsAndPaysNothing(t *testing.T) {
	w := sharedWorld(t)
	w.member("shop", "100", "till")
	farm := w.member("farm", "100", "phone")
	w.write("empty", "\n")
	w.refused("malformed", "serve --device till --listen :0 --token-file empty")
	w.refused("usage", "serve --device till --listen :0")
	w.refused("malformed", "serve --device till --listen :0 --token-file token --webhook hooks --webhook-secret-file secret")
	s := w.service("")
	s.ask("POST /v1/bills", `{"id": "a", "amount": 900}`)
	fill := strings.NewReplacer("FARM", farm, "LONG", strings.Repeat("x", 1000), "HUGE", strings.Repeat("x", 70_000), "ASKED", w.do("request --device phone 3").Request)
	for line := range strings.Lines(`400 malformed POST /v1/bills
400 malformed POST /v1/bills []
400 malformed POST /v1/bills {"amount": 1}
400 malformed POST /v1/bills {"id": 17, "amount": 1}
400 malformed POST /v1/bills {"id": "LONG", "amount": 1}
400 malformed POST /v1/bills {"id": "a\u0000", "amount": 1}
400 malformed POST /v1/bills {"id": "b", "amount": 1} {}
400 bad_amount POST /v1/bills {"id": "b", "amount": 9.50}
400 bad_amount POST /v1/bills {"id": "b", "amount": "900"}
400 bad_amount POST /v1/bills {"id": "b", "amount": 9000000000000000000}
400 bad_amount POST /v1/bills {"id": "b"}
400 too_large POST /v1/bills {"id": "b", "amount": 1, "note": "LONG"}
400 too_large POST /v1/bills {"id": "HUGE"}
409 name_used POST /v1/bills {"id": "a", "amount": 901}
404 unknown_bill GET /v1/bills/b
404 unknown_bill DELETE /v1/bills/LONG
404 not_found GET /v2/bills
405 wrong_method GET /v1/payments
400 bad_receipt POST /v1/receipts {"receipt": "token"}
400 unreadable_receipt POST /v1/receipts {"receipt": "tally1:AAAA"}
400 malformed POST /v1/payments {"id": "p", "amount": 1}
400 malformed POST /v1/payments {"to": "FARM", "amount": 1}
400 malformed POST /v1/payments {"id": "p", "to": FARM, "amount": 1}
400 bad_account_number POST /v1/payments {"id": "p", "to": "10000118", "amount": 1}
400 bad_amount POST /v1/payments {"id": "p", "to": "FARM", "amount": -1}
400 bad_amount POST /v1/payments {"id": "p", "request": "ASKED", "amount": 301}
409 over_grant POST /v1/payments {"id": "p", "to": "FARM", "amount": 10001}
400 malformed POST /v1/refunds {"id": "p", "payment": "1:1", "amuont": 1}
400 bad_amount POST /v1/refunds {"id": "p", "payment": "1:1", "amount": 0}
409 no_receipt POST /v1/refunds {"id": "p", "payment": "1:1"}
400 bad_amount POST /v1/refunds {"id": "p", "payment": "1:1", "amount": null}
400 malformed POST /v1/refunds {"id": "p", "payment": "1:1", "Amount": 1}
400 malformed POST /v1/refunds?amount=1 {"id": "p", "payment": "1:1"}
400 malformed POST /v1/payments {"id": "p", "to": "FARM", "amount": 1, "AMOUNT": 500}
400 malformed POST /v1/payments {"id": "p", "to": "FARM", "amount": 1, "amount": 500}
400 malformed POST /v1/payments {"id": "p", "to": "FARM", "amount": 1, "\u0061mount": 500}
400 malformed POST /v1/payments {"id": "p", "to": "FARM", "amount": 1, "ref": null}
400 malformed POST /v1/payments {"id": "p", "to": "FARM", "amount": 1, "request": ""}
400 malformed POST /v1/payments {"id": "p", "to": null, "request": "ASKED", "amount": 300}
400 malformed POST /v1/payments {"id": "p", "ref": "", "request": "ASKED", "amount": 300}
400 malformed POST /v1/payments {"id": ["p"], "to": "FARM", "amount": 1}
400 bad_account_number POST /v1/payments {"id": "p", "to": " FARM", "amount": 1}
400 bad_amount POST /v1/payments {"id": "p", "to": "FARM", "amount": 9.00}
400 bad_amount POST /v1/payments {"id": "p", "to": "FARM", "amount": 1e999999999}
400 malformed POST /v1/bills null
400 malformed POST /v1/bills {"id": "b", "amount": 1, "note": null}
400 malformed POST /v1/receipts {"receipt": "tally1:AAAA", "bill": ""}
400 malformed DELETE /v1/bills/a {"id": "b"}
400 malformed GET /v1/bills?limit=
400 malformed GET /v1/bills?limit=1&limit=2
400 malformed GET /v1/events?After=1
404 not_found GET /v1/bills/
404 unknown_bill GET /v1/bills/%2F
404 unknown_bill GET /v1/bills/%2F/picture
400 bad_cursor GET /v1/events?after=x
400 bad_cursor GET /v1/events?after=999-1
400 malformed GET /v1/events?wait=51`) {
		word := strings.SplitN(strings.TrimSpace(line)+" ", " ", 5)
		r := s.try(word[2]+" "+fill.Replace(word[3]), "%s", fill.Replace(word[4]))
		w.equal(line, []any{r.status, r.Error}, word[:2])
	}
	w.equal("what was paid and billed", []int{s.ask("GET /v1/status", "").Saved, len(s.ask("GET /v1/bills", "").Bills)}, []int{0, 1})
	for _, s.token = range []string{s.token[1:], ""} {
		w.equal("the status with a wrong token", s.try("GET /v1/bills/a", "").status, 401)
	}
}

func TestTheServicePaysManyAtOnceAndSaysWhatItPaid(t *testing.T) {
	w := sharedWorld(t)
	w.member("shop", "10000", "till", "laptop")
	farm := w.member("farm", "0", "phone")
	w.do("sync --device till --want 50")
	s := w.service("")
	var statuses [12]int
	var atOnce sync.WaitGroup
	for i := range statuses {
		atOnce.Go(func() {
			statuses[i] = s.insist("POST /v1/payments", `{"id": "%d", "to": %q, "amount": 10000}`, i, farm).status
		})
	}
	atOnce.Wait()
	require.Equal(t, slices.Repeat([]int{200}, len(statuses)), statuses[:])

	link := strings.TrimSpace(w.text("request --device phone 9 --link"))
	w.equal("the link's payment", s.insist("POST /v1/payments", `{"id": "hay", "request": %q, "amount": 900}`, link+".").status, 200)
	w.eventually("all to be confirmed", func() bool { return w.balance("farm").Balance == 1209_00 })
	w.refused("already_paid", "pay --device laptop %s --timeout 1h", link)

	long := strings.Repeat("x", 100)
	cut := s.ask("POST /v1/payments", `{"id": "fare", "request": "payto://tallyline/%s?message=%s", "amount": 1}`, farm, long).NoteCutTo
	require.True(t, cut != "" && strings.HasPrefix(long, cut), cut)

	s.ask("POST /v1/bills", `{"id": "/", "amount": 900}`)
	w.equal("the bill with an odd name", s.ask("DELETE /v1/bills/%2F", "").State, "cancelled")
}

func TestATillTakesOnlyItsOwnCursors(t *testing.T) {
	committee := sharedWorld(t).Committee
	var tills []*service
	var cursors [2]string
	for i, bills := range []int{1, 5} {
		w := &world{T: t, Committee: committee, work: t.TempDir()}
		w.member(fmt.Sprint("shop", i), "0", "till")
		s := w.service("")
		for id := range bills {
			s.ask("POST /v1/bills", `{"id": "%d", "amount": 100}`, id)
			s.ask(fmt.Sprint("DELETE /v1/bills/", id), "")
		}
		s.hears(&cursors[i], bills)
		tills = append(tills, s)
	}
	const after = "GET /v1/events?after="
	require.Equal(t, "bad_cursor", tills[1].try(after+cursors[0], "").Error, "another till's")
	require.Equal(t, "bad_cursor", tills[1].try(after+strings.Replace(cursors[1], "-", "-999", 1), "").Error, "one that it has not reached")
	require.Empty(t, tills[1].ask(after+cursors[1], "").Events)
}

func TestAShopsBillsCarryItsNameOnceThatIsCorrected(t *testing.T) {
	w := sharedWorld(t)
	shop := w.member("shpo", "0", "till")
	w.member("farm", "100", "phone")
	s, cursor := w.service(""), ""
	sell := func(id string) {
		w.do("pay --device phone %s", s.ask("POST /v1/bills", `{"id": %q, "amount": 100}`, id).Link)
		s.hears(&cursor, 1)
	}
	sell("a")
	w.do("account rename STEWARD %s Shop", shop)
	sell("b") // whose news brings the new name
	sell("c") // whose news comes after the service has acted on that
	w.says(w.text("pay --device phone %s", s.ask("POST /v1/bills", `{"id": "d", "amount": 100}`).Link), "(Shop)")
}

func TestAShopThatLosesItsTableMissesNoPaymentAndCountsNoneTwice(t *testing.T) {
	w := sharedWorld(t)
	w.member("shop", "0", "till")
	w.member("farm", "100", "phone")
	s, cursor := w.service(""), ""
	pay := func(bill served) {
		w.do("pay --device phone %s", bill.Link)
		w.do("sync --device phone")
	}
	pay(s.ask("POST /v1/bills", `{"id": "a", "amount": 100}`))
	late := s.ask("POST /v1/bills", `{"id": "b", "amount": 200}`)
	s.hears(&cursor, 1)
	s.kill()
	w.check(os.Remove(w.path("till/sales.db")))
	pay(late)
	w.do("sync --device till")

	s = w.service("")
	var news []string
	for _, e := range s.ask("GET /v1/events?after="+cursor, "").Events {
		news = append(news, e.Type)
	}
	w.equal("what is new", news, []string{"bill.confirmed"})
	w.equal("a paid order that is billed again", s.ask("POST /v1/bills", `{"id": "a", "amount": 100}`).State, "confirmed")
}

func TestWebhooksAreSentUntilTheyAreTakenAndInOrder(t *testing.T) {
	w := sharedWorld(t)
	w.member("shop", "0", "till")
	w.member("farm", "100", "phone")
	h := w.hook()
	h.refuses.Store("a")
	s := w.service(h.flags)
	const both = "bill.accepted bill.confirmed"
	for _, id := range []string{"a", "b"} {
		bill := s.ask("POST /v1/bills", `{"id": %q, "amount": 100}`, id)
		s.ask("POST /v1/receipts", `{"receipt": %q}`, w.do("pay --device phone %s"+noSignal, bill.Request).Receipt)
	}
	w.eventually("the other bill's events, and a second try", func() bool { return h.of("b") == both && h.refused.Load() > 1 })
	late := s.ask("POST /v1/bills", `{"id": "c", "amount": 100}`)
	s.kill()
	w.do("pay --device phone %s", late.Link)
	w.do("sync --device phone")
	w.do("sync --device till")
	h.refuses.Store("")
	w.service(h.flags)
	w.eventually("the rest", func() bool { return h.of("a") == both && h.of("c") == "bill.confirmed" })
}

func TestLong_TheServiceSellsWithNoSignalAndSaysWhatCameOfIt(t *testing.T) {
	w := ownWorld(t, local.Spec{})
	w.member("shop", "100", "till")
	farm := w.member("farm", "100", "phone")
	w.member("cheat", "100", "honest")
	w.image("honest", "twin")
	w.do("pay --device honest %s 1", farm)
	w.do("sync --device honest")
	w.Stop()

	s, cursor := w.service(""), ""
	for _, payer := range []string{"phone", "twin"} {
		receipt := w.do("pay --device %s %s", payer, s.ask("POST /v1/bills", `{"id": %q, "amount": 900}`, payer).Request).Receipt
		var verdicts [4]string
		var atOnce sync.WaitGroup
		for i := range verdicts {
			atOnce.Go(func() {
				r := s.try("POST /v1/receipts", `{"receipt": %q, "bill": %q}`, receipt, payer)
				verdicts[i] = r.Outcome + r.Error
			})
		}
		atOnce.Wait()
		slices.Sort(verdicts[:])
		w.equal("the verdicts", verdicts, "[already_received already_received already_received good]")
	}
	s.ask("POST /v1/payments", `{"id": "hay", "to": %q, "amount": 200}`, farm)
	w.equal("the events", s.hears(&cursor, 2), []string{"bill.accepted phone", "bill.accepted twin"})
	w.equal("when it synced", s.ask("GET /v1/status", "").Synced, "")

	w.restart()
	require.ElementsMatch(t, []string{"bill.confirmed phone", "bill.refused twin", "outgoing.confirmed 1:1"}, s.hears(&cursor, 3))
	w.equal("what is unpaid", s.ask("GET /v1/bills", "").Bills[0].ID, "twin")
}

func TestLong_AServiceThatIsKilledAgainAndAgainLosesNothingAndPaysNobodyTwice(t *testing.T) {
	w := sharedWorld(t)
	w.member("shop", "1000", "till")
	mill, h := w.member("mill", "0"), w.hook()
	const customers, each = 4, 25
	var current atomic.Pointer[service]
	current.Store(w.service(h.flags))
	insist := func(call, format string, args ...any) (r served) {
		for ; r.status == 0 && w.Context().Err() == nil; time.Sleep(time.Millisecond) {
			r = current.Load().try(call, format, args...)
		}
		if r.status != 200 && r.Error != "already_received" {
			t.Errorf("%s: %s", call, r.Error)
		}
		return r
	}
	var busy atomic.Int64
	busy.Store(customers)
	for c := range customers {
		phone := fmt.Sprint("phone", c)
		w.member(phone, "1000", phone)
		go func() {
			defer busy.Add(-1)
			for i := range each {
				id := fmt.Sprint(c*each + i)
				receipt := w.try("pay --device %s %s"+noSignal, phone, insist("POST /v1/bills", `{"id": %q, "amount": 300}`, id).Request).Receipt
				if i%3 == 0 {
					w.try("sync --device %s", phone)
				}
				insist("POST /v1/receipts", `{"receipt": %q}`, receipt)
				for _, p := range insist("GET /v1/bills/"+id, "").Payments {
					insist("POST /v1/refunds", `{"id": "back-%s", "payment": %q, "amount": 50}`, id, p.ID)
				}
				insist("POST /v1/payments", `{"id": "flour-%s", "to": %q, "amount": 100}`, id, mill)
			}
		}()
	}
	kills := 0
	for random := rand.New(rand.NewPCG(1, 2)); busy.Load() > 0; kills++ {
		time.Sleep(time.Duration(random.IntN(100+5*kills)) * time.Millisecond)
		current.Load().kill()
		current.Store(w.service(h.flags))
	}
	t.Logf("it was killed %d times", kills)
	w.eventually("all to be confirmed", func() bool {
		status := w.do("status --device till")
		return status.Confirmed >= 2*customers*each && status.Waiting == 0
	})
	w.equal("the balances", []int{w.balance("shop").Balance, w.balance("mill").Balance}, []int{customers * each * 150, customers * each * 100})
	for i := range customers * each {
		id := fmt.Sprint(i)
		w.eventually("the webhook of "+id, func() bool { return strings.HasSuffix(h.of(id), "bill.confirmed") })
		w.equal("what was paid", insist("GET /v1/bills/"+id, "").Paid, 300)
	}
}

func TestTheExampleShopPacksWhatIsPaid(t *testing.T) {
	node := testbin.Need(t, "node", "nodejs")
	w := sharedWorld(t)
	w.member("shop", "0", "till")
	w.member("farm", "100", "phone")
	port, release, err := local.ReservePorts()
	w.check(err)
	t.Cleanup(release)
	flags := fmt.Sprintf("--webhook http://127.0.0.1:%d/hooks --webhook-secret-file secret", port)
	s := w.service(flags)
	program := exec.Command(node, path.Join(fixture.Must(os.Getwd()), "../examples/shop/shop.mjs"))
	program.Dir, program.Env = w.work, []string{fmt.Sprint("PORT=", port), "TALLYLINE=" + s.url}
	shop := w.startReady(program)
	open := func(response *http.Response, err error) (address, page string) {
		w.check(err)
		defer response.Body.Close()
		return response.Request.URL.String(), fmt.Sprint(response.StatusCode, string(fixture.Must(io.ReadAll(response.Body))))
	}
	for item, hasSignal := range map[string]bool{"Honey": true, "Oats": false} {
		order, page := open(http.PostForm(shop+"orders", url.Values{"item": {item}}))
		slip := "slips/" + path.Base(order) + ".txt"
		_, refusal := open(http.Post(shop+"hooks", "", strings.NewReader(fmt.Sprintf(`{"type": "bill.confirmed", "data": {"id": %q}}`, path.Base(order)))))
		w.equal("the answer to an event with no signature", refusal, 401)
		_, picture := open(http.Get(strings.Replace(order, "orders", "pictures", 1)))
		w.says(picture, "PNG")
		require.NoFileExists(t, w.path(slip))

		link := html.UnescapeString(regexp.MustCompile(`href="(http[^"]*)"`).FindStringSubmatch(page)[1])
		if hasSignal {
			w.do("pay --device phone %s", link)
		} else {
			paid := w.do("pay --device phone %s"+noSignal, s.ask("GET /v1/bills/"+path.Base(order), "").Request)
			open(http.PostForm(order, url.Values{"receipt": {paid.Receipt}}))
		}
		w.eventually("the slip", func() bool { text, _ := os.ReadFile(w.path(slip)); return strings.Contains(string(text), item) })
		_, page = open(http.Get(order))
		w.says(page, "Paid. Thank you!")
	}
	w.equal("the shop's balance", w.balance("shop").Balance, 12_50)

	order, _ := open(http.PostForm(shop+"orders", url.Values{"item": {"Honey"}}))
	lost := s.ask("GET /v1/bills/"+path.Base(order), "")
	s.kill()
	w.check(os.Remove(w.path("till/sales.db")))
	w.service(flags)
	w.do("pay --device phone %s", lost.Link)
	w.eventually("a slip for the order whose table was lost", func() bool {
		text, _ := os.ReadFile(w.path("slips/" + path.Base(order) + ".txt"))
		return strings.Contains(string(text), "Honey")
	})
}
