// Package browsertest drives real Chromium against a real committee, for the tests of the wallet and the console.
//
// Its helpers fail the test themselves, so that a test reads as what a person does.
package browsertest

import (
	"bufio"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/go-rod/rod"
	"github.com/go-rod/rod/lib/proto"
	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/testkit/testbin"
)

// patience bounds every wait. It is generous: these tests judge outcomes, not speed.
const patience = 90 * time.Second

func chromium(t testing.TB) string {
	t.Helper()
	return testbin.Need(t, "chromium", "chromium-browser", "google-chrome")
}

// A Browser is one phone: a Chromium process with its own disk, camera and network.
type Browser struct {
	Network *Network
	// RandomRests leaves the wallet's rests between syncs as random as they really are, which a crowd of phones needs.
	RandomRests bool

	t       testing.TB
	dir     string
	zone    string   // its time zone, if not the machine's
	route   []string // the flags that say how it reaches the nodes
	process *exec.Cmd
	remote  *rod.Browser
	pages   []*Page
}

// NewBrowser starts a browser with an empty profile.
func NewBrowser(t testing.TB) *Browser { return newBrowser(t, nil) }

// NewBrowser starts a browser that can reach the committee.
func (c *Committee) NewBrowser(t testing.TB) *Browser { return newBrowser(t, c.flags) }

func newBrowser(t testing.TB, route []string) *Browser {
	t.Helper()
	b := &Browser{t: t, dir: t.TempDir(), Network: newNetwork(t), route: route}
	if route == nil {
		b.route = b.Network.chromiumFlags()
	}
	t.Cleanup(b.kill)
	b.start()
	return b
}

func (b *Browser) start() {
	b.t.Helper()
	b.process = exec.Command(chromium(b.t),
		"--headless", "--no-sandbox", "--disable-gpu", "--disable-dev-shm-usage", "--hide-scrollbars", "--no-first-run",
		"--disable-background-networking", "--disable-component-update", "--disable-crash-reporter", "--accept-lang=en-GB",
		"--remote-debugging-port=0", "--user-data-dir="+filepath.Join(b.dir, "profile"),
		"--use-fake-ui-for-media-stream", "--use-fake-device-for-media-stream", "--use-file-for-fake-video-capture="+b.film(),
		"about:blank")
	b.process.Args = append(b.process.Args, b.route...)
	b.process.Env = append(os.Environ(), "XDG_CONFIG_HOME="+b.dir, "XDG_CACHE_HOME="+b.dir)
	b.process.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	log, err := b.process.StderrPipe()
	require.NoError(b.t, err)
	require.NoError(b.t, b.process.Start())
	address := lineAfter(b.t, log, "DevTools listening on ")
	b.remote = rod.New().ControlURL(address).NoDefaultDevice()
	require.NoError(b.t, b.remote.Connect())
}

// kill gives the browser no chance to write anything out.
func (b *Browser) kill() {
	if b.process != nil && b.process.Process != nil {
		syscall.Kill(-b.process.Process.Pid, syscall.SIGKILL)
		b.process.Wait()
	}
	b.process, b.pages = nil, nil
}

// Crash kills every process of the browser, and starts it again on the same disk.
func (b *Browser) Crash() {
	b.t.Helper()
	b.kill()
	b.start()
}

// Restart closes the browser in good order, so that it saves what it knows of the nodes, and starts it again.
func (b *Browser) Restart() {
	b.t.Helper()
	_ = b.remote.Close() // it may be gone before it can answer
	b.process.Wait()
	b.Crash()
}

// SetOnline cuts or restores the network, and tells the open pages as a phone would.
func (b *Browser) SetOnline(online bool) {
	b.t.Helper()
	b.Network.cut.Store(!online)
	for _, p := range b.pages {
		p.tellOnline()
	}
}

// Grant gives permissions to every page.
func (b *Browser) Grant(permissions ...proto.BrowserPermissionType) {
	b.t.Helper()
	require.NoError(b.t, proto.BrowserGrantPermissions{Permissions: permissions}.Call(b.remote))
}

// Download returns the file that act makes the browser save.
func (b *Browser) Download(act func()) string {
	b.t.Helper()
	wait := b.remote.Timeout(patience).WaitDownload(b.dir)
	act()
	file := wait()
	if file == nil {
		b.t.Fatal("nothing was downloaded")
	}
	content, err := os.ReadFile(filepath.Join(b.dir, file.GUID))
	require.NoError(b.t, err)
	return string(content)
}

// lineAfter returns what follows prefix on the first line that has it, and discards later output.
func lineAfter(t testing.TB, output io.Reader, prefix string) string {
	t.Helper()
	var before strings.Builder
	for lines := bufio.NewScanner(output); lines.Scan(); {
		if rest, found := strings.CutPrefix(lines.Text(), prefix); found {
			go io.Copy(io.Discard, output)
			return rest
		}
		before.WriteString(lines.Text() + "\n")
	}
	t.Fatalf("the program ended without printing %q:\n%s", prefix, &before)
	return ""
}
