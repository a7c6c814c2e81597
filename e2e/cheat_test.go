package e2e

import (
	"fmt"
	"testing"

	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/device/folder"
	"ferrowmere.coop/tallyline/protocol"
)

type payment = protocol.Payment

// rewrite changes a receipt, and signs it with the key of the device in dir, as
// a tampered device could.
func (w *world) rewrite(text, dir string, change func(*payment)) string {
	w.Helper()
	d, err := device.Open(folder.Open(w.path(dir)), device.Config{Roster: w.Roster, Light: true})
	w.check(err)
	receipt, err := device.ParseReceipt(text)
	w.check(err)
	change(&receipt.Payment)
	receipt.Payment.Sign(w.Roster.Ledger, d.Identity().Key)
	return device.FormatReceipt(receipt)
}

func TestCheatIsBarredItsPayeeIsToldAndItsSiblingGoesOn(t *testing.T) {
	all := sharedWorld(t)
	// Each cheat pays 20.00 honestly, which is confirmed, and returns a second receipt.
	for why, cheat := range map[string]func(w *world, honest, victim string) string{
		"forked": func(w *world, honest, victim string) string {
			w.image("phone", "clone")
			w.do("pay --device phone %s 20.00", honest)
			w.do("sync --device phone")
			return w.do("pay --device clone %s 25.00", victim).Receipt
		},
		"over_grant": func(w *world, honest, victim string) string {
			left := w.do("pay --device phone %s 20.00", honest).Remaining
			return w.rewrite(w.do("pay --device phone %s 1.00", victim).Receipt, "phone", func(p *payment) {
				p.Entry.Amount, p.Total = protocol.Amount(left+1), protocol.Amount(left+1)
			})
		},
		"bad_tail": func(w *world, honest, victim string) string {
			w.do("pay --device phone %s 20.00", honest)
			w.do("sync --device phone")
			return w.rewrite(w.do("pay --device phone %s 1.00", victim).Receipt, "phone", func(p *payment) {
				p.Sealed = []byte("rubbish")
			})
		},
	} {
		all.sub(why, func(w *world) {
			account := w.member("cheat", "100.00", "phone", "tablet")
			honest, victim := w.member("honest", "0"), w.member("victim", "0", "till")
			offline := w.do("receive --device till %s", cheat(w, honest, victim))

			refused := w.do("sync --device till --hand-in").Refused
			w.equal("what the payee is told", refused, fmt.Sprintf("[{%d %s}]", offline.Amount, why))
			w.says(w.text("payments --device till"), "refused", "was not paid")
			w.equal("the cheat's balance", w.balance("cheat").Balance, -20_00)
			w.equal("the victim's balance", w.balance("victim").Balance, 0)

			w.eventually("the proof", func() bool { return w.try("proof STEWARD %d", offline.Device).status == 0 })
			w.says(w.text("proof STEWARD %d", offline.Device), account, "barred", fmt.Sprintf("pays %s to %s", protocol.Amount(offline.Amount), victim))
			if why == "forked" {
				w.says(w.text("proof STEWARD %d", offline.Device), "pays 20.00 to "+honest)
			}
			w.says(w.text("account list STEWARD --barred"), fmt.Sprintf("device %d barred", offline.Device))
			w.says(w.text("balance --device tablet"), "barred ("+why+")")

			w.do("pay --device tablet %s 1.00", honest)
			w.equal("the sibling's refusal", w.do("sync --device tablet").NoRefill, "")
		})
	}
}

func TestRestoredBackupStopsAtItsFirstSync(t *testing.T) {
	w := sharedWorld(t)
	w.member("farm", "100.00", "phone")
	shop := w.member("shop", "0")
	w.image("phone", "backup")
	w.do("pay --device phone %s 60.00", shop)
	w.do("sync --device phone")

	w.refused("restored_copy", "sync --device backup")
	w.refused("restored_copy", "pay --device backup %s 60.00", shop)
	w.equal("the original's refusal", w.do("sync --device phone").NoRefill, "")
}

func TestPayeeCannotGetAnHonestDeviceBarred(t *testing.T) {
	w := sharedWorld(t)
	w.member("farm", "100.00", "phone")
	shop := w.member("shop", "0", "till")
	paid := w.do("receive --device till %s", w.do("pay --device phone %s 5.00", shop).Receipt)
	w.do("receive --device till %s", w.do("pay --device phone %s 5.00", shop).Receipt)
	w.image("till", "again")
	w.do("sync --device till --hand-in")
	w.do("sync --device phone")
	w.try("sync --device again --hand-in")

	w.equal("the payer's refusal", w.do("sync --device phone").NoRefill, "")
	w.equal("the payee's balance", w.balance("shop").Balance, 10_00)
	if w.try("proof STEWARD %d", paid.Device).status == 0 {
		t.Error("there is a proof against the honest device")
	}
}
