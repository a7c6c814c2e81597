package member_test

import (
	"math"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/device/sales"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/internal/testkit/knownbug"
	"ferrowmere.coop/tallyline/member"
	"ferrowmere.coop/tallyline/protocol"
)

// plays returns what the last step says.
func (w *world) plays(steps ...string) (said string) {
	for _, line := range steps {
		said = w.play(strings.Fields(line))
	}
	return said
}

func TestAStandingOrderOutlivesItsLostDevice(t *testing.T) {
	if knownbug.Shown(t, 2423, "the rent is not paid") {
		return
	}
	w := newWorld(t)
	require.Equal(t, "rent", w.plays("open ana 100.00 phone tablet", "open ben 0.00", "phone orders ben 10.00 every week named rent", "phone honours confirming"))
	if w.plays("add new to ana replacing phone", "wait 168h", "new syncs", "new honours") == "" {
		t.Error("the rent is not paid")
	}
}

func TestCodesThatVersionTwoPrintedWithOneNoteAreHeldToTheirPrices(t *testing.T) {
	if knownbug.Shown(t, 2424, "6.00 is good on the code for 60.00") {
		return
	}
	w := newWorld(t)
	w.plays("open shop 100.00 till", "open ana 100.00 phone", "till requests 60.00 printed as dear")
	require.NoError(t, w.phones["till"].Device.Edit(func(t *sales.Table) { t.Print(member.WithTill("", t.Device), 6_00) })) // as version 2 did
	if w.plays("phone pays dear 6.00 as r", "till takes r") == "good" {
		t.Error("6.00 is good on the code for 60.00")
	}
}

func TestADeviceThatHasSyncedShowsAPayeesCorrectedName(t *testing.T) {
	if knownbug.Shown(t, 2425, "it shows the old name") {
		return
	}
	w := newWorld(t)
	w.plays("open ana 100.00 phone", "open bne 0.00", "phone pays bne 1.00", "phone syncs")
	w.order(protocol.Action{Kind: protocol.RenameAccount, Account: w.accounts["bne"], Name: "Ben"})
	if w.plays("phone syncs"); w.phones["phone"].NameOf(w.accounts["bne"]) == "bne" {
		t.Error("it shows the old name")
	}
}

func TestABillThatTheSecondReleasesTableHasLostIsNoticed(t *testing.T) {
	if knownbug.Shown(t, 2664, "is gone, with no notice") {
		return
	}
	a, _ := copyFrozen(t, "../testdata/frozen/billed").open(math.MaxInt)
	fixture.Must(a.Issued("first"))
	if _, err := a.Issued("second"); err != nil && len(fixture.Must(a.Device.Notices())) == 0 {
		t.Error("the second bill is gone, with no notice")
	}
}

func TestAPayersClockDoesNotMakeATypedPaymentUnderAnOldGrantSeemOld(t *testing.T) {
	if knownbug.Shown(t, 2846, "a new payment is doubted wrong_till") {
		return
	}
	said := newWorld(t).plays("open shop 100.00 till", "open ana 100.00 phone", "wait 1h", "phone clock -11m", "phone pays shop 5.00 as r", "phone syncs", "till syncs", "till takes r")
	if said != "good" {
		t.Errorf("a new payment is %s", said)
	}
}

func TestAnOrderStartsTodayThoughTheClockHasJumpedAFewDaysAhead(t *testing.T) {
	if knownbug.Shown(t, 412, "the order has not started") {
		return
	}
	if newWorld(t).plays("open ana 100.00 phone", "open ben 0.00", "phone clock 72h", "phone orders ben 10.00 every month named rent", "phone syncs", "phone honours") == "" {
		t.Error("the order has not started")
	}
}
