package member_test

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/device/sales"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/member"
	"ferrowmere.coop/tallyline/protocol"
)

// stand carries out the steps about standing orders.
func (w *world) stand(p *phone, s step) (said []string, err error) {
	switch s[1] {
	case "orders":
		add, first := p.Order, ""
		if slices.Contains(s, "anyway") {
			add = p.OrderAnyway
		}
		if later, err := time.ParseDuration(s.after("after")); err == nil {
			first = w.live.Now().Add(later).UTC().Format(time.DateOnly)
		}
		_, repeated, err := add(sales.Schedule{First: first, ID: s.after("named"), To: cmp.Or(w.accounts[s[2]], protocol.AccountID(len(w.accounts)+1)), Amount: s.amount(), Every: s.after("every"), Ref: s.after("for")}, time.UTC)
		return []string{map[bool]string{true: "repeated"}[repeated && err == nil]}, err
	case "stops":
		return nil, p.CancelStanding(s[2])
	case "resumes":
		return nil, p.ResumeStanding(s[2])
	}
	var paid []member.Instalment
	if s[len(s)-1] == "confirming" {
		paid = p.AfterSync(w.Context(), w.client(), &client.Exchanged{Refilled: true})
	} else {
		paid, err = p.PayStanding(w.Context(), w.client())
	}
	for _, one := range paid {
		said = append(said, one.ID)
	}
	for _, order := range fixture.Must(p.Standing()) {
		if order.Why != protocol.OK {
			said = append(said, fmt.Sprint(order.Due, " of ", order.ID, " ", order.Why))
		}
	}
	return said, err
}

func TestAStandingOrderKeepsItsDayOfTheMonth(t *testing.T) {
	for schedule, want := range map[sales.Schedule]string{
		{Every: "month", First: "2027-12-31"}:                         "2027-12-31 2028-01-31 2028-02-29 2028-03-31 2028-04-30",
		{Every: "quarter", First: "2027-11-30"}:                       "2027-11-30 2028-02-29 2028-05-30 2028-08-30 2028-11-30",
		{Every: "year", First: "2028-02-29"}:                          "2028-02-29 2029-02-28 2030-02-28 2031-02-28 2032-02-29",
		{Every: "fortnight", First: "2027-02-20", Last: "2027-03-20"}: "2027-02-20 2027-03-06 2027-03-20",
	} {
		require.Equal(t, want, strings.TrimSpace(fmt.Sprintln(schedule.Day(0), schedule.Day(1), schedule.Day(2), schedule.Day(3), schedule.Day(4))))
	}
}

func TestABadStandingOrderIsRefused(t *testing.T) {
	w := newWorld(t)
	office, _ := w.payroll()
	refuses := func(code protocol.Code, spoil func(*sales.Schedule)) {
		s := sales.Schedule{ID: "rent", To: w.accounts["ana"], Amount: 1_00, Every: "month"}
		spoil(&s)
		_, _, err := office.Order(s, time.UTC)
		require.Equal(t, code, protocol.CodeOf(err), "%+v", s)
	}
	yesterday := w.live.Now().UTC().AddDate(0, 0, -1).Format(time.DateOnly)
	refuses(member.BadSchedule, func(s *sales.Schedule) { s.Every = "monthly" })
	refuses(member.BadSchedule, func(s *sales.Schedule) { s.First = "2099-02-30" })
	refuses(member.BadSchedule, func(s *sales.Schedule) { s.Last = "1/2/2099" })
	refuses(member.BadSchedule, func(s *sales.Schedule) { s.First = yesterday })
	refuses(member.BadSchedule, func(s *sales.Schedule) { s.Last = yesterday })
	refuses(protocol.BadAmount, func(s *sales.Schedule) { s.Amount = 0 })
	refuses(protocol.TooLarge, func(s *sales.Schedule) { s.Ref = strings.Repeat("rent", 50) })
	refuses(protocol.Malformed, func(s *sales.Schedule) { s.ID = "" })
	require.Empty(t, fixture.Must(office.Standing()))
	for i := range member.MaxStanding {
		refuses(protocol.OK, func(s *sales.Schedule) { s.ID, s.Ref = fmt.Sprint(i), fmt.Sprint(i) })
	}
	refuses(protocol.TooLarge, func(*sales.Schedule) {})
}

