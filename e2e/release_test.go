package e2e

import (
	"os/exec"
	"path/filepath"
	"testing"

	"ferrowmere.coop/tallyline/app/local"
	"ferrowmere.coop/tallyline/internal/testkit/testbin"
	"ferrowmere.coop/tallyline/protocol"
)

// These are the commits of releases 1.0.0 to 4.0.0.
const firstRelease, secondRelease, thirdRelease, fourthRelease = "ded9d1a5", "d2daf9ed", "00f66016", "e5629717"

// withRelease returns the same world with the tallyline of a release, built from the repository's history.
func (w *world) withRelease(commit string) *world {
	return &world{T: w.T, Committee: w.Committee, work: w.work, cli: w.buildRelease(commit, "tallyline")}
}

func (w *world) withFirstRelease() *world { return w.withRelease(firstRelease) }

func (w *world) buildRelease(commit, program string) (path string) {
	dir := w.TempDir()
	if exec.Command(testbin.Need(w, "git"), "-C", "..", "archive", "-o", filepath.Join(dir, "source.tar"), commit).Run() != nil {
		w.Skipf("this copy of the repository lacks commit %s", commit)
	}
	build := exec.Command("sh", "-c", "tar xf source.tar && go build -trimpath -buildvcs=false ./cmd/"+program)
	build.Dir = dir
	if out, err := build.CombinedOutput(); err != nil {
		w.Fatalf("building %s: %v\n%s", commit, err, out)
	}
	return filepath.Join(dir, program)
}

func TestLong_ATillOfTheFirstReleaseKeepsAndSettlesTodaysReceipts(t *testing.T) {
	const note = "ट्रैक्टर-की-मरम्मत-और-नए-टायर"
	w := ownWorld(t, local.Spec{Nodes: 4, Amend: func(c *protocol.Charter) { c.Rules = 1 }})
	old := w.withFirstRelease()
	shop := old.member("shop", "0", "till")
	w.member("farm", "100", "phone")
	pay := "pay --device phone " + shop + " 2.00 --ref "
	w.refused("too_large", "%s%s", pay, note)
	w.do("rules change STEWARD --to 2")
	w.do("balance --device phone")
	w.refused("too_large", "%s%s", pay, note) // The till would take it for a cheat's, since its grant is from before the change.

	w.do("sync --device phone")
	w.equal("a short note's receipt", old.do("receive --device till %s", w.do("%seggs", pay).Receipt).Progress, "saved")
	w.says(old.refused("newer_version", "receive --device till %s", w.do("%s%s", pay, note).Receipt).Message, "kept as pending", "must not pay again")
	w.equal("one with a long note in its tail", old.do("receive --device till %s", w.do("%smilk", pay).Receipt).Progress, "saved")

	settled := old.do("sync --device till --hand-in")
	w.equal("the receipts that wait or were refused", settled.Waiting+len(settled.Refused), 0)
	w.do("%s%s", pay, note)
	w.equal("the payer's tip", w.do("sync --device phone").Confirmed, 4)
	old.do("sync --device till")
	w.equal("the balance", old.do("balance --device till").Balance, 8_00)
	w.equal("the lines that release 1.0.0 reads", len(old.do("statement --device till").Entries), 4)

	lines := w.do("statement --device till").Entries
	w.equal("the notes", []string{lines[1].Ref, lines[3].Ref}, []string{note, note})
	for _, command := range []string{"statement --device till --csv", "payments --device till", "payments --device phone"} {
		w.says(w.text("%s", command), note)
	}
}
