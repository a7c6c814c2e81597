package main

import (
	"fmt"
	"go/ast"
	"go/token"
	"go/types"
	"strings"
)

// A mutant is one planted bug.
type mutant struct {
	at      token.Position
	was, is string
	tests   []*test // those that reach it, the cheapest first
	verdict verdict
}

// switches is added to the package. Every mutant is compiled in, and $MUTANT turns one on.
// With none on, the package prints the number of each that it reaches.
// MUTANT turns one planted bug on with no new build. Only this tool sets it, in its own
// build of the package. journal/mutation-testing.md has the method and its figures.
const switches = `
import (
	"cmp"
	"os"
	"strconv"
	"sync/atomic"
)

var mutantOn, _ = strconv.Atoi(os.Getenv("MUTANT"))
var mutantsReached [1 << 16]atomic.Bool

func mutant(id int) bool {
	if mutantOn == 0 {
		mutantReached(id)
	}
	return id == mutantOn
}

func mutantReached(id int) {
	if !mutantsReached[id].Load() && !mutantsReached[id].Swap(true) {
		os.Stderr.WriteString("reached mutant " + strconv.Itoa(id) + "\n")
	}
}

func mutantPick[T any](id int, was, is T) T {
	if mutant(id) {
		return is
	}
	return was
}

type mutantNumber interface {
	~int | ~int32 | ~int64 | ~uint | ~uint8 | ~uint16 | ~uint32 | ~uint64 | ~float64
}

func mutantZero[T any](id int, v T) (zero T)       { return mutantPick(id, v, zero) }
func mutantAdd[T mutantNumber](id int, a, b T) T  { return mutantPick(id, a+b, a-b) }
func mutantSub[T mutantNumber](id int, a, b T) T  { return mutantPick(id, a-b, a+b) }
func mutantMul[T mutantNumber](id int, a, b T) T  { return mutantPick(id, a*b, a) }
func mutantQuo[T mutantNumber](id int, a, b T) T  { return mutantPick(id, a/b, a*b) }
func mutantmin[T cmp.Ordered](id int, v ...T) T { return mutantFold(id, v, -1) }
func mutantmax[T cmp.Ordered](id int, v ...T) T { return mutantFold(id, v, 1) }

func mutantFold[T cmp.Ordered](id int, values []T, sign int) (best T) {
	first := true
	for i, v := range values {
		if !mutant(id+i) && (first || cmp.Compare(v, best) == sign) {
			best, first = v, false
		}
	}
	return best
}
`

var (
	boundaries = map[token.Token]string{token.LSS: "<=", token.LEQ: "<", token.GTR: ">=", token.GEQ: ">"}
	arithmetic = map[token.Token][2]string{
		token.ADD: {"mutantAdd", "with - for +"}, token.SUB: {"mutantSub", "with + for -"},
		token.MUL: {"mutantMul", "not multiplied"}, token.QUO: {"mutantQuo", "with * for /"},
	}
	opposites = map[token.Token]string{token.ADD_ASSIGN: "-=", token.SUB_ASSIGN: "+="}
)

// A planter rewrites a package's files so that they hold all of their mutants.
type planter struct {
	files   *token.FileSet
	info    *types.Info
	mutants []*mutant

	source []byte // of the file in hand
}

func (p *planter) offset(pos token.Pos) int { return p.files.Position(pos).Offset }

func (p *planter) text(n ast.Node) string {
	return string(p.source[p.offset(n.Pos()):p.offset(n.End())])
}

func (p *planter) isNumber(e ast.Expr) bool {
	basic, ok := p.info.TypeOf(e).Underlying().(*types.Basic)
	return ok && basic.Info()&types.IsNumeric != 0
}

// plant notes a mutant, and returns its number.
func (p *planter) plant(n ast.Node, is string) int {
	was := strings.Join(strings.Fields(p.text(n)), " ")
	p.mutants = append(p.mutants, &mutant{at: p.files.Position(n.Pos()), was: was, is: is})
	return len(p.mutants)
}

// inside returns n's text, with mutants planted in what it contains.
func (p *planter) inside(n ast.Node) string {
	var b strings.Builder
	done := p.offset(n.Pos())
	ast.PreorderStack(n, nil, func(child ast.Node, stack []ast.Node) bool {
		_, isExpr := child.(ast.Expr)
		_, isStmt := child.(ast.Stmt)
		if _, isSignature := child.(*ast.FuncType); isSignature || child == n || !isExpr && !isStmt {
			return !isSignature
		}
		b.Write(p.source[done:p.offset(child.Pos())])
		b.WriteString(p.rewrite(child, stack[len(stack)-1]))
		done = p.offset(child.End())
		return false
	})
	b.Write(p.source[done:p.offset(n.End())])
	return b.String()
}

