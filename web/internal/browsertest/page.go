package browsertest

import (
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/go-rod/rod"
	"github.com/go-rod/rod/lib/input"
	"github.com/go-rod/rod/lib/proto"
	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/testkit/timing"
)

// A Page is one tab. It is worked by keyboard alone, so every test shows that this is possible.
type Page struct {
	t       testing.TB
	browser *Browser
	tab     *rod.Page

	mu       sync.Mutex
	problems []string
	mayThrow bool
}

// Open opens a phone-sized tab. The test fails if a script on it throws, or breaks the security policy.
func (b *Browser) Open(url string) *Page {
	b.t.Helper()
	tab, err := b.remote.Page(proto.TargetCreateTarget{})
	require.NoError(b.t, err)
	p := &Page{t: b.t, browser: b, tab: tab}
	b.pages = append(b.pages, p)
	p.watchForProblems()
	p.Resize(390, 844)
	require.NoError(b.t, proto.EmulationSetFocusEmulationEnabled{Enabled: true}.Call(tab))
	require.NoError(b.t, proto.NetworkEnable{}.Call(tab))
	p.tellOnline()
	p.tellZone()
	if !b.RandomRests {
		p.BeforeEachLoad(evenRests)
	}
	require.NoError(b.t, tab.Timeout(patience).Navigate(url))
	return p
}

func (p *Page) watchForProblems() {
	note := func(problem string) {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.problems = append(p.problems, problem)
	}
	go p.tab.EachEvent(func(e *proto.RuntimeExceptionThrown) {
		note(e.ExceptionDetails.Text + " " + e.ExceptionDetails.Exception.Description)
	}, func(e *proto.LogEntryAdded) {
		if e.Entry.Source == proto.LogLogEntrySourceSecurity {
			note(e.Entry.Text)
		}
	})()
	p.t.Cleanup(func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		if len(p.problems) > 0 && !p.mayThrow {
			p.t.Errorf("the page's exceptions and breaches of policy: %q", p.problems)
		}
	})
}

// MayThrow keeps the page's exceptions and breaches of policy from failing the test.
func (p *Page) MayThrow() { p.mayThrow = true }

// Attack runs a JavaScript function in the page. It must throw, and the browser must report that the security policy stopped it.
func (p *Page) Attack(function string, args ...any) {
	p.t.Helper()
	p.MayThrow()
	outcome := p.Eval(`async (...args) => {
		window.reported = false;
		addEventListener("securitypolicyviolation", () => (window.reported = true), { once: true });
		try { await (`+function+`)(...args); return "ran" } catch { return "threw" }
	}`, args...)
	if outcome != "threw" {
		p.t.Fatalf("the page allowed %s", function)
	}
	p.Until("the policy to stop "+function, `() => window.reported`)
}

func (p *Page) tellOnline() {
	p.t.Helper()
	conditions := proto.NetworkEmulateNetworkConditions{Offline: p.browser.Network.cut.Load(), DownloadThroughput: -1, UploadThroughput: -1}
	require.NoError(p.t, conditions.Call(p.tab))
}

// Resize sets the size of the screen.
func (p *Page) Resize(width, height int) {
	p.t.Helper()
	require.NoError(p.t, p.tab.SetViewport(&proto.EmulationSetDeviceMetricsOverride{Width: width, Height: height, DeviceScaleFactor: 2}))
}

// BeforeEachLoad runs a script in each page that the tab loads from now on, before the page's own.
func (p *Page) BeforeEachLoad(script string) {
	p.t.Helper()
	_, err := p.tab.EvalOnNewDocument(script)
	require.NoError(p.t, err)
}

// Reload loads the page again.
func (p *Page) Reload() {
	p.t.Helper()
	require.NoError(p.t, p.tab.Timeout(patience).Reload())
}

// Eval calls a JavaScript function in the page, and returns its awaited result as text.
func (p *Page) Eval(function string, args ...any) string {
	p.t.Helper()
	result, err := p.tab.Timeout(patience).Eval(function, args...)
	require.NoError(p.t, err)
	return result.Value.String()
}

