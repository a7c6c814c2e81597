package market

import (
	"context"
	"crypto/ed25519"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/protocol"
)

const (
	// pageLines is how much of a statement a trader reads.
	pageLines = 20
	// keptPayments is how many of its confirmed payments its device shows.
	keptPayments = 20
)

// A fate is what becomes of a device at some moment of the trading.
type fate int

const (
	stays   fate = iota
	drowns       // it pays a few times more with no signal, and is never seen again
	wanders      // the same, but it is back at the close
	cheats       // it is copied, and both copies pay
)

// A trader is one device, and the person who carries it.
type trader struct {
	*Market
	member *member
	id     protocol.DeviceID
	key    ed25519.PrivateKey
	fate   fate
	dice   *rand.Rand
	luck   *rand.Rand // for its hardships
	client *client.Client

	reported   atomic.Bool   // its member has set out to report it lost
	turnedDown atomic.Bool   // a till has called it barred
	seen       atomic.Uint64 // the highest confirmation that it has accepted
	began      atomic.Uint64 // the market's newest height when its last sync began
	ahead      atomic.Int64  // how wrong its clock is; it is set with hand held
	silent     uint64        // the height of its last sync, once it has lost signal

	// hand is locked while a payer shows the device a receipt, and while the device crashes.
	hand    sync.Mutex
	storage *device.Memory
	device  *device.Device
	copied  atomic.Bool
}

func (m *member) newTrader(slot int) *trader {
	t := &trader{Market: m.Market, member: m, key: newKey(), dice: m.random(m.index, slot+1), storage: new(device.Memory)}
	t.luck = m.random(m.index, 128+slot)
	if slot > 0 && slot < devicesEach {
		t.fate = []fate{stays, stays, stays, drowns, drowns, wanders, wanders, cheats}[t.dice.IntN(8)]
	}
	t.client = m.Market.client(t.confirmed)
	return t
}

func (t *trader) config() device.Config {
	return device.Config{Roster: t.Roster, Recent: keptPayments, Now: func() time.Time { return time.Now().Add(time.Duration(t.ahead.Load())) }, Light: true}
}

func (t *trader) confirmed(command []byte, f *protocol.Confirmation) {
	raise(&t.seen, f.Outcome.Height)
	c, err := protocol.DecodeCommand(t.Roster.Ledger, command)
	if standing := f.Result.Standing; err == nil && c.Sync != nil && c.Sync.Request.Number > 0 && standing != nil {
		r := request{t, t.began.Load(), f.Outcome.Height, f.Result.Code, standing.Granted == c.Sync.Request.Number}
		t.note("requests", func() { t.requests = append(t.requests, r) })
	}
}

func (t *trader) trade(ctx context.Context, end time.Time) {
	turn := time.Now().Add(time.Duration(t.dice.Float64() * 0.7 * float64(time.Until(end))))
	for rest(ctx, t.dice, 600*time.Millisecond, turn) {
		t.act(ctx)
	}
	switch t.fate {
	case drowns, wanders:
		t.loseSignal(ctx)
		return
	case cheats:
		t.payTwice()
	}
	for rest(ctx, t.dice, 600*time.Millisecond, end) {
		t.act(ctx)
	}
}

func (t *trader) act(ctx context.Context) {
	switch t.luck.IntN(20) {
	case 0, 1:
		t.suffer(ctx)
	case 2:
		t.payEarly()
	}
	t.deal(ctx)
	t.notePayments()
}

func (t *trader) deal(ctx context.Context) {
	signal := 3 * time.Second
	if t.dice.IntN(8) == 0 {
		signal = time.Duration(t.dice.IntN(100)) * time.Millisecond
	}
	ctx, cancel := context.WithTimeout(ctx, signal)
	defer cancel()
	var err error
	switch n := t.dice.IntN(20); {
	case n < 5:
		t.buy(t.device)
	case n < 7:
		t.spendMany()
	case n < 8:
		t.refund()
	case n < 9:
		t.crash()
	case n < 13:
		err = t.sync(ctx)
	case n < 16:
		err = t.settle(ctx, n < 15)
	case n < 18:
		err = t.readBalance(ctx)
	case n < 19:
		err = t.readStatement(ctx)
	default:
		err = t.pry(ctx)
	}
	if ctx.Err() != nil && protocol.CodeOf(err) == protocol.Unavailable {
		t.count("cut_off")
	} else {
		t.insist(err)
	}
}

