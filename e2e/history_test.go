package e2e

import (
	"fmt"
	"os/exec"
	"strings"
	"testing"

	"ferrowmere.coop/tallyline/client/storage"
	"ferrowmere.coop/tallyline/device/folder"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

// addBusyDays puts old sales into a device's history, 20,000 to the day, in pages as Fill writes them.
func (w *world) addBusyDays(dir, account string, days int) {
	list, older, to := folder.History(w.path(dir)), []map[string]any{}, fixture.Must(protocol.ParseAccount(account))
	for page := 1; page <= 10*days; page++ {
		lines := make([]protocol.Line, protocol.MaxPage)
		for i := range lines {
			n := page*len(lines) + i
			lines[i] = protocol.Line{
				Kind: protocol.MovedBySpend, From: protocol.AccountID(n), To: to, Amount: 12_50, Device: protocol.DeviceID(n), Seq: 1,
				Time: 1, Ref: fmt.Sprintf("till-1-%09d/12.50", n), Height: 1, Confirmed: 1,
			}
		}
		w.check(storage.NewValue[[]protocol.Line](list(fmt.Sprint("statement-", page))).Set(func(kept *[]protocol.Line) { *kept = lines }))
		older = append(older, map[string]any{"number": page, "latest": 1})
	}
	w.check(storage.NewValue[map[string]any](list("statement")).Set(func(s *map[string]any) {
		*s = map[string]any{"lines": []protocol.Line{}, "older": older, "pages": len(older)}
	}))
}

// `payments` and `refund` each search the account's whole history, and `receive` all of it since the request.
func TestLong_ABusyTillsCommandsDoNotHoldItsWholeHistoryInMemory(t *testing.T) {
	w := sharedWorld(t)
	shop := w.member("shop", "100.00", "till")
	w.member("farm", "100.00", "phone")
	request := w.do("request --device till 10.00").Request
	w.text("receive --device till %s", w.do("pay --device phone %s 4.00 --part", request).Receipt)
	second := w.do("pay --device phone %s 6.00 --part", request).Receipt
	refund := fmt.Sprintf("refund --device till %d:1", w.do("status --device phone").Device)
	w.addBusyDays("till", shop, 30)
	for _, line := range []string{"status --device till", "payments --device till", "receive --device till " + second, refund} {
		args := w.command(line).Args
		limited := exec.Command("sh", append([]string{"-c", `ulimit -d 196608 && GOMAXPROCS=2 exec "$@"`, "sh"}, args...)...)
		limited.Dir = w.work
		if out, err := limited.CombinedOutput(); err != nil {
			said, _, _ := strings.Cut(string(out), "\n")
			t.Errorf("with 192 MiB of memory and 30 days of trade, %s fails: %s", args[1], said)
		}
	}
}
