package e2e

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"ferrowmere.coop/tallyline/app/local"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
)

// proven spells out the keys that scripts rely on.
type proven struct {
	From, To, Payment string
	Amount            int
	Ref               *string
	Confirmed, Made   int64
	SignersLeft       bool `json:"signers_left"`
}

// verifyAlone checks a proof with a copy of a charter that has no handovers beside it.
func (w *world) verifyAlone(charter, proof string) (p proven) {
	w.Helper()
	w.write("alone.json", string(fixture.Must(os.ReadFile(charter))))
	w.check(json.Unmarshal([]byte(w.text("verify --charter alone.json --proof %s --json", proof)), &p))
	return p
}

func TestAPaymentIsProvedAndThenVerifiedWithNoKeyAndNoNetwork(t *testing.T) {
	w := ownWorld(t, local.Spec{Nodes: 4, Amend: underRules1})
	mill := w.member("mill", "0", "till")
	ada := w.member("ada", "100", "phone")
	w.member("eve", "0", "spy")
	w.do("pay --device phone %s 12.50 --ref flour", mill)
	w.do("pay --device phone %s 1", mill)
	id := fmt.Sprint(w.do("status --device phone").Device, ":")
	w.refused("not_provable", "prove --device phone %s1 --out early.proof", id)
	w.do("sync --device phone")
	w.says(w.text("prove --device phone %s1 --out payer.proof", id), "12.50", "flour", "--proof payer.proof")

	w.do("rules change STEWARD --to 2")
	w.text("prove --device till #%s1 --out payee.proof", id)
	w.text("prove CHARTER --recovery ada.key %s1 --out sheet.proof", id)
	w.text("prove CHARTER --recovery mill.key %s2 --out plain.proof", id)
	w.refused("not_provable", "prove --device spy %s1 --out spy.proof", id)
	w.refused("usage", "prove --device phone 17 --out x.proof")
	w.refused("usage", "prove --device phone %s1", id)
	w.refused("file_exists", "prove --device phone %s2 --out payer.proof", id)
	w.equal("the proofs", len(fixture.Must(filepath.Glob(w.path("*.proof")))), 4)

	w.Kill()
	for _, file := range []string{"payer.proof", "payee.proof", "sheet.proof"} {
		p := w.verifyAlone(w.CharterFile(), file)
		w.equal(file, []any{p.From, p.To, p.Amount, *p.Ref, p.Payment, p.SignersLeft}, []any{ada, mill, 12_50, "flour", id + "1", false})
		w.equal("whether its times are of this hour", []bool{time.Since(time.UnixMilli(p.Confirmed)) < time.Hour, time.Since(time.UnixMilli(p.Made)) < time.Hour}, []bool{true, true})
		w.says(w.text("verify CHARTER --proof %s", file), "ok:", ada, mill, "12.50", "Proof made")
	}
	w.equal("a payment with no note", *w.verifyAlone(w.CharterFile(), "plain.proof").Ref, "")

	proof := w.read("payer.proof")
	w.write("short.proof", proof[:len(proof)/2])
	w.write("changed.proof", proof[:300]+strings.ToUpper(proof[300:]))
	w.refused("bad_proof", "verify CHARTER --proof short.proof")
	w.refused("bad_proof", "verify CHARTER --proof changed.proof")
	w.refused("not_a_proof", "verify CHARTER --proof ada.key")
	w.refused("usage", "verify CHARTER")
	w.refused("usage", "verify CHARTER payer.proof")
	w.refused("usage", "verify CHARTER --proof payer.proof books.journal")
}

func TestLong_AProofFromBeforeAnAcceptedLossFailsWhereThatIsKnown(t *testing.T) {
	w := foundedWorld(t)
	shop := w.openPair()
	id := fmt.Sprint(w.do("status --device ada").Device, ":")
	w.do("pay --device ada %s 1", shop)
	w.do("sync --device ada")
	w.Kill()
	w.clone("nodes", "snapshot")
	w.restart()
	w.do("pay --device ada %s 2", shop)
	w.do("sync --device ada")
	w.text("prove --device ada %s2 --out lost.proof", id)

	w.putBack()
	w.operateAll("restored --dir nodes/%d")
	w.recover(0, "loss.json", "--accept-loss --without-mirrors")
	w.do("committee show CHARTER")
	w.says(w.refused("proof_before_loss", "verify CHARTER --proof lost.proof").Message, "of 2.00", "accepted a loss")
	w.refused("not_provable", "prove --device shop %s2 --out again.proof", id)
	w.text("prove --device shop %s1 --out kept.proof", id)
	w.says(w.text("verify CHARTER --proof kept.proof"), "ok:")
	w.equal("with the charter alone", w.verifyAlone(w.CharterFile(), "kept.proof").Amount, 1_00)
}

// Members keep proofs for years. The files are never made again.
func TestAProofThatAnEarlierBuildMadeStillVerifies(t *testing.T) {
	t.Parallel()
	w := &world{T: t, work: t.TempDir(), Committee: new(local.Committee)}
	p := w.verifyAlone("testdata/proof/charter.json", fixture.Must(filepath.Abs("testdata/proof/payment.proof")))
	w.equal("the payment", []any{p.From, p.To, p.Amount, *p.Ref}, []any{"10000216", "10000119", 12_50, "flour"})
}
