package web_test

import (
	"bytes"
	"crypto/rand"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"image"
	"image/draw"
	"image/png"
	"io"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/app/qr"
	"ferrowmere.coop/tallyline/app/qr/film"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
	"ferrowmere.coop/tallyline/web/internal/browsertest"
)

// A counter is a stall with no signal, and its customer.
type counter struct {
	*member
	customer *device.Device
	sold     protocol.Amount
	request  string // of this sale, as JSON
}

func newCounter(t testing.TB, c *browsertest.Committee) *counter {
	stall := readyMember(t, c, "Millbrook Bakery", 200_00)
	stall.phone.SetOnline(false)
	return &counter{member: stall, customer: c.AddDevice(c.OpenAccount("Tom Ashgrove", 900_000_00).Account, "", 500_000_00)}
}

// receipt makes a payment that is the last of so many unsynced ones, each with a till's reference.
// Each is for a new amount. The receipt is padded to the length that it has when the grant
// is from a full block, and payees' numbers and the times between payments are as large as in real trade.
func (c *counter) receipt(unsynced int) string {
	c.committee.Sync(c.customer)
	for range unsynced - 1 {
		fixture.Must(c.customer.Spend(device.Bill{To: c.key.Account, Amount: 2_50, Ref: "till-123456-" + rand.Text()[:12]}))
	}
	c.sold++
	c.request = c.Eval(`async (amount) => JSON.stringify(await (await import("/common/core.js")).call("request", { amount }))`, (10_00 + c.sold).String())
	var request struct{ Text string }
	require.NoError(c.t, json.Unmarshal([]byte(c.request), &request))
	text := fixture.Must(c.customer.Pay(fixture.Must(device.ParseInvoice(c.committee.Roster.Ledger, request.Text)))).Receipt
	shorter := 12 - len(fixture.Must(device.ParseReceipt(text)).Grant.Path.Siblings)
	return strings.Replace(text, ":", ":"+strings.Repeat(" ", shorter*len(protocol.Hash{})+3*unsynced), 1)
}

// holdUp gives the stall's camera a film of a receipt, in one of a market's scenes.
func (c *counter) holdUp(receipt string, scene uint64, length time.Duration) {
	s, screen := film.Market(scene), film.Showing(receipt)
	c.phone.Film(film.PerSecond, int(length*film.PerSecond/time.Second), func(n int) *image.Gray { return s.Picture(screen, n) })
}

// scan shows the request, which opens the camera, and returns how long the stall then waits to be told that the payment is good.
func (c *counter) scan(limit time.Duration) time.Duration {
	c.t.Helper()
	ms := c.Eval(`async (request, amount, limit) => {
		const [{ present }, { showRequest }] = await Promise.all([import("/wallet/shell.js"), import("/wallet/screens/receive.js")]);
		const start = performance.now();
		present(showRequest, JSON.parse(request));
		await new Promise((resolve) => {
			const good = () => document.querySelector(".verdict.good")?.textContent.includes(amount) && resolve();
			new MutationObserver(good).observe(document.body, { childList: true, subtree: true });
			setTimeout(resolve, limit);
		});
		const waited = Math.ceil(performance.now() - start);
		present(() => ({ title: "", body: [] })); // turns the camera off
		return waited;
	}`, c.request, (10_00 + c.sold).String(), limit.Milliseconds())
	return time.Duration(fixture.Must(strconv.Atoi(ms))) * time.Millisecond
}

func (c *counter) mustScan() {
	c.t.Helper()
	if c.scan(time.Minute) >= time.Minute {
		c.t.Fatalf("sale %d did not finish", c.sold)
	}
}

func TestLong_SalesFinishThroughATiltedBlurredCameraThatLosesFrames(t *testing.T) {
	c := newCounter(t, up(t))
	for scene := range uint64(2) {
		c.holdUp(c.receipt(10), scene, 1500*time.Millisecond)
		c.mustScan()
	}
}

