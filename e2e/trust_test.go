package e2e

import "testing"

func TestAnInvitationWorksOnceAndLeavesOneDevice(t *testing.T) {
	w := sharedWorld(t)
	farm := w.member("farm", "100.00", "thief")
	w.do("account invite STEWARD --account %s --new letter", farm)
	w.refused("not_allowed", "device add CHARTER --recovery letter --device hidden")

	w.do("account accept CHARTER --device phone --new own.key letter")
	w.refused("invitation_void", "account accept CHARTER --device late --new late.key https://wallet.example/#invited/%s", w.read("letter"))
	w.equal("the earlier device's refill", w.do("sync --device thief").NoRefill, "lost")
	w.do("device add CHARTER --recovery own.key --device tablet")
	w.do("sync --device phone --want 5.00")
	w.do("pay --device phone %s 5.00", w.member("shop", "0"))
}

func TestATillForStaffTakesPaymentsAndCannotMakeThem(t *testing.T) {
	w := sharedWorld(t)
	ada, shop := w.member("ada", "100.00", "phone"), w.member("shop", "100.00")
	w.do("device add CHARTER --recovery shop.key --device till --receive-only")
	w.says(w.text("receive --device till %s", w.do("pay --device phone %s 5.00", shop).Receipt), ada+" (ada)")

	synced := w.do("sync --device till --hand-in --want 5.00")
	w.equal("the till's sync", []any{synced.Remaining, synced.NoRefill, w.balance("shop").Balance}, []any{0, "receive_only", 5_00})
	w.refused("over_grant", "pay --device till %s 1.00", ada)
	w.refused("not_allowed", "account pause --device till")
}

func TestAStallShowsItsNameStatesItsTermsAndKnowsStoppedDevices(t *testing.T) {
	w := sharedWorld(t)
	shop := w.member("bakery", "0", "till")
	w.member("ada", "100.00", "phone")
	w.member("robbed", "100.00", "stolen")
	w.member("cheat", "100.00", "forked")
	w.do("terms --device till --most 20.00")
	request := w.do("request --device till 5.00").Request
	w.says(request, "&most=20.00")
	w.says(w.text("pay --device phone %s", request), shop+" (bakery)")

	w.do("device lost CHARTER --recovery robbed.key %d", w.do("status --device stolen").Device)
	large := w.do("pay --device phone %s 20.01", shop).Receipt
	w.image("forked", "twin")
	w.do("pay --device twin %s 2.00", shop)
	w.do("sync --device twin")
	w.do("receive --device till %s", w.do("pay --device forked %s 1.00", shop).Receipt)
	w.do("sync --device till --hand-in")
	w.do("sync --device till")

	w.refused("payer_barred", "receive --device till %s", w.do("pay --device forked %s 1.00", shop).Receipt)
	w.says(w.text("receive --device till %s", w.do("pay --device stolen %s 1.00", shop).Receipt), "Pending", "reported lost")
	w.says(w.text("receive --device till %s", large), "Pending", "terms")

	w.says(w.text("terms --device till --most 0"), "no payment until it is confirmed")
}
