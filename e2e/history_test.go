package e2e

import (
	"fmt"
	"os/exec"
	"strings"
	"testing"
	"time"

	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/device/folder"
	"ferrowmere.coop/tallyline/device/sales"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

// addBusyDays gives a device the news of some days, with 20,000 sales in each, and all within its window.
func (w *world) addBusyDays(dir, account string, days int) {
	d, to := fixture.Must(device.Open(folder.Open(w.path(dir)), device.Config{Roster: w.Roster})), fixture.Must(protocol.ParseAccount(account))
	now, top := time.Now(), fixture.Must(d.Statement()).Top
	for page := 1; page <= 10*days; page++ {
		lines := make([]protocol.Line, protocol.MaxPage)
		for i := range lines {
			n := (page+1)*len(lines) - i
			lines[i] = protocol.Line{
				Kind: protocol.MovedBySpend, From: protocol.AccountID(n), To: to, Amount: 12_50, Device: protocol.DeviceID(n), Seq: 1,
				Time: now.Unix(), Ref: fmt.Sprintf("till-999999-%09d/12.50", n), Height: top + uint64(page), Confirmed: protocol.TimeOf(now),
			}
		}
		w.check(d.Keep(nil, func(t *sales.Table) { t.KeepNews(sales.News{Page: sales.Page{Lines: lines}}) }))
	}
}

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
