package browsertest

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/gorilla/websocket"
	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/app/local"
	"ferrowmere.coop/tallyline/internal/testkit/testbin"
)

// A Phone is a browser of any make, with one tab, a disk and a network. It can do no more than run scripts,
// which is all that the three makes' remote controls have in common.
type Phone struct {
	Network *Network

	t      testing.TB
	dir    string
	engine Engine
	tab    tab

	releasePort func()
}

// An Engine starts one make of browser at an address, on the phone's disk and network.
type Engine func(p *Phone, address string) tab

// Engines are the makes of browser that the wallet supports.
var Engines = map[string]Engine{"Chromium": startChromium, "Firefox": startFirefox, "WebKit": startWebKit}

type tab struct {
	evaluate func(expression string) (string, error)
	kill     func()
}

// NewPhone returns a phone with an empty disk, whose browser is closed.
func NewPhone(t testing.TB, engine Engine) *Phone {
	p := &Phone{t: t, dir: t.TempDir(), Network: newNetwork(t), engine: engine}
	t.Cleanup(p.Kill)
	return p
}

// Open starts the browser at an address.
func (p *Phone) Open(address string) { p.tab = p.engine(p, address) }

// Kill ends every process of the browser, with no chance to write anything out.
func (p *Phone) Kill() {
	if p.tab.kill != nil {
		p.tab.kill()
	}
	if p.releasePort != nil {
		p.releasePort()
	}
	p.tab, p.releasePort = tab{}, nil
}

// SetOnline cuts or restores the network. The page is not told.
func (p *Phone) SetOnline(online bool) { p.Network.cut.Store(!online) }

// Until runs a JavaScript function until it returns something truthy, and returns that as text.
// The function must not be async.
func (p *Phone) Until(what, function string, args ...any) string {
	p.t.Helper()
	expression := fmt.Sprintf(`String((%s)(...%s) || "")`, function, toJSON(append([]any{}, args...)))
	for deadline := time.Now().Add(patience); time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
		// An error may only mean that the page is between two documents.
		if result, err := p.tab.evaluate(expression); err == nil && result != "" {
			return result
		}
	}
	text, err := p.tab.evaluate(`document.body.innerText`)
	p.t.Fatalf("waited in vain for %s (%v); the screen says:\n%s", what, err, text)
	return ""
}

func toJSON(value any) string {
	text, _ := json.Marshal(value) // only strings, numbers, and maps and lists of them come here
	return string(text)
}

func startChromium(p *Phone, address string) tab {
	b := &Browser{t: p.t, dir: p.dir, Network: p.Network, route: p.Network.chromiumFlags()}
	b.start()
	page := b.Open(address)
	return tab{kill: b.kill, evaluate: func(expression string) (string, error) {
		result, err := page.tab.Timeout(patience).Eval("() => " + expression)
		if err != nil {
			return "", err
		}
		return result.Value.Str(), nil
	}}
}

// startFirefox controls it by WebDriver BiDi, which needs no driver program.
func startFirefox(p *Phone, address string) tab {
	proxy, _ := url.Parse(p.Network.server.URL)
	prefs := fmt.Sprintf(`user_pref("network.proxy.type", 1); user_pref("network.proxy.allow_hijacking_localhost", true);
		user_pref("network.proxy.http", %[1]q); user_pref("network.proxy.http_port", %[2]s);
		user_pref("network.proxy.ssl", %[1]q); user_pref("network.proxy.ssl_port", %[2]s);
		user_pref("network.proxy.testing_localhost_is_secure_when_hijacked", true);
		user_pref("dom.disable_open_during_load", false);
		user_pref("network.proxy.failover_direct", false); user_pref("intl.accept_languages", "en-GB");
		user_pref("dom.storageManager.prompt.testing", true); user_pref("dom.storageManager.prompt.testing.allow", true);`,
		proxy.Hostname(), proxy.Port())
	require.NoError(p.t, os.WriteFile(filepath.Join(p.dir, "user.js"), []byte(prefs), 0o644))
	port := p.freePort()
	kill := p.launch(testbin.Need(p.t, "firefox-esr", "firefox"), "--headless", "--profile", p.dir, "--remote-debugging-port", port)
	socket := dialControl(p.t, "ws://127.0.0.1:"+port+"/session")
	var tree struct{ Contexts []struct{ Context string } }
	require.NoError(p.t, socket.call("session.new", map[string]any{"capabilities": map[string]any{}}, new(any)))
	require.NoError(p.t, socket.call("browsingContext.getTree", map[string]any{}, &tree))
	context := tree.Contexts[0].Context
	require.NoError(p.t, socket.call("browsingContext.navigate", map[string]any{"context": context, "url": address, "wait": "none"}, new(any)))
	return tab{kill: kill, evaluate: func(expression string) (string, error) {
		var reply evaluated
		err := socket.call("script.evaluate", map[string]any{"expression": expression, "target": map[string]any{"context": context}, "awaitPromise": false}, &reply)
		return reply.Result.Value, err
	}}
}

