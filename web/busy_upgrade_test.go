package web_test

import (
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/device/sales"
	"ferrowmere.coop/tallyline/internal/platform/codec"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
	"ferrowmere.coop/tallyline/web/internal/browsertest"
	"ferrowmere.coop/tallyline/web/internal/wallet"
)

// busyLists gives the frozen stall a month of a busy vendor's trade, in the format of release 1.0.0. Its payers are made up.
func busyLists(b *testing.B, l frozenLedger) map[string][][]byte {
	const days, keptDays, pageLines, partPaged = 30, 14, 2000, 16
	var f frozenWallet
	readFrozen(b, "stall", &f)
	lists, statement := f.unlocked(b), object{}
	me := fixture.Must(fixture.Must(l.open(&database{lists: maps.Clone(lists)})).View(b.Context(), wallet.None{}))
	require.NoError(b, json.Unmarshal(lists["statement"][0][1:], &statement))
	value := func(v any) [][]byte { return [][]byte{append([]byte{1}, fixture.Must(json.Marshal(v))...)} }
	var older []object
	record := codec.Writer(nil)
	for page := range days * salesADay / pageLines {
		lines, shelf, number := make([]protocol.Line, pageLines), codec.Writer(nil), int64(1000+page)
		for i := range lines {
			n := page*pageLines + i
			payer, at := 10_000+rand.IntN([]int{3000 * 3, 3 * membership}[n%2]), protocol.TimeOf(l.Now().Add(-time.Duration(n)*(24*time.Hour/salesADay)))
			e := protocol.Entry{To: me.Account, Amount: protocol.Amount(50 + rand.IntN(3000)), Time: at.Std().Unix()}
			e.Ref, _ = sales.WithDue(sales.NewRef(me.Device+protocol.DeviceID(n%scansOneIn), at, rand.Uint32(), "tag"), e.Amount, 0)
			id := protocol.SpendID{Device: protocol.DeviceID(payer), Seq: uint64(days*salesADay - n)}
			lines[i] = e.Line(protocol.AccountID(payer/3), id)
			if lines[i].Height, lines[i].Confirmed = 1, at; n%scansOneIn != 0 || n >= keptDays*salesADay {
				continue
			}
			ticket := sales.Ticket{SpendID: id}
			for _, field := range []any{byte(partPaged), ticket, lines[i].From, sales.Confirmed, int64(-n), at.Add(protocol.PeriodOf(keptDays * 24 * time.Hour)), e.Amount, id.Seq - 1, e.Amount, false} {
				record.Struct(field)
			}
			for _, blob := range [][]byte{protocol.AppendEntry(nil, &e, 0), []byte("Member Name"), nil, nil, nil} {
				codec.Blob(record, &blob)
			}
			codec.Signed(record, &number)
			record.Flag(new(bool))
			shelf.Struct(ticket)
			codec.Blob(shelf, new(slices.Repeat([]byte{1}, 350)))
		}
		older = append(older, object{"number": number})
		lists[fmt.Sprint("statement-", number)], lists[fmt.Sprint("shelf-hand-ins-", number)] = value(lines), [][]byte{shelf.Buffer()}
	}
	statement["older"] = older
	lists["statement"], lists["device"] = value(statement), append(lists["device"], record.Buffer())
	return lists
}

// BenchmarkUpgradingABusyTill times the first start of such a wallet, natively and in Chromium at its full speed.
func BenchmarkUpgradingABusyTill(b *testing.B) {
	l := replayFrozen(b)
	lists := busyLists(b, l)
	b.Run("native", func(b *testing.B) {
		for b.Loop() {
			db := &database{lists: maps.Clone(lists)}
			require.Empty(b, fixture.Must(fixture.Must(l.open(db)).View(b.Context(), wallet.None{})).Unreadable)
			b.ReportMetric(float64(db.pages.Reads), "pages-read")
			b.ReportMetric(float64(db.pages.Writes), "pages-written")
			b.ReportMetric(float64(len(db.pages.Stored)), "pages")
		}
	})
	b.Run("Chromium", func(b *testing.B) {
		phone, site := browsertest.NewBrowser(b), l.serve(b)
		site.Routes.HandleFunc("POST /lists/{name}", func(w http.ResponseWriter, r *http.Request) { json.NewEncoder(w).Encode(lists[r.PathValue("name")]) })
		seeder := seederOf(phone, site, `() => document.querySelector("a[href='#invited']")`)
		for names := range slices.Chunk(slices.Collect(maps.Keys(lists)), 30) {
			seeder.Eval(`async (key, names) => {`+openDatabase+`
				for (const name of names) {
					const list = database.list(name, bytes(key));
					await list.lock();
					for (const [i, record] of (await (await fetch("/lists/" + name, { method: "POST" })).json()).entries()) await list[i ? "append" : "replace"](bytes(record ?? ""));
				}
			}`, seeder.Eval(recordsKey), names)
		}
		phone.Restart()
		began, shown := time.Now(), map[string]bool{}
		for page := phone.Open(site.Origin); page.Eval(`() => Boolean(document.querySelector("#balance"))`) != "true"; time.Sleep(100 * time.Millisecond) {
			shown[page.Eval(`() => String(document.querySelector(".held-up progress")?.value)`)] = true
			require.Less(b, time.Since(began), 5*time.Minute)
		}
		b.ReportMetric(float64(time.Since(began)), "ns/op")
		b.ReportMetric(float64(len(shown)), "steps-shown")
	})
}
