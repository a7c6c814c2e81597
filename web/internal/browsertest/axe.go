package browsertest

import (
	"os"
	"sync"

	"github.com/go-rod/rod/lib/proto"
	"github.com/stretchr/testify/require"
)

// axe is the accessibility checker that `npm ci` puts in web/node_modules.
var axe = sync.OnceValues(func() ([]byte, error) { return os.ReadFile("node_modules/axe-core/axe.min.js") })

const runAxe = `async (options) => {
	const { violations } = await axe.run(document, { ...options, preload: false, resultTypes: ["violations"] });
	return violations.flatMap(({ id, nodes }) => nodes.map((node) => id + ": " + node.html + "\n" + node.failureSummary)).join("\n");
}`

// checkWithAxe runs all of axe's usual rules, and the one on contrast again in the dark theme.
func (p *Page) checkWithAxe(name string) {
	p.t.Helper()
	script, err := axe()
	// With CI set, a missing axe fails the test: see testbin.Need.
	if err != nil && os.Getenv("CI") == "" {
		return
	}
	require.NoError(p.t, err, "run `npm ci` in web/")
	if p.Eval(`() => "axe" in window`) == "false" {
		_, err = proto.RuntimeEvaluate{Expression: string(script)}.Call(p.tab)
		require.NoError(p.t, err)
	}
	check := func(theme string, options map[string]any) {
		features := []*proto.EmulationMediaFeature{{Name: "prefers-color-scheme", Value: theme}}
		require.NoError(p.t, proto.EmulationSetEmulatedMedia{Features: features}.Call(p.tab))
		if violations := p.Eval(runAxe, options); violations != "" {
			p.t.Errorf("axe on %s, in the %s theme:\n%s", name, theme, violations)
		}
	}
	check("dark", map[string]any{"runOnly": []string{"color-contrast"}})
	check("light", map[string]any{})
}
