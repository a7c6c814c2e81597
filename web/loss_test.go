package web_test

import (
	"crypto/rand"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/client/clienttest"
	"ferrowmere.coop/tallyline/client/wire"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/ledger/ledgertest"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
	"ferrowmere.coop/tallyline/web/internal/browsertest"
)

// A backedUp committee runs in the test's own process. Its nodes have no addresses, so a wallet calls them at its own site.
type backedUp struct {
	mu           sync.Mutex
	live, backup *ledgertest.Committee
	taken        bool // the backup takes no more commands
}

func (c *backedUp) nodes() clienttest.Nodes {
	return clienttest.Nodes{Committee: c.live, Overhear: func(command []byte) {
		if !c.taken {
			_, _ = c.backup.Submit(command)
		}
	}}
}

func (c *backedUp) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	body, _ := io.ReadAll(r.Body)
	c.mu.Lock()
	defer c.mu.Unlock()
	nodes, node := c.nodes(), c.live.Roster().Committee().Nodes[0]
	var reply wire.Reply
	request, err := wire.DecodeRequest(body)
	switch request = request.WithoutQuery(); request.Method {
	case wire.Submit:
		var answer client.Reply
		answer, err = nodes.Submit(r.Context(), node, request.Body, request.Epoch)
		status, _ := nodes.Status(r.Context(), node, request.Epoch) // a node sends its handovers even with a refusal
		reply = wire.Reply{Result: answer.Confirmation, Handovers: status.Handovers}
	case wire.Read:
		reply.Result, err = nodes.Read(r.Context(), node, request.Body)
	case wire.Status:
		var status client.Status
		status, err = nodes.Status(r.Context(), node, request.Epoch)
		reply = wire.Reply{Result: status.Certificate, Handovers: status.Handovers}
	}
	if err != nil && !errors.As(err, &reply.Refusal) {
		reply.Refusal = &protocol.Error{Code: protocol.Unavailable}
	}
	_, _ = w.Write(reply.Encode())
}

// open gives both ledgers the very same order. If their histories differed, an order that a wallet drafts from one would be void in the other.
func (c *backedUp) open(t *testing.T, opening protocol.Opening) protocol.Result {
	action := protocol.Action{Kind: protocol.OpenAccounts, Openings: []protocol.Opening{opening}}
	seen := c.live.Roster().PointOf(c.live.Latest().Outcome)
	order := fixture.New("Test", 7).OrderAfter(seen, action, protocol.TimeOf(c.live.Now().Add(time.Hour)))
	c.backup.Confirm(order)
	result := c.live.Confirm(order).Result
	require.NoError(t, result.Code.Err())
	return result
}

func (c *backedUp) payer(t *testing.T) *device.Device {
	key := ledgertest.NewKey()
	opened := c.open(t, protocol.Opening{Name: "Member", Limit: 100_00, Recovery: protocol.NewRecoveryKey(0).Public(), Devices: []protocol.Enrolment{{Key: protocol.PublicKeyOf(key)}}})
	d := fixture.Must(device.Create(new(device.Memory), device.Config{Roster: c.live.Founding, Now: c.live.Now, Light: true}, device.Identity{Key: key, Account: opened.Account, Device: opened.Device}))
	require.NoError(t, d.SetWant(protocol.MaxAmount))
	command := fixture.Must(d.Ask(0)).Command
	c.backup.Confirm(command)
	fixture.Must(d.Adopt(c.live.Confirm(command)))
	return d
}

