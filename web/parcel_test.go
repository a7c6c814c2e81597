package web_test

import (
	"encoding/json"
	"fmt"
	"image"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/app/qr"
	"ferrowmere.coop/tallyline/app/qr/film"
	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
	"ferrowmere.coop/tallyline/web/internal/browsertest"
	"ferrowmere.coop/tallyline/web/internal/wallet"
)

func fileOf(t testing.TB, name string, content []byte) string {
	path := filepath.Join(t.TempDir(), name)
	require.NoError(t, os.WriteFile(path, content, 0o600))
	return path
}

// chooseFiles gives files to the button for them, and not to the scanner's button for pictures.
func (m *member) chooseFiles(files ...string) {
	m.t.Helper()
	m.Until("the screen", `() => document.querySelector("input[type=file]:not([accept])")`)
	m.Eval(`() => document.querySelector("input[accept]")?.closest("label").remove()`)
	m.Choose(files...)
}

func (m *member) saved(name string) string {
	m.t.Helper()
	return fileOf(m.t, name, []byte(m.phone.Download(func() { m.Press("Save it as a file") })))
}

// sell has a payer pay the member's request. Neither needs signal.
func (m *member) sell(payer *member, amount string) {
	m.t.Helper()
	m.Press("Get paid")
	m.Type("Amount", amount)
	m.Press("Show my request")
	payer.Press("Pay")
	payer.paste(m.shownCode())
	payer.Press("Pay " + amount)
	payer.See("Let them scan this receipt")
	m.paste(payer.shownCode())
	m.See("This payment is good")
	m.Press("Done")
	payer.Press("Done")
}

func TestLong_AStallWithNoSignalSpendsItsTakingsAfterANeighboursOneTrip(t *testing.T) {
	c := up(t)
	stall, payer, carrier := readyMember(t, c, "Millbrook Bakery", 10_00), readyMember(t, c, "Tom Ashgrove", 400_00), readyMember(t, c, "Finn Ferry", 50_00)
	payer.carry("200.00")
	for _, m := range []*member{stall, payer, carrier} {
		m.phone.SetOnline(false)
	}
	stall.sell(payer, "120.00")
	require.LessOrEqual(t, stall.remaining(), protocol.Amount(10_00))
	stall.Inspect("parcels-home")

	// The stall's parcel and its reply go by camera.
	const label = `<b>Bakery</b> & "Sons"`
	stall.Press("Parcels")
	stall.inspectInBothLanguages("parcels", "Send a parcel", "Enviar un paquete")
	stall.Press("Send a parcel")
	stall.Type("Your name", label)
	stall.Inspect("parcel-label")
	stall.Press("Show my parcel")
	carrier.phone.PointCameraAt(stall.Photograph()...)
	stall.Inspect("parcel-code")
	carrier.Press("Parcels", "Take a parcel")
	carrier.See("You have their parcel", label)
	carrier.Inspect("parcel-taken")
	stall.Press("Done")
	carrier.Press("Done", "Back")
	carrier.phone.PointCameraAt()
	carrier.sell(stall, "4.00") // the carrier's own sync must not hand this in ahead of the parcel

	carrier.phone.Crash()
	carrier.reopen()
	carrier.See("One to deliver")
	carrier.Press("Parcels")
	carrier.inspectInBothLanguages("parcels-waiting", "To deliver", "Por entregar")
	carrier.phone.SetOnline(true)
	carrier.See("Reply ready")
	carrier.phone.SetOnline(false)
	carrier.phone.Crash()
	carrier.Page = carrier.phone.Open(c.Origin + "/wallet/wallet.css") // the crash may have undone the last change of language
	carrier.openIn("en", "home")
	carrier.See("One to hand back")
	carrier.Press("Parcels", label)
	carrier.inspectInBothLanguages("parcel-reply", "They have it", "Ya la tiene")
	photographs := carrier.Photograph()
	payer.phone.PointCameraAt(photographs...)
	payer.Press("Parcels", "Open my reply")
	payer.See("the reply to another device's parcel")
	payer.Inspect("reply-of-another")
	payer.phone.PointCameraAt()
	stall.phone.PointCameraAt(photographs...)
	stall.Press("Parcels", "Open my reply")
	stall.See("This device has taken in your reply", "116.00", "106.50") // as in any sync, a share of the 130.00 stays free
	stall.Inspect("reply-opened")
	stall.phone.PointCameraAt()
	stall.Press("Done")
	stall.See("Confirmed")
	carrier.Press("They have it")
	carrier.See("For your neighbours")
	require.Equal(t, "[]", carrier.call("parcels", nil))

	payer.Press("Back", "Back")
	payer.sell(stall, "105.50")
	require.EqualValues(t, 1_00, stall.remaining())

	// The next trip goes by files, and the carrier's closed wallet delivers it.
	senders, parcels := map[string]*member{"Millbrook": stall, "Tom": payer}, []string{}
	for name, m := range senders {
		m.Press("Parcels", "Send a parcel")
		m.Type("Your name", name)
		m.Press("Show my parcel")
		parcels = append(parcels, m.saved(name))
		m.Press("Done", "Parcels", "Open my reply")
	}
	carrier.phone.PointCameraAt()
	carrier.Press("Take a parcel")
	carrier.chooseFiles(parcels...)
	carrier.See("You have taken 2 parcels")
	carrier.signalReturns()
	require.EqualValues(t, 10_50, c.Account(stall.key.Account).Balance)
	carrier.phone.SetOnline(false)
	carrier.Page = carrier.phone.Open(c.Origin + "/#parcels")
	for name, m := range senders {
		carrier.Press(name)
		m.chooseFiles(carrier.saved(name))
		m.See("This device has taken in your reply")
		carrier.Press("They have it")
		m.Press("Done")
		m.See("Confirmed")
		require.NotContains(t, m.Text(), "On its way")
	}
	stall.See("10.50")
	payer.See("−14.50")
	require.EqualValues(t, 4_00, c.Account(carrier.key.Account).Balance)
}

