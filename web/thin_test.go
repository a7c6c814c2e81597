package web_test

import (
	"fmt"
	"testing"
	"time"

	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/web/internal/browsertest"
)

// BenchmarkThinLines starts a browser on a thin line, opens a wallet that has a job to do, and times from opening it until that is done.
// It logs what the wallet says of its link meanwhile. On the line "far", whose round trip is 1 s, the seconds count the round trips.
//
//	go test ./web -run '^$' -bench ThinLines/3G -benchtime 1x -v
func BenchmarkThinLines(b *testing.B) {
	const ms, long = time.Millisecond, 1000
	for name, line := range map[string]func() *browsertest.Thin{
		"far": func() *browsertest.Thin { return &browsertest.Thin{Kbit: 100_000, RTT: 1000 * ms} },
		"3G":  func() *browsertest.Thin { return &browsertest.Thin{Kbit: 700, RTT: 300 * ms} },
		"2G":  func() *browsertest.Thin { return &browsertest.Thin{Kbit: 20, RTT: 1400 * ms} },
		"cut": func() *browsertest.Thin { return &browsertest.Thin{Kbit: 56, RTT: 300 * ms, Spell: 6000 * ms} },
	} {
		for _, job := range []struct {
			name                      string
			times, paid, taken, lines int
		}{{"routine", 2, 25, 25, 0}, {"backlog", 1, long, 0, 0}, {"history", 1, 0, 0, long}} {
			b.Run(name+"/"+job.name, func(b *testing.B) {
				c, distance := browsertest.UpFarAway(b, "--no-demo")
				ada := readyMember(b, c, "Ada Thorne", 4000_00)
				payer := c.AddDevice(c.OpenAccount("Ben", 40000_00).Account, "Ben's phone", 40000_00)
				for range job.times {
					ada.Eval(syncAndRead)
					ada.Eval(`async () => { (await import("/wallet/sync.js")).betweenSyncs(() => new Promise(() => {})) }`) // so that no sync begins
					for range job.taken {
						ada.call("receive", map[string]any{"text": fixture.Must(payer.Pay(device.Bill{To: ada.key.Account, Amount: 10})).Receipt})
					}
					for paid := 0; paid < job.paid; paid += 500 {
						ada.Eval(payMany, payer.Identity().Account, paid, min(paid+500, job.paid))
					}
					for i := range job.lines {
						fixture.Must(payer.Spend(device.Bill{To: ada.key.Account, Amount: 10, Ref: fmt.Sprint("Milk delivery no. ", 10000+i*37)}))
					}
					c.Sync(payer)
					ada.phone.Restart()
					thin := line()
					distance.Thin.Store(thin)
					ada.reopen()
					if ada.Eval(watchTheLink); job.lines > 0 {
						ada.Press("History")
					}
					for began := time.Now(); ada.Eval(`() => watched.done`) != "true"; time.Sleep(50 * ms) {
						if time.Since(began) > 5*time.Minute {
							b.Error("unfinished")
							break
						}
					}
					b.Logf("%d bytes up, %d down, %d connections: %s", thin.Up.Load(), thin.Down.Load(), thin.Connections.Load(), ada.Eval(`() => watched.said.join("; ")`))
				}
			})
		}
	}
}

const payMany = `async (account, from, to) => {
	const { call } = await import("/common/core.js");
	for (let i = from; i < to; i++) await call("pay", { account, amount: 1 + (i % 7), note: "Milk delivery no. " + (10000 + i * 37) });
}`

const watchTheLink = `async () => {
	const [{ state }, watched] = [await import("/wallet/state.js"), (window.watched = { done: false, said: [] })];
	let last;
	setInterval(() => {
		const now = [state.link, state.unconfirmed ? "unconfirmed" : "", state.historyLacks ? "lacks" : ""].join(" ").trim();
		if (now !== last) watched.said.push((performance.now() / 1000).toFixed(2) + " s " + (last = now));
		watched.done ||= state.synced.began >= 0 && now === "idle";
	}, 15);
}`