// The first sale's payer is never heard of again.
func TestLong_AfterALossALockedWalletHandsInASaleThatHadSettled(t *testing.T) {
	t.Parallel()
	c := &backedUp{live: ledgertest.New(t), backup: ledgertest.New(t)}
	sheet, sinceFounding := protocol.NewRecoveryKey(0), max(0, time.Since(fixture.Founded.Std()))
	c.live.Pass(sinceFounding)
	c.backup.Pass(sinceFounding)
	sheet.Account = c.open(t, protocol.Opening{Name: "Millbrook Bakery", Recovery: sheet.Public()}).Account
	early, regular := c.payer(t), c.payer(t)
	routes := http.NewServeMux()
	routes.Handle("/", plainSite(c.live.Founding))
	routes.Handle(wire.Path, c)
	site := httptest.NewServer(routes)
	t.Cleanup(site.Close)

	stall := &member{t: t, phone: browsertest.NewBrowser(t), committee: &browsertest.Committee{Origin: site.URL}}
	stall.reopen()
	stall.Press("I have a recovery sheet")
	stall.paste(sheet.Text())
	stall.Press("Start")
	stall.See("Millbrook Bakery", "Up to date")
	c.mu.Lock()
	c.taken = true
	live, backup := c.live.Latest().Outcome, c.backup.Latest().Outcome
	c.mu.Unlock()
	require.Equal(t, live, backup, "the backup is a true copy when it is taken")

	sell := func(payer *device.Device, bill device.Bill) {
		bill.To = sheet.Account
		stall.call("receive", map[string]string{"text": fixture.Must(payer.Pay(bill)).Receipt})
	}
	hasPaid := func(want protocol.Amount) {
		stall.Until("the balance to be "+want.String(), `async (want) => {
			const { call } = await import("/common/core.js");
			await call("sync", { handIn: true, read: true });
			const view = await call("view");
			return view.unconfirmed === 0 && view.balance === want;
		}`, int64(want))
	}
	sell(early, device.Bill{Amount: 4_00})
	hasPaid(4_00)
	for range 400 { // each of its receipts carries these
		fixture.Must(regular.Spend(device.Bill{To: regular.Identity().Account, Amount: 1, Ref: strings.Repeat("x", protocol.MaxRefBytes)}))
	}
	for range 20 {
		sell(regular, device.Bill{Amount: 1})
	}
	hasPaid(4_20)
	stall.call("setLock", map[string]string{"passphrase": "2468"})
	stall.phone.Crash()
	c.mu.Lock()
	c.backup.Pass(c.live.Now().Sub(c.backup.Now()) + time.Minute)
	next := c.backup.Roster().Committee().Next()
	next.Nodes = fixture.Committee(next.Epoch, 7).Nodes
	c.backup.Order(protocol.Action{Kind: protocol.Recover, Committee: next, Archives: []int{0, 1, 2, 3, 4, 5, 6}})
	c.backup.Pass(time.Second)
	c.live = c.backup
	c.mu.Unlock()
	require.Zero(t, c.backup.Account(sheet.Account).Balance)

	stall.reopen()
	stall.See("Use my recovery sheet")
	stall.call("unlock", map[string]string{"passphrase": "2468"})
	stall.Until("a sync with the new committee", `async () => (await import("/common/core.js")).call("sync", { handIn: true })`)
	hasPaid(4_20)
	require.EqualValues(t, 4_20, c.backup.Account(sheet.Account).Balance)
}

func TestLong_TheWalletWarnsOfAListThatItCannotReadAndOfACodeThatLacksPartOfItsReceipt(t *testing.T) {
	c := up(t)
	ada := readyMember(t, c, "Ada Thorne", 400_00)

	ledger := &backedUp{live: ledgertest.New(t), backup: ledgertest.New(t)}
	payer := ledger.payer(t)
	bill := device.Bill{To: ledger.live.Order(protocol.Action{Kind: protocol.OpenAccounts, Openings: []protocol.Opening{{Name: "Shop", Recovery: protocol.NewRecoveryKey(0).Public()}}}).Account, Amount: 1}
	for range 4 * protocol.StretchEntries {
		bill.Ref = (rand.Text() + rand.Text() + rand.Text())[:protocol.MaxRefBytes]
		fixture.Must(payer.Spend(bill))
	}
	receipt := fixture.Must(payer.Pay(bill)).Receipt

	for tag, words := range map[string][3]string{
		"en": {"cannot read some of its records", "does not fit in this code", "Report it lost again"},
		"es": {"no puede leer algunos de sus registros", "no cabe en este código", "Vuelve a darlo por perdido"},
	} {
		ada.Eval(`(tag) => localStorage.setItem("language", tag)`, tag)
		ada.Reload()
		ada.See("Ada Thorne")
		ada.suppose(map[string]any{"notices": []device.Notice{{Kind: device.ListUnreadable}, {Kind: device.OrderUndone, Why: "report_lost"}}})
		ada.See(words[2])
		ada.See(words[0])
		ada.Inspect("unreadable-" + tag)
		ada.Eval(`async (receipt) => {
			const { codeCard } = await import("/wallet/parts.js");
			document.body.append(codeCard(receipt, "Receipt", AbortSignal.abort())); // where no redrawing removes it
		}`, receipt)
		ada.See(words[1])
	}
}
