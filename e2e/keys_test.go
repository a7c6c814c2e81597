package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"testing"
)

func TestStoppedDeviceGetsNoRefillButKeepsItsGrantAndHasItsSpendsConfirmed(t *testing.T) {
	all := sharedWorld(t)
	for why, orders := range map[string]struct{ stop, lift string }{
		"paused":    {"account pause --device tablet", "account resume CHARTER --recovery farm.key"},
		"suspended": {"account suspend STEWARD", "account reinstate STEWARD"},
	} {
		all.sub(why, func(w *world) {
			farm := w.member("farm", "100.00", "phone", "tablet")
			shop := w.member("shop", "0")
			w.do("surrender --device tablet")
			w.do("%s --account %s", orders.stop, farm)

			left := w.do("pay --device phone %s 10.00", shop).Remaining
			synced := w.do("sync --device phone --want 90.00")
			w.equal("the sync", []any{synced.Confirmed, synced.Remaining, synced.NoRefill}, []any{1, left, why})
			w.says(w.text("balance --device phone"), why)

			w.refused("usage", "account resume --device phone")
			w.do("%s --account %s", orders.lift, farm)
			w.equal("the refill afterwards", w.do("sync --device phone --want 90.00").Remaining, 90_00)
		})
	}
}

func TestLostDeviceFreesItsPlaceButNotItsGrant(t *testing.T) {
	w := sharedWorld(t)
	w.member("farm", "100.00", "phone", "b", "c", "d", "e")
	shop := w.member("shop", "0")
	carried := w.do("pay --device phone %s 1.00", shop).Remaining + 1_00
	escrow := w.balance("farm").Escrow
	w.refused("too_many_devices", "device add CHARTER --recovery farm.key --device new")

	w.do("device lost CHARTER --recovery farm.key %d", w.do("status --device phone").Device)
	w.do("device add CHARTER --recovery farm.key --device new")
	w.equal("the escrow", w.balance("farm").Escrow, escrow)
	w.refused("not_allowed", "account pause --device phone")
	synced := w.do("sync --device phone")
	w.equal("the lost device's sync, of a spend", []any{synced.Confirmed, synced.NoRefill}, []any{1, "lost"})
	w.equal("the escrow once it knows", w.balance("farm").Escrow, escrow-carried)
	w.refused("lost", "pay --device phone %s 1.00", shop)
}

func TestRetiredDeviceLeavesNothingBehind(t *testing.T) {
	w := sharedWorld(t)
	w.member("farm", "100.00", "phone")
	shop := w.member("shop", "50.00", "till")
	w.do("receive --device till %s", w.do("pay --device phone %s 5.00", shop).Receipt)

	w.do("device retire --device till")
	b := w.balance("shop")
	w.equal("balance and escrow", []int{b.Balance, b.Escrow}, []int{5_00, 0})
	w.equal("its next sync", w.do("sync --device till").NoRefill, "lost")
}

func TestACopiedFolderStopsSaysSoAndCanBeRetired(t *testing.T) {
	w := sharedWorld(t)
	shop := w.member("shop", "0", "till")
	w.member("farm", "100.00", "phone")
	w.clone("phone", "backup")
	w.do("receive --device till %s", w.do("pay --device phone %s 70.00", shop).Receipt)
	w.do("device add CHARTER --recovery farm.key --device tablet") // which is short of credit

	w.says(w.text("status --device backup"), "copied or restored")
	w.refused("restored_copy", "sync --device backup")
	w.refused("restored_copy", "pay --device backup %s 1.00", shop)
	w.check(os.Chmod(w.path("phone/stamp"), 0o640))
	w.check(os.Rename(w.path("phone"), w.path("moved")))
	w.equal("what the original can pay", w.do("status --device moved").Remaining, 6_50)
	w.do("device retire --device backup")
	w.equal("the credit that is set aside", w.balance("farm").Escrow, 0)
	w.do("sync --device till --hand-in")
	w.equal("the shop's balance", w.balance("shop").Balance, 70_00)
}

func TestRestoredTillSaysThatItMayHaveHadAReceipt(t *testing.T) {
	w := sharedWorld(t)
	shop := w.member("shop", "0", "till")
	w.member("farm", "100.00", "phone")
	w.clone("till", "backup")
	receipt := w.do("pay --device phone %s 5.00", shop).Receipt
	w.says(w.refused("restored_copy", "receive --device backup %s", receipt).Message, "may have taken this same receipt before", "must not pay again")
}

