package member_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/device/ordered"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/member"
	"ferrowmere.coop/tallyline/protocol"
)

// A dying home takes only so many more writes, as if its program were then killed.
type dying struct {
	*device.Memory
	writes int
}

var errKilled = errors.New("killed")

func (h *dying) write(save func() error) error {
	if h.writes--; h.writes < 0 {
		return errKilled
	}
	return save()
}

func (h *dying) Append(r []byte) error  { return h.write(func() error { return h.Memory.Append(r) }) }
func (h *dying) Replace(r []byte) error { return h.write(func() error { return h.Memory.Replace(r) }) }
func (h *dying) Store() ordered.Store   { return dyingStore{h.Memory.Store(), h} }

func (h *dying) Lock() ([][]byte, bool, error) {
	if h.writes < 0 {
		return nil, false, errKilled
	}
	return h.Memory.Lock()
}

type dyingStore struct {
	ordered.Store
	home *dying
}

func (s dyingStore) Update(f func(ordered.Writer) error) error {
	return s.home.write(func() error {
		return s.Store.Update(func(w ordered.Writer) error {
			err := f(w)
			return s.home.write(func() error { return err })
		})
	})
}

// killAtEachWrite sets up a world again and again, kills a job on its device one write later each time, and then checks the restarted device.
func killAtEachWrite(t *testing.T, setUp func(*world) *phone, job func(*world, member.Account), check func(*world, *phone)) {
	for writes := 0; ; writes++ {
		w := newWorld(t)
		p := setUp(w)
		home := &dying{Memory: p.restart(), writes: 1000}
		d := fixture.Must(device.Open(home, w.config(p)))
		home.writes = writes
		job(w, member.Account{Device: d})
		p.Device = fixture.Must(device.Open(p.restart(), w.config(p)))
		if check(w, p); home.writes >= 0 {
			require.Positive(t, writes)
			return
		}
	}
}

func (w *world) payroll() (*phone, []device.Bill) {
	w.play(step{"open", "mill", "100.00", "office"})
	w.play(step{"open", "ana", "0.00", "phone"})
	w.play(step{"open", "ben", "0.00"})
	return w.phones["office"], []device.Bill{{To: w.accounts["ana"], Amount: 30_00, Ref: "week 3"}, {To: w.accounts["ben"], Amount: 20_00}}
}

func (w *world) balances(accounts ...string) (list []string) {
	for _, account := range accounts {
		list = append(list, w.play(step{"balance", account}))
	}
	return list
}

func TestABatchThatIsKilledAnywhereAndRunAgainPaysEachOnce(t *testing.T) {
	var wages []device.Bill
	killAtEachWrite(t, func(w *world) (office *phone) {
		office, wages = w.payroll()
		fixture.Must(w.client().Sync(t.Context(), office.Device, 1_00)) // so that it must fetch
		return office
	}, func(w *world, a member.Account) {
		_, _ = a.PayBatch(t.Context(), w.client(), "w03", wages)
	}, func(w *world, office *phone) {
		fixture.Must(office.PayBatch(t.Context(), w.client(), "w03", wages))
		w.play(step{"office", "syncs"})
		require.Equal(t, []string{"30.00", "20.00"}, w.balances("ana", "ben"))
	})
}

func TestABatchThatIsRefusedPaysNobodyAndLeavesItsNameFree(t *testing.T) {
	w := newWorld(t)
	office, wages := w.payroll()
	for code, last := range map[protocol.Code][]device.Bill{
		protocol.OverGrant: {{To: wages[0].To, Amount: 50_01}},
		protocol.BadAmount: {{To: wages[0].To, Amount: protocol.MaxAmount}},
		protocol.Malformed: {{To: wages[0].To, Amount: 1, Ref: "a\x1b[2Jb"}},
		protocol.TooLarge:  slices.Repeat(wages[:1], device.MaxBatch),
	} {
		_, err := office.PayBatch(t.Context(), nil, "w03", slices.Concat(wages, last))
		require.Equal(t, code, protocol.CodeOf(err))
		require.Empty(t, fixture.Must(office.Device.Payments()))
	}
	require.Zero(t, fixture.Must(office.PayBatch(t.Context(), nil, "w03", wages)).Repeated)
}

func TestABatchKeepsItsNameForGood(t *testing.T) {
	w := newWorld(t)
	office, wages := w.payroll()
	first := fixture.Must(office.PayBatch(t.Context(), nil, "w03", wages))
	for i := range 120 {
		w.play(step{"office", "pays", "ben", "0.01", "named", fmt.Sprint(i)})
	}
	w.play(step{"office", "syncs"})
	again := fixture.Must(office.PayBatch(t.Context(), nil, "w03", wages))
	require.NotZero(t, again.Repeated)
	require.Equal(t, first.Payments[1].Seq, again.Payments[1].Seq)

	used := func(name string, bills []device.Bill) {
		_, err := office.PayBatch(t.Context(), nil, name, bills)
		require.Equal(t, device.NameUsed, protocol.CodeOf(err))
	}
	used("w03", wages[:1])
	used("7", []device.Bill{{To: w.accounts["ben"], Amount: 1}})
	require.Equal(t, "name_used", w.play(step{"office", "pays", "ben", "50.00", "named", "w03"}))
	w.play(step{"office", "wiped"})
	used("w03", wages)
	w.play(step{"office", "syncs"})
	require.Equal(t, []string{"30.00", "21.20"}, w.balances("ana", "ben"))
}

func TestABatchThatIsHandedOverSaysWhichRowCameBack(t *testing.T) {
	w := newWorld(t)
	office, _ := w.payroll()
	b := fixture.Must(office.PayBatch(t.Context(), w.client(), "wages", []device.Bill{{To: w.accounts["ben"], Amount: 1}, {To: 99, Amount: 1}}))
	office.HandOverBatch(t.Context(), w.client(), &b)
	require.Equal(t, []protocol.Code{protocol.OK, device.Bounced}, []protocol.Code{b.Payments[0].Why, b.Payments[1].Why})
}