// Until waits for a JavaScript function to return something truthy.
func (p *Page) Until(what, function string, args ...any) {
	p.t.Helper()
	defer timing.Wait(p.t, what, patience)()
	var last any
	for deadline := time.Now().Add(patience); time.Now().Before(deadline); time.Sleep(20 * time.Millisecond) {
		result, err := p.tab.Timeout(patience).Eval(`async (...args) => Boolean(await (`+function+`)(...args))`, args...)
		if err != nil {
			last = err // which may only mean that the page is between two documents
		} else if last = false; result.Value.Bool() {
			return
		}
	}
	p.t.Errorf("waited in vain for %s; the last answer was %v", what, last)
	p.t.Fatalf("the screen says:\n%s", p.Text())
}

// Text is all that the page says.
func (p *Page) Text() string {
	p.t.Helper()
	return p.Eval(`() => document.body.innerText`)
}

// See waits until the page says all of these at once.
func (p *Page) See(texts ...string) {
	p.t.Helper()
	p.Until(strings.Join(texts, ", "), `(texts) => texts.every((text) => document.body.innerText.includes(text))`, texts)
}

// focus puts the keyboard on the control whose label is label or, failing that, starts with it.
func (p *Page) focus(selector, label string) {
	p.t.Helper()
	p.Until("the control "+label, `(selector, label) => {
		const name = (e) => (e.labels?.[0] ?? e.querySelector("strong") ?? e).innerText.trim() || e.ariaLabel || "";
		const all = [...document.querySelectorAll(selector)].filter((e) => e.checkVisibility() && e.ariaDisabled !== "true");
		const control = all.find((e) => name(e) === label) ?? all.find((e) => name(e).startsWith(label));
		control?.focus();
		return control && document.activeElement === control;
	}`, selector, label)
}

// Press works buttons and links, one after another.
func (p *Page) Press(labels ...string) {
	p.t.Helper()
	for _, label := range labels {
		p.focus("a, button", label)
		before := p.Eval(`() => location.hash`)
		address := p.Eval(`() => document.activeElement.getAttribute("href") ?? ""`)
		p.Eval(`() => { window.arrived = false; addEventListener("hashchange", () => (window.arrived = true)); }`)
		require.NoError(p.t, p.tab.Keyboard.Type(input.Enter))
		if strings.HasPrefix(address, "#") && address != before {
			p.Until("the next screen", `() => window.arrived`)
		}
	}
}

// Tick ticks a box, or chooses an option.
func (p *Page) Tick(label string) {
	p.t.Helper()
	p.focus("input[type=checkbox], input[type=radio]", label)
	require.NoError(p.t, p.tab.Keyboard.Type(input.Space))
}

// Type replaces the text of a field.
func (p *Page) Type(label, text string) {
	p.t.Helper()
	p.focus("input, textarea", label)
	p.Eval(`() => document.activeElement.select()`)
	require.NoError(p.t, p.tab.InsertText(text))
}

// Choose gives files to the page's file input.
func (p *Page) Choose(files ...string) {
	p.t.Helper()
	chooser, err := p.tab.Timeout(patience).Element("input[type=file]")
	require.NoError(p.t, err)
	require.NoError(p.t, chooser.SetFiles(files))
}

// FillDisk leaves an origin no room to write, until restore is called.
func (p *Page) FillDisk(origin string) (restore func()) {
	p.t.Helper()
	return p.LimitDisk(origin, 1)
}

// LimitDisk lets an origin store only so many bytes in all, until restore is called.
func (p *Page) LimitDisk(origin string, quota float64) (restore func()) {
	p.t.Helper()
	require.NoError(p.t, proto.StorageOverrideQuotaForOrigin{Origin: origin, QuotaSize: &quota}.Call(p.tab))
	return func() { require.NoError(p.t, proto.StorageOverrideQuotaForOrigin{Origin: origin}.Call(p.tab)) }
}
