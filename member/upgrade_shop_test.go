package member_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/device/folder"
	"ferrowmere.coop/tallyline/device/sales"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/member"
	"ferrowmere.coop/tallyline/protocol"
)

// copyFrozenShop copies a folder of the second release, which has been through a loss of its table and an accepted loss.
func copyFrozenShop(t *testing.T) *frozenTill { return copyFrozen(t, "../testdata/frozen/shop") }

// expectShop compares the shop with what that release said of it.
func (f *frozenTill) expectShop() {
	a, _ := f.open(math.MaxInt)
	bills := map[string]any{}
	for _, id := range strings.Fields("ancient part-back paid-again refunded discount cancelled open accepted") {
		bills[id] = fixture.Must(a.Issued(id)).Issued
	}
	want := strings.Replace(string(f.Lists), `"id":"rent"`, `"id":"rent-2"`, 1) // it also has "Rent"
	orders := fixture.Must(a.Standing())
	require.Len(f, orders, 3)
	orders[0], orders[1] = orders[1], orders[0] // capitals came first
	require.JSONEq(f, want, string(fixture.Must(json.Marshal(map[string]any{
		"bills": bills, "standing": orders, "events": fixture.Must(a.Events(sales.Place{}, 99)), "outbox": fixture.Must(a.Outbox(sales.Place{}, 99)),
		"receipts": fixture.Must(a.Device.Receipts()), "hand-in": fixture.Must(a.Device.HandIn(fixture.Must(a.Device.Unsettled())[0])), "notices": fixture.Must(a.Device.Notices()),
	}))))
	_, err := f.show(a, "receipt")
	fixture.WantCode(f, err, device.AlreadyReceived)
}

func TestTheFrozenShopIsUpgradedWholeWhereverThatIsCutOff(t *testing.T) {
	for writes := 0; ; writes++ {
		f := copyFrozenShop(t)
		a, home := f.open(writes)
		if _, err := a.Device.Receipts(); err != nil {
			require.ErrorIs(t, err, errFull)
		}
		if f.expectShop(); home.writes >= 0 {
			return
		}
	}
}

func TestTheFrozenShopPaysNoNameAgain(t *testing.T) {
	a, _ := copyFrozenShop(t).open(math.MaxInt)
	before, ben := fixture.Must(a.Device.Status()).Saved, fixture.Must(a.Standing())[0].To
	for n := range 12 {
		paid := fixture.Must(a.Pay(t.Context(), nil, device.Name{Text: fmt.Sprint("Wage-", n)}, member.Draft{Bill: device.Bill{To: ben, Amount: 1_00}}))
		require.NotZero(t, paid.Repeated, n)
	}
	require.Equal(t, before, fixture.Must(a.Device.Status()).Saved)
	require.NoError(t, a.Device.Edit(func(table *sales.Table) {
		wages, _ := table.List(sales.Query{PaidTo: &ben, Limit: 99})
		require.Len(t, wages, 12)
		require.True(t, table.Roster.OnPath(protocol.Stamp{Epoch: table.LastHeard().Epoch}), "it has read its account since the loss")
	}))
}

func TestTheFrozenShopsCursorsStillWork(t *testing.T) {
	a, _ := copyFrozenShop(t).open(math.MaxInt)
	fixture.Must(a.Cancel("open"))
	events := fixture.Must(a.Events(sales.Place{}, 99))
	for i, e := range events[:len(events)-1] {
		for _, cursor := range []string{strings.TrimPrefix(e.ID, "evt_"), e.Place.String()} {
			require.Equal(t, events[i+1:], fixture.Must(a.Events(fixture.Must(sales.ParsePlace(cursor)), 99)), cursor)
		}
	}
}

func TestTheFrozenShopPaysAndKeepsItsOrdersThoughItHasNoRoomToBeUpgraded(t *testing.T) {
	f := copyFrozenShop(t)
	a, _ := f.openCramped()
	_, err := a.Device.Receipts()
	require.ErrorIs(t, err, errFull)
	require.NoFileExists(t, filepath.Join(f.dir, folder.TwinName))
	require.Len(t, fixture.Must(a.Standing()), 3)
	fixture.Must(a.Device.Pay(device.Bill{To: 2, Amount: 1, Ref: "hay", Single: true}))
	f.expectShop()
	require.Equal(t, []string{folder.TableName, folder.TwinName}, fixture.Must(fs.Glob(os.DirFS(f.dir), "sales*")))
}

