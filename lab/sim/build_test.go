package sim

import (
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// The simulation is built with a few lines changed, in copies of the files that hold them.
// None is in CometBFT, and in Tallyline they change only three sizes and the order of two checks.

// An edit replaces the one place in a file that has the text old. In new, @ stands for that text.
type edit struct{ file, old, new string }

// A run has a hundred blocks or so. With these sizes it too meets pruning, and archives that take several replies.
var ownEdits = []edit{
	{"internal/consensus/blocklog/blocklog.go", "Blocks: 256", "Blocks: 2"},
	{"internal/node/catchup/serve.go", "spanBytes = peer.MaxMessage - 1<<20", "spanBytes = 30 << 10"},
	{"internal/store/certificates.go", "bytesPerCertificate   = 1 << 20", "bytesPerCertificate = 2 << 10"},
	// The check that knows this process's signatures comes first.
	{"protocol/familiar.go", "k.signedPlainly(multiples, message, sig) || k.signed(message, sig)", "k.signed(message, sig) || k.signedPlainly(multiples, message, sig)"},
}

var goEdits = []edit{
	// Virtual time goes on while a goroutine waits for a lock. CometBFT holds one while it waits for a block's bundles.
	{"runtime/runtime2.go", "var isIdleInSynctest = [len(waitReasonStrings)]bool{",
		"@ waitReasonSyncMutexLock: true, waitReasonSyncRWMutexLock: true, waitReasonSyncRWMutexRLock: true,"},
	// A goroutine runs until it waits, and real time has no say in which runs next.
	{"runtime/proc.go", "const haveSysmon = ", "@ false && "},
	{"runtime/proc.go", "pp.schedtick%61 == 0", "false"},
	{"runtime/mgcscavenge.go", "func (s *scavengerState) wake() {", "@ if true { return };"},
	{"runtime/sema.go", "func internal_sync_nanotime() int64 {", "@ if b := getg().bubble; b != nil { return b.now };"},
	// Maps, selects, timers that are due together and math/rand draw the same numbers in every run.
	{"runtime/rand.go", "globalRand.state.Init(*seed)", "clear(seed[:]); @"},
	{"runtime/rand.go", "func rand() uint64 {", "@ if getg().bubble != nil { return repeatable() };"},
	{"runtime/rand.go", "var readRandomFailed bool",
		"@; var drawn uint64; func repeatable() uint64 { drawn++; x := drawn * 0x9e3779b97f4a7c15; x = (x ^ x>>32) * 0x9e3779b97f4a7c15; return x ^ x>>32 }"},
	{"runtime/select.go", "cheaprandn(", "randn("},
	{"runtime/time.go", "t.rand = cheaprand()", "t.rand = uint32(repeatable())"},
	// A select starts its timers in the order of their channels' making, and not of their addresses.
	{"runtime/chan.go", "type hchan struct {", "var chansMade atomic.Uintptr; @"},
	{"runtime/chan.go", "bubble   *synctestBubble", "@; serial uintptr"},
	{"runtime/chan.go", "c.dataqsiz = uint(size)", "@; c.serial = chansMade.Add(1)"},
	{"runtime/select.go", "func (c *hchan) sortkey() uintptr {", "@ if true { return c.serial };"},
	// A context cancels its children in the order of their making, and not of their addresses.
	{"context/context.go", "type cancelCtx struct {", "@ made []canceler;"},
	{"context/context.go", "p.children[child] = struct{}{}", `@; p.made = append(p.made, child)
		if made := p.made; len(made) > 2*len(p.children) { p.made = nil; for _, c := range made { if _, ok := p.children[c]; ok { p.made = append(p.made, c) } } }`},
	{"context/context.go", "for child := range c.children {", "for _, child := range c.made { if _, ok := c.children[child]; !ok { continue };"},
	// TLS handshakes were a third of the work. They agree on keys without the curve, and sign with a hash of the key and the message.
	{"crypto/ecdh/x25519.go", "func x25519ScalarMult(dst, scalar, point []byte) {", "@ for i := range dst { dst[i] = scalar[i] ^ point[i] }; return;"},
	{"crypto/ed25519/ed25519.go", "func (priv PrivateKey) Sign(rand io.Reader, message []byte, opts crypto.SignerOpts) (signature []byte, err error) {", `
		func mark(key, message []byte) []byte { h := crypto.SHA256.New(); h.Write(key); h.Write(message); return h.Sum(make([]byte, 32, 64)) }
		@ if len(message) > 8 && string(message[:8]) == "        " { return mark(priv[32:], message), nil };`},
	{"crypto/ed25519/ed25519.go", "func Verify(publicKey PublicKey, message, sig []byte) bool {",
		"@ if string(sig) == string(mark(publicKey, message)) { return true };"},
	// The heap asks for huge pages, since each of some thousands of goroutines wakes for only a moment.
	{"runtime/mem_linux.go", "// Disable huge pages if the GODEBUG for it is set.", "sysHugePageOS(v, n) @"},
}

const signatureModule = "github.com/oasisprotocol/curve25519-voi"

// A signature that this process made is known to be good. Any other is checked as usual.
var signatureEdits = []edit{
	{"ed25519.go", "func Sign(privateKey PrivateKey, message []byte) []byte {", `
		var made = map[string]bool{}
		func label(key, message, sig []byte) string { return string(key) + string(sig) + string(message) }
		@ sig := sign(privateKey, message); made[label(privateKey[SeedSize:], message, sig)] = true; return sig }
		func sign(privateKey PrivateKey, message []byte) []byte {`},
	{"ed25519.go", "func verifyWithOptionsNoPanic(publicKey PublicKey, message, sig []byte, opts *Options) (bool, error) {",
		"@ if made[label(publicKey, message, sig)] { return true, nil };"},
	{"ed25519_precomputation.go", "func VerifyExpandedWithOptions(publicKey *ExpandedPublicKey, message, sig []byte, opts *Options) bool {",
		"@ if made[label(publicKey.compressed[:], message, sig)] { return true };"},
	{"batch_verify.go", "e.canBeValid = false", `
		if expandedPublicKey != nil { publicKey = expandedPublicKey.compressed[:] }
		e.canBeValid, _ = verifyWithOptionsNoPanic(publicKey, message, sig, opts); return`},
	{"batch_verify.go", "if !v.anyInvalid && !v.anyCofactorless {", "return !v.anyInvalid, valid; @"},
}

func (e edit) apply(t *testing.T, from, to string) {
	text, err := os.ReadFile(from)
	require.NoError(t, err)
	require.Equal(t, 1, strings.Count(string(text), e.old), "%s has changed; the edit of %q must change with it", from, e.old)
	replacement := strings.Replace(e.new, "@", e.old, 1)
	require.NoError(t, os.WriteFile(to, []byte(strings.Replace(string(text), e.old, replacement, 1)), 0o600))
}

func goTool(t *testing.T, args ...string) string {
	command := exec.Command("go", args...)
	command.Stderr = os.Stderr
	output, err := command.Output()
	require.NoError(t, err, "go %s", args)
	return strings.TrimSpace(string(output))
}

// edited is set by the linker, in the build that has the edits. That one needs no Go, so it can be copied to other machines.
var edited string

// build returns the path of this package's tests, built with the edits. It is kept beside the logs.
func build(t *testing.T) string {
	if edited != "" {
		return must(os.Executable())
	}
	dir, root, goRoot := t.TempDir(), filepath.Dir(goTool(t, "env", "GOMOD")), goTool(t, "env", "GOROOT")
	if strings.HasPrefix(goRoot, goTool(t, "env", "GOMODCACHE")) {
		t.Skip("Go does not let a toolchain that it downloaded itself be edited; install this version of Go")
	}
	replaced := map[string]string{}
	for source, edits := range map[string][]edit{root: ownEdits, filepath.Join(goRoot, "src"): goEdits} {
		for _, e := range edits {
			original, edited := filepath.Join(source, e.file), filepath.Join(dir, strings.ReplaceAll(e.file, "/", "-"))
			e.apply(t, cmp.Or(replaced[original], original), edited)
			replaced[original] = edited
		}
	}
	overlay, modules, binary := filepath.Join(dir, "overlay.json"), filepath.Join(dir, "go.mod"), filepath.Join(cmp.Or(*logs, dir), "sim")
	require.NoError(t, os.WriteFile(overlay, must(json.Marshal(map[string]any{"Replace": replaced})), 0o600))
	for _, name := range []string{"go.mod", "go.sum"} {
		require.NoError(t, os.WriteFile(filepath.Join(dir, name), must(os.ReadFile(filepath.Join(root, name))), 0o600))
	}
	goTool(t, "mod", "edit", "-replace", signatureModule+"="+editSignatureModule(t), modules)
	goTool(t, "test", "-c", "-vet=off", "-ldflags", "-X ferrowmere.coop/tallyline/lab/sim.edited=yes", "-overlay", overlay, "-modfile", modules, "-o", binary)
	return binary
}

// editSignatureModule returns the folder of an edited copy. It stays in one place, so that Go's cache works.
func editSignatureModule(t *testing.T) string {
	original := goTool(t, "list", "-m", "-f", "{{.Dir}}", signatureModule)
	dir := filepath.Join(os.TempDir(), fmt.Sprintf("tallyline-sim-%.8x", sha256.Sum256(fmt.Append(nil, original, signatureEdits))))
	draft := filepath.Join(t.TempDir(), "module")
	require.NoError(t, os.CopyFS(draft, os.DirFS(original)))
	for _, e := range signatureEdits {
		path := filepath.Join(draft, "primitives", "ed25519", e.file)
		e.apply(t, path, path)
	}
	if err := os.Rename(draft, dir); !errors.Is(err, fs.ErrExist) {
		require.NoError(t, err)
	}
	return dir
}
