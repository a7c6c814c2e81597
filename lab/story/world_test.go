package story

import (
	"errors"
	"fmt"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/device/ordered"
	"ferrowmere.coop/tallyline/internal/ledger/ledgertest"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

// A world is the real system beside its model.
type world struct {
	model
	committee *ledgertest.Committee
	roster    *protocol.Roster
	handsets  []*handset
	backups   []*handset
	payments  []*entry // those with receipts

	clock     atomic.Int64 // the true time since the founding
	mu        sync.Mutex   // held by calls to the committee, which take turns
	blockTime time.Duration
	height    uint64
	audited   uint64
	overheard [][]byte

	transcript []string
	happened   map[string]bool
}

// A handset is a real device, with what the model knows of it.
type handset struct {
	*phone
	real *device.Device
	disk *disk
	away bool
}

// A disk loses power at a chosen write.
type disk struct {
	*device.Memory
	stamp  int64
	writes int  // how many more it takes; below 0 for any number
	late   bool // the write at which it fails is kept
	failed bool

	shownFrom sight
	shown     screen
}

// A sight is all that a device is given when it is opened on a disk, and so all that its screen can depend on.
type sight struct {
	records string
	table   uint64 // its generation
	stamp   int64
	clock   time.Duration
	roster  *protocol.Roster
}

func (d *disk) Stamp() int64                { return d.stamp }
func (d *disk) Append(record []byte) error  { return d.write(d.Memory.Append, record) }
func (d *disk) Replace(record []byte) error { return d.write(d.Memory.Replace, record) }

var errPower = errors.New("the power has failed")

func (d *disk) Lock() ([][]byte, bool, error) {
	if d.failed {
		return nil, false, errPower
	}
	return d.Memory.Lock()
}

func (d *disk) write(write func([]byte) error, record []byte) error {
	if d.writes--; d.writes != -1 {
		return write(record)
	}
	if d.failed = true; d.late {
		return errors.Join(write(record), errPower)
	}
	return errPower
}

func (d *disk) clone() *disk { return &disk{Memory: d.Clone(), stamp: d.stamp, writes: -1} }

func (w *world) found(nodes int) {
	w.accounts, w.spends = []*account{{}}, map[spend]*entry{}
	w.committee = ledgertest.Found(ledgertest.Options{Nodes: nodes, Now: func() time.Time { return date(w.blockTime) }})
	w.roster = w.committee.Founding.Remembering()
	w.say("the committee has %d nodes, and as many lie as it allows", nodes)
	for _, devices := range []int{2, 2, 1} {
		w.open(1000, devices).founder = true
	}
	for _, h := range w.handsets {
		w.visit(h, trip{want: 300})
	}
}

// survive is deferred. It makes a panic a broken promise, so that its story is told.
func (w *world) survive(then func()) {
	if p := recover(); p != nil {
		w.demand(false, "no_crash", "%v\n%s", p, debug.Stack())
		then()
	}
}

func date(since time.Duration) time.Time { return fixture.Founded.Std().Add(since) }

func (w *world) now() time.Duration { return time.Duration(w.clock.Load()) }

// pass lets time go by. As in consensus, a block is dated by when the one before it was made.
func (w *world) pass(d time.Duration) {
	if height := w.committee.Height(); height != w.height {
		w.height, w.blockTime = height, w.now()
	}
	w.clock.Add(int64(d))
}

func (w *world) say(format string, args ...any) {
	if w.broken == "" {
		w.transcript = append(w.transcript, fmt.Sprintf("day %5.2f  ", w.now().Hours()/24)+fmt.Sprintf(format, args...))
	}
}

func (w *world) note(what string, happened bool) { w.happened[what] = w.happened[what] || happened }

func (w *world) order(action protocol.Action) protocol.Result {
	defer w.pass(time.Second)
	return w.committee.Order(action)
}

func (w *world) open(limit int64, devices int) *account {
	a := &account{number: len(w.accounts), limit: limit}
	w.order(protocol.Action{Kind: protocol.OpenAccounts, Openings: []protocol.Opening{
		{Name: "Member", Limit: protocol.Amount(limit), Recovery: fixture.Public(fmt.Sprint("recovery ", a.number))},
	}})
	w.accounts = append(w.accounts, a)
	w.say("account %d is opened, with a limit of %d", a.number, limit)
	for range devices {
		w.enrol(a)
	}
	return a
}

func (w *world) enrol(a *account) {
	key := fixture.Key(fmt.Sprint("phone ", len(w.handsets)))
	result := w.order(protocol.Action{Kind: protocol.AddDevice, Account: protocol.AccountID(a.number), Key: protocol.PublicKeyOf(key)})
	w.adopt(w.newHandset(a, device.Identity{Key: key, Account: result.Account, Device: result.Device}))
}

func (w *world) newHandset(a *account, id device.Identity) *handset {
	h := &handset{phone: &phone{enrolment: &enrolment{account: a, cap: noCap}, kept: map[spend]*entry{}}, disk: &disk{Memory: new(device.Memory), writes: -1}}
	h.real = fixture.Must(device.Create(h.disk, w.config(h), id))
	return h
}

// adopt tells the model of a handset that has been enrolled.
func (w *world) adopt(h *handset) {
	h.number = int(h.real.Identity().Device)
	h.name, h.account.devices, w.handsets = fmt.Sprint("device ", h.number), append(h.account.devices, h.enrolment), append(w.handsets, h)
	w.say("%s is added to account %d", h, h.account.number)
}

func (w *world) config(h *handset) device.Config {
	return device.Config{Roster: w.roster, Recent: 1000, Now: func() time.Time { return date(w.now() + h.offset) }, Light: true}
}

func (w *world) restart(h *handset) {
	h.disk = h.disk.clone()
	h.real = fixture.Must(device.Open(h.disk, w.config(h)))
}

// screen shows what a handset would after a crash. It opens a copy, because a
// device learns from each reading of its clock, and nobody looks at a phone in a drawer.
func (w *world) screen(h *handset) screen {
	from := sight{records: string(h.disk.Bytes()), stamp: h.disk.stamp, clock: w.now() + h.offset, roster: w.roster}
	_ = h.disk.Store().View(func(r ordered.Reader) error { from.table = r.Generation(); return nil })
	if from != h.disk.shownFrom {
		h.disk.shownFrom, h.disk.shown = from, w.screenOfCopy(h)
	}
	return h.disk.shown
}

func (w *world) screenOfCopy(h *handset) screen {
	d := fixture.Must(device.Open(h.disk.clone(), w.config(h)))
	status := fixture.Must(d.Status())
	s := screen{int64(status.Remaining), int(status.Saved), int(status.Confirmed), map[spend]verdict{}, map[spend]verdict{}, release{}, status.Expired, status.MayHaveExpired, string(status.Stopped), 0, nil, false}
	_, err := d.Invoice(0)
	s.isCopy = protocol.CodeOf(err) == device.RestoredCopy
	for _, n := range fixture.Must(d.Notices()) {
		if n.Kind == device.GaveBack {
			s.gaveBack = int64(n.Amount)
		} else {
			s.badNews = append(s.badNews, news{int(n.Spend.Device), int(n.Spend.Seq)})
		}
	}
	if offer, err := d.Report(); err == nil {
		r := fixture.Must(protocol.DecodeCommand(w.roster.Ledger, offer.Command)).Sync.Request.Release
		s.release = release{int64(r.Through), int64(r.Keep)}
	}
	for _, p := range fixture.Must(d.Payments()) {
		s.payments[spendOf(protocol.SpendID{Device: status.Device, Seq: p.Seq}, p.Entry)] = verdict(p.Progress.String())
	}
	for _, r := range fixture.Must(d.Receipts()) {
		s.received[spendOf(r.SpendID, r.Entry)] = verdict(r.Progress.String())
	}
	return s
}

func spendOf(id protocol.SpendID, e protocol.Entry) spend {
	return spend{device: int(id.Device), seq: int(id.Seq), to: int(e.To), amount: int64(e.Amount), date: e.Time, ref: e.Ref}
}

// check compares the ledger and every screen with the model.
func (w *world) check() {
	if height := w.committee.Height(); height != w.audited {
		var views []accountSeen
		for _, a := range w.accounts {
			views = append(views, w.readAccount(protocol.AccountID(a.number)))
			w.note("an advance", a.advanced > 0)
		}
		w.audit(views, w.now())
		w.audited = height
	}
	for _, h := range w.handsets {
		if !h.away && w.broken == "" {
			w.look(h.phone, w.screen(h), w.now())
			w.note("an expired grant", h.floor > 0 && h.mustRefuse(w.now()))
			w.note("a barred device", h.seen.barred)
			w.note("a copy that has stopped", h.isCopy)
		}
	}
}

func (w *world) readAccount(id protocol.AccountID) accountSeen {
	view := w.committee.Account(id)
	seen := accountSeen{balance: int64(view.Balance), advanced: int64(view.Advanced), free: int64(view.Free)}
	for _, d := range view.Devices {
		seen.devices = append(seen.devices, deviceSeen{int(d.Tip), int64(d.Escrow), int64(d.GivenBack), d.Held, d.Lost, d.Barred != protocol.OK, d.Main, int64(d.Want)})
	}
	q := protocol.Query{Kind: protocol.QueryStatement, Height: view.Height, Account: id, Key: w.roster.Charter.Stewards[0].Key}
	for {
		page := fixture.Must(w.committee.View(&q)).Statement
		for _, l := range page.Entries {
			s := spendOf(protocol.SpendID{Device: l.Device, Seq: l.Seq}, protocol.Entry{To: l.To, Amount: l.Amount, Time: l.Time, Ref: l.Ref})
			seen.statement = append(seen.statement, line{spend: s, kind: string(l.Kind), from: int(l.From), height: l.Height})
		}
		if q.Cursor = page.Next; len(page.Next) == 0 {
			return seen
		}
	}
}

// atHand returns the handsets that someone has, of an account or of any if it is below 0.
func (w *world) atHand(account int) []*handset {
	return slices.DeleteFunc(slices.Clone(w.handsets), func(h *handset) bool {
		return h.away || account >= 0 && h.account.number != account
	})
}
