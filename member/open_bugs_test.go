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
)

// plays returns what the last step says.
func (w *world) plays(steps ...string) (said string) {
	for _, line := range steps {
		said = w.play(strings.Fields(line))
	}
	return said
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