func TestLong_AWalletCarriesTwoHundredParcelsAndBadFilesHoldUpNone(t *testing.T) {
	c := up(t)
	carrier, mill := readyMember(t, c, "Finn Ferry", 50_00), c.OpenAccount("Mill", 0).Account
	carrier.phone.SetOnline(false)
	var senders []*device.Device
	for range 20 {
		senders = append(senders, c.AddDevice(c.OpenAccount("Villager", 100_00).Account, "", 50_00))
	}
	pack := func(i int) []byte {
		sender := senders[i%len(senders)]
		fixture.Must(sender.Spend(device.Bill{To: mill, Amount: 1_00}))
		return fixture.Must(client.Pack(sender, fmt.Sprintf("House %03d", i)))
	}
	altered := fixture.Must(protocol.DecodeEnvelope(c.Roster.Ledger, fixture.Must(client.Pack(senders[0], "Ada"))))
	altered.Label = "Altered"
	files := []string{
		fileOf(t, "photo.jpg", make([]byte, 20<<20)), fileOf(t, "cut.parcel", altered.Encode(c.Roster.Ledger)[:200]),
		fileOf(t, "foreign.parcel", altered.Encode(protocol.Hash{1, 2, 3})), fileOf(t, "altered.parcel", altered.Encode(c.Roster.Ledger)),
	}
	for i := range wallet.MaxCarried - 1 {
		files = append(files, fileOf(t, fmt.Sprint(i, ".parcel"), pack(i)))
	}
	carrier.Press("Parcels", "Take a parcel")
	for batch := range slices.Chunk(files, 50) {
		carrier.chooseFiles(batch...)
		if batch[0] == files[0] {
			carrier.See("photo.jpg: That is too large", "cut.parcel: That is not a parcel", "foreign.parcel: That is for another cooperative")
			carrier.Inspect("parcels-refused")
		}
		carrier.Until("the files to be read", `() => !document.querySelector("input[type=file]").value`)
	}
	carrier.See("You have taken 200 parcels")
	carrier.chooseFiles(fileOf(t, "extra.parcel", fixture.Must(client.Pack(senders[0], "Extra"))))
	carrier.See("can take no more")

	carrier.phone.Crash()
	carrier.reopen()
	carrier.See("200 to deliver")
	c.KillNode(0)
	carrier.phone.SetOnline(true)
	for waiting := "200"; waiting != "0"; { // each wait has its own limit
		carrier.Until("a parcel to be delivered", `async (before) => String((await import("/wallet/state.js")).state.carrying.waiting) !== before`, waiting)
		waiting = carrier.Eval(`async () => (await import("/wallet/state.js")).state.carrying.waiting`)
	}
	require.EqualValues(t, 199_00, c.Account(mill).Balance)
	carrier.Press("Parcels")
	carrier.See("Reply ready", "Not delivered")
	carrier.Inspect("parcels-many")
	carrier.Press("Altered")
	carrier.inspectInBothLanguages("parcel-undeliverable", "cannot be delivered", "no se puede entregar")
	carrier.Press("Remove this parcel", "House 198")
	last := senders[198%len(senders)]
	fixture.Must(client.Open(last, fixture.Must(os.ReadFile(carrier.saved("reply")))))
	status := fixture.Must(last.Status())
	require.Equal(t, status.Saved, status.Confirmed)
}

