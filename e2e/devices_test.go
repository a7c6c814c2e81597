package e2e

import (
	"fmt"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/gofrs/flock"

	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/device/folder"
	"ferrowmere.coop/tallyline/device/sales"
	"ferrowmere.coop/tallyline/protocol"

	"ferrowmere.coop/tallyline/app/local"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
)

func TestPayFetchesWhatItLacksOnlyWhenAskedAndNeedsNoSignalForWhatFits(t *testing.T) {
	w := ownWorld(t, local.Spec{Nodes: 4})
	shop := w.member("shop", "0")
	w.member("farm", "100.00")
	w.do("device add CHARTER --recovery farm.key --device phone --signal always")
	w.equal("it carries little", w.do("sync --device phone").Remaining < 25_00, true)
	w.says(w.refused("over_grant", "pay --device phone %s 70.00", shop).Message, "was on no device", "--fetch")
	paid := w.do("pay --device phone %s 70.00 --fetch --timeout 2m", shop)
	w.equal("the shop's balance, after the usual sync", w.balance("shop").Balance, 70_00)
	w.equal("what is left", paid.Remaining, w.do("status --device phone").Remaining)
	w.refused("over_grant", "pay --device phone %s 30.01 --fetch --timeout 2m", shop)
	w.equal("a fetch that fell short keeps nothing extra", w.balance("farm").Free > 15_00, true)

	w.says(w.text("status --device phone"), "nearly always has signal")
	w.refused("usage", "device signal --device phone never")
	w.do("device signal --device phone sometimes")
	w.equal("it carries most", w.do("sync --device phone").Remaining > 20_00, true)

	w.Kill()
	w.do("pay --device phone %s 1.00 --fetch --timeout 1h", shop)
	w.refused("over_grant", "pay --device phone %s 29.00 --fetch --timeout 100ms", shop)
	w.says(w.refused("unavailable", "surrender --device phone --timeout 100ms").Message, "can still pay")
	w.do("pay --device phone %s 1.00", shop)
}

func TestAFetchThatFallsShortLowersNoGrant(t *testing.T) {
	w := sharedWorld(t)
	shop := w.member("shop", "0")
	w.member("farm", "100.00")
	w.do("device add CHARTER --recovery farm.key --device phone")
	w.do("sync --device phone")
	w.do("device add CHARTER --recovery farm.key --device spare") // so the phone's next sync will give some back
	before := w.do("status --device phone").Remaining
	w.refused("over_grant", "pay --device phone %s 700.00 --fetch", shop)
	w.equal("the phone's grant", w.do("status --device phone").Remaining, before)

	w.do("device cap CHARTER --recovery farm.key %d 1.00", w.do("status --device spare").Device)
	for _, flag := range []string{"--fetch", ""} {
		said := w.refused("over_grant", "pay --device spare %s 90.00 %s", shop, flag).Message
		w.says(said, "its cap is 1.00")
		w.equal("it advises a fetch that cannot work", strings.Contains(said, "--fetch"), false)
	}
}

func TestWhatIsOwedOutlastsAHundredNewerPayments(t *testing.T) {
	w := sharedWorld(t)
	shop := w.member("shop", "0", "till")
	w.member("farm", "100.00", "phone")
	w.do("pay --device phone %s 6.00 --part", w.do("request --device till 10.00").Request)
	for _, payments := range []int{101, 51, 51} { // more than one sync's news, and less
		for range payments {
			w.do("pay --device phone %s 0.01", shop)
		}
		w.do("sync --device phone")
		w.do("sync --device till")
	}
	w.says(w.text("payments --device till"), ": 4.00.")
	w.says(w.text("payments --device phone"), ": 4.00.")
}

func TestAPaidBillIsNotOwedAgainWhenItsLastPartScrollsAway(t *testing.T) {
	w := sharedWorld(t)
	shop := w.member("shop", "0", "till")
	w.member("farm", "100.00", "phone", "tablet")
	open := w.do("request --device till").Request
	said := w.text("receive --device till %s --request %s", w.do("pay --device phone %s 1.00"+noSignal, open).Receipt, open)
	w.equal("any amount is too much", strings.Contains(said, "too much"), false)

	said = w.text("receive --device till %s", w.do("pay --device phone %s 2.00 --part"+noSignal, w.do("request --device till 3.00").Request).Receipt)
	w.do("pay --device tablet %s"+noSignal, said[strings.Index(said, "payto:"):])
	w.do("sync --device tablet") // the last part is confirmed first
	for range 98 {
		w.do("pay --device phone %s 0.01", shop)
	}
	w.do("sync --device phone")
	w.equal("it is owed again", strings.Contains(w.text("payments --device phone"), "Still owed"), false)
}

