package member_test

import (
	"cmp"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/client"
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

// TestTranscripts plays the stories in testdata, whose README has the language.
func TestTranscripts(t *testing.T) {
	for _, file := range fixture.Must(filepath.Glob("testdata/*.txt")) {
		for _, story := range strings.Split("\n"+string(fixture.Must(os.ReadFile(file))), "\n# ")[1:] {
			title, steps, _ := strings.Cut(story, "\n")
			t.Run(filepath.Base(file)+"/"+title, func(t *testing.T) {
				t.Parallel()
				w := newWorld(t)
				for line := range strings.Lines(steps) {
					line, _, _ = strings.Cut(line, "//")
					step, want, _ := strings.Cut(line, "=>")
					if words := strings.Fields(step); len(words) > 0 {
						require.Equal(t, strings.TrimSpace(want), w.play(words), "%s: %s", file, step)
					}
				}
			})
		}
	}
}

// A world has a second ledger, which takes every command until the last backup, and goes on after an accepted loss.
type world struct {
	*testing.T
	live, backup *ledgertest.Committee
	backedUp     bool
	newWindow    int // of each device that is added

	accounts map[string]protocol.AccountID
	phones   map[string]*phone
	requests map[string]member.Request
	receipts map[string]*protocol.Receipt
}

type phone struct {
	member.Account
	memory *device.Memory
	skew   time.Duration
	window int
	told   sales.Place
	had    []string // the ids of the events up to there
}

func (p *phone) restart() *device.Memory {
	p.memory = p.memory.Restart()
	return p.memory
}

// tablesInPages makes each such table newer than any that a log has noted.
var tablesInPages atomic.Uint32

// inPages moves the table into a store such as a browser has.
func (p *phone) inPages() *orderedtest.Pages {
	pages := new(orderedtest.Pages)
	store := ordered.TwinIn(pages)
	store.Expect(ordered.Mark{Table: tablesInPages.Add(1)})
	fixture.Must(0, store.Restart(p.memory.Store()))
	p.memory.Rows = ordered.TwinIn(pages)
	return pages
}

func newWorld(t *testing.T) *world {
	return &world{
		T: t, live: ledgertest.New(t), backup: ledgertest.New(t),
		accounts: map[string]protocol.AccountID{}, phones: map[string]*phone{}, requests: map[string]member.Request{}, receipts: map[string]*protocol.Receipt{},
	}
}

func (w *world) order(a protocol.Action) protocol.Result {
	if !w.backedUp {
		w.backup.Order(a)
	}
	return w.live.Order(a)
}

func (w *world) client() *client.Client {
	return client.New(w.live.Founding, clienttest.Nodes{Committee: w.live, Overhear: func(command []byte) {
		if !w.backedUp {
			_, _ = w.backup.Submit(command)
		}
	}}, client.Options{Patience: time.Hour})
}

func (w *world) config(p *phone) device.Config {
	return device.Config{Roster: w.live.Founding, Window: p.window, Now: func() time.Time { return w.live.Now().Add(p.skew) }}
}

func (w *world) add(account, name string, n client.NewDevice) *phone {
	id, p := device.Identity{Key: ledgertest.NewKey(), Account: w.accounts[account]}, &phone{memory: new(device.Memory), window: w.newWindow}
	id.Device = w.order(n.Action(id.Account, protocol.PublicKeyOf(id.Key))).Device
	p.Device, w.phones[name] = fixture.Must(device.Create(p.memory, w.config(p), id)), p
	return p
}

// A step is the words of one line.
type step []string

// after returns the word that follows another, or "".
func (s step) after(word string) string {
	if i := slices.Index(s, word); i >= 0 {
		return s[i+1]
	}
	return ""
}

// amount returns the first amount in the step, or 0.
func (s step) amount() protocol.Amount {
	for _, word := range s {
		if amount, err := protocol.ParseAmount(word); err == nil && strings.Contains(word, ".") {
			return amount
		}
	}
	return 0
}

func (w *world) play(s step) string {
	switch s[0] {
	case "open":
		w.accounts[s[1]] = w.order(protocol.Action{Kind: protocol.OpenAccounts, Openings: []protocol.Opening{{Name: s[1], Limit: s.amount()}}}).Account
		for _, name := range s[3:] {
			if p := w.add(s[1], name, client.NewDevice{}); len(s) == 4 {
				require.NoError(w, p.Device.SetWant(protocol.MaxAmount))
			}
		}
		for _, name := range s[3:] {
			require.Empty(w, w.play(step{name, "syncs"}))
		}
	case "add":
		n := client.NewDevice{ReceiveOnly: slices.Contains(s, "receive-only")}
		if old := w.phones[s.after("replacing")]; old != nil {
			n.Replaces = []protocol.DeviceID{old.Device.Identity().Device}
		}
		w.add(s.after("to"), s[1], n)
	case "rules":
		rules := fixture.Must(strconv.Atoi(s[1]))
		if slices.Contains(s, "restorable") {
			w.live, w.backup = ledgertest.Found(ledgertest.Options{Rules: rules}), ledgertest.Found(ledgertest.Options{Rules: rules})
		} else if len(w.accounts) == 0 {
			w.live, w.backedUp = ledgertest.Found(ledgertest.Options{Rules: rules}), true
		} else {
			w.live.Amend(func(b *protocol.Bylaws) { b.Rules = rules })
		}
	case "wait":
		w.live.Pass(fixture.Must(time.ParseDuration(s[1])))
	case "backup":
		w.backedUp = true
	case "restore":
		w.backup.Pass(w.live.Now().Sub(w.backup.Now()) + time.Minute)
		next := w.backup.Roster().Committee().Next()
		next.Nodes = fixture.Committee(next.Epoch, 7).Nodes
		w.backup.Order(protocol.Action{Kind: protocol.Recover, Committee: next, Archives: []int{0, 1, 2, 3, 4, 5, 6}})
		w.backup.Pass(time.Second)
		w.live = w.backup
	case "make-good":
		p := w.receipts[s[1]]
		a := protocol.Action{Kind: protocol.MakeGood, To: p.Payment.Entry.To, Amount: cmp.Or(s.amount(), p.Payment.Entry.Amount), Spend: p.Payment.ID(), Displaced: true}
		if slices.Contains(s, "off") {
			require.NoError(w, a.ReadClaim(fixture.Must(w.phones[s.after("off")].Sale(fmt.Sprintf("%d:%d", a.Spend.Device, a.Spend.Seq))).Claim))
			require.NotZero(w, a.Sale)
		}
		if slices.Contains(s, "from") {
			a.Kind, a.Account = protocol.ChargePayer, w.accounts[s.after("from")]
		}
		w.order(a)
	case "balance":
		return w.live.Account(w.accounts[s[1]]).Balance.String()
	default:
		p := w.phones[s[0]]
		require.NotNil(w, p, s[0])
		p.Device = fixture.Must(device.Open(p.restart(), w.config(p)))
		said, err := w.act(p, s)
		if w.audit(p); err != nil {
			said = append(said, string(protocol.CodeOf(err)))
		}
		return strings.Join(strings.Fields(strings.Join(said, " ")), " ")
	}
	return ""
}

// audit holds a table's counts and totals against its rows.
func (w *world) audit(p *phone) {
	require.NoError(w, p.Device.Table(func(t *sales.Table) error {
		var want sales.Takings
		var arriving protocol.Amount
		bills := map[string]bool{}
		all, _ := t.List(sales.Query{Limit: math.MaxInt})
		madeGood := map[string]string{} // such a line is a part of its sale's bill
		for _, p := range all {
			if p.Reason == protocol.Code(protocol.MovedByMakingGood) {
				madeGood[p.ID] = p.Request
			}
		}
		for _, p := range all {
			if p.Kind == protocol.MovedByMakingGood {
				p.Request = madeGood[p.Note]
			}
			if p.Incoming && p.Other != t.Account && p.Status == sales.Saved {
				arriving += p.Amount
			}
			switch {
			case !p.Trade || p.Status == sales.Refused:
			case !p.Incoming:
				want.Total -= p.Amount
			case p.Status == sales.Pending:
				want.Unchecked += p.Amount
			default:
				want.Total, bills[cmp.Or(p.Request, p.ID)] = want.Total+p.Amount, true
			}
		}
		got := t.Takings(0, 1<<48)
		require.Equal(w, []any{want.Total, want.Unchecked, len(bills), arriving, len(t.Questions())}, []any{got.Total, got.Unchecked, got.Sales, t.Arriving, t.Waiting})
		return nil
	}))
}