// The start of a page has what that release's checksums did not cover: its count of rows, and the numbers of other pages.
func TestLong_DamageToTheFrozenShopsTableIsNeverSilent(t *testing.T) {
	table := fixture.Must(os.ReadFile(filepath.Join(copyFrozenShop(t).dir, folder.TableName)))
	noticed, withReceipt := 0, 0
	for at := range bytes.TrimRight(table, "\x00") {
		if (at%4096 >= 64 || at%2 != 0) && at%211 != 0 {
			continue
		}
		f, damaged := copyFrozenShop(t), bytes.Clone(table)
		damaged[at] ^= 1 << (at / 2 % 3)
		require.NoError(t, os.WriteFile(filepath.Join(f.dir, folder.TableName), damaged, 0o600))
		a, _ := f.open(math.MaxInt)
		if !slices.Contains(fixture.Must(a.Device.Notices()), device.Notice{Kind: device.ListUnreadable}) {
			f.expectShop()
			continue
		}
		noticed, withReceipt = noticed+1, withReceipt+len(fixture.Must(a.Device.Unsettled()))
		verdict, err := f.show(a, "receipt")
		require.True(t, err != nil || verdict.Outcome != member.Good, "byte %d", at)
		fixture.Must(a.Device.Pay(device.Bill{To: 2, Amount: 1}))
		require.Len(t, fixture.Must(fs.Glob(os.DirFS(f.dir), "*.damaged-*")), 1)
	}
	require.Greater(t, withReceipt, noticed*9/10, "only damage to its own row costs the receipt")
}

func TestTheSecondReleasesTableIsMissedThoughItHadOnlyBills(t *testing.T) {
	first, second := copyFrozen(t, "../testdata/frozen/billed"), copyFrozen(t, "../testdata/frozen/emptied")
	inFolder(first.dir).replace(0, nil)
	for _, f := range []*frozenTill{first, first, second, second} {
		a, _ := f.open(math.MaxInt)
		require.Equal(t, []device.Notice{{Kind: device.ListUnreadable}}, fixture.Must(a.Device.Notices()))
		fixture.Must(a.Device.Pay(device.Bill{To: 2, Amount: 1}))
		require.Equal(t, []string{folder.TableName, folder.TwinName}, fixture.Must(fs.Glob(os.DirFS(f.dir), "sales*")))
	}
}

func TestTheFrozenShopsEventsDoNotComeAgainUnderNewIDs(t *testing.T) {
	for _, putBack := range []bool{false, true} {
		f := copyFrozenShop(t)
		a, _ := f.open(math.MaxInt)
		told, dir := fixture.Must(a.Events(sales.Place{}, 99)), inFolder(f.dir)
		var earlier [2]map[uint64][]byte
		if putBack {
			earlier = [2]map[uint64][]byte{dir.pieces(0), dir.pieces(1)}
		}
		fixture.Must(a.Issue("hay", 1_00, ""))
		newest := fixture.Must(a.Sales(t.Context(), nil, member.Search{Limit: 99})).Payments
		newest = slices.DeleteFunc(newest, func(p *sales.Payment) bool { return !p.Listed })
		for copy, pieces := range earlier {
			dir.replace(copy, pieces)
		}
		later := fixture.Must(a.Events(told[len(told)-1].Place, 99))
		require.Greater(t, int64(later[0].Data.(*sales.Loss).Since), newest[0].Time, "the statement would bring that one again")
		require.Len(t, later, 1)
		require.Equal(t, putBack, fixture.Must(a.Device.LastHeard()).Account != nil)
	}
}

func TestWhateverIsPutBackFromBeforeTheUpgradeNoBillIsLost(t *testing.T) {
	for frozen, choices := range map[string][]string{"till": {"log", "*"}, "shop": {"log", "*", "sales.db", "log, with no twin"}} {
		for _, choice := range choices {
			f := copyFrozen(t, "../testdata/frozen/"+frozen)
			a, _ := f.open(math.MaxInt)
			fixture.Must(a.Issue("hay", 1_00, ""))
			receipts, backup := fixture.Must(a.Device.Receipts()), copyFrozen(t, "../testdata/frozen/"+frozen).dir
			pattern, _, noTwin := strings.Cut(choice, ",")
			for _, name := range fixture.Must(fs.Glob(os.DirFS(backup), pattern)) {
				require.NoError(t, os.Rename(filepath.Join(backup, name), filepath.Join(f.dir, name)))
			}
			if noTwin {
				inFolder(f.dir).replace(1, nil)
			}
			for range 2 {
				if a, _ = f.open(math.MaxInt); choice != "sales.db" {
					_, err := a.Device.Pay(device.Bill{To: 2, Amount: 1})
					fixture.WantCode(t, err, device.RestoredCopy)
				}
				fixture.Must(a.Issued("hay"))
				require.Equal(t, receipts, fixture.Must(a.Device.Receipts()), "%s: %s", frozen, choice)
				require.NotContains(t, fixture.Must(a.Device.Notices()), device.Notice{Kind: device.ListUnreadable}, "%s: %s", frozen, choice)
			}
		}
	}
}

func TestAnOldFolderThatIsPutBackAddsWhatTheTableHasLost(t *testing.T) {
	f, restored := copyFrozenShop(t), copyFrozenShop(t)
	a, _ := f.open(math.MaxInt)
	handIn := fixture.Must(a.Device.HandIn(fixture.Must(a.Device.Unsettled())[0]))
	for copy := range 2 {
		inFolder(f.dir).replace(copy, nil)
	}
	fixture.Must(a.Issue("hay", 1_00, ""))
	require.NoError(t, os.Rename(inFolder(f.dir).path(1), inFolder(restored.dir).path(1)))
	a, _ = restored.open(math.MaxInt)
	fixture.Must(a.Issued("hay"))
	require.Equal(t, sales.IsAccepted, fixture.Must(a.Issued("accepted")).State)
	require.Equal(t, handIn, fixture.Must(a.Device.HandIn(fixture.Must(a.Device.Unsettled())[0])))
}

