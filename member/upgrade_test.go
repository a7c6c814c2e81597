package member_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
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
	"ferrowmere.coop/tallyline/internal/platform/codec"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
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

func (s tiringStore) Erase() error { return s.of.write(s.Successor.Erase) }

func (s tiringStore) Restart(rows ordered.Store) error {
	return s.of.write(func() error { return s.Successor.Restart(rows) })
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
		"shelf/bills": func(f *frozenTill, _ *device.Device) bool {
			later, _ := f.open(math.MaxInt)
			return slices.Contains(fixture.Must(later.Device.Notices()), device.Notice{Kind: device.ListUnreadable})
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

// A busy till has further lists in place of some that are frozen.
type busy struct {
	device.Upgradable
	lists map[string][][]byte
	reads map[string]int
}

func (b busy) OldList(name string) ([][]byte, error) {
	if b.reads[name]++; b.lists[name] != nil {
		return b.lists[name], nil
	}
	return b.Upgradable.OldList(name)
}

// busier gives the frozen till some pages of sales from long ago, each with a note. It returns their lines, newest first.
func (f *frozenTill) busier(pages, pageLines int) (b busy, lines []protocol.Line) {
	b = busy{folder.Open(f.dir), map[string][][]byte{}, map[string]int{}}
	value := func(v any) [][]byte { return [][]byte{append([]byte{1}, fixture.Must(json.Marshal(v))...)} }
	var statement map[string]any
	require.NoError(f, json.Unmarshal(fixture.Must(b.OldList("statement"))[0][1:], &statement))
	a, _ := f.open(0)
	me, notes := a.Device.Identity(), codec.Writer([]byte{1})
	for page := 100; page < 100+pages; page++ {
		for range pageLines {
			n := len(lines)
			at := protocol.TimeOf(f.Now.AddDate(-1, 0, 0).Add(-time.Duration(n) * time.Minute))
			e := protocol.Entry{To: me.Account, Amount: 1_00, Time: at.Std().Unix(), Ref: sales.NewRef(me.Device, at, uint32(n)*0x9e3779b9, "tag")}
			lines = append(lines, e.Line(1000, protocol.SpendID{Device: 1000, Seq: uint64(pages*pageLines - n)}))
			lines[n].Height, lines[n].Confirmed = 1, at
			codec.Blob(notes, &e.Ref)
			codec.Blob(notes, new(fmt.Sprint("Cake ", n)))
		}
		statement["older"] = append(statement["older"].([]any), map[string]any{"number": page})
		b.lists[fmt.Sprint("statement-", page)] = value(lines[len(lines)-pageLines:])
	}
	b.lists["statement"], b.lists["notes"] = value(statement), [][]byte{notes.Buffer()}
	return b, lines
}

func (f *frozenTill) rows() map[string]string {
	rows := map[string]string{}
	require.NoError(f, folder.Open(f.dir).Store().View(func(r ordered.Reader) error {
		for key, value := range r.Ascend(nil, nil) {
			rows[string(key)] = string(value)
		}
		return nil
	}))
	return rows
}

func TestLong_AnUpgradeThatIsCutOffAfterEveryTransactionEndsAsAnyOther(t *testing.T) {
	whole, cut := copyFrozenTill(t), copyFrozenTill(t)
	lists, _ := whole.busier(6, 3000)
	fixture.Must(whole.openIn(&tiring{folder.Open(whole.dir), lists, math.MaxInt}).Device.Receipts())

	lists, _ = cut.busier(6, 3000)
	for range 4 {
		_, err := cut.openIn(&tiring{folder.Open(cut.dir), lists, 1}).Device.Receipts()
		require.ErrorIs(t, err, errFull)
	}
	const lastWrites = 5 // an empty step, the log, two deletions, and the reading of the receipts
	fixture.Must(cut.openIn(&tiring{folder.Open(cut.dir), lists, lastWrites}).Device.Receipts())
	require.True(t, maps.Equal(whole.rows(), cut.rows()))
	require.Equal(t, 2, lists.reads["statement-101"], "by the try that copied it and the one that failed to, and by no later one")
}

func TestAnUpgradeBeginsAgainIfWhatItHasCopiedIsDamagedOrItsLogIsPutBack(t *testing.T) {
	for _, putBack := range []bool{false, true} {
		f := copyFrozenTill(t)
		a, _ := f.open(1)
		_, err := a.Device.Receipts()
		require.ErrorIs(t, err, errFull)
		if dir := inFolder(f.dir); putBack {
			require.NoError(t, os.Rename(filepath.Join(copyFrozenTill(t).dir, "log"), filepath.Join(f.dir, "log")))
		} else {
			dir.replace(0, nil)
			require.NoError(t, os.Truncate(dir.path(1), int64(len(dir.pieces(1)[0])-1)))
		}
		f.expectWhole()
	}
}

func TestTheNotesOfTheFirstReleaseOutliveTheWindow(t *testing.T) {
	f := copyFrozenTill(t)
	lists, lines := f.busier(1, 20)
	config := device.Config{Roster: fixture.Must(protocol.NewRoster(f.Charter)), Now: func() time.Time { return f.Now }, Window: 1}
	d := fixture.Must(device.Open(&tiring{folder.Open(f.dir), lists, math.MaxInt}, config))
	require.NoError(t, d.Edit(func(table *sales.Table) {
		table.Heard = protocol.TimeOf(f.Now.AddDate(1, 0, 0))
		table.Tidy()
		found := table.Beyond(sales.Page{Lines: lines})
		require.Len(t, found, len(lines))
		for n, p := range found {
			require.Equal(t, fmt.Sprint("Cake ", n), p.Note)
		}
	}))
}

func TestALossThatIsHeardOfBeforeTheUpgradePutsTheOldReceiptsInDoubt(t *testing.T) {
	f := copyFrozenTill(t)
	a, _ := f.open(0)
	require.NoError(t, a.Device.Learn(a.Device.Roster().FollowText([]byte(f.Loss))))
	a, _ = f.open(math.MaxInt)
	require.Equal(t, len(fixture.Must(a.Device.Receipts())), len(fixture.Must(a.Device.Unsettled())))
}
