package e2e

import (
	"fmt"
	"go/ast"
	"go/build"
	"go/format"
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
	ledger.CheckpointVersion ledger.streamBuffer ledger.maxRowBytes ledger.pageSize ledger.newestPage ledger.pastBlocks ledger.pastRows ledger.pastBalances ledger.pastRenamed ledger.pastMemos
	ledger.warmBatch ledger.maxScan ledger.maxPageRows ledger.Changes ledger.Bars ledger.Repeats ledger.Retries
	ledger.linksPerChunk ledger.namesTogether ledger.ringChunk ledger.shelfPages ledger.shelfSize ledger.undatedSlot ledger.walkStep protocol.dayLength
	protocol.NewestRules protocol.DefaultGrantLifetime protocol.DefaultAdvancePercent protocol.groupMarks protocol.familiarAfter protocol.maxFamiliar
	protocol.MaxPage protocol.MaxAnswerBytes protocol.MaxUpdateSpends protocol.MaxHandIns protocol.LongestUnsignedTail protocol.MaxBatchedAnswers protocol.marksEvery`)

// tables are the variables that are rules too. Of a row with several columns, only the first is.
var tables = []string{"ledger.firstDemand", "ledger.offences", "protocol.verdicts"}

// An archive cannot show a bound that nobody has reached, nor the refusals that it leaves out. So the values are listed too.
func TestFrozenConstantsKeepTheirValues(t *testing.T) {
	t.Parallel()
	seven := protocol.Committee{Nodes: make([]protocol.Node, 7)}
	lines := slices.Concat(parse("../internal/ledger").values(), parse("../protocol").values())
	for _, spec := range protocol.ActionSpecs {
		lines = append(lines, fmt.Sprintf("who else may order %s = %d", spec.Kind, spec.By))
	}
	lines = append(lines, fmt.Sprint("the quorum of seven = ", seven.Quorum()), "")
	path := filepath.Join(frozenDir, "constants.txt")
	require.Equal(t, string(fixture.Must(os.ReadFile(path))), strings.Join(lines, "\n"), "see testdata/frozen/README.md")
}

// A source is a package as it is written.
type source struct {
	*types.Package
	initial []*types.Initializer
}

func parse(dir string) source {
	set, found := token.NewFileSet(), fixture.Must(build.ImportDir(dir, 0))
	var files []*ast.File
	for _, name := range found.GoFiles {
		files = append(files, fixture.Must(parser.ParseFile(set, filepath.Join(dir, name), nil, 0)))
	}
	config, info := types.Config{IgnoreFuncBodies: true, Importer: importer.ForCompiler(set, "source", nil)}, new(types.Info)
	checked := fixture.Must(config.Check(found.Name, set, files, info))
	return source{checked, info.InitOrder}
}

func (s source) constants() (all []*types.Const) {
	for _, name := range s.Scope().Names() {
		if c, ok := s.Scope().Lookup(name).(*types.Const); ok {
			all = append(all, c)
		}
	}
	return all
}

// values lists the constants and the rows of the tables, leaving out the states that only the package's own code sees.
func (s source) values() (lines []string) {
	for _, c := range s.constants() {
		name := s.Name() + "." + c.Name()
		if named, isNamed := c.Type().(*types.Named); !slices.Contains(notRules, name) && (!isNamed || named.Obj().Exported()) {
			lines = append(lines, name+" = "+c.Val().ExactString())
		}
	}
	for _, v := range s.initial {
		if name := s.Name() + "." + v.Lhs[0].Name(); slices.Contains(tables, name) {
			for i, row := range v.Rhs.(*ast.CompositeLit).Elts {
				if columns, ok := row.(*ast.CompositeLit); ok {
					row = columns.Elts[0]
				}
				var text strings.Builder
				_ = format.Node(&text, token.NewFileSet(), row)
				lines = append(lines, fmt.Sprintf("%s[%02d] = %s", name, i, &text))
			}
		}
	}
	slices.Sort(lines)
	return lines
}