func TestAStandingOrderThatIsKilledAnywherePaysEachDayOnce(t *testing.T) {
	killAtEachWrite(t, func(w *world) *phone {
		office, _ := w.payroll()
		w.play(strings.Fields("office orders ben 10.00 every day named rent"))
		w.play(step{"wait", "24h"})
		fixture.Must(w.client().Sync(t.Context(), office.Device, 15_00)) // so that it must fetch for the second
		return office
	}, func(w *world, a member.Account) {
		_, _ = a.PayStanding(t.Context(), w.client())
	}, func(w *world, office *phone) {
		w.play(step{"office", "honours"})
		w.play(step{"office", "syncs"})
		require.Equal(t, []string{"20.00"}, w.balances("ben"))
		require.Zero(t, fixture.Must(office.Standing())[0].Due)
	})
}

func TestAnOldTableBringsBackNoOrderAndPaysNoDayTwice(t *testing.T) {
	w := newWorld(t)
	office, _ := w.payroll()
	w.play(strings.Fields("office orders ben 10.00 every day named rent"))
	w.play(strings.Fields("office orders ben 1.00 every day named milk"))
	old := office.memory.Clone().Rows
	for _, line := range []string{"office honours", "office stops rent", "wait 24h", "office syncs"} {
		w.play(strings.Fields(line))
	}
	office.memory.Rows = old
	require.Equal(t, "milk", w.play(step{"office", "honours"}))
	require.Equal(t, "unknown_standing_order", w.play(step{"office", "resumes", "rent"}))
}

func TestADayThatVersionTwoPaidUnderAnOrdersNameIsNotPaidAgain(t *testing.T) {
	w := newWorld(t)
	office, _ := w.payroll()
	w.play(strings.Fields("office orders ben 10.00 every week named Rent"))
	order := fixture.Must(office.Standing())[0]
	fixture.Must(office.Device.PayBatch(fmt.Sprintf("\x00standing %q %s %s", order.ID, order.To, order.First), []device.Bill{{To: order.To, Amount: order.Amount}}))
	w.live.Pass(time.Hour)
	w.play(step{"office", "syncs"})
	require.Empty(t, w.play(strings.Fields("office honours confirming")))
	require.Zero(t, fixture.Must(office.Standing())[0].Due)
}

func TestANewDeviceLooksForAnOrdersFirstPaymentInTheHistoryThatItLacks(t *testing.T) {
	w := newWorld(t)
	w.plays("open shop 100.00 till spare", "open ana 100.00 phone", "open ben 0.00", "till orders ben 10.00 every month named rent", "till honours confirming",
		"phone pays shop 0.10 times 200", "phone syncs", "add new to shop replacing till", "new syncs briefly")
	require.Equal(t, "1 of rent seems_repeated", w.plays("new orders ben 10.00 every month named rent", "new honours"))
}

func TestAStandingOrdersPaymentIsListedWhereverItsSyncIsKilled(t *testing.T) {
	pay := func(w *world, a member.Account) {
		if a.NoteDue() == nil {
			_, _ = a.PayStanding(t.Context(), w.client())
		}
	}
	killAtEachWrite(t, func(w *world) *phone {
		office, _ := w.payroll()
		w.plays("office orders ben 10.00 every day named rent")
		return office
	}, pay, func(w *world, office *phone) {
		pay(w, office.Account)
		listed := fixture.Must(office.UntoldInstalments())
		require.Len(t, listed, 1)
		require.NoError(t, office.ToldInstalments(listed))
		w.plays("office stops rent", "office orders ben 10.00 every day named rent")
		pay(w, office.Account)
		require.Empty(t, fixture.Must(office.UntoldInstalments()))
	})
}

func TestAnOrderThatIsAddedAgainInOtherCapitalsHasItsPaymentListedOnce(t *testing.T) {
	w := newWorld(t)
	office, _ := w.payroll()
	w.plays("office orders ben 450.00 every month named Rent")
	require.NoError(t, office.NoteDue())
	w.plays("office stops Rent", "office orders ben 45.00 every month named rent")
	require.NoError(t, office.NoteDue())
	w.plays("office honours")
	listed := fixture.Must(office.UntoldInstalments())
	require.Len(t, listed, 1)
	require.Equal(t, "rent", listed[0].ID)
}

