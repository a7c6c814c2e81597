package main

import (
	"encoding/json"
	"fmt"
	"go/ast"
	"go/importer"
	"go/parser"
	"go/token"
	"go/types"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

func goCommand(dir string, args ...string) (string, error) {
	cmd := exec.Command("go", args...)
	cmd.Dir, cmd.Stderr = dir, os.Stderr
	out, err := cmd.Output()
	if err != nil {
		return "", fmt.Errorf("go %s in %s: %w", args[0], dir, err)
	}
	return strings.TrimSpace(string(out)), nil
}

// load parses the package in dir, and works out its types.
func load(dir string) (p *planter, files []*ast.File, err error) {
	names, err := goCommand(dir, "list", "-f", `{{join .GoFiles " "}}`)
	if err != nil {
		return nil, nil, err
	}
	p = &planter{files: token.NewFileSet(), info: &types.Info{Types: map[ast.Expr]types.TypeAndValue{}}}
	for name := range strings.FieldsSeq(names) {
		file, err := parser.ParseFile(p.files, filepath.Join(dir, name), nil, parser.SkipObjectResolution)
		if err != nil {
			return nil, nil, err
		}
		files = append(files, file)
	}
	config := types.Config{Importer: importer.ForCompiler(p.files, "gc", func(path string) (io.ReadCloser, error) {
		compiled, err := goCommand(dir, "list", "-export", "-f", "{{.Export}}", path)
		if err != nil {
			return nil, err
		}
		return os.Open(compiled)
	})}
	_, err = config.Check(dir, p.files, files, p.info)
	return p, files, err
}

// build compiles the tests of the package in dir, with every mutant, into scratch. It changes nothing in dir.
func build(dir, scratch string) (binary string, mutants []*mutant, err error) {
	p, files, err := load(dir)
	if err != nil {
		return "", nil, err
	}
	sources := map[string]string{filepath.Join(dir, "mutant_switches.go"): "package " + files[0].Name.Name + "\n" + switches}
	for _, file := range files {
		name := p.files.Position(file.Pos()).Filename
		if p.source, err = os.ReadFile(name); err != nil {
			return "", nil, err
		}
		sources[name] = p.inside(file)
	}
	replace := map[string]string{}
	for name, text := range sources {
		original, _ := filepath.Abs(name)
		replace[original] = filepath.Join(scratch, filepath.Base(name))
		if err := os.WriteFile(replace[original], []byte(text), 0o600); err != nil {
			return "", nil, err
		}
	}
	overlay, binary := filepath.Join(scratch, "overlay.json"), filepath.Join(scratch, "test")
	text, _ := json.Marshal(map[string]any{"Replace": replace})
	if err := os.WriteFile(overlay, text, 0o600); err != nil {
		return "", nil, err
	}
	_, err = goCommand(dir, "test", "-c", "-vet=off", "-overlay", overlay, "-o", binary)
	return binary, p.mutants, err
}
