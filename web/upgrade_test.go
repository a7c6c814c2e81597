package web_test

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/app/local"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/internal/testkit/testbin"
	"ferrowmere.coop/tallyline/protocol"
	"ferrowmere.coop/tallyline/web/internal/browsertest"
)

var (
	releaseBin  = flag.String("release", "", "the bin/ that `make build` fills in a checkout of release 1.0.0")
	releasePort = flag.String("release-port", "0", "the first of its committee's 100 ports; 0 picks free ones")
)

// longNote fits only version 2 of the rules. The release keeps it, but cannot show it.
var longNote = strings.Repeat("ж", 45)

// An upgrade is a storm that begins under release 1.0.0, whose nodes stop only to be upgraded.
type upgrade struct {
	*storm
	site  string // the folder that the cooperative's host serves
	lanes []chan func(till, payer *stormPhone)
	shown map[protocol.Amount]bool // to tills with no signal
}

// A committee of release 1.0.0 and its own wallets move to this build, a node at a time, and then to its rules. Meanwhile two tills
// trade and have their tabs killed, and two more are out of signal with their customers. It needs the release's programs, so CI leaves it out:
//
//	go test ./web -run ReleasesWallets -timeout 30m -args -release OLD_CHECKOUT/bin
func TestLong_TheReleasesWalletsLoseNothingInTheUpgrade(t *testing.T) {
	if *releaseBin == "" {
		t.Skip("it needs -release")
	}
	u, began := foundWithRelease(t), time.Now()
	pairs := u.joinPairs()
	sleepers := pairs[2:]
	for _, pair := range sleepers {
		u.tradeWithNoSignal(pair[0], pair[1])
	}

	stop := u.trade(pairs[:2])
	defer stop()
	build := testbin.Path(t, "tallyline-node")
	for i, node := range u.c.Nodes {
		node.Stop()
		u.awaitTrade()
		node.Command[0] = build
		require.NoError(t, node.Start())
		require.NoError(t, node.WaitReady(t.Context()))
		if i == 1 { // so that each lane has an old wallet and a new one, while most nodes are old
			u.publish(build)
			u.lanes[0] <- func(till, _ *stormPhone) { till.update() }
			u.lanes[1] <- func(_, payer *stormPhone) { payer.update() }
		}
	}
	u.command(testbin.Path(t, "tallyline"), "rules", "change", "--to", "2", "--key", u.c.StewardFile())
	u.awaitTrade()
	u.lanes[0] <- func(_, payer *stormPhone) { payer.update() }
	u.lanes[1] <- func(till, _ *stormPhone) { till.update() }
	u.awaitTrade()
	stop()

	u.showNewReceipts(pairs[0][1], sleepers[0][0], sleepers[1][0])
	u.wake(sleepers[0][0], sleepers[1][0])
	confirmed := map[protocol.Amount]int{}
	for _, line := range u.c.Statement(u.stall.Account) {
		confirmed[line.Amount]++
	}
	for amount := range u.shown {
		assert.Equal(t, 1, confirmed[amount], "how often %s, which only an old till could hand in, is confirmed", amount)
	}
	u.wake(sleepers[0][1], sleepers[1][1])
	u.judge(began)
	u.c.Stop()
	for _, node := range u.c.Nodes {
		u.command(build, "audit", "--dir", node.Dir)
	}
}

func foundWithRelease(t *testing.T) *upgrade {
	release := filepath.Join(*releaseBin, "tallyline-node")
	c := browsertest.UpFounded(t, func(dir string) (*local.Committee, error) {
		up := exec.Command(release, "up", "--dir", dir, "--port", *releasePort, "--no-demo", "--json")
		ready := json.NewDecoder(fixture.Must(up.StdoutPipe()))
		require.NoError(t, up.Start())
		require.NoError(t, ready.Decode(new(any)))
		require.NoError(t, up.Process.Signal(syscall.SIGTERM))
		require.NoError(t, up.Wait())
		return local.Open(dir, release)
	})
	u := &upgrade{storm: newStorm(t, c), site: t.TempDir(), shown: map[protocol.Amount]bool{}}
	u.publish(release)
	host := httptest.NewServer(http.FileServer(http.Dir(u.site)))
	t.Cleanup(host.Close)
	c.Origin = host.URL
	return u
}

