package e2e

import (
	"fmt"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/app/local"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

// The note is a long one, which `payments` spells out, so the entry that it prints is not the one that was signed.
func TestTheReceiptNumberThatATillPrintsNamesItsSaleAndIsNeededForSeveralTills(t *testing.T) {
	w := ownWorld(t, local.Spec{Nodes: 4})
	w.member("ada", "100.00", "phone")
	shop := w.member("shop", "0", "till", "second")
	w.image("phone", "one")
	w.do("pay --device phone %s 5.00", protocol.Reserve) // which gives the cooperative its funds
	w.do("sync --device phone")
	receipt := w.do("pay --device one %s 3.00 --ref thirty-seven-letters-of-eggs-and-milk", shop).Receipt
	sale := w.do("receive --device till %s", receipt)
	w.do("sync --device till --hand-in")

	w.says(w.refused("not_owed", "cooperative make-good STEWARD %s 3.00 %d:%d", shop, sale.Device, sale.Seq).Message, "whole receipt number")
	number := regexp.MustCompile(fmt.Sprintf(`%d:%d:\w+`, sale.Device, sale.Seq)).FindString(w.text("payments --device till"))
	w.do("cooperative make-good STEWARD %s 3.00 %s", shop, number)
	signed := fixture.Must(device.ParseReceipt(receipt)).Payment
	require.Equal(t, protocol.ClaimName(signed.ID(), signed.Entry.ShortHash().For(protocol.NotForStaff), signed.Proof()), number)
	w.do("sync --device till")
	w.says(w.text("statement --device till --json"), fmt.Sprintf(`"ref":"%d:%d"`, sale.Device, sale.Seq), `"extension":"07`)
}

// The sale's reference is not in the journal, so this goes through the nodes' own index of statements.
func TestABillThatIsMadeGoodFromItsPayerIsNotPaidByAnotherDevice(t *testing.T) {
	w := ownWorld(t, local.Spec{Nodes: 4})
	ada := w.member("ada", "100.00", "phone", "tablet")
	shop := w.member("shop", "0", "till")
	w.image("phone", "one")
	w.do("pay --device phone %s 5.00", protocol.Reserve)
	w.do("sync --device phone")
	request := w.do("request --device till 3.00").Request
	ref := regexp.MustCompile(`till-[^%]*`).FindString(request) + "/3.00" // the request itself would have the copy ask the committee
	sale := w.do("receive --device till %s", w.do("pay --device one %s 3.00 --ref %s", shop, ref).Receipt)
	w.do("sync --device till --hand-in")
	number := regexp.MustCompile(fmt.Sprintf(`%d:%d:\w+`, sale.Device, sale.Seq)).FindString(w.text("payments --device till"))
	w.do("cooperative make-good STEWARD --from %s %s 3.00 %s", ada, shop, number)

	w.refused("already_paid", "pay --device tablet %s", request)
	w.do("sync --device tablet")
	w.refused("already_paid", "pay --device tablet %s", request)
}