// insist reports a broken promise for any refusal that the device did not deserve.
func (t *trader) insist(err error) {
	code := protocol.CodeOf(err)
	if t.reported.Load() && code == protocol.NotAllowed ||
		t.fate == cheats && (code == protocol.Forked || code == protocol.OverGrant || code == device.RestoredCopy) {
		return
	}
	t.expect(NoFalseRefusal, protocol.OK, err, "device %d", t.id)
}

// loseSignal ends with a whole sync, so that no request of the device's is still on its way.
func (t *trader) loseSignal(ctx context.Context) {
	t.insist(t.sync(ctx))
	t.silent = t.seen.Load()
	for range 4 {
		if t.dice.IntN(3) == 0 {
			t.spendMany()
		}
		t.buy(t.device)
	}
}

func (t *trader) crash() {
	t.hand.Lock()
	defer t.hand.Unlock()
	storage := t.storage.Clone()
	reopened, err := device.Open(storage, t.config())
	if t.insist(err); err == nil {
		t.storage, t.device = storage, reopened
	}
}

func (t *trader) sync(ctx context.Context) (err error) {
	t.began.Store(t.newest.Load())
	switch t.dice.IntN(8) {
	case 0:
		_, err = t.client.Surrender(ctx, t.device)
	case 1, 2:
		_, err = t.client.Sync(ctx, t.device, protocol.Amount(t.dice.IntN(highestLimit)))
	default:
		_, err = t.client.Sync(ctx, t.device, 0)
	}
	return err
}

// read asks at a recent height, which must be no older than what the device has seen confirmed.
func (t *trader) read(ctx context.Context, q protocol.Query) (*protocol.View, uint64, error) {
	seen := t.seen.Load()
	recent, err := t.client.Recent(ctx)
	if err != nil {
		return nil, 0, err
	}
	if q.Height = recent.Height; q.Height < seen {
		t.Broke(TrueReads, "device %d read at height %d, after a confirmation at %d", t.id, q.Height, seen)
	}
	view, err := t.client.Reader(t.key).Read(ctx, q)
	return view, q.Height, err
}

func (t *trader) readBalance(ctx context.Context) error {
	view, _, err := t.read(ctx, protocol.Query{Kind: protocol.QueryAccount, Account: t.member.account})
	if err == nil {
		t.viewed(view.Account)
	}
	return err
}

func (t *trader) readStatement(ctx context.Context) error {
	view, height, err := t.read(ctx, protocol.Query{Kind: protocol.QueryStatement, Account: t.member.account, Newest: true, Limit: pageLines})
	if err == nil {
		t.note("statements_read", func() { t.pages = append(t.pages, page{t.member.account, height, view.Statement.Entries}) })
	}
	return err
}

// pry tries to read what is not the device's business.
func (t *trader) pry(ctx context.Context) error {
	kinds := []protocol.QueryKind{protocol.QueryAccount, protocol.QueryStatement, protocol.QueryAccounts, protocol.QueryJournal}
	q := protocol.Query{Kind: kinds[t.dice.IntN(len(kinds))], Account: t.stranger().member.account}
	_, _, err := t.read(ctx, q)
	if protocol.CodeOf(err) == protocol.Unavailable {
		return err
	}
	t.count("prying_refused")
	t.expect(KeysLimited, protocol.NotAllowed, err, "device %d read the %s of account %d", t.id, q.Kind, q.Account)
	return nil
}

// stranger picks a device of another account. Low numbers are the busy stalls.
func (t *trader) stranger() *trader {
	for {
		if other := t.tills[t.dice.IntN(1+t.dice.IntN(len(t.tills)))]; other.member != t.member {
			return other
		}
	}
}
