package e2e

import (
	"crypto/ed25519"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"ferrowmere.coop/tallyline/app/local"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/device/folder"
	"ferrowmere.coop/tallyline/internal/ledger"
	"ferrowmere.coop/tallyline/internal/node/catchup"
	"ferrowmere.coop/tallyline/internal/node/home"
	"ferrowmere.coop/tallyline/internal/platform/disk"
	"ferrowmere.coop/tallyline/internal/store"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/internal/testkit/testbin"
	p "ferrowmere.coop/tallyline/protocol"
)

// playStory writes years of history under the newest rules straight into a node's store, signed with the keys of its whole committee.
func playStory(w *world) *history {
	var err error
	w.Committee, err = local.Create(local.Spec{Dir: w.TempDir(), Binary: testbin.Path(w, "tallyline-node"), Nodes: 4, Amend: func(charter *p.Charter) {
		charter.Founded = p.TimeOf(time.Date(2020, 1, 1, 0, 0, 0, 0, time.UTC))
		charter.ClaimWindow /= 2 // so that mixing up the two periods shows
	}})
	w.check(err)
	w.Cleanup(func() { w.Close() })
	h := newHistory(w)
	h.play()
	return h
}

// freezeNodeAndDevice runs the real node on the story, alone, and real commands on a device, so that all their files are there.
func freezeNodeAndDevice(w *world, dir string) {
	h := playStory(w)
	owner, customer, regular := h.open(100_00, 1), h.open(100_00, 1), h.open(100_00, 1)
	h.leaveAlone()
	h.makeDevice("device", owner)
	h.makeDevice("customer", customer)
	h.makeDevice("regular", regular)

	node := w.Nodes[0]
	w.startNode(node)
	w.do("sync --device customer")
	w.do("sync --device device")
	w.do("pay --device device %s 1.00 --ref confirmed", customer.id)
	w.do("sync --device device")
	w.do("pay --device device %s 2.00 --ref saved", customer.id)
	w.do("receive --device device %s", w.do("pay --device customer %s 4.00", owner.id).Receipt)
	w.do("sync --device regular")
	w.do("receive --device device %s", h.payAfterAStretch("regular", owner.id, 16))
	node.Stop()

	w.check(os.Remove(node.LogFile()))
	for name, from := range map[string]string{"node": node.Dir, "device": w.path("device")} {
		w.check(os.CopyFS(filepath.Join(dir, name), os.DirFS(from)))
	}
	w.check(home.WriteJSON(filepath.Join(dir, "audit.json"), w.audit(testbin.Path(w, "tallyline-node"), node.Dir)))
}

// freezeExport freezes the books of a ledger of its own, since the long history's would take 700 KB.
func freezeExport(w *world, dir string) {
	w.Committee = fixture.Must(start(local.Spec{Dir: w.TempDir(), Binary: testbin.Path(w, "tallyline-node"), Nodes: 4}))
	defer w.Close()
	w.member("farm", "100.00", "phone")
	w.do("pay --device phone %s 1.00 --ref eggs;date:never", w.member("shop;a:b", "0"))
	w.do("pay --device phone %s 2.00", p.AccountID(999))
	w.do("secret change STEWARD")
	w.do("sync --device phone")
	w.check(os.Mkdir(w.path("export"), 0o700))
	w.do("export STEWARD export/books.journal")
	w.write("export/charter.json", string(fixture.Must(os.ReadFile(w.CharterFile()))))
	w.check(os.CopyFS(filepath.Join(dir, "export"), os.DirFS(w.path("export"))))
}

// A history is a ledger whose blocks go into node 0's store, on a clock of its own.
type history struct {
	*world
	coop   *fixture.Coop
	ledger *ledger.Ledger
	store  *store.Store
	now    p.Time
	last   *ledger.Applied
}

func newHistory(w *world) *history {
	h := &history{world: w, ledger: ledger.New(w.Roster.Charter), now: w.Roster.Charter.Founded}
	h.coop = &fixture.Coop{Roster: w.Roster, Stewards: []ed25519.PrivateKey{w.Steward}}
	h.store = openStore(w.Nodes[0].Home)
	h.block()
	return h
}

// block makes a block of some commands, and returns the first result.
func (h *history) block(commands ...[]byte) (first p.Result) {
	verifier := fixture.Must(verifiersOf(h.Nodes[0].Home, h.coop.Roster)(h.coop.Epoch()))
	var verified []*p.Verified
	for _, raw := range commands {
		verified = append(verified, fixture.Must(verifier.Verify(raw)))
	}
	h.last = h.ledger.Apply(h.ledger.Height()+1, h.now, verified)
	h.check(h.store.Append(&h.last.Block, h.last.Postings))
	if h.last.Committee != nil {
		h.coop.Roster = fixture.Must(h.coop.Follow(*h.last.Handover(h.certify())))
	}
	if len(commands) > 0 {
		first = h.last.Results[0]
	}
	return first
}

// expect makes a block of one command, which must get the code that the story says.
func (h *history) expect(want p.Code, command []byte) p.Result {
	h.Helper()
	result := h.block(command)
	if result.Code != want {
		h.Fatalf("block %d: got %q, want %q", h.ledger.Height(), result.Code, want)
	}
	return result
}