func TestTheFrozenShopPaysNamesAndStandingOrdersThoughItHasNoRoomToBeUpgraded(t *testing.T) {
	a, _ := copyFrozenShop(t).openCramped()
	ben := fixture.Must(a.Standing())[0].To
	wage := member.Draft{Bill: device.Bill{To: ben, Amount: 1_00}}
	require.NotZero(t, fixture.Must(a.Pay(t.Context(), nil, device.Name{Text: "Wage-0"}, wage)).Repeated)
	require.Zero(t, fixture.Must(a.Pay(t.Context(), nil, device.Name{Text: "new"}, wage)).Repeated)
	require.NotNil(t, a.Repeats(wage.Bill))
	for _, order := range fixture.Must(a.Standing()) {
		fixture.Must(a.Device.EditStanding(order.ID, func(table *sales.Table, s *sales.Standing) error {
			*s = sales.Standing{Schedule: s.Schedule}
			s.First, s.Last, s.Amount, s.To = s.DateAt(table.Heard), "", 1, ben+1
			table.Vouch(s)
			return nil
		}))
	}
	require.Len(t, fixture.Must(a.PayStanding(t.Context(), nil)), 3)
}

func TestALogFromAnUpgradeThatWasPutOffStopsTheDeviceOnceThatHasFinished(t *testing.T) {
	for _, f := range []*frozenTill{copyFrozenTill(t), copyFrozenShop(t)} {
		a, _ := f.openCramped()
		fixture.Must(a.Device.Status())
		log := filepath.Join(f.dir, "log")
		putOff := fixture.Must(os.ReadFile(log))
		a, _ = f.open(math.MaxInt)
		fixture.Must(a.Device.Receipts())
		require.NoError(t, os.WriteFile(log, putOff, 0o600))
		a, _ = f.open(math.MaxInt)
		_, err := a.Device.Pay(device.Bill{To: 2, Amount: 1})
		fixture.WantCode(t, err, device.RestoredCopy)
	}
}

// A brimming folder has no room even for its log.
type brimming struct{ reloading }

func (brimming) Append([]byte) error { return errFull }

func TestTheFrozenShopOpensThoughItsLogCannotBeWritten(t *testing.T) {
	f := copyFrozenShop(t)
	storage := folder.Open(f.dir)
	a := f.openIn(brimming{reloading{storage, fixture.Must(storage.OldList("../."))}})
	status := fixture.Must(a.Device.Status())
	require.NotZero(t, status.Waiting)
	fixture.Must(a.Sale(fmt.Sprintf("%d:%d", status.Device, status.Saved)))
	require.Len(t, fixture.Must(a.Standing()), 3)
	_, err := a.Device.Pay(device.Bill{To: 2, Amount: 1})
	require.ErrorIs(t, err, errFull)
	require.Equal(t, []string{folder.TableName}, fixture.Must(fs.Glob(os.DirFS(f.dir), "sales*")), "its own release can still open it")
	f.expectShop()
}

func TestLong_OneSyncFetchesAllThatABillNeedsHoweverLongTheHistory(t *testing.T) {
	w := newWorld(t)
	w.backedUp = true
	w.plays("open shop 100.00 till", "open ana 200.00 phone", "till bills 9.00 named hay as q", "phone pays q", "phone pays shop 0.01 times 10500", "phone syncs", "wait 1h")
	require.Equal(t, "bill 9.00 of 9.00", w.plays("till syncs"))
	require.False(t, fixture.Must(w.phones["till"].Unpaid("", 1)).Behind)
}

func TestABillThatWasMadeGoodUnderTheSecondReleaseHasOneEventWhereverItsUpgradeIsCutOff(t *testing.T) {
	for writes := 0; ; writes++ {
		f := copyFrozen(t, "../testdata/frozen/madegood")
		a, home := f.open(writes)
		_, _ = a.Device.Receipts()
		for range 2 {
			a, _ = f.open(math.MaxInt)
			require.Equal(t, sales.IsConfirmed, fixture.Must(a.Issued("a")).State)
			events := fixture.Must(a.Events(sales.Place{}, 99))
			require.Len(t, events, 4)
			require.JSONEq(t, string(f.Lists), string(fixture.Must(json.Marshal(events[:3]))))
			require.Equal(t, "bill.confirmed", events[3].Type)
			require.Equal(t, events[3:], fixture.Must(a.Events(fixture.Must(sales.ParsePlace(strings.TrimPrefix(events[2].ID, "evt_"))), 99)))
		}
		if home.writes >= 0 {
			return
		}
	}
}
