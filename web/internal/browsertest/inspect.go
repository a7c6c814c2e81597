package browsertest

import (
	"flag"
	"os"
	"path/filepath"
	"regexp"
	"strings"

	"github.com/go-rod/rod/lib/proto"
	"github.com/stretchr/testify/require"
)

// -screenshots shows what a test saw. It is off since pictures take time and disk. Set it after changing a
// screen, or to examine a failure.
var screenshots = flag.String("screenshots", "", "a folder in which to save a picture of each screen that the tests name")

var jargon = regexp.MustCompile(`(?i:escrow|quorum)|undefined|\bnull\b|NaN|\[object`)

// secondNames are for things that screens have another name for: see docs/glossary.md.
var secondNames = regexp.MustCompile(`(?i)\b(reserv[ae]|funds|grants?|refills?|as epoch|claim number|your terms|partly synced|credit|crédito)\b`)

// creditLimit is the one thing that screens call credit, besides the unit.
var creditLimit = regexp.MustCompile(`(?i)credit limit|límite de crédito`)

// stewardsWords are fine in the console, but members stumble on them.
var stewardsWords = regexp.MustCompile(`(?i)\b(allowance|carries|held|retired?|fetch)\b`)

// ownWords leaves out what the app did not choose, such as a recovery key's words.
func (p *Page) ownWords() string {
	return p.Eval(`() => [...document.querySelectorAll("[translate=no]")].reduce((text, e) => text.replace(e.innerText, ""), document.body.innerText)`)
}

// Inspect holds the screen to what every screen promises: plain words, nothing wider than the
// screen, a name on all that a screen reader can reach, and nothing that axe faults. With -screenshots it saves a picture.
func (p *Page) Inspect(name string) {
	p.t.Helper()
	if word := jargon.FindString(p.Text()); word != "" {
		p.t.Errorf("%s says %q:\n%s", name, word, p.Text())
	}
	if word := secondNames.FindString(creditLimit.ReplaceAllString(p.ownWords(), "")); word != "" {
		p.t.Errorf("%s says %q, which has another name on screens:\n%s", name, word, p.Text())
	}
	if word := stewardsWords.FindString(p.ownWords()); word != "" && !strings.HasPrefix(name, "console") {
		p.t.Errorf("%s says %q to a member:\n%s", name, word, p.Text())
	}
	if p.Eval(`() => document.documentElement.scrollWidth > innerWidth`) == "true" {
		p.t.Errorf("%s is wider than the screen", name)
	}
	if p.Eval(`() => [...document.querySelectorAll(".sheet")].some((e) => e.scrollWidth > e.clientWidth)`) == "true" {
		p.t.Errorf("%s cuts a table off", name)
	}
	tree, err := proto.AccessibilityGetFullAXTree{}.Call(p.tab)
	require.NoError(p.t, err)
	for _, node := range tree.Nodes {
		if !node.Ignored && needsName[node.Role.Value.Str()] && (node.Name == nil || node.Name.Value.Str() == "") {
			p.t.Errorf("%s has a %s with no name", name, node.Role.Value.Str())
		}
	}
	p.checkWithAxe(name)
	if *screenshots != "" {
		require.NoError(p.t, os.WriteFile(filepath.Join(*screenshots, name+".png"), p.Picture(), 0o644))
	}
}

var needsName = map[string]bool{"button": true, "link": true, "textbox": true, "checkbox": true, "radio": true, "image": true, "heading": true}

// WhyNotInstallable lists the browser's reasons not to offer the page as an app.
func (p *Page) WhyNotInstallable() (reasons []string) {
	p.t.Helper()
	found, err := proto.PageGetInstallabilityErrors{}.Call(p.tab)
	require.NoError(p.t, err)
	for _, e := range found.InstallabilityErrors {
		reasons = append(reasons, e.ErrorID)
	}
	return reasons
}

// Picture returns the top of the screen, as a PNG.
func (p *Page) Picture() []byte {
	p.t.Helper()
	p.Eval(`() => { document.activeElement.blur(); scrollTo(0, 0); }`)
	picture, err := p.tab.Screenshot(false, nil)
	require.NoError(p.t, err)
	return picture
}