func TestLong_TwoTabsCarryTogetherAndDamagedStorageCostsOnlyParcels(t *testing.T) {
	c := up(t)
	carrier, sender := readyMember(t, c, "Finn Ferry", 50_00), c.AddDevice(c.OpenAccount("Ada", 100_00).Account, "", 50_00)
	carrier.phone.SetOnline(false)
	parcel := func(label string) wallet.Handed { return wallet.Handed{File: fixture.Must(client.Pack(sender, label))} }
	damage := func(list string) {
		carrier.Eval(`async (list) => {
			const { name } = (await indexedDB.databases()).find(({ name }) => name.endsWith("/main"));
			const database = await new Promise((opened) => (indexedDB.open(name).onsuccess = ({ target }) => opened(target.result)));
			const transaction = database.transaction("records", "readwrite");
			transaction.objectStore("records").delete(IDBKeyRange.bound([list, -1], [list, Infinity]));
			await new Promise((done) => (transaction.oncomplete = done));
			database.close();
		}`, list)
	}

	tabs := []*browsertest.Page{carrier.Page, carrier.phone.Open(c.Origin)}
	tabs[1].See("Your balance")
	for i, tab := range tabs {
		var parcels []wallet.Handed
		for n := range 10 {
			parcels = append(parcels, parcel(fmt.Sprint("House ", i, n)))
		}
		tab.Eval(`async (parcels) => {
			const { change } = await import("/wallet/state.js");
			new BroadcastChannel("start").onmessage = () => JSON.parse(parcels).forEach((parcel) => change("takeParcel", parcel));
		}`, string(fixture.Must(json.Marshal(parcels))))
	}
	carrier.Eval(`() => new BroadcastChannel("start").postMessage("")`)
	carrier.See("20 to deliver")
	damage("parcels/3/waiting")
	carrier.phone.SetOnline(true)
	carrier.See("20 to hand back")
	var all []wallet.Carried
	carrier.ask(&all, "parcels", nil)
	require.Equal(t, wallet.ParcelLost, all[3].Why)
	for _, kept := range slices.Delete(all, 3, 4) {
		var reply wallet.Handed
		carrier.ask(&reply, "reply", wallet.ParcelID{ID: kept.ID})
		require.Equal(t, kept.Label, fixture.Must(client.Describe(c.Roster, reply.File)).Label)
	}

	damage("parcels/index")
	carrier.Reload()
	carrier.pay(sender.Identity().Account, "3.00", "")
	carrier.Press("Done", "Settings", "Parcels")
	carrier.See("Ask them to send new parcels")
	carrier.Press("Take a parcel")
	carrier.chooseFiles(fileOf(t, "new.parcel", parcel("Again").File))
	carrier.See("You have taken one parcel")
	carrier.Press("Back")
	carrier.See("Again", "Reply ready")
}

