package member_test

import (
	"encoding/json"
	"errors"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/device/folder"
	"ferrowmere.coop/tallyline/device/ordered"
	"ferrowmere.coop/tallyline/device/sales"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/internal/testkit/knownbug"
	"ferrowmere.coop/tallyline/member"
	"ferrowmere.coop/tallyline/protocol"
)

// A frozenTill is a copy of a folder that a release wrote, with what that release said of it.
type frozenTill struct {
	*testing.T `json:"-"`
	dir        string

	Charter *protocol.Charter
	Now     time.Time
	Texts   map[string]string
	Lines   []protocol.SpendID
	Lists   json.RawMessage
	Loss    string
}

func copyFrozenTill(t *testing.T) *frozenTill { return copyFrozen(t, "../testdata/frozen/till") }

func copyFrozen(t *testing.T, frozen string) *frozenTill {
	f := &frozenTill{T: t, dir: t.TempDir()}
	require.NoError(t, json.Unmarshal(fixture.Must(os.ReadFile(frozen+"/said.json")), f))
	require.NoError(t, os.CopyFS(f.dir, os.DirFS(frozen+"/folder")))
	return f
}

var errFull = errors.New("the disk is full")

// A tiring folder takes some writes, and then no more. It hides the stamp, by which the device would know that it is a copy.
type tiring struct {
	device.Home
	device.Upgradable
	writes int
}

func (h *tiring) write(do func() error) error {
	if h.writes--; h.writes < 0 {
		return errFull
	}
	return do()
}

func (h *tiring) Replace(record []byte) error {
	err := h.write(func() error { return h.Home.Replace(record) })
	if err != nil { // as the contract asks, the next Lock must report a change
		h.Home = reloading{h.Home, fixture.Must(h.OldList("../."))}
	}
	return err
}

type reloading struct {
	device.Home
	records [][]byte
}

func (r reloading) Lock() ([][]byte, bool, error) {
	_, _, err := r.Home.Lock()
	return r.records, true, err
}

func (h *tiring) DropOldLists() {
	_ = h.write(func() error { h.Upgradable.DropOldLists(); return nil })
}

func (h *tiring) Store() ordered.Store { return tiringStore{h.Home.Store().(ordered.Successor), h} }

type tiringStore struct {
	ordered.Successor
	of *tiring
}

func (s tiringStore) SetOldTableAside() error { return s.of.write(s.Successor.SetOldTableAside) }
func (s tiringStore) DropOldTable() error     { return s.of.write(s.Successor.DropOldTable) }

func (s tiringStore) Erase(keep bool) error {
	return s.of.write(func() error { return s.Successor.Erase(keep) })
}

func (s tiringStore) Update(f func(ordered.Writer) error) error {
	return s.of.write(func() error { return s.Successor.Update(f) })
}

func (f *frozenTill) open(writes int) (member.Account, *tiring) {
	storage := folder.Open(f.dir)
	home := &tiring{storage, storage, writes}
	return f.openIn(home), home
}

func (f *frozenTill) openIn(home device.Home) member.Account {
	config := device.Config{Roster: fixture.Must(protocol.NewRoster(f.Charter)), Now: func() time.Time { return f.Now }}
	return member.Account{Device: fixture.Must(device.Open(home, config))}
}

func (f *frozenTill) show(a member.Account, name string) (member.Verdict, error) {
	return a.Receive(fixture.Must(a.Device.ReadReceipt(strings.NewReader(f.Texts[name]))), sales.Counter{})
}

func (f *frozenTill) expectWhole() {
	a, _ := f.open(math.MaxInt)
	d := a.Device
	require.JSONEq(f, string(f.Lists), string(fixture.Must(json.Marshal(map[string]any{
		"receipts": fixture.Must(d.Receipts()), "bills": fixture.Must(device.FromTable(d, (*sales.Table).OpenBills)), "payments": fixture.Must(d.Payments()),
		"notices": fixture.Must(d.Notices()), "rivals": len(fixture.Must(d.Rivals())), "account": fixture.Must(d.LastHeard()).Account,
	}))))
	var lines []protocol.SpendID
	for _, p := range fixture.Must(a.Sales(f.Context(), nil, member.Search{Limit: 1000})).Payments {
		if p.Listed {
			require.Equal(f, "Member", p.Name)
			lines = append(lines, p.Spend)
		}
	}
	require.ElementsMatch(f, f.Lines, lines)

	for name, want := range map[string]protocol.Code{"forgotten": device.AlreadyReceived, "paid": device.AlreadyReceived, "refused": protocol.Forked} {
		_, err := f.show(a, name)
		fixture.WantCode(f, err, want)
	}
	require.Equal(f, member.NotNew, fixture.Must(f.show(a, "counted")).Outcome)
	require.True(f, fixture.Must(f.show(a, "untold")).Again)
	refund, found, err := d.PaidAs(device.Name{Text: "a refund"})
	require.True(f, found && err == nil && refund.Receipt != "")

	require.NoError(f, d.Learn(d.Roster().FollowText([]byte(f.Loss))))
	questions := fixture.Must(d.Unsettled())
	require.Len(f, questions, len(fixture.Must(d.Receipts())), "after a loss")
	for _, q := range questions {
		command := fixture.Must(protocol.DecodeCommand(d.Roster().Ledger, fixture.Must(d.HandIn(q))))
		require.Equal(f, q.Entry, command.HandIn.Entry)
	}
	require.NoDirExists(f, filepath.Join(f.dir, "shelf"))
	require.NoDirExists(f, filepath.Join(f.dir, "history"))
}