func TestMemberAndStewardsSeeThatPayeesAreWaiting(t *testing.T) {
	w := sharedWorld(t)
	shop := w.member("shop", "0", "till")
	w.member("debtor", "100.00", "phone")
	w.image("phone", "backup")
	paid := w.do("receive --device till %s", w.do("pay --device phone %s 70.00", shop).Receipt)
	w.do("surrender --device backup")
	w.do("device add CHARTER --recovery debtor.key --device tablet")
	w.do("sync --device tablet --want 100.00")
	w.do("sync --device till --hand-in")

	w.says(w.text("balance --device tablet"), "its payees are waiting for 70.00")
	w.says(w.text("account list STEWARD debtor --barred"), fmt.Sprintf("device %d owes 70.00", paid.Device))
}

func TestDeviceHonourRunAgainLetsNoLaterPaymentThrough(t *testing.T) {
	w := sharedWorld(t)
	shop := w.member("shop", "0", "till")
	w.member("debtor", "100.00", "phone")
	w.image("phone", "backup")
	pay := func() reply {
		return w.do("receive --device till %s", w.do("pay --device phone %s 30.00", shop).Receipt)
	}
	paid := func() int64 {
		w.do("sync --device till --hand-in")
		return int64(w.balance("shop").Balance)
	}
	phone := pay().Device
	w.do("surrender --device backup")
	w.do("device lost CHARTER --recovery debtor.key %d", phone)
	w.equal("before it is honoured", paid(), 0)
	w.says(w.text("balance CHARTER --recovery debtor.key"), fmt.Sprintf("starting with payment %d:1", phone))

	const honour = "device honour CHARTER --recovery debtor.key %d%s 30.00"
	w.refused("usage", honour, phone, "")
	w.do(honour, phone, ":1")
	w.equal("once it is honoured", paid(), 30_00)
	pay()
	w.equal("while a second waits", paid(), 30_00)
	w.do(honour, phone, ":1")
	w.equal("after a second try", paid(), 30_00)
	w.do(honour, phone, ":2")
	w.equal("once the second is honoured", paid(), 60_00)
}

func TestWantIsRememberedUntilItIsChanged(t *testing.T) {
	w := sharedWorld(t)
	w.member("farm", "100.00", "phone", "tablet")
	w.do("surrender --device tablet")
	w.do("sync --device phone --want 70.00")
	w.do("sync --device tablet")
	w.equal("after a plain sync", w.do("sync --device phone").Remaining, 70_00)
	w.equal("less, once it is withdrawn", w.do("sync --device phone --want auto").Remaining < 70_00, true)
	w.equal("nothing", w.do("sync --device phone --want 0").Remaining, 0)
}

func TestCappedDeviceCarriesNoMore(t *testing.T) {
	w := sharedWorld(t)
	farm := w.member("farm", "100.00")
	child := w.do("device add CHARTER --recovery farm.key --device child").Device
	w.do("sync --device child --want 100.00")
	w.says(w.text("device cap CHARTER --recovery farm.key %d 15.00", child), "The cap is pending", "it can still pay all that it carries: up to 100.00")
	w.says(w.text("balance CHARTER --recovery farm.key"), "cap of 15.00 a day is pending", "can still pay up to 100.00")
	w.says(w.text("account list STEWARD %s", farm), "cap is pending, and it can still pay 100.00")
	w.equal("the capped grant", w.do("sync --device child --want 100.00").Remaining, 15_00)
	w.says(w.text("balance --device child"), "capped at 15.00 a day")
	w.do("pay --device child %s 15.00", w.member("shop", "0"))
	w.equal("the same day's refill", w.do("sync --device child").NoRefill, "cap_reached")

	w.do("device cap CHARTER --recovery farm.key %d none", child)
	w.equal("the grant without a cap", w.do("sync --device child").Remaining, 85_00)
}

func TestLoweredLimitTakesHoldAsEscrowDrains(t *testing.T) {
	w := sharedWorld(t)
	farm := w.member("farm", "100.00", "phone")
	w.do("sync --device phone --want 100.00")
	w.do("account limit STEWARD --account %s 30.00", farm)
	w.equal("the limit while a grant needs it", w.balance("farm").Limit, 100_00)
	w.says(w.text("balance --device phone"), "Credit limit             30.00", "70.00 more than the limit is still out")

	w.do("surrender --device phone")
	w.equal("the next grant", w.do("sync --device phone --want 100.00").Remaining, 30_00)
}