func (u *upgrade) command(program string, args ...string) {
	output, err := exec.Command(program, append(args, "--charter", u.c.CharterFile())...).CombinedOutput()
	require.NoError(u.t, err, "%s", output)
}

func (u *upgrade) publish(build string) { u.command(build, "site", "--out", u.site) }

// joinPairs returns four tills, each with a payer. None finds a new release until it is told to update.
func (u *upgrade) joinPairs() (pairs [][2]*stormPhone) {
	for i := range 4 {
		payer := fmt.Sprint("payer-", i)
		pairs = append(pairs, [2]*stormPhone{u.join(fmt.Sprint("till-", i), u.stall, false), u.join(payer, u.c.OpenAccount(payer, 90000_00), i == 1)})
	}
	for _, p := range u.phones {
		p.phone.Network.Tamper(func(r *http.Request, _, body []byte) []byte {
			if r.URL.Path == "/sw.js" {
				return nil
			}
			return body
		})
	}
	return pairs
}

// trade keeps the pairs and the crowd trading until stop is called. A lane does what it is sent between two sales.
func (u *upgrade) trade(pairs [][2]*stormPhone) (stop func()) {
	u.gatherCrowd()
	ctx, cancel := context.WithCancel(u.t.Context())
	var all sync.WaitGroup
	u.crowdPays(ctx, &all)
	for _, pair := range pairs {
		lane := make(chan func(till, payer *stormPhone), 4) // with room, in case it has failed
		u.lanes = append(u.lanes, lane)
		all.Go(func() {
			for ctx.Err() == nil && !u.t.Failed() {
				stormSale(u.t, pair[0], pair[1])
				if len(lane) > 0 {
					(<-lane)(pair[0], pair[1])
				}
			}
		})
	}
	u.awaitTrade()
	return func() { cancel(); all.Wait() }
}

// awaitTrade waits for three sales in each lane.
func (u *upgrade) awaitTrade() {
	for _, lane := range u.lanes {
		for range 3 {
			lane <- func(_, _ *stormPhone) {}
		}
	}
	for _, lane := range u.lanes {
		for ; len(lane) > 0; time.Sleep(50 * time.Millisecond) {
			require.False(u.t, u.t.Failed(), "the trade has stopped")
		}
	}
}

// payOnce makes a payment with no mishap, from the screen that a script reaches, and returns its receipt.
func (p *stormPhone) payOnce(amount protocol.Amount, draft string, args ...any) string {
	said, _ := p.must(draft+`await until(() => says("Check and pay")); await press("Pay "); return paid();`, args...)
	require.True(p.t, strings.HasPrefix(said, "paid "), "%s: %s", p.name, said)
	p.log.note(func() { p.log.tried[amount]++; p.log.paid[amount]++ })
	return strings.Fields(said)[2]
}

const typedDraft = `await open("pay"); await press("Type an account number");
	await type("account", args[0]); await type("amount", args[1]); await type("note", args[2]); await press("Continue");`

func (p *stormPhone) payTyped(to protocol.AccountID, amount protocol.Amount, note string) string {
	return p.payOnce(amount, typedDraft, to.String(), amount.String(), note)
}

// sell has a payer pay a request, or with a note type the payment, and show the receipt.
// Only an account's oldest till calls a typed payment good.
func (u *upgrade) sell(till, payer *stormPhone, note string) {
	amount, receipt := u.log.nextAmount(), ""
	if note == "" {
		request, _ := till.must(stormRequest, amount.String())
		receipt = payer.payOnce(amount, `await open("pay"); await paste(args[0]);`, request)
	} else {
		receipt = payer.payTyped(u.stall.Account, amount, note)
		till.must(`await open("scanReceipt")`)
	}
	screen, _ := till.must(`await paste(args[0]); await until(verdict); const screen = document.body.innerText; await open("home"); return screen;`, receipt)
	if u.shown[amount] = true; note == "" {
		require.Contains(u.t, screen, "This payment is good")
		u.log.note(func() { u.log.good[amount]++ })
	}
	require.Contains(u.t, screen, "+"+amount.String())
}