func TestTheFrozenTillIsUpgradedWholeWhereverThatIsCutOff(t *testing.T) {
	for writes := 0; ; writes++ {
		f := copyFrozenTill(t)
		a, home := f.open(writes)
		if _, err := a.Device.Receipts(); err != nil {
			require.ErrorIs(t, err, errFull)
		}
		if f.expectWhole(); home.writes >= 0 {
			require.Greater(t, writes, 4)
			return
		}
	}
}

func TestALogFromBeforeTheUpgradeErasesNoTable(t *testing.T) {
	if knownbug.Shown(t, 2248, "has no bill") {
		return
	}
	f := copyFrozenTill(t)
	a, _ := f.open(math.MaxInt)
	fixture.Must(a.Issue("hay", 1_00, ""))
	require.NoError(t, os.WriteFile(filepath.Join(f.dir, "log"), fixture.Must(os.ReadFile("../testdata/frozen/till/folder/log")), 0o600))
	a, _ = f.open(math.MaxInt)
	if _, err := a.Issued("hay"); err != nil {
		t.Fatal(err)
	}
}

func TestTheFrozenTillPaysThoughItHasNoRoomToBeUpgraded(t *testing.T) {
	f := copyFrozenTill(t)
	a, _ := f.open(0)
	before := fixture.Must(a.Device.Status())
	require.NotZero(t, before.Waiting)
	draft := member.Draft{Bill: device.Bill{To: 2, Amount: 1, Ref: "rent", Single: true}}
	fixture.Must(a.Pay(t.Context(), nil, device.Name{Text: "rent"}, draft))
	_, err := f.show(a, "counted")
	require.ErrorContains(t, err, "nothing is lost")

	a, _ = f.open(math.MaxInt)
	after := fixture.Must(a.Device.Status())
	require.Equal(t, []any{before.Saved + 1, before.Waiting}, []any{after.Saved, after.Waiting})
	require.NotZero(t, fixture.Must(a.Pay(t.Context(), nil, device.Name{Text: "rent"}, draft)).Repeated)
}

func TestTheFrozenTillDoubtsThePastAndPaysAfterALossThoughItHasNoRoom(t *testing.T) {
	f := copyFrozenTill(t)
	a, _ := f.open(0)
	require.NotZero(t, fixture.Must(a.Device.Height(a.Device.Roster())))
	require.NoError(t, a.Device.Learn(a.Device.Roster().FollowText([]byte(f.Loss))))
	fixture.Must(a.Device.Pay(device.Bill{To: 2, Amount: 1}))
	for _, writes := range []int{0, math.MaxInt, math.MaxInt} { // the second upgrades it
		a, _ = f.open(writes)
		fixture.Must(a.Device.Status())
		require.Zero(t, fixture.Must(a.Device.Height(a.Device.Roster())))
	}
}

func TestTheFrozenTillIsUpgradedThoughOneOfItsListsIsDamaged(t *testing.T) {
	for list, check := range map[string]func(*frozenTill, *device.Device) bool{
		"history/statement-2": func(_ *frozenTill, d *device.Device) bool { return fixture.Must(d.Statement()).Lacks() },
		"history/statement":   func(_ *frozenTill, d *device.Device) bool { return fixture.Must(d.Statement()).Top == 0 },
		"shelf/bills": func(_ *frozenTill, d *device.Device) bool {
			return slices.Contains(fixture.Must(d.Notices()), device.Notice{Kind: device.ListUnreadable})
		},
		"shelf/hand-ins-1": func(f *frozenTill, d *device.Device) bool {
			require.NoError(f, d.Learn(d.Roster().FollowText([]byte(f.Loss))))
			return strings.Contains(fixture.Must(d.Receipts())[0].Doubt().Error(), "it needs its payer's device to sync, since this one no longer has it")
		},
	} {
		f := copyFrozenTill(t)
		require.NoError(t, os.Truncate(filepath.Join(f.dir, list, "log"), 4100))
		a, _ := f.open(math.MaxInt)
		require.NotEmpty(t, fixture.Must(a.Device.Receipts()), list)
		require.True(t, check(f, a.Device), list)
	}
}