// pass lets time go by, with a heartbeat at each end.
func (h *history) pass(d time.Duration) {
	h.now++
	h.block()
	h.now += p.Time(d.Milliseconds()) - 1
	h.block()
}

func (h *history) certify() p.Certificate {
	t := p.Certificate{Outcome: h.last.Outcome}
	for i := range h.coop.Committee().Quorum() {
		t.Votes = append(t.Votes, p.Vote{Node: i, Signature: t.Outcome.Sign(h.coop.EpochID(t.Outcome.Epoch), h.Nodes[i].Key)})
	}
	h.check(h.store.Certify(&t, true))
	return t
}

func (h *history) checkpoint() {
	h.certify()
	h.check(h.store.SaveCheckpoint(h.ledger.Height(), func(w io.Writer) error {
		_, err := h.ledger.Snapshot().WriteTo(w)
		return err
	}))
}

// leaveAlone ends the history with a handover to node 0 alone, from which the real node can go on.
func (h *history) leaveAlone() {
	alone := h.coop.Committee().Next()
	alone.Nodes = alone.Nodes[:1]
	h.order(p.OK, p.Action{Kind: p.ChangeCommittee, Committee: alone})
	h.check(h.store.Close())
	var handovers [][]byte
	for _, handover := range h.coop.HandoversSince(0) {
		handovers = append(handovers, handover.Encode())
	}
	h.check(disk.Format{Magic: "TLYhands", Version: 1}.WriteFile(disk.OS, h.Nodes[0].HandoversFile(), catchup.Pack(handovers)))
}

// makeDevice puts a household's phone in a folder, as a real device.
func (h *history) makeDevice(name string, m *household) {
	dir, id := h.path(name), device.Identity{Key: m.phones[0].Key, Account: m.id, Device: m.phones[0].Device}
	h.check(os.Mkdir(dir, 0o700))
	h.check(home.WriteJSON(filepath.Join(dir, "charter.json"), h.coop.Charter))
	h.check(fixture.Must(device.Create(folder.Open(dir), device.Config{Roster: h.Roster, Light: true}, id)).Learn(h.coop.Roster))
}

// payAfterAStretch has the device in a folder make so many payments that the next one's receipt needs a stretch, and returns that receipt.
func (h *history) payAfterAStretch(name string, to p.AccountID, amount p.Amount) string {
	d := fixture.Must(device.Open(folder.Open(h.path(name)), device.Config{Roster: h.Roster, Light: true}))
	for range p.StretchEntries {
		fixture.Must(d.Spend(device.Bill{To: d.Identity().Account, Amount: 1}))
	}
	receipt := fixture.Must(d.Pay(device.Bill{To: to, Amount: amount})).Receipt
	h.equal("its stretches", len(fixture.Must(device.ParseReceipt(receipt)).Stretches), 1)
	return receipt
}

// order has an action signed by some keys, or else by the stewards.
func (h *history) order(want p.Code, action p.Action, keys ...ed25519.PrivateKey) p.Result {
	h.Helper()
	return h.expect(want, h.coop.OrderAfter(h.ledger.Point(), action, h.now+1000, keys...))
}

type household struct {
	id       p.AccountID
	recovery ed25519.PrivateKey
	phones   []*phone
}

func (h *history) open(limit p.Amount, devices int) *household {
	name := fmt.Sprint("m", h.ledger.Height())
	m := &household{recovery: fixture.Key(name)}
	opening := p.Opening{Name: name, Limit: limit, Recovery: fixture.Public(name)}
	for i := range devices {
		opening.Devices = append(opening.Devices, p.Enrolment{Key: fixture.Public(fmt.Sprint(name, "/", i))})
	}
	result := h.order(p.OK, p.Action{Kind: p.OpenAccounts, Openings: []p.Opening{opening}})
	for i := range devices {
		log := &fixture.Log{Coop: h.coop, Device: result.Device + p.DeviceID(i), Key: fixture.Key(fmt.Sprint(name, "/", i))}
		m.phones = append(m.phones, &phone{Log: log, h: h})
	}
	m.id = result.Account
	return m
}

// A phone signs whatever the story says.
type phone struct {
	*fixture.Log
	h     *history
	grant p.Standing // the last that it was told
}

func (d *phone) pay(to p.AccountID, amount p.Amount, times int) {
	for range times {
		d.Add(p.Entry{To: to, Amount: amount, Time: int64(d.h.now / 1000)})
	}
}

// ask returns a sync of all that the phone does not know to be confirmed.
func (d *phone) ask(r p.Request) []byte {
	r.Number = d.grant.Request + 1
	return d.Sync(d.grant.Tip+1, d.Last(), r)
}

func (d *phone) sync(code p.Code, want p.Amount) {
	d.h.Helper()
	d.grant = *d.h.expect(code, d.ask(p.Request{Demand: p.Demand{Want: want}})).Standing
}

// release gives back all of the phone's grant but some. It must have no spend to hand over.
func (d *phone) release(keep p.Amount) {
	request := p.Request{Release: p.Release{Through: d.grant.Request, Keep: keep}}
	d.grant = *d.h.expect(p.OK, d.Sync(d.Last()+1, d.Last(), request)).Standing
}

func (d *phone) backup() *phone { return &phone{d.Backup(), d.h, d.grant} }