// startWebKit controls it through its inspector. Under its WebDriver it keeps nothing on disk, so it could never be reopened.
func startWebKit(p *Phone, address string) tab {
	installed, _ := filepath.Glob("/usr/lib/*/webkit2gtk-4.1/MiniBrowser")
	inspector := "127.0.0.1:" + p.freePort()
	kill := p.launch("env", "WEBKIT_INSPECTOR_HTTP_SERVER="+inspector, "WEBKIT_DISABLE_COMPOSITING_MODE=1", "NO_AT_BRIDGE=1", "DISPLAY=:"+startDisplay(p.t),
		testbin.Need(p.t, append([]string{"MiniBrowser"}, installed...)...), "--enable-developer-extras=true", "--proxy="+p.Network.server.URL, address)
	// A call that comes before the inspector lists the page crashes the browser.
	require.Eventually(p.t, func() bool { return strings.Contains(get("http://"+inspector), "/socket/") }, patience, 50*time.Millisecond)
	socket := dialControl(p.t, "ws://"+inspector+"/socket/1/1/WebPage")
	socket.call("Target.setPauseOnStart", map[string]any{"pauseOnStart": false}, new(any)) // the page's name comes before any answer
	return tab{kill: kill, evaluate: func(expression string) (string, error) {
		var reply evaluated
		err := socket.callPage("Runtime.evaluate", map[string]any{"expression": expression}, &reply)
		return reply.Result.Value, err
	}}
}

// get returns a page, or nothing if it cannot be had.
func get(address string) string {
	response, err := http.Get(address)
	if err != nil {
		return ""
	}
	defer response.Body.Close()
	page, _ := io.ReadAll(response.Body)
	return string(page)
}

// startDisplay starts an X server, since WebKit has no headless mode, and returns its number.
func startDisplay(t testing.TB) string {
	server := exec.Command(testbin.Need(t, "Xvfb"), "-displayfd", "1", "-nolisten", "tcp")
	output, err := server.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, server.Start())
	t.Cleanup(func() {
		server.Process.Signal(syscall.SIGTERM)
		server.Wait()
	})
	return lineAfter(t, output, "")
}

// launch runs a program that keeps all its files on the phone's disk.
func (p *Phone) launch(program string, args ...string) (kill func()) {
	process := exec.Command(program, args...)
	process.Env = os.Environ()
	for _, name := range strings.Fields("HOME XDG_CONFIG_HOME XDG_CACHE_HOME XDG_DATA_HOME XDG_RUNTIME_DIR") {
		process.Env = append(process.Env, name+"="+p.dir)
	}
	process.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	require.NoError(p.t, process.Start())
	p.tab.kill = func() {
		syscall.Kill(-process.Process.Pid, syscall.SIGKILL)
		process.Wait()
	}
	return p.tab.kill
}

// freePort reserves a port until the browser is killed. It takes a whole block, and a machine has few of those.
func (p *Phone) freePort() string {
	port, release, err := local.ReservePorts()
	require.NoError(p.t, err)
	p.releasePort = release
	return fmt.Sprint(port)
}

// A control is a browser's remote control: numbered JSON calls and their replies, with events between them.
type control struct {
	socket   *websocket.Conn
	lastCall int
	page     string // WebKit's name for the page, which it announces in an event
}

type message struct {
	ID            int
	Result, Error json.RawMessage
	Params        struct {
		Message     string // from WebKit's page
		NewTargetID string
		TargetInfo  struct {
			TargetID, Type string
			IsProvisional  bool
		}
	}
}

// newPage returns WebKit's name for the page that has taken over the tab, if the message tells of one. WebKit moves the wallet to a process
// of its own, where it is provisional until it takes over. The two pages may be announced in either order. See journal/bugs/3900-webkits-two-pages.md.
func (m message) newPage() string {
	if target := m.Params.TargetInfo; target.Type == "page" && !target.IsProvisional {
		return target.TargetID
	}
	return m.Params.NewTargetID
}

type evaluated struct{ Result struct{ Value string } }

func dialControl(t testing.TB, address string) *control {
	for deadline := time.Now().Add(patience); ; time.Sleep(50 * time.Millisecond) {
		socket, _, err := websocket.DefaultDialer.Dial(address, nil)
		if err == nil {
			t.Cleanup(func() { socket.Close() })
			return &control{socket: socket}
		}
		require.True(t, time.Now().Before(deadline), "the browser did not start: %v", err)
	}
}

func (c *control) call(method string, params, result any) error {
	c.lastCall++
	if err := c.socket.WriteJSON(map[string]any{"id": c.lastCall, "method": method, "params": params}); err != nil {
		return err
	}
	return c.await(c.lastCall, result)
}

// callPage makes a call to WebKit's page, which travels inside a call to the browser.
func (c *control) callPage(method string, params, result any) error {
	c.lastCall++
	id := c.lastCall
	inner := toJSON(map[string]any{"id": id, "method": method, "params": params})
	if err := c.call("Target.sendMessageToTarget", map[string]any{"targetId": c.page, "message": inner}, new(any)); err != nil {
		return err
	}
	return c.await(id, result)
}

func (c *control) await(id int, result any) error {
	c.socket.SetReadDeadline(time.Now().Add(patience))
	for {
		var m message
		if err := c.socket.ReadJSON(&m); err != nil {
			return err
		}
		if page := m.newPage(); page != "" {
			c.page = page
			return errors.New("another page has taken over the tab") // the old one may never answer
		}
		if m.Params.Message != "" {
			if err := json.Unmarshal([]byte(m.Params.Message), &m); err != nil {
				return err
			}
		}
		if m.ID == id && m.Error != nil {
			return fmt.Errorf("the browser answered %s", m.Error)
		} else if m.ID == id {
			return json.Unmarshal(m.Result, result)
		}
	}
}