func TestReplacedRecoveryKeyIsVoid(t *testing.T) {
	w := sharedWorld(t)
	farm := w.member("farm", "100.00")
	w.do("account replace-recovery STEWARD --account %s --new second.key", farm)
	w.refused("not_allowed", "device add CHARTER --recovery farm.key --device thief")

	w.do("account replace-recovery CHARTER --recovery second.key --new third.key")
	w.refused("not_allowed", "balance CHARTER --recovery second.key")
	w.do("device add CHARTER --recovery third.key --device phone")
}

func TestDeviceJoinsWithoutEverSeeingTheRecoveryKey(t *testing.T) {
	w := sharedWorld(t)
	farm := w.member("farm", "100.00")
	key := w.do("device new CHARTER --device phone").PublicKey
	w.refused("not_enrolled", "device join --device phone --account %s", farm)

	added := w.do("device add CHARTER --recovery farm.key --public-key %s", key).Device
	w.equal("its number", w.do("device join --device phone --account %s", farm).Device, added)
	w.equal("its grant", w.do("sync --device phone --want 100.00").Remaining, 100_00)
}

// A member's recovery key is stolen, so the stewards invite them again. The member gives --new the name that the key has always had.
// The command must refuse, or make a new key. It must not put the stolen one back to use.
func TestAcceptingAnInvitationDoesNotBringBackTheOldKey(t *testing.T) {
	w := sharedWorld(t)
	farm := w.member("farm", "100")
	w.write("stolen.key", w.read("farm.key"))
	w.do("account invite STEWARD --account %s --new invitation", farm)
	w.refused("not_allowed", "device add CHARTER --recovery stolen.key --device thiefs")

	w.refused("file_exists", "account accept CHARTER --device phone --new farm.key invitation")
	w.refused("not_allowed", "device add CHARTER --recovery stolen.key --device thiefs")

	w.do("account accept CHARTER --device phone --new second.key invitation")
	w.do("account invite STEWARD --account %s --new another", farm)
	w.refused("file_exists", "account accept CHARTER --device phone --new second.key another")
}

// The file is empty, and is the first thing that a person or a cleaner removes after a crash. The device is no copy.
func TestDeletingTheLockFileDoesNotStopADevice(t *testing.T) {
	w := sharedWorld(t)
	shop := w.member("shop", "0")
	w.member("farm", "100.00", "phone")
	w.check(os.RemoveAll(w.path("phone/lock")))
	w.do("pay --device phone %s 1.00", shop)
}

func TestAFolderThatIsMovedToAnotherDiskGoesOnPaying(t *testing.T) {
	w := sharedWorld(t)
	shop := w.member("shop", "10.00", "till")
	farm := w.member("farm", "100.00", "phone")
	receipt := w.do("pay --device till %s 2.00", farm).Receipt
	w.do("receive --device phone %s", receipt)
	w.do("pay --device phone %s 1.00", shop)
	w.refused("device_exists", "device move --device phone till")
	w.do("device move --device phone moved") // which copies it, whichever disk that is on
	w.equal("its next entry", w.do("pay --device moved %s 1.00", shop).Seq, 2)
	w.refused("already_received", "receive --device moved %s", receipt)
	w.refused("no_device", "pay --device phone %s 1.00", shop)
}

// As with `cp -r backup/. phone`, which writes into the files that are there.
func TestABackupThatIsWrittenOverItsOwnFolderIsNoticed(t *testing.T) {
	w := sharedWorld(t)
	shop := w.member("shop", "0")
	w.member("farm", "100.00", "phone")
	w.clone("phone", "backup")
	if r := w.try("pay --device phone %s 1.00", shop); r.status != 0 {
		t.Fatal(r.Error)
	}
	w.check(exec.Command("cp", "-R", w.path("backup")+"/.", w.path("phone")).Run())
	w.refused("restored_copy", "pay --device phone %s 2.00", shop)
}

func TestARecoveryKeyThatIsGivenAsAnInvitationIsCalledWhatItIs(t *testing.T) {
	w := sharedWorld(t)
	w.member("farm", "100.00")
	w.says(w.refused("invitation_void", "account accept CHARTER --device phone --new new.key farm.key").Message, "recovery key, and not an invitation")
}