func TestARefusalSaysWhichDeviceHasTheRestAndTheTillAddsUpTheParts(t *testing.T) {
	w := sharedWorld(t)
	w.member("shop", "0", "till")
	w.member("farm", "100.00", "phone", "tablet")
	w.do("sync --device phone --want 40.00")
	w.do("sync --device tablet --want 60.00")
	w.do("balance --device phone")
	request := w.do("request --device till 90.00").Request

	w.says(w.refused("over_grant", "pay --device tablet %s", request).Message,
		"has 60.00 left", "ago)", "(phone) had 40.00", "pay 60.00 here with --part and 30.00 from another", "device main")
	w.says(w.refused("over_grant", "pay --device tablet %s 100.01", w.balance("shop").Account).Message, "even together that was too little")
	w.says(w.text("status --device tablet"), "set to carry 60.00", "ago)", "phone", "40.00", "the main device")
	w.says(w.refused("over_grant", "pay --device phone %s 50.00", w.balance("shop").Account).Message, "pay from another device")
	w.says(w.refused("usage", "pay --device tablet %s", regexp.MustCompile(`&at=\d+`).ReplaceAllString(strings.Replace(request, "?check=", "?unchecked=", 1), "&at=1")).Message, "say how much")
	w.refused("bad_amount", "pay --device tablet %s 60.00", request)
	w.refused("bad_amount", "pay --device tablet %s 90.01 --part", request)
	first := w.do("pay --device tablet %s 60.00 --part"+noSignal, request).Receipt
	w.refused("bad_invoice", "receive --device till %s --request rubbish", first)
	w.refused("usage", "receive --device till %s --request %s", first, w.do("request --device till 90.00 --standing").Request)
	said := w.text("receive --device till %s --request %s", first, request)
	w.says(said, "Paid so far: 60.00 of 90.00", "Still to pay: 30.00")
	second := w.do("pay --device phone %s 10.00 --part"+noSignal, request).Receipt
	said = w.text("receive --device till %s --request %s", second, request)
	rest := said[strings.Index(said, "payto:"):]
	w.says(w.refused("already_paid", "pay --device phone %s"+noSignal, request).Message, "10.00 of this bill", "say how much")
	w.says(w.text("payments --device till")+w.text("payments --device phone"), ": 20.00.", ": 80.00.")
	last := w.do("pay --device phone %s 20.00"+noSignal, rest).Receipt
	w.says(w.text("receive --device till %s --request %s", last, request), "90.00 of 90.00, in 3 parts")

	w.write("tablet/sales.db", "{")
	w.write("tablet/sales.twin", "{")
	w.refused("over_grant", "pay --device tablet %s 1.00", w.balance("shop").Account)
	w.do("sync --device till --hand-in")
	w.equal("the shop's balance", w.balance("shop").Balance, 90_00)
}

func TestBadNewsIsRepeatedUntilAPersonHasSeenIt(t *testing.T) {
	w := sharedWorld(t)
	w.member("farm", "100.00", "phone")
	w.says(w.text("sync --device phone --want 1"), "gave 75.50 back", "more than it is set to carry")
	w.refused("bounced", "pay --device phone %s 40.00 --fetch --timeout 1m", protocol.AccountID(900_000))
	w.do("sync --device phone")
	for _, command := range []string{"status", "device retire", "notices"} {
		w.says(w.text("%s --device phone", command), "Not paid: there was no account")
	}
	w.says(w.text("notices --device phone"), "no bad news")
}

func TestTheMainDeviceIsOfferedAfterARefusalAndThenCarriesMost(t *testing.T) {
	w := sharedWorld(t)
	shop := w.member("shop", "0")
	w.member("farm", "100.00", "old", "new")
	w.equal("an offer before any refusal", strings.Contains(w.text("sync --device new"), "device main"), false)
	w.says(w.refused("over_grant", "pay --device new %s 60.00", shop).Message, "tallyline device main")
	w.says(w.text("device main --device new"), "the main device")
	w.equal("an offer to the main device", strings.Contains(w.text("status --device new"), "tallyline device main"), false)
	old := w.do("sync --device old")
	w.equal("the main device has more", w.do("sync --device new").Remaining > old.Remaining, true)

	w.refused("usage", "device main CHARTER --recovery farm.key")
	w.do("device main CHARTER --recovery farm.key %d", old.Device)
	w.equal("the devices", w.devicesOf("farm"), "old* new")
}

func TestTheRecoveryKeyReplacesDeadDevicesAndBalanceSaysWhatIsTiedUp(t *testing.T) {
	w := sharedWorld(t)
	w.member("farm", "100.00")
	var ids []int
	for i := range 5 {
		ids = append(ids, w.do("device add CHARTER --recovery farm.key --device dead%d --name Phone", i).Device)
	}
	w.do("device main --device dead2")
	w.do("sync --device dead2 --want 30.00")
	const add = "device add CHARTER --recovery farm.key --device "
	w.says(w.refused("too_many_devices", add+"new").Message, "--replace")
	w.refused("unknown_device", add+"new --replace %d --replace 4000000", ids[0])
	w.do(add+"new --replace %d --replace %d", ids[1], ids[2])
	w.equal("the devices", w.devicesOf("farm"), "Phone Phone 4 Phone 5 new*")
	w.says(w.text("balance --device new"), "30.00 is tied up", "if it ever syncs", "cooperative has nothing to lend")

	w.do(add + "newer --replace all")
	w.equal("the devices", w.devicesOf("farm"), "newer*")
	w.do("sync --device newer")
	w.do("pay --device newer %s 40.00", w.member("shop", "0"))
}

