package e2e

import (
	"fmt"
	"go/ast"
	"go/build"
	"go/constant"
	"go/importer"
	"go/parser"
	"go/token"
	"go/types"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

// notRules are the constants that no outcome depends on. Any other is frozen.
var notRules = strings.Fields(`
	ledger.CheckpointVersion ledger.streamBuffer ledger.maxRowBytes ledger.pageSize ledger.pastBlocks ledger.pastRows ledger.pastBalances
	ledger.maxScan ledger.maxPageRows ledger.Changes ledger.Bars ledger.Repeats ledger.Retries
	protocol.NewestRules protocol.DefaultGrantLifetime protocol.DefaultAdvancePercent
	protocol.MaxPage protocol.MaxAnswerBytes protocol.MaxUpdateSpends protocol.MaxHandIns`)

// An archive cannot show a bound that nobody has reached, nor the refusals that it leaves out. So the values are listed too.
func TestFrozenConstantsKeepTheirValues(t *testing.T) {
	t.Parallel()
	seven := protocol.Committee{Nodes: make([]protocol.Node, 7)}
	lines := slices.Concat(constantsOf("../internal/ledger"), constantsOf("../protocol"), []string{fmt.Sprint("the quorum of seven = ", seven.Quorum()), ""})
	path := filepath.Join(frozenDir, "constants.txt")
	if *remake {
		require.NoError(t, os.WriteFile(path, []byte(strings.Join(lines, "\n")), 0o644))
	}
	require.Equal(t, string(fixture.Must(os.ReadFile(path))), strings.Join(lines, "\n"), "see testdata/frozen/README.md")
}

// constantsOf lists a package's whole numbers, leaving out the states that only its own code sees.
func constantsOf(dir string) (lines []string) {
	set, source := token.NewFileSet(), fixture.Must(build.ImportDir(dir, 0))
	var files []*ast.File
	for _, name := range source.GoFiles {
		files = append(files, fixture.Must(parser.ParseFile(set, filepath.Join(dir, name), nil, 0)))
	}
	config := types.Config{IgnoreFuncBodies: true, Importer: importer.ForCompiler(set, "source", nil)}
	scope := fixture.Must(config.Check(source.Name, set, files, nil)).Scope()
	for _, name := range scope.Names() {
		c, ok := scope.Lookup(name).(*types.Const)
		if name = source.Name + "." + name; !ok || slices.Contains(notRules, name) {
			continue
		}
		named, isNamed := c.Type().(*types.Named)
		if value := constant.ToInt(c.Val()); value.Kind() == constant.Int && (!isNamed || named.Obj().Exported()) {
			lines = append(lines, name+" = "+value.ExactString())
		}
	}
	return lines
}
