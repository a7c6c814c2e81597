// Command build compiles each program in web/cmd to WebAssembly, and joins the service worker's modules, into web/built. `go generate ./web` runs it.
package main

import (
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"strings"

	esbuild "github.com/evanw/esbuild/pkg/api"
)

func main() {
	if err := build(); err != nil {
		log.Fatal(err)
	}
}

// build works in a hidden folder, which embedding passes over, and then renames:
// a compiler that is reading web/built at the same moment never sees half a file.
func build() error {
	fresh, err := os.MkdirTemp("built", ".fresh")
	if err != nil {
		return err
	}
	defer os.RemoveAll(fresh)
	programs, err := os.ReadDir("cmd")
	if err != nil {
		return err
	}
	names := []string{"wasm_exec.js", "sw.js"}
	if err := copyLoader(filepath.Join(fresh, names[0])); err != nil {
		return err
	}
	if err := joinServiceWorker(filepath.Join(fresh, names[0]), filepath.Join(fresh, names[1])); err != nil {
		return err
	}
	for _, program := range programs {
		name := program.Name() + ".wasm"
		if err := compile("./cmd/"+program.Name(), filepath.Join(fresh, name)); err != nil {
			return err
		}
		names = append(names, name)
	}
	for _, name := range names {
		if err := os.Rename(filepath.Join(fresh, name), filepath.Join("built", name)); err != nil {
			return err
		}
	}
	return nil
}

// inlined are the packages that check signatures and read camera frames, and what those lean on.
// The rest are compiled without inlining, which makes the first load smaller.
var inlined = []string{"runtime", "internal/...", "math/...", "crypto/...", "encoding/binary", "github.com/...", "rsc.io/...", "ferrowmere.coop/tallyline/app/qr"}

// compile leaves out paths and the commit, so that anyone can rebuild the same bytes,
// and phones fetch a new release only when the code has changed.
func compile(pkg, to string) error {
	args := []string{"build", "-trimpath", "-buildvcs=false", "-ldflags=-s -w", "-gcflags=all=-l"}
	for _, hot := range inlined {
		args = append(args, "-gcflags="+hot+"=")
	}
	cmd := exec.Command("go", append(args, "-o", to, pkg)...)
	cmd.Env = append(os.Environ(), "GOOS=js", "GOARCH=wasm")
	if output, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("compiling %s: %w\n%s", pkg, err, output)
	}
	return nil
}

// joinServiceWorker makes one script of web/service and all that it imports. Browsers that have an earlier release fetch it as a plain script, and not as a module.
func joinServiceWorker(loader, to string) error {
	loader, err := filepath.Abs(loader)
	if err != nil {
		return err
	}
	findLoader := func(b esbuild.PluginBuild) {
		b.OnResolve(esbuild.OnResolveOptions{Filter: `wasm_exec\.js$`}, func(esbuild.OnResolveArgs) (esbuild.OnResolveResult, error) {
			return esbuild.OnResolveResult{Path: loader}, nil
		})
	}
	result := esbuild.Build(esbuild.BuildOptions{
		EntryPoints: []string{"service/sw.js"}, Outfile: to, Write: true, Bundle: true, Format: esbuild.FormatIIFE,
		MinifyWhitespace: true, // which also leaves out the modules' paths, so that anyone can rebuild the same bytes
		Plugins:          []esbuild.Plugin{{Name: "loader", Setup: findLoader}},
	})
	if len(result.Errors) > 0 {
		return fmt.Errorf("joining the service worker: %s", strings.Join(esbuild.FormatMessages(result.Errors, esbuild.FormatMessagesOptions{}), ""))
	}
	return nil
}

// copyLoader takes the script that starts a Go program in a browser. It must come from the compiler's own release.
func copyLoader(to string) error {
	root, err := exec.Command("go", "env", "GOROOT").Output()
	if err != nil {
		return fmt.Errorf("finding Go's own folder: %w", err)
	}
	loader, err := os.ReadFile(filepath.Join(strings.TrimSpace(string(root)), "lib", "wasm", "wasm_exec.js"))
	if err != nil {
		return err
	}
	return os.WriteFile(to, loader, 0o644)
}