func (p *planter) rewrite(n, parent ast.Node) string {
	e, isExpr := n.(ast.Expr)
	if !isExpr {
		return p.statement(n, parent)
	}
	known := p.info.Types[e]
	if _, returned := parent.(*ast.ReturnStmt); returned && (p.text(e) == "true" || p.text(e) == "false") {
		return fmt.Sprintf("(%s != mutant(%d))", p.text(e), p.plant(e, "returned the other way"))
	}
	if known.Value != nil || known.IsType() || known.IsNil() {
		return p.text(e)
	}
	text := p.operation(e)
	for _, value := range forced(e, parent, known.Type) {
		form := map[bool]string{true: "(mutant(%d) || %s)", false: "(!mutant(%d) && (%s))"}[value]
		text = fmt.Sprintf(form, p.plant(e, fmt.Sprint("always ", value)), text)
	}
	if field, ok := parent.(*ast.KeyValueExpr); ok && field.Value == e && known.IsValue() {
		if _, literal := e.(*ast.CompositeLit); !literal {
			text = fmt.Sprintf("mutantZero(%d, %s)", p.plant(field, "left out"), text)
		}
	}
	return text
}

// forced returns the constants that take a condition's place. A part of one is only ever left out.
func forced(e ast.Expr, parent ast.Node, t types.Type) []bool {
	if t == nil || types.Default(t) != types.Typ[types.Bool] {
		return nil
	}
	switch parent := parent.(type) {
	case *ast.BinaryExpr:
		if chain, ok := e.(*ast.BinaryExpr); ok && chain.Op == parent.Op {
			return nil
		}
		return map[token.Token][]bool{token.LAND: {true}, token.LOR: {false}}[parent.Op]
	case *ast.IfStmt, *ast.CaseClause:
		return []bool{true, false}
	case *ast.ParenExpr, *ast.UnaryExpr, *ast.ForStmt:
		return nil
	}
	switch e.(type) {
	case *ast.BinaryExpr, *ast.UnaryExpr:
		return []bool{true, false}
	}
	return nil
}

// operation moves a comparison's boundary, changes arithmetic, and takes a bound out of min or max.
func (p *planter) operation(e ast.Expr) string {
	switch e := e.(type) {
	case *ast.BinaryExpr:
		if op, ok := boundaries[e.Op]; ok {
			id := p.plant(e, "with "+op)
			return fmt.Sprintf("(mutant(%d) && %s %s %s || !mutant(%[1]d) && %[5]s)", id, p.text(e.X), op, p.text(e.Y), p.inside(e))
		}
		if change, ok := arithmetic[e.Op]; ok && p.isNumber(e) {
			return fmt.Sprintf("%s(%d, %s, %s)", change[0], p.plant(e, change[1]), p.rewrite(e.X, e), p.rewrite(e.Y, e))
		}
	case *ast.CallExpr:
		if name := p.text(e.Fun); name == "min" || name == "max" {
			text := fmt.Sprintf("mutant%s(%d", name, len(p.mutants)+1)
			for _, arg := range e.Args {
				p.plant(e, "without "+p.text(arg))
			}
			for _, arg := range e.Args {
				text += ", " + p.rewrite(arg, e)
			}
			return text + ")"
		}
	}
	return p.inside(e)
}

// statement removes a statement that declares nothing, and turns += and -= around.
// A return is not removed, since a false condition before it does the same.
func (p *planter) statement(n, parent ast.Node) string {
	text := p.inside(n)
	switch parent := parent.(type) {
	case *ast.BlockStmt, *ast.CaseClause:
	case *ast.CommClause:
		if parent.Comm == n {
			return p.text(n)
		}
	default:
		return text
	}
	switch s := n.(type) {
	case *ast.AssignStmt:
		if s.Tok == token.DEFINE {
			return text
		}
		if op, ok := opposites[s.Tok]; ok && p.isNumber(s.Lhs[0]) {
			text = fmt.Sprintf("if mutant(%d) { %s %s %s } else { %s }", p.plant(n, "with "+op), p.text(s.Lhs[0]), op, p.text(s.Rhs[0]), text)
		}
	case *ast.ExprStmt, *ast.IncDecStmt, *ast.DeferStmt, *ast.GoStmt, *ast.SendStmt, *ast.BranchStmt:
		if strings.HasPrefix(text, "panic(") || text == "fallthrough" {
			return text
		}
	default:
		return text
	}
	return fmt.Sprintf("if !mutant(%d) { %s }", p.plant(n, "removed"), text)
}
