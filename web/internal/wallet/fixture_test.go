package wallet

import (
	"context"
	"errors"
	"maps"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/client/clienttest"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/device/ordered"
	"ferrowmere.coop/tallyline/device/ordered/orderedtest"
	"ferrowmere.coop/tallyline/device/sales"
	"ferrowmere.coop/tallyline/internal/ledger/ledgertest"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/member"
	"ferrowmere.coop/tallyline/protocol"
)

const day = 24 * time.Hour

// A town is a ledger, and wallets that reach it in the same process.
type town struct {
	*ledgertest.Committee
	t *testing.T
}

func newTown(t *testing.T) town { return town{ledgertest.New(t), t} }

// account opens one with a limit of 500.00, and returns its recovery sheet.
func (n town) account() Key {
	key := protocol.NewRecoveryKey(0)
	opening := protocol.Opening{Name: "Ada", Limit: 500_00, Recovery: key.Public()}
	key.Account = n.Order(protocol.Action{Kind: protocol.OpenAccounts, Openings: []protocol.Opening{opening}}).Account
	return Key{Key: key.Text()}
}

// A phone is a wallet with its browser's storage and its signal.
type phone struct {
	*Wallet
	town
	lists  map[string]*device.Memory
	pages  *orderedtest.Pages // nil for a backup
	erased bool
	link   atomic.Pointer[link]
	nodes  *unhedged // whose Fault a test may set between calls
}

type link func(deliver func()) error

// use gives the wallet a link, or with nil a perfect one.
func (p *phone) use(l link) { p.link.Store(&l) }

var errNoSignal = errors.New("no signal")

func noSignal(func()) error { return errNoSignal }

// unhedged nodes seem so far away that a wallet does not take a busy machine for a slow node, and send copies that make blocks of their own.
type unhedged struct{ clienttest.Nodes }

func (unhedged) Connect(context.Context, protocol.Node) (time.Duration, error) {
	return 10 * time.Minute, nil
}

func (n town) open(lists map[string]*device.Memory) *phone {
	p := &phone{town: n, lists: lists}
	carry := func(_ context.Context, _ protocol.Node, _ []byte, deliver func()) error {
		if l := p.link.Load(); l != nil && *l != nil {
			return (*l)(deliver)
		}
		deliver()
		return nil
	}
	if lists[deviceList] == nil {
		p.pages = new(orderedtest.Pages)
		lists[deviceList] = &device.Memory{Rows: ordered.Paged(p.pages)}
	}
	p.nodes = &unhedged{clienttest.Nodes{Committee: n.Committee, Link: carry}}
	p.Wallet = fixture.Must(Open(Config{
		Rows:   lists[deviceList].Store(),
		Roster: n.Founding, Transport: p.nodes, Now: n.Now,
		Erase: func() error { p.erased = true; return nil },
		Drop: func(prefix string) error {
			maps.DeleteFunc(lists, func(name string, _ *device.Memory) bool { return strings.HasPrefix(name, prefix) })
			return nil
		},
		Storage: func(name string) device.Storage {
			if lists[name] == nil {
				lists[name] = new(device.Memory)
			}
			return browserList{lists[name]}
		},
	}))
	return p
}

// start has a new wallet set out to join an account, in the place of some devices.
func (n town) start(sheet Key, replaces ...*phone) *phone {
	p, joining := n.open(map[string]*device.Memory{}), Joining{Key: sheet}
	for _, old := range replaces {
		joining.Replaces = append(joining.Replaces, old.id())
	}
	fixture.Must(p.Join(n.t.Context(), joining))
	return p
}

func (n town) join(sheet Key, replaces ...*phone) *phone {
	p := n.start(sheet, replaces...)
	p.sync()
	return p
}

func (n town) member() *phone { return n.join(n.account()) }

// household returns a member's phone and spare, which have both synced daily for a week.
func (n town) household() (main, spare *phone) {
	sheet := n.account()
	main, spare = n.join(sheet), n.join(sheet)
	for range 7 {
		n.Pass(day)
		spare.sync()
		main.sync()
	}
	return main, spare
}

func (p *phone) backup() *phone {
	lists := map[string]*device.Memory{}
	for name, list := range p.lists {
		lists[name] = list.Clone()
	}
	return p.open(lists)
}

func (p *phone) id() protocol.DeviceID { return p.device.Identity().Device }

func (p *phone) funds() *protocol.AccountView { return p.Account(p.Wallet.account()) }

func (p *phone) view() View { return fixture.Must(p.View(p.t.Context(), None{})) }

func (p *phone) sync() View {
	fixture.Must(p.Sync(p.t.Context(), SyncWish{}))
	return p.view()
}

func (p *phone) carry(want string) View {
	fixture.Must(p.SetWant(p.t.Context(), Carry{want}))
	return p.sync()
}

func (p *phone) ask(amount string) *Request {
	return new(fixture.Must(p.Request(p.t.Context(), Asking{Amount: amount})))
}

func (p *phone) scan(r *Request) Draft {
	return fixture.Must(p.ReadRequest(p.t.Context(), Scanned{r.Text}))
}

// pay returns the receipt. An amount of 0 accepts the default. As at a stall, there is no signal unless it must fetch credit.
func (p *phone) pay(r *Request, amount protocol.Amount) string {
	draft := p.scan(r)
	if amount > 0 {
		draft.Amount = amount
	}
	if !draft.Link && draft.Amount <= fixture.Must(p.device.Status()).Remaining {
		defer p.link.Store(p.link.Load())
		p.use(noSignal)
	}
	id := fixture.Must(p.Pay(p.t.Context(), draft)).ID
	return fixture.Must(p.Receipt(p.t.Context(), Made{fixture.Must(p.Payment(p.t.Context(), Lookup{id})).Receipt}))
}

func (p *phone) take(receipt string, r *Request) Received {
	received := fixture.Must(p.Receive(p.t.Context(), Receiving{Text: receipt, Request: r}))
	fixture.Must(p.Told(p.t.Context(), received.Ticket))
	return received
}

// notice has the till call a sale good from the statement alone.
func (p *phone) notice(r *Request) *member.Noticed {
	noticed := fixture.Must(p.Counted(p.t.Context(), *r))
	require.NotNil(p.t, noticed)
	fixture.Must(p.ToldCounted(p.t.Context(), *r))
	return noticed
}

func (p *phone) openBills() []sales.OpenBill {
	return fixture.Must(device.FromTable(p.device, (*sales.Table).OpenBills))
}

// find takes every step of a search.
func find(w *Wallet, s member.Search) (all []*Payment) {
	for s.Limit = 500; ; {
		found := fixture.Must(w.Search(context.Background(), s))
		if all, s.After = append(all, found.Payments...), found.Next; s.After == nil {
			return all
		}
	}
}

func everyPayment(w *Wallet) []*Payment { return find(w, member.Search{}) }

// exportOf takes every step of an export.
func exportOf(w *Wallet) (file string) {
	for e := (Exporting{Words: map[string]string{"incomplete": "Faltan pagos", "received": "Pago recibido"}}); ; {
		step := fixture.Must(w.Export(context.Background(), e))
		if file, e.After = step.Head+file+step.Rows, step.Next; e.After == nil {
			return file
		}
	}
}

func errOf[T any](_ T, err error) error { return err }