// A fullLog takes no more records.
type fullLog struct {
	*device.Memory
	full bool
}

// Lock gives all the records each time, as it must after a write has failed.
func (l *fullLog) Lock() ([][]byte, bool, error) {
	l.Memory = l.Restart()
	return l.Memory.Lock()
}

func (l *fullLog) Append(record []byte) error {
	if l.full {
		return syscall.ENOSPC
	}
	return l.Memory.Append(record)
}

func TestAStandingPaymentThatCouldNotBeSavedIsNotCalledPaid(t *testing.T) {
	w := newWorld(t)
	office, _ := w.payroll()
	w.plays("office orders ben 10.00 every day named rent", "office honours confirming", "wait 24h", "office syncs")
	home := &fullLog{Memory: office.restart()}
	own := member.Account{Device: fixture.Must(device.Open(home, w.config(office)))}
	home.full = true
	require.Empty(t, fixture.Must(own.PayStanding(t.Context(), w.client())))
	home.full = false
	require.Len(t, fixture.Must(own.PayStanding(t.Context(), w.client())), 1)
}

func TestThePaymentThatWouldStopAnOrderIsTheOneThatItsMemberIsShown(t *testing.T) {
	w := newWorld(t)
	w.plays("open ana 400.00 phone tablet", "open ben 0.00", "phone orders ben 4.50 every month named a for Rent", "phone honours confirming", "tablet syncs")
	rent := sales.Schedule{ID: "b", To: w.accounts["ben"], Amount: 5_00, Ref: "rent", Every: "month"}
	for range 2 {
		shown := w.phones["tablet"].OrderRepeats(rent, time.UTC)
		require.NotNil(t, shown)
		require.Equal(t, "Rent", shown.Note)
		w.plays("wait 1m", "tablet orders ben 5.00 every month named c for parking", "tablet honours")
	}
}

// lateAtNight moves the ledger's time to ten seconds before a midnight.
func (w *world) lateAtNight() {
	now := w.live.Now()
	w.live.Pass(now.Truncate(24 * time.Hour).Add(48*time.Hour - 10*time.Second).Sub(now))
}

func TestASyncJustAfterMidnightPaysThatDaysOrder(t *testing.T) {
	w := newWorld(t)
	office, _ := w.payroll()
	w.lateAtNight()
	w.plays("office syncs", "office orders ben 10.00 every month named rent after 1h")
	plan := client.PlanSync(office.Device, client.Routine)
	plan.Refilled = func(client.Synced) { w.live.Pass(15 * time.Second) } // the sync's own block was dated so long ago
	r := fixture.Must(office.Sync(t.Context(), w.client(), plan))
	require.Len(t, office.AfterSync(t.Context(), w.client(), &r), 1)
}

func TestASyncJustBeforeMidnightDoesNotPayTheNextDaysOrder(t *testing.T) {
	w := newWorld(t)
	w.payroll()
	w.lateAtNight()
	require.Empty(t, w.plays("office syncs", "office orders ben 10.00 every month named rent after 1h", "office clock 30s", "office syncs", "office honours"))
}

func TestAnOrderThatIsAddedJustAfterMidnightDoesNotStartTheDayBefore(t *testing.T) {
	w := newWorld(t)
	w.payroll()
	w.lateAtNight()
	w.plays("office clock 15s", "office syncs", "office orders ben 10.00 every day named milk") // its clock is right, and the block's time is old
	require.Equal(t, "milk", w.plays("wait 1h", "office syncs", "office honours"))
}

func TestADeviceWhoseClockIsFarAheadGivesTheTrueDateOrNone(t *testing.T) {
	w := newWorld(t)
	office, _ := w.payroll()
	w.lateAtNight()
	w.plays("wait 12h", "office clock 9600h")
	require.Empty(t, fixture.Must(office.Today(time.UTC)))
	w.plays("office syncs")
	require.Equal(t, w.live.Now().UTC().Format(time.DateOnly), fixture.Must(office.Today(time.UTC)))
}