// Chromium on Linux has no detector, so the test stands in for Android's: one that works, and one that lacks its service.
func TestLong_TheBrowsersOwnDetectorIsUsedAndMayFail(t *testing.T) {
	c := newCounter(t, up(t))
	fountain := fixture.Must(qr.NewFountain(c.receipt(1)))
	var frames []string
	for n := range fountain.Needed {
		frames = append(frames, fountain.Frame(100+n))
	}
	c.phone.PointCameraAt()
	c.Eval(`(frames) => { window.BarcodeDetector = class { async detect() { return [{ rawValue: frames.pop() }] } } }`, frames)
	c.mustScan()

	c.holdUp(c.receipt(1), 2, 1500*time.Millisecond)
	c.Eval(`() => { window.BarcodeDetector = class { async detect() { throw new DOMException("", "NotSupportedError") } } }`)
	c.mustScan()
}

func TestLong_APictureOrCodeThatIsNoReceiptIsExplainedAndScanningGoesOn(t *testing.T) {
	c := newCounter(t, up(t))
	file := func(draw func(io.Writer) error) string {
		f := fixture.Must(os.CreateTemp(t.TempDir(), "*.png"))
		require.NoError(t, errors.Join(draw(f), f.Close()))
		return f.Name()
	}
	code := func(text string) string {
		return file(func(w io.Writer) error { return png.Encode(w, fixture.Must(qr.Draw(text)).Image(4)) })
	}
	receipt := fixture.Must(qr.NewFountain(c.receipt(1)))
	c.Eval(`() => (location.hash = "scanReceipt")`)
	for _, bad := range []string{
		file(func(io.Writer) error { return nil }),
		file(func(w io.Writer) error { return png.Encode(w, image.NewGray(image.Rect(0, 0, 1, 3000))) }),
	} {
		c.Choose(bad)
		c.See("No QR code")
		c.Choose(code("https://example.org/menu"))
		c.See("not a whole receipt")
	}
	for n := range receipt.Needed {
		if n > 0 {
			c.See(fmt.Sprintf("%d of %d", n, receipt.Needed))
		}
		c.Choose(code(receipt.Frame(10 * n)))
	}
	c.See("10.01")
}

func TestLong_ACameraThatStopsIsStartedAgainOrSaidToHaveStopped(t *testing.T) {
	c := newCounter(t, up(t))
	c.phone.PointCameraAt()
	c.Eval(`() => {
		const open = navigator.mediaDevices.getUserMedia.bind(navigator.mediaDevices);
		window.tracks = [];
		navigator.audioSession = { type: "auto" };
		navigator.mediaDevices.getUserMedia = async (wanted) => {
			if (window.taken) throw new DOMException("", "NotReadableError");
			const stream = await open(wanted);
			tracks.push(stream.getTracks()[0]);
			return stream;
		};
		location.hash = "scanReceipt";
	}`)
	for n, stop := range []string{`tracks[0].stop()`, `Object.defineProperty(tracks[1], "muted", { value: true })`, `window.taken = true; tracks[2].stop()`} {
		c.Until("the camera to run", `(n) => tracks.length === n && document.querySelector("video").currentTime > 0`, n+1)
		c.Eval(`() => { ` + stop + ` }`)
	}
	c.See("The camera has stopped")
	c.Inspect("camera-stopped")
	c.holdUp(c.receipt(1), 2, 1500*time.Millisecond)
	c.Eval(`() => (window.taken = false)`)
	c.Press("Start the camera again")
	c.See("10.01")
	require.Equal(t, "playback", c.Eval(`() => navigator.audioSession.type`), "the tone must pass the mute switch")
}

func TestLong_OneScreenshotOfARequestCanBePaidEvenInWhiteOnBlack(t *testing.T) {
	c := up(t)
	stall, ada := readyMember(t, c, "Millbrook Bakery", 1_00), readyMember(t, c, "Ada Thorne", 400_00)
	stall.Press("Get paid")
	stall.Type("Amount", "12.50")
	stall.Press("Show my request")
	shots := stall.Photograph()
	require.Len(t, shots, 1)
	stall.Inspect("request-in-one")

	shot := fixture.Must(png.Decode(bytes.NewReader(fixture.Must(os.ReadFile(shots[0])))))
	negative := image.NewGray(shot.Bounds())
	draw.Draw(negative, negative.Rect, shot, negative.Rect.Min, draw.Src)
	for i := range negative.Pix {
		negative.Pix[i] ^= 0xff
	}
	file := fixture.Must(os.CreateTemp(t.TempDir(), "*.png"))
	require.NoError(t, errors.Join(png.Encode(file, negative), file.Close()))
	for _, picture := range []string{shots[0], file.Name()} {
		ada.Press("Pay")
		ada.Choose(picture)
		ada.See("Check and pay", "12.50", "Millbrook Bakery")
		ada.Press("Cancel")
	}
}