func TestTheFrozenTillKnowsWhatItHasCountedThoughItsHistoryWasDeleted(t *testing.T) {
	f := copyFrozenTill(t)
	require.NoError(t, os.RemoveAll(filepath.Join(f.dir, "history")))
	a, _ := f.open(math.MaxInt)
	require.Equal(t, member.NotNew, fixture.Must(f.show(a, "counted")).Outcome)
}

// A cramped folder's disk is full once its table has any rows.
type cramped struct {
	device.Home
	device.Upgradable
	roomy  bool
	copies int // of its history, that were begun
}

type crampedStore struct{ ordered.Successor }

func (f *frozenTill) openCramped() (member.Account, *cramped) {
	storage := folder.Open(f.dir)
	home := &cramped{Home: storage, Upgradable: storage}
	return f.openIn(home), home
}

func (h *cramped) OldList(name string) ([][]byte, error) {
	if name == "dates" {
		h.copies++
	}
	return h.Upgradable.OldList(name)
}

func (h *cramped) Store() ordered.Store {
	if h.roomy {
		return h.Home.Store()
	}
	return crampedStore{h.Home.Store().(ordered.Successor)}
}

func (s crampedStore) Update(f func(ordered.Writer) error) error {
	return errors.Join(s.Successor.Update(f), s.View(func(r ordered.Reader) error {
		for range r.Ascend(nil, nil) {
			return errFull
		}
		return nil
	}))
}

func TestAnUpgradeThatFillsTheDiskGivesTheRoomBack(t *testing.T) {
	f := copyFrozenTill(t)
	a, _ := f.openCramped()
	_, err := a.Device.Receipts()
	require.ErrorIs(t, err, errFull)
	require.NoFileExists(t, filepath.Join(f.dir, folder.TableName))
	f.expectWhole()
}

func TestAnUpgradeBeginsAgainThoughItsUnfinishedTableIsDamaged(t *testing.T) {
	f := copyFrozenTill(t)
	require.NoError(t, os.WriteFile(filepath.Join(f.dir, folder.TableName), make([]byte, 1<<16), 0o600))
	a, home := f.openCramped()
	home.roomy = true
	fixture.Must(a.Device.Receipts())
	f.expectWhole()
}

func TestATillWithNoRoomDoesNotCopyItsHistoryForEachPayment(t *testing.T) {
	for name, retry := range map[string]func(*frozenTill, member.Account){
		"for a receipt":  func(f *frozenTill, a member.Account) { fixture.Must(f.show(a, "untold")) },
		"after a minute": func(f *frozenTill, a member.Account) { f.Now = f.Now.Add(time.Minute) },
	} {
		f := copyFrozenTill(t)
		a, home := f.openCramped()
		before := fixture.Must(a.Device.Status())
		for _, ref := range []string{"rent", "hay", "oats"} {
			draft := member.Draft{Bill: device.Bill{To: 2, Amount: 1, Ref: ref, Single: true}, Note: ref}
			fixture.Must(a.Pay(t.Context(), nil, device.Name{Text: ref}, draft))
			_, err := a.Pay(t.Context(), nil, device.Name{Text: ref + " again"}, draft)
			fixture.WantCode(t, err, device.AlreadyPaid)
		}
		require.Equal(t, 2, home.copies, "one to the disk, and one to memory")

		home.roomy = true
		retry(f, a)
		after := fixture.Must(a.Device.Status())
		require.Equal(t, []any{before.Saved + 3, before.Waiting}, []any{after.Saved, after.Waiting})
		require.NoDirExists(t, filepath.Join(f.dir, "history"), name)
	}
}

func TestAnUpgradeThatIsCutOffAgainAndAgainStillFinishes(t *testing.T) {
	if knownbug.Shown(t, 2035, "begins again") {
		return
	}
	f := copyFrozenTill(t)
	for range 10 {
		a, _ := f.open(2)
		if _, err := a.Device.Receipts(); err == nil {
			return
		}
	}
	t.Error("the upgrade begins again each time")
}