// tradeWithNoSignal leaves both with unsynced payments that nobody has been shown, and the till with unsettled receipts.
func (u *upgrade) tradeWithNoSignal(till, payer *stormPhone) {
	till.call("setWant", object{"want": "500"})
	till.settle()
	till.phone.SetOnline(false)
	payer.phone.SetOnline(false)
	for range 3 {
		u.sell(till, payer, "")
		u.sell(till, payer, "eggs")
		payer.payTyped(u.stall.Account, u.log.nextAmount(), "never shown")
		wage := u.log.nextAmount()
		till.payTyped(payer.key.Account, wage, "wage")
		u.spent += wage
	}
}

// showNewReceipts has an updated wallet and a newcomer with a long name pay tills that know nothing of the upgrade. Neither syncs.
func (u *upgrade) showNewReceipts(updated *stormPhone, tills ...*stormPhone) {
	updated.settle()
	for _, payer := range []*stormPhone{updated, u.join("newcomer", u.c.OpenAccount(strings.Repeat("Щ", 64), 9000_00), false)} {
		payer.phone.SetOnline(false)
		require.Equal(u.t, "2", payer.state("rules"))
		for _, till := range tills {
			for _, note := range []string{"", "eggs", longNote, ""} {
				before := till.state("unconfirmed")
				u.sell(till, payer, note)
				till.phone.Crash()
				till.reopen()
				till.Until("the receipt to be kept", `async () => (await import("/wallet/state.js")).state.unconfirmed === 1 + `+before)
			}
		}
	}
}

// wake gives two wallets signal again. The first updates while it can reach no node, and the second syncs as it is.
func (u *upgrade) wake(updatesFirst, syncsFirst *stormPhone) {
	held := func() []string {
		updatesFirst.must(`await open("home")`)
		updatesFirst.Until("its payments", shownPayments, "")
		payments := strings.ReplaceAll(updatesFirst.Eval(shownPayments, ""), longNote, "")
		return []string{updatesFirst.state("unconfirmed"), updatesFirst.state("remaining"), updatesFirst.state("balance"), payments}
	}
	before := held()
	u.c.Stop()
	updatesFirst.update()
	require.Equal(u.t, before, held(), "what %s holds", updatesFirst.name)
	u.t.Logf("%s still holds %s unconfirmed payments", updatesFirst.name, before[0])
	require.NoError(u.t, u.c.Start(u.t.Context()))
	updatesFirst.settle()
	syncsFirst.settle()
	syncsFirst.update()
}

func (p *stormPhone) state(field string) string {
	p.must(`await open("home")`) // which waits for a tab that has just been opened
	return p.Eval(`async (field) => String((await (await import("/common/core.js")).call("view"))[field])`, field)
}

// update takes the new release as its member would. A tab of the release that is left open must pay no more.
func (p *stormPhone) update() {
	require.Equal(p.t, "undefined", p.state("rules"), "%s should still run the release, which has no such field", p.name)
	if p.older != nil {
		p.older.Close()
	}
	left := *p
	left.member = new(*p.member)
	left.must(typedDraft+`await until(() => says("Check and pay"));`, protocol.Reserve.String(), "0.02", "")
	left.MayThrow() // the release has no words for a database that another tab has closed
	p.older = nil
	p.reopen()
	p.phone.Network.Tamper(nil)
	p.phone.SetOnline(true)
	p.must(`await open("home"); await (await navigator.serviceWorker.ready).update();`)
	p.Press("Use it now")
	p.Until(p.name+" to run this build", `async () => (await import("/wallet/state.js")).state.rules && document.querySelector("#balance")`)

	screen, _ := left.must(`control("Pay ")?.click(); await until(() => !says("Check and pay") || document.querySelector("form [role=alert]")?.innerText); return document.body.innerText;`)
	p.t.Logf("%s's tab of the release says %q", p.name, screen)
	require.NotContains(p.t, screen, "Payment made")
	require.NotContains(p.t, p.Eval(shownPayments, ""), ",2,")
	left.Close()
}
