package browsertest

import (
	"bytes"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/stretchr/testify/require"
)

// FilesWith lists the files on the phone that hold a secret, as a thief who copied them all would find them.
// A third of it is enough, since the browser's compression may break it up.
func (b *Browser) FilesWith(secret []byte) []string {
	return filesWith(filepath.Join(b.dir, "profile"), secret)
}

// FilesWith is the same as a Browser's.
func (p *Phone) FilesWith(secret []byte) []string { return filesWith(p.dir, secret) }

// DamageLargeRecords kills the browser, damages each file in which it keeps a large record, and starts it again.
func (b *Browser) DamageLargeRecords(damage func(path string) error) {
	b.t.Helper()
	b.kill()
	paths, _ := filepath.Glob(filepath.Join(b.dir, "profile/Default/IndexedDB/*.blob/*/*/*"))
	require.NotEmpty(b.t, paths)
	for _, path := range paths {
		require.NoError(b.t, damage(path))
	}
	b.start()
}

// Await is Until for an async function. It makes one call at a time.
func (p *Phone) Await(what, function string, args ...any) string {
	p.t.Helper()
	return p.Until(what, `(what, ...args) => {
		const call = ((window.awaited ??= {})[what] ??= {});
		if (!call.result) call.running ??= (`+function+`)(...args).then((result) => (call.result = result), () => {}).finally(() => delete call.running);
		return call.result;
	}`, append([]any{what}, args...)...)
}

func filesWith(dir string, secret []byte) (paths []string) {
	_ = filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			if content, _ := os.ReadFile(path); holdsAThird(content, secret) {
				paths = append(paths, path)
			}
		}
		return nil // the browser deletes files as it runs
	})
	return paths
}

func holdsAThird(content, secret []byte) bool {
	for start, third := 0, len(secret)/3; start+third <= len(secret); start += third / 2 {
		if bytes.Contains(content, secret[start:start+third]) {
			return true
		}
	}
	return false
}

// AddAuthenticator gives the tab a fingerprint reader that knows its owner, with WebAuthn's PRF extension or without.
func (p *Page) AddAuthenticator(prf bool) {
	p.t.Helper()
	call := func(method string, params map[string]any) {
		_, err := p.tab.Call(p.t.Context(), string(p.tab.SessionID), method, params)
		require.NoError(p.t, err)
	}
	call("WebAuthn.enable", map[string]any{})
	call("WebAuthn.addVirtualAuthenticator", map[string]any{"options": map[string]any{
		"protocol": "ctap2", "ctap2Version": "ctap2_1", "transport": "internal",
		"hasResidentKey": true, "hasUserVerification": true, "isUserVerified": true, "hasPrf": prf,
	}})
}