// devicesOf names an account's devices in use, with a star on the main one.
func (w *world) devicesOf(name string) string {
	w.Helper()
	var names []string
	for _, listed := range w.balance(name).Devices.([]any) {
		if d := listed.(map[string]any); d["main"] == true {
			names = append(names, fmt.Sprint(d["name"], "*"))
		} else if d["lost"] == false {
			names = append(names, fmt.Sprint(d["name"]))
		}
	}
	return strings.Join(names, " ")
}

func TestAPaymentToAWalletsPrintedCodeNamesItsTill(t *testing.T) {
	w := sharedWorld(t)
	w.member("shop", "0", "till")
	w.member("farm", "100.00", "phone")
	printed := regexp.MustCompile(`&till=\d+`).ReplaceAllString(w.do("request --device till 2.00 --standing").Request, "&till=7&message=Fare")
	w.says(w.text("receive --device till %s", w.do("pay --device phone %s", printed).Receipt), "Reference: Fare @till7")
	w.says(w.text("receive --device till %s", w.do("pay --device phone %s --ref Dog", printed).Receipt), "Reference: Dog @till7")
}

// A browser that is cleared is a new device each time. Retiring one does not help then, and may leave the member with none.
func TestLong_AMemberWhoHasUsedUpTheEnrolmentsIsNotToldToRetireADevice(t *testing.T) {
	w := sharedWorld(t)
	farm := w.member("farm", "100", "phone1")
	for n := 2; n <= 64; n++ {
		w.do("device add CHARTER --recovery farm.key --device phone%d --replace all", n)
	}
	w.says(w.refused("too_many_enrolments", "device add CHARTER --recovery farm.key --device spare --replace all").Message, "ask the stewards")
	w.do("sync --device phone64")
	w.do("device add STEWARD --account %s --device spare", farm)
}

// The command is held between its read and its order, which is the same to it as a read that liars have made old.
func TestReplacingAllDevicesFailsIfItsReadMissedOne(t *testing.T) {
	w := sharedWorld(t)
	w.member("farm", "100.00", "phone")
	const add = "device add CHARTER --recovery farm.key --device "
	w.check(os.Mkdir(w.path("new"), 0o700))
	held := flock.New(w.path("new/lock"))
	w.check(held.Lock())
	defer held.Unlock()
	answer := make(chan reply, 1)
	go func() { answer <- w.try(add + "new --replace all") }()
	w.eventually("it has read the account, and begun the folder", func() bool {
		_, err := os.Stat(w.path("new/charter.json"))
		return err == nil
	})
	missed := w.do(add + "thief").Device
	w.check(held.Unlock())
	w.says((<-answer).Message, fmt.Sprintf("device %d is still in use", missed))
}

func TestAReferenceThatDoesNotFitBesideItsTillIsRefusedAndNotCut(t *testing.T) {
	w := sharedWorld(t)
	w.member("shop", "0", "till")
	w.member("farm", "100.00", "phone")
	pay := "pay --device phone " + w.do("request --device till 2.00 --standing").Request + " --ref "
	w.refused("usage", "%s%s", pay, strings.Repeat("7", 44))
	w.do("%sinvoice7", pay)
}

func TestPaymentsSaysWhenTheNewestMayBeMissing(t *testing.T) {
	w := sharedWorld(t)
	w.member("shop", "0", "till")
	warns := func() bool { return strings.Contains(w.text("payments --device till"), "History incomplete") }
	w.equal("it warns after a whole sync", warns(), false)
	d := fixture.Must(device.Open(folder.Open(w.path("till")), device.Config{Roster: w.Roster}))
	w.check(d.Keep(nil, func(t *sales.Table) { t.Behind = 1 })) // as a sync in a rush leaves it
	w.equal("it warns while it is behind", warns(), true)
	w.says(w.text("payments --device till --json"), `"behind"`)
	w.do("sync --device till --hand-in")
	w.equal("it warns after the sync that it advised", warns(), false)
}

func TestCreditOnALostDeviceIsGivenAsTheCause(t *testing.T) {
	w := sharedWorld(t)
	w.member("farm", "100.00", "old")
	w.do("device lost CHARTER --recovery farm.key %d", w.do("sync --device old --want 100.00").Device)
	w.do("device add CHARTER --recovery farm.key --device new")
	w.says(w.text("sync --device new"), "No refill: 100.00 is tied up")
	w.says(w.refused("over_grant", "pay --device new %s 5.00", w.member("shop", "0")).Message, "it needs credit that is tied up")
	w.try("sync --device old")
	w.says(w.text("payments --device old"), "no longer told")
}