// BenchmarkFrames counts the frames that a slow phone shows in a second. The films of BenchmarkScan take it to be 12.
func BenchmarkFrames(b *testing.B) {
	c := newCounter(b, browsertest.Up(b, "--no-demo"))
	receipt := c.receipt(500)
	c.phone.Slowed(6, func() {
		painted := c.Eval(`async (text) => {
			const code = await (await import("/common/qr.js")).qrCode(text, { signal: AbortSignal.timeout(6000) });
			document.body.replaceChildren(code);
			let painted = 0;
			new MutationObserver(() => painted++).observe(code.firstChild, { attributes: true });
			await new Promise((resolve) => setTimeout(resolve, 5000));
			return painted;
		}`, receipt)
		b.ReportMetric(0, "ns/op")
		b.ReportMetric(float64(fixture.Must(strconv.Atoi(painted)))/5, "frames/s")
		b.ReportMetric(float64(fixture.Must(qr.NewFountain(receipt)).Needed), "needed")
	})
}

var (
	scanSales  = flag.Int("sales", 200, "how many sales BenchmarkScan makes of each kind")
	scanStalls = flag.Int("stalls", 4, "how many of them it makes at once; each needs three cores")
	scanScene  = flag.Uint64("scene", 1000, "the seed of its first scene")
)

// BenchmarkScan times sales, from opening the camera until the receipt is called good. One that takes 20 s has stalled.
//
//	go test ./web -run '^$' -bench Scan -benchtime 1x -timeout 0
func BenchmarkScan(b *testing.B) {
	committee := browsertest.Up(b, "--no-demo")
	for _, kind := range []struct{ unsynced, slowed, filmSeconds int }{{10, 1, 3}, {10, 6, 3}, {500, 1, 9}, {500, 6, 9}} {
		b.Run(fmt.Sprintf("unsynced=%d/slowed=%d", kind.unsynced, kind.slowed), func(b *testing.B) {
			const stalled = 20 * time.Second
			times := make([]time.Duration, *scanSales)
			var stalls sync.WaitGroup
			for first := range *scanStalls {
				c := newCounter(b, committee)
				stalls.Go(func() {
					for sale := first; sale < len(times); sale += *scanStalls {
						c.holdUp(c.receipt(kind.unsynced), *scanScene+uint64(sale), time.Duration(kind.filmSeconds)*time.Second)
						c.phone.Slowed(kind.slowed, func() { times[sale] = c.scan(stalled) })
					}
				})
			}
			stalls.Wait()
			slices.Sort(times)
			finished, _ := slices.BinarySearch(times, stalled)
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(float64(finished), "finished")
			for name, share := range map[string]int{"p50-s": 50, "p95-s": 95, "max-s": 100} {
				b.ReportMetric(times[(len(times)*share+99)/100-1].Seconds(), name)
			}
		})
	}
}

func TestLong_AStripOfFindersDoesNotHoldUpPaying(t *testing.T) {
	c := up(t)
	ada := readyMember(t, c, "Ada Thorne", 400_00)
	// The program is given the picture as it is, since the page would first make it smaller.
	ada.Eval(`async () => {
		const width = 32000, grey = new Uint8Array(width * 22).map((_, i) => {
			const ring = Math.max(Math.abs(((i % width) >> 1) % 8 - 4), Math.abs((Math.floor(i / width) >> 1) - 5));
			return ring === 2 || ring > 3 ? 255 : 0;
		});
		await (await import("/common/core.js")).call("findCode", { width }, grey);
	}`)
	ada.pay(c.OpenAccount("Ferry", 0).Account, "3.00", "")
}
