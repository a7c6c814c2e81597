package e2e

import (
	"bufio"
	"crypto/ed25519"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"ferrowmere.coop/tallyline/app/local"
	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/client/dial"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/device/sales"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

var bookSales = flag.Int("book-sales", 20_000, "how many sales the till has whose books are exported; `make bench BENCH=books` sets a year's")

func TestAStatementHasNamesBalancesAndBillsAsCSVAndAsOFX(t *testing.T) {
	w := sharedWorld(t)
	w.member("bakery", "0", "till")
	cafe := w.member("cafe", "100", "phone")
	w.do("pay --device phone %s", w.do("request --device till 12.00 --id INV-2027-0042 --note loaves").Request)
	payer := w.do("status --device phone").Device
	w.do("sync --device phone")
	w.do("sync --device till")

	w.says(w.text("statement --device till --csv"), "refund_of,height,confirmed,name,balance,bill,note\n", ",cafe,12.00,INV-2027-0042,loaves\n")
	w.says(w.text("statement CHARTER --recovery bakery.key --csv --newest --limit 1 --node 3"), ",cafe,12.00,,\n")
	w.says(w.text("statement --device till --ofx --from 2020-01-01"), "<TRNAMT>12.00<", "<BALAMT>12.00<", fmt.Sprintf("<FITID>%d-1-", payer),
		fmt.Sprintf("<NAME>cafe</NAME><MEMO>INV-2027-0042, loaves, payment %d:1, account %s<", payer, cafe))
	w.says(w.text("statement --device phone --ofx --to 2020-01-01"), "<BALAMT>0.00<")
	for _, flags := range []string{"--csv", "--newest", "--limit 1", "--after x", "--from 2027-01-02 --to 2027-01-01"} {
		w.refused("usage", "statement --device till --ofx %s", flags)
	}
}

// sell has many members pay an account 0.01 each time, and returns the first of their devices.
func (w *world) sell(to protocol.AccountID, till protocol.DeviceID, count int) (first protocol.DeviceID) {
	const each = 500
	transport := dial.New(dial.Options{})
	defer transport.Close()
	c := client.New(w.Roster, transport, client.Options{})
	var payers errgroup.Group
	payers.SetLimit(32)
	for left := count / each; left > 0; left -= protocol.MaxOpenings {
		var keys []ed25519.PrivateKey
		action := protocol.Action{Kind: protocol.OpenAccounts}
		for i := range min(left, protocol.MaxOpenings) {
			name := fmt.Sprint("Customer ", left-i)
			keys = append(keys, fixture.Key(name))
			action.Openings = append(action.Openings, protocol.Opening{
				Name: name, Limit: 1000_00, Recovery: fixture.Public(name + "'s sheet"), Devices: []protocol.Enrolment{{Key: fixture.Public(name)}},
			})
		}
		opened := fixture.Must(c.Order(w.Context(), action, w.Steward))
		if first == 0 {
			first = opened.Device
		}
		for i, key := range keys {
			id := device.Identity{Key: key, Account: opened.Account + protocol.AccountID(i), Device: opened.Device + protocol.DeviceID(i)}
			payers.Go(func() error {
				d := fixture.Must(device.Create(new(device.Memory), device.Config{Roster: w.Roster, Light: true}, id))
				_, err := c.Sync(w.Context(), d, 100_00)
				for n := 0; n < each && err == nil; n++ {
					_, err = d.Spend(device.Bill{To: to, Amount: 1, Ref: sales.NewRef(till, protocol.TimeOf(time.Now()), rand.Uint32(), "abc") + "/0.01"})
				}
				if err == nil {
					_, err = c.Sync(w.Context(), d, 0)
				}
				return err
			})
		}
	}
	w.check(payers.Wait())
	return first
}

// measured runs a command with 192 MiB of memory, logs what it took, and returns the file that has what it printed.
func (w *world) measured(format string, args ...any) *bufio.Scanner {
	w.Helper()
	line, out := fmt.Sprintf(format, args...), fixture.Must(os.CreateTemp(w.work, "printed"))
	w.Cleanup(func() { out.Close() })
	var complaints strings.Builder
	cmd := exec.Command("sh", append([]string{"-c", `ulimit -d 196608 && GOMAXPROCS=2 exec "$@"`, "sh"}, w.command(line).Args...)...)
	cmd.Dir, cmd.Stdout, cmd.Stderr = w.work, out, &complaints
	began := time.Now()
	if err := cmd.Run(); err != nil {
		w.Fatalf("%s: %v: %.500s", line, err, &complaints)
	}
	w.Logf("%7.2f s, %5.2f s of CPU: %s", time.Since(began).Seconds(), (cmd.ProcessState.UserTime() + cmd.ProcessState.SystemTime()).Seconds(), line)
	fixture.Must(out.Seek(0, 0))
	return bufio.NewScanner(out)
}

func TestLong_ABusyTillsBooksAddUpAndTakeLittleMemory(t *testing.T) {
	w := ownWorld(t, local.Spec{})
	shop := fixture.Must(protocol.ParseAccount(w.member("shop", "0", "till")))
	first := w.sell(shop, protocol.DeviceID(w.do("status --device till").Device), *bookSales)
	total := protocol.Amount(w.balance("shop").Balance)
	w.equal("the balance", total, protocol.Amount(*bookSales))

	rows := w.measured("statement --device till --csv")
	rows.Scan()
	var balance protocol.Amount
	for rows.Scan() {
		balance++
		if cells := strings.Split(rows.Text(), ","); cells[12] != balance.String() || !strings.HasPrefix(cells[11], "Customer ") {
			w.Fatalf("row %d is %s", balance, rows.Text())
		}
	}
	w.equal("the last balance", balance, total)

	ids, stated := map[protocol.ShortHash]bool{}, false
	for rows = w.measured("statement --device till --ofx --from 2020-01-01"); rows.Scan(); {
		if _, rest, found := strings.Cut(rows.Text(), "<TRNAMT>0.01</TRNAMT><FITID>"); found {
			ids[protocol.HashOf([]byte(rest[:strings.Index(rest, "<")])).ShortHash()] = true
		}
		stated = stated || strings.Contains(rows.Text(), "<BALAMT>"+total.String()+"<")
	}
	w.equal("the different ids, and whether the balance is stated", []any{len(ids), stated}, []any{*bookSales, true})

	w.measured("prove --device till %d:1 --out first.proof", first)
	w.measured("verify CHARTER --proof first.proof")
	w.Logf("the proof has %d bytes", len(w.read("first.proof")))
}
