// Package checks_test tests the checks from outside, which are in Python, on made-up records.
package checks_test

import (
	"os/exec"
	"testing"

	"ferrowmere.coop/tallyline/internal/testkit/testbin"
)

// run runs one case of selftest.py.
func run(t *testing.T, name string) {
	t.Helper()
	if out, err := exec.Command(testbin.Need(t, "python3"), "-B", "selftest.py", name).CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
}

func TestDuesAreOwedFromAnAccountsOpening(t *testing.T)         { run(t, "dues") }
func TestTheClientStatesAllThatItUsedAfterALoss(t *testing.T)   { run(t, "basis") }
func TestAnOrderIsSupersededOnlyWithCause(t *testing.T)         { run(t, "superseded") }
func TestOnlyAnOrdersOwnRecallIsBelieved(t *testing.T)          { run(t, "recalls") }
func TestAnAnswerThatMayNotHoldIsNotBelieved(t *testing.T)      { run(t, "believed") }
func TestStewardsChangedIsExcusedOnlyWithCause(t *testing.T)    { run(t, "stewards_changed") }
func TestOnlyAConfirmedPaymentIsDoctored(t *testing.T)          { run(t, "doctored_payment") }
func TestATypedPaymentIsFoundInItsPayeesStatement(t *testing.T) { run(t, "typed_payment") }
func TestOnlyANodeThatIsBehindMayNotKnowADevice(t *testing.T)   { run(t, "behind") }
func TestNodesAreOutOfTheShellsReach(t *testing.T)              { run(t, "own_group") }
func TestARunThatIsEndedKeepsItsRecord(t *testing.T)            { run(t, "interrupted") }
func TestADoctoredSyncIsAlwaysABreach(t *testing.T)             { run(t, "overtaken") }
func TestARunThatIsMovedOutOfOrderIsNoticed(t *testing.T)       { run(t, "moved") }
func TestALateReceiptIsToldFromAStuckOne(t *testing.T)          { run(t, "overdue") }
func TestARunMustMeetEveryKindOfFault(t *testing.T)             { run(t, "every_fault") }
func TestOnlyAStewardsRemovalVoidsAnInvitation(t *testing.T)    { run(t, "void_invitation") }
func TestARefusalToPayNeedsItsCauseInTheHistory(t *testing.T)   { run(t, "unpaid") }
func TestAnHonourLapsesByItsOwnClaimWindow(t *testing.T)        { run(t, "lapsed") }
func TestOverBudgetNeedsThatManyBytes(t *testing.T)             { run(t, "budget") }
func TestAHandoverIsPutOffOnlyWithCause(t *testing.T)           { run(t, "put_off") }
func TestALiarIsExcusedOnlyItsOwnLie(t *testing.T)              { run(t, "charged") }
func TestANewClockKillsNoProcessThatHasTheOld(t *testing.T)     { run(t, "same_clock") }
func TestADoctoredVillageIsCaught(t *testing.T)                 { run(t, "village") }
func TestARuleThatCatchesNoForgeryFails(t *testing.T)           { run(t, "blind") }
