// Command dist builds a release into dist/: an archive for each kind of machine, and their checksums. `make dist` runs it.
//
// One commit and one version of Go give the same bytes, whoever builds them, wherever and whenever.
package main

import (
	"crypto/sha256"
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

var (
	version = flag.String("version", "", "the release's number")
	commit  = flag.String("commit", "", "the commit, if git cannot say")
	tags    = flag.String("tags", "", "build tags")
)

// programs are by operating system. A node runs only on Linux.
var programs = map[string][]string{"linux": {"./cmd/tallyline", "./cmd/tallyline-node"}, "darwin": {"./cmd/tallyline"}}

// settled overrides those of the builder's own settings that would change the bytes. Go's stamp of the
// commit is left out, because it depends on which tags the clone has.
var settled = []string{"GOFLAGS=-buildvcs=false", "GOWORK=off", "CGO_ENABLED=0", "GOAMD64=v1", "GOARM64=v8.0", "GOFIPS140=off", "GOEXPERIMENT=", "GOWASM="}

func main() {
	flag.Parse()
	log.SetFlags(0)
	build := *version + "+" + commitName()

	// Whatever an earlier build left in web/built would be embedded too.
	for _, old := range slices.Concat(must(filepath.Glob("web/built/*.wasm")), must(filepath.Glob("web/built/*.js"))) {
		check(os.Remove(old))
	}
	runGo(nil, "generate", "./web")
	inWallet := modules([]string{"GOOS=js", "GOARCH=wasm"}, "./web/cmd/...")
	check(os.MkdirAll("dist", 0o777))

	var sums []byte
	for _, machine := range []string{"darwin-amd64", "darwin-arm64", "linux-amd64", "linux-arm64"} {
		system, arch, _ := strings.Cut(machine, "-")
		target := []string{"GOOS=" + system, "GOARCH=" + arch}
		files := documents(os.DirFS("."))
		files["LICENSE-OTHERS"] = licences(slices.Concat(modules(target, programs[system]...), inWallet))
		for name, program := range compile(target, build, programs[system]) {
			files["bin/"+name] = program
		}
		folder := "tallyline-" + *version + "-" + machine
		archive := pack(folder, files)
		check(os.WriteFile("dist/"+folder+".tar.gz", archive, 0o666))
		sums = fmt.Appendf(sums, "%x  %s.tar.gz\n", sha256.Sum256(archive), folder)
	}
	check(os.WriteFile("dist/SHA256SUMS", sums, 0o666))
	fmt.Printf("build %s, %s%s", build, runGo(nil, "env", "GOVERSION"), sums)
}

// commitName is the start of the commit's hash. It ends in .dirty if the files differ from that commit.
func commitName() string {
	if *commit != "" {
		return fmt.Sprintf("%.12s", *commit)
	}
	// Naming .git keeps git from answering for a repository that merely surrounds these files.
	head, headErr := exec.Command("git", "--git-dir=.git", "rev-parse", "HEAD").Output()
	changes, statusErr := exec.Command("git", "--git-dir=.git", "status", "--porcelain").Output()
	switch {
	case headErr != nil || statusErr != nil:
		log.Print("git cannot say which commit this is; to name it, run make dist COMMIT=HASH")
		return "unknown"
	case len(changes) > 0:
		return fmt.Sprintf("%.12s.dirty", head)
	}
	return fmt.Sprintf("%.12s", head)
}

// compile returns the programs, by name.
func compile(target []string, build string, packages []string) map[string][]byte {
	out := must(os.MkdirTemp("dist", ".bin"))
	defer os.RemoveAll(out)
	link := "-ldflags=-s -w -X ferrowmere.coop/tallyline/app/cli.release=" + build
	runGo(target, append([]string{"build", "-tags", *tags, "-trimpath", link, "-o", out}, packages...)...)
	compiled := map[string][]byte{}
	for _, program := range must(os.ReadDir(out)) {
		compiled[program.Name()] = must(os.ReadFile(filepath.Join(out, program.Name())))
	}
	return compiled
}

// modules lists the outside modules that some packages link, each as its name, a tab and its folder.
func modules(target []string, packages ...string) []string {
	const format = "{{with .Module}}{{if not .Main}}{{.Path}} {{.Version}}\t{{.Dir}}{{end}}{{end}}"
	return slices.Collect(strings.Lines(runGo(target, append([]string{"list", "-tags", *tags, "-deps", "-f", format}, packages...)...)))
}

var licenceName = regexp.MustCompile(`(?i)^(licen[cs]e|copying|notice)`)

// licences gathers the modules' licences and notices, which they ask to travel with any program that links them.
func licences(modules []string) (text []byte) {
	slices.Sort(modules)
	for _, module := range slices.Compact(modules) {
		name, dir, _ := strings.Cut(strings.TrimSpace(module), "\t")
		before := len(text)
		for _, file := range must(os.ReadDir(dir)) {
			if !file.IsDir() && licenceName.MatchString(file.Name()) {
				text = fmt.Appendf(text, "==== %s: %s\n\n%s\n", name, file.Name(), must(os.ReadFile(filepath.Join(dir, file.Name()))))
			}
		}
		if len(text) == before {
			log.Fatalf("%s has no licence", name)
		}
	}
	return text
}

func runGo(target []string, args ...string) string {
	cmd := exec.Command("go", args...)
	cmd.Env, cmd.Stderr = slices.Concat(os.Environ(), settled, target), os.Stderr
	return string(must(cmd.Output()))
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func must[T any](value T, err error) T {
	check(err)
	return value
}