// BenchmarkParcel reports the sizes of a parcel and its reply, and how long each takes to scan in the scenes of a market.
// That time runs from opening the camera until the wallet has stored the parcel, or has applied the reply.
func BenchmarkParcel(b *testing.B) {
	c := browsertest.Up(b, "--no-demo")
	carrier := readyMember(b, c, "Finn Ferry", 50_00)
	for _, trade := range []struct {
		name                      string
		paid, payers, salesToEach int
	}{{"member", 8, 1, 1}, {"stall", 5, 20, 3}, {"busy-stall", 10, 50, 6}} {
		b.Run(trade.name, func(b *testing.B) {
			stall := readyMember(b, c, "Millbrook Bakery", 400_00)
			stall.phone.SetOnline(false)
			carrier.phone.SetOnline(false)
			for range trade.payers {
				payer := c.AddDevice(c.OpenAccount("Villager", 400_00).Account, "", 300_00)
				for range trade.salesToEach {
					var request wallet.Request
					stall.ask(&request, "request", map[string]string{"amount": "2.50"})
					fixture.Must(payer.Spend(device.Bill{To: carrier.key.Account, Amount: 3_10, Ref: "till-123456-ABCDEFGHIJKL"})) // elsewhere
					receipt := fixture.Must(payer.Pay(fixture.Must(device.ParseInvoice(c.Roster.Ledger, request.Text)))).Receipt
					stall.ask(new(any), "receive", map[string]any{"text": receipt, "request": request})
				}
			}
			for i := range trade.paid {
				stall.ask(new(any), "pay", wallet.Draft{Account: carrier.key.Account, Amount: protocol.Amount(1_00 + i), Note: "flour and yeast"})
			}
			var parcel, reply wallet.Handed
			var kept wallet.Carried
			stall.ask(&parcel, "packParcel", wallet.Label{Label: "Millbrook Bakery"})
			carrier.timeScans(b, "parcel", "takeParcel", parcel)
			carrier.ask(&kept, "takeParcel", parcel)
			carrier.phone.SetOnline(true)
			carrier.ask(new(any), "deliverParcels", nil)
			carrier.ask(&reply, "reply", wallet.ParcelID{ID: kept.ID})
			stall.timeScans(b, "reply", "openReply", reply)
		})
	}
}

// ask is call for a method that must succeed.
func (m *member) ask(answer any, method string, args any) {
	m.t.Helper()
	text := m.Eval(`async (method, args) => JSON.stringify(await (await import("/common/core.js")).call(method, JSON.parse(args)))`, method, string(fixture.Must(json.Marshal(args))))
	require.NoError(m.t, json.Unmarshal([]byte(text), answer))
}

func (m *member) timeScans(b *testing.B, what, screen string, h wallet.Handed) {
	const scenes = 3
	frames := fixture.Must(qr.NewFountain(h.Text)).Needed
	var times []float64
	for scene := range uint64(scenes) {
		s, shown, length := film.Market(scene), film.Showing(h.Text), time.Second+time.Duration(2*frames)*qr.FrameTime
		m.phone.Film(film.PerSecond, int(length*film.PerSecond/time.Second), func(n int) *image.Gray { return s.Picture(shown, n) })
		m.Eval(`(screen) => {
			const start = performance.now();
			window.took = 0;
			new MutationObserver((_, watch) => document.querySelector(".verdict") && (watch.disconnect(), (window.took = performance.now() - start))).observe(document.body, { childList: true, subtree: true });
			location.hash = screen;
		}`, screen)
		m.Until("the scan", `() => window.took`)
		times = append(times, fixture.Must(strconv.ParseFloat(m.Eval(`() => window.took`), 64))/1000)
		m.Press("Done")
	}
	slices.Sort(times)
	b.ReportMetric(float64(len(h.File)), what+"-bytes")
	b.ReportMetric(float64(frames), what+"-frames")
	b.ReportMetric(times[scenes/2], what+"-median-s")
	b.ReportMetric(times[scenes-1], what+"-worst-s")
}

func TestLong_AReplySaysThatItsDeviceIsLostAndWhatIsLeftToDo(t *testing.T) {
	c := up(t)
	ada := readyMember(t, c, "Ada", 100_00)
	ada.phone.SetOnline(false)
	c.Order(protocol.Action{Kind: protocol.ReportLost, Account: ada.key.Account, Device: c.Account(ada.key.Account).Devices[0].Device})
	ada.Press("Parcels", "Send a parcel")
	ada.Type("Your name", "Ada")
	ada.Press("Show my parcel")
	delivered := c.Client.Deliver(t.Context(), [][]byte{fixture.Must(os.ReadFile(ada.saved("parcel")))})[0]
	require.NoError(t, delivered.Err)
	ada.Press("Done", "Parcels", "Open my reply")
	ada.chooseFiles(fileOf(t, "reply", delivered.Reply))
	ada.See("This device was reported lost", "stays tied up on this device until you send another parcel")
	require.NotContains(t, ada.Text(), "no newer balance")
}
