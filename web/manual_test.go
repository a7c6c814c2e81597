package web_test

import (
	"flag"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/device/sales"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/web/internal/browsertest"
)

var manualImages = flag.String("images", "", "save the manual's images in this `folder`")

func TestLong_TheManualsImagesShowASaleAndTheConsole(t *testing.T) {
	c := up(t)
	bakery, ada := readyMember(t, c, "Millbrook Bakery", 100_00), readyMember(t, c, "Ada Thorne", 400_00, "Tablet")
	bakery.phone.AtMidday()
	ada.phone.AtMidday()
	for name, bill := range map[string]device.Bill{
		"Tom Reed":    {To: ada.key.Account, Amount: 45_00, Ref: "Fence"},
		"José García": {To: bakery.key.Account, Amount: 32_00, Ref: "Cake"},
		"Priya Nair":  {To: bakery.key.Account, Amount: 6_40, Ref: "Buns"},
		"Wen Hollis":  {To: bakery.key.Account, Amount: 4_80, Ref: "Seeded loaf"},
	} {
		payer := c.AddDevice(c.OpenAccount(name, 100_00).Account, "Phone", 50_00)
		if bill.To == bakery.key.Account { // by its printed code, so that they are sales
			bill.Ref = sales.WithTill(bill.Ref, c.Account(bill.To).Devices[0].Device)
		}
		fixture.Must(payer.Pay(bill))
		c.Sync(payer)
	}
	for m, balance := range map[*member]string{ada: "45.00", bakery: "43.20"} {
		m.phone.Grant("durableStorage", "clipboardReadWrite", "clipboardSanitizedWrite")
		m.Reload()
		m.See(balance, "Up to date")
		m.phone.SetOnline(false)
	}
	var screens [][]byte
	shows := func(p *browsertest.Page, texts ...string) {
		p.See(texts...)
		screens = append(screens, p.Picture())
	}
	passes := func(from, to *member) {
		from.Press("Copy as text")
		from.See("Copied")
		to.paste(from.Eval(`() => navigator.clipboard.readText()`))
	}
	shows(ada.Page, "No signal", "Tom Reed")
	bakery.Press("Get paid")
	bakery.Type("Amount", "12.50")
	bakery.Type("What is it for", "Rye loaves")
	shows(bakery.Page, "43.20")
	bakery.Press("Show my request")
	ada.Press("Pay")
	passes(bakery, ada)
	shows(ada.Page, "Check and pay", "Millbrook Bakery")
	ada.Press("Pay 12.50")
	ada.Until("the receipt", `() => document.querySelector(".qr canvas")`)
	shows(ada.Page, "Payment made")
	passes(ada, bakery)
	shows(bakery.Page, "This payment is good")
	bakery.Press("Next customer", "Today")
	shows(bakery.Page, "4 sales", "55.70")
	saveSideBySide(t, "wallet.png", screens, 390, 844, 18)

	screens = nil
	console := newWorkstation(t, c).signIn(c.StewardFile())
	shows(console.Page, "All balances sum to 0.00", "7 of 7")
	console.Eval(`(account) => { location.hash = "member/" + account }`, ada.key.Account)
	shows(console.Page, "Ada Thorne", "Tablet", "Tom Reed")
	saveSideBySide(t, "console.png", screens, 1280, 860, 6)
}

// saveSideBySide has a browser frame some screens. Its pictures have two dots for each of a page's, so it lays them out at half their size.
func saveSideBySide(t *testing.T, name string, screens [][]byte, width, height, corner int) {
	if *manualImages == "" {
		return
	}
	const around = 20
	sheet := browsertest.NewBrowser(t).Open("about:blank")
	sheet.Resize(len(screens)*(width/2+around)+around/2, height/2+around*3/2)
	sheet.Eval(`async (screens, width, corner) => {
		document.body.style = "margin: 0; height: 100vh; display: flex; align-items: center; justify-content: space-evenly; background: #e4e0d4";
		for (const screen of screens) {
			const style = "border: 3px solid #10231c; border-radius: " + corner + "px";
			await document.body.appendChild(Object.assign(new Image(width), { src: "data:image/png;base64," + screen, style })).decode();
		}
	}`, screens, width/2, corner)
	require.NoError(t, os.WriteFile(filepath.Join(*manualImages, name), sheet.Picture(), 0o644))
}
