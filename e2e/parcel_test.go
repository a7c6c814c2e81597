package e2e

import (
	"encoding/json"
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"ferrowmere.coop/tallyline/app/local"
)

// delivery spells out the keys that scripts rely on.
type delivery struct {
	Delivered int
	Error     string
	Parcels   []struct{ File, Label, Reply, Error string }
}

func (w *world) deliver(out, files string) (d delivery) {
	w.Helper()
	printed, err := w.command("parcel deliver CHARTER --json --out " + out + " " + files).Output()
	w.check(json.Unmarshal(printed, &d))
	w.equal("whether it failed", err != nil, d.Error != "")
	return d
}

func TestANeighbourCarriesAStallsSyncToTownAndBack(t *testing.T) {
	w := ownWorld(t, local.Spec{Nodes: 4})
	stallNo, millNo := w.member("stall", "10", "till"), w.member("mill", "0", "scales")
	w.member("ada", "100", "phone")
	w.do("receive --device till %s", w.do("pay --device phone %s 60", stallNo).Receipt) // Ada never syncs.
	w.says(w.text("parcel pack --device till --label Stall --want 100 --out till.parcel"), "Packed till.parcel")
	w.do("receive --device scales %s", w.do("pay --device till %s 4", millNo).Receipt) // while its parcel waits for the ferry
	w.do("parcel pack --device scales --out scales.parcel")

	w.Nodes[1].Kill()
	d := w.deliver("replies", "scales.parcel till.parcel")
	w.equal("the delivery", []any{d.Delivered, d.Parcels[1].Label, d.Parcels[1].Reply}, []any{2, "Stall", "replies/till.parcel"})
	w.says(w.text("parcel deliver CHARTER --out again till.parcel"), `from "Stall"`, "Delivered 1 parcel.")

	w.Kill()
	w.refused("not_yours", "parcel open --device till replies/scales.parcel")
	w.refused("malformed", "parcel open --device till till.parcel")
	r := w.do("parcel open --device till replies/till.parcel")
	w.equal("the stall", []int{r.Remaining, r.Confirmed, r.Balance, r.Waiting}, []int{66_00, 1, 56_00, 0})
	w.says(w.text("parcel open --device scales replies/scales.parcel"), "Confirmed 1 receipt, for 4.00")
	w.do("pay --device till %s 66", millNo)
	for _, reply := range []string{"again", "replies"} {
		w.equal("what is left after "+reply, w.do("parcel open --device till %s/till.parcel", reply).Remaining, 0)
	}

	w.do("parcel pack --device till --out till.parcel")
	w.refused("unavailable", "parcel deliver CHARTER --timeout 1s --out replies till.parcel")
	w.restart()
	w.equal("the second trip", w.deliver("replies", "till.parcel").Delivered, 1)
	w.equal("the stall's log", w.do("parcel open --device till replies/till.parcel").Confirmed, 2)
	w.equal("the balances", []int{w.balance("stall").Balance, w.balance("mill").Balance, w.balance("ada").Balance}, []int{-10_00, 70_00, -60_00})
}

func TestBadParcelsHoldUpNoOtherAndNoOtherFileIsReplaced(t *testing.T) {
	w := sharedWorld(t)
	w.member("ferry", "100", "boat", "oar")
	w.do("parcel pack --device boat --out good")
	w.do("parcel pack --device oar --out other/good")
	w.do("parcel pack --device oar --out blocked")
	w.write("cut", w.read("good")[:100])
	w.write("huge", strings.Repeat("x", 1<<20))
	w.check(os.Mkdir(w.path("out"), 0o700))
	w.write("out/blocked", "somebody's notes")

	d := w.deliver("out", "cut huge missing good other/good blocked")
	var codes []string
	for _, p := range d.Parcels {
		codes = append(codes, p.Error)
	}
	w.equal("the delivery", []any{d.Delivered, d.Error, codes}, []any{1, "malformed", []string{"malformed", "too_large", "failed", "", "name_used", "file_exists"}})
	w.do("parcel open --device boat out/good")
	w.equal("the file in the way", w.read("out/blocked"), "somebody's notes")

	w.refused("file_exists", "parcel pack --device boat --out ferry.key")
	w.refused("malformed", "parcel pack --device boat --out long --label %s", strings.Repeat("x", 65))
	w.refused("too_large", "parcel open --device boat huge")
	w.refused("usage", "parcel deliver CHARTER --out out")
	w.refused("usage", "parcel pack --device boat")
}

func TestAPipeAmongTheParcelsHoldsUpNoOtherAndNamesStayText(t *testing.T) {
	w := sharedWorld(t)
	w.member("punt", "100", "pole", "rope")
	const name = "\x1b[2J"
	w.do("parcel pack --device pole --out %s", name)
	w.do("parcel pack --device rope --out other/%s", name)
	w.check(syscall.Mkfifo(w.path("pipe"), 0o600))

	var printed strings.Builder
	deliver := w.command(fmt.Sprintf("parcel deliver CHARTER --out out missing%s pipe %[1]s other/%[1]s", name))
	deliver.Stdout, deliver.Stderr = &printed, &printed
	w.check(deliver.Start())
	defer time.AfterFunc(patience, func() { _ = deliver.Process.Kill() }).Stop()
	w.equal("whether it failed", deliver.Wait() != nil, true)
	w.says(printed.String(), `"pipe" was not delivered`, "Delivered 1 parcel.")
	w.equal("whether a name reached the terminal as it was", strings.Contains(printed.String(), name), false)
}
