// Package web holds the wallet and the stewards' console as static files, and serves or writes them out.
//
// Nodes never serve these files to members: a lying node could poison them. They belong on an
// origin that the cooperative trusts, with the charter, and call the nodes across origins.
package web

//go:generate go run ./internal/build

import (
	"bytes"
	"crypto/sha256"
	"embed"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"html"
	"io/fs"
	"maps"
	"net/netip"
	"net/url"
	"path"
	"slices"
	"strings"

	"ferrowmere.coop/tallyline/protocol"
)

//go:embed static built demo
var embedded embed.FS

// NotBuilt is the refusal of a program that was compiled before `go generate ./web` had run.
const NotBuilt protocol.Code = "wallet_not_built"

// pieceBytes is how much of the wallet's program a download that breaks off can lose. Compressed, that is about 14 kB,
// which gets through a spell of a few seconds at 56 kbit/s. See static/common/download.js.
const pieceBytes = 64 << 10

// A Site is one release of the apps, for one ledger.
type Site struct {
	files  map[string][]byte // by path from the site's root
	policy string
}

// New makes the site for a ledger. It carries the handovers, since the charter's own nodes may all have gone.
func New(roster *protocol.Roster) (*Site, error) {
	s := &Site{files: map[string][]byte{"handovers.txt": roster.HandoversText()}, policy: policyFor(roster.Committee().Nodes)}
	for _, folder := range []string{"static", "built"} {
		if err := s.addFolder(folder, ""); err != nil {
			return nil, err
		}
	}
	if s.files["wallet.wasm"] == nil {
		return nil, protocol.Errorf(NotBuilt, "this program was built without the wallet; build it with `make build` or `make install`, and not with `go install`")
	}
	program := s.files["wallet.wasm"]
	described := fmt.Sprintf(`{"hash":%q,"bytes":%d,"pieceBytes":%d}`, strings.TrimPrefix(integrity(program), "sha256-"), len(program), pieceBytes)
	// The bar that shows the download needs its length, which a compressed response does not tell.
	s.files["index.html"] = []byte(strings.NewReplacer("PROGRAM_BYTES", fmt.Sprint(len(program)), "PROGRAM", html.EscapeString(described)).Replace(string(s.files["index.html"])))
	var err error
	if s.files["charter.json"], err = json.Marshal(roster.Charter); err != nil {
		return nil, err
	}
	err = s.fillInRelease(described)
	for i, piece := range slices.Collect(slices.Chunk(program, pieceBytes)) {
		s.files[fmt.Sprintf("pieces/%d.wasm", i)] = piece
	}
	return s, err
}

func (s *Site) addFolder(folder, prefix string) error {
	return fs.WalkDir(embedded, folder, func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() || path.Ext(name) == ".md" {
			return err
		}
		content, err := embedded.ReadFile(name)
		if path.Ext(name) == ".html" {
			// A page carries its own policy too, for hosts that cannot set headers.
			const charset = `<meta charset="utf-8">`
			meta := fmt.Sprintf("%s\n    <meta http-equiv=\"Content-Security-Policy\" content=\"%s\">", charset, s.policy)
			content = bytes.Replace(content, []byte(charset), []byte(meta), 1)
		}
		s.files[prefix+strings.TrimPrefix(name, folder+"/")] = content
		return err
	})
}

// policyFor allows no code but the site's own files, and no way to turn text into code.
// It lets the apps call any HTTPS origin, because a wallet that was installed before the
// committee changed must still reach the new nodes. Plain HTTP is for local committees.
func policyFor(nodes []protocol.Node) string {
	reachable := map[string]bool{"'self'": true, "https:": true}
	for _, node := range nodes {
		if address, err := url.Parse(node.Web); err == nil && address.Scheme == "http" && isLocal(address.Hostname()) {
			reachable["http://"+address.Hostname()+":*"] = true
		}
	}
	return "default-src 'none'; script-src 'self' 'wasm-unsafe-eval'; style-src 'self'; img-src 'self'; manifest-src 'self'; " +
		"base-uri 'none'; form-action 'none'; require-trusted-types-for 'script'; trusted-types own-scripts; " +
		"connect-src " + strings.Join(slices.Sorted(maps.Keys(reachable)), " ")
}

func isLocal(host string) bool {
	ip, _ := netip.ParseAddr(host)
	return host == "localhost" || ip.Is4() && ip.IsLoopback()
}

// headers are what every response should carry.
func (s *Site) headers() map[string]string {
	return map[string]string{
		"Content-Security-Policy":    s.policy + "; frame-ancestors 'none'",
		"Cache-Control":              "no-cache",
		"Cross-Origin-Opener-Policy": "same-origin",
		"Permissions-Policy":         "camera=(self), microphone=(), geolocation=()",
		"Referrer-Policy":            "no-referrer",
		"X-Content-Type-Options":     "nosniff",
	}
}

// fillInRelease gives the service worker the hash of each of the wallet's files. Any change to one
// of them thus changes the worker, which is how a browser learns of an update. The console is left
// out: it is of no use offline, and members should not pay to download it.
func (s *Site) fillInRelease(program string) error {
	// Many hosts redirect index.html to its folder, and a page cannot be opened from a kept redirect.
	files := map[string]string{"./": integrity(s.files["index.html"])}
	for name, content := range s.files {
		if name != "sw.js" && name != "index.html" && !strings.HasPrefix(name, "console") {
			files[name] = integrity(content)
		}
	}
	list, err := json.Marshal(files)
	s.files["sw.js"] = fmt.Appendf(nil, "const release = { id: %q, files: %s, program: %s };\n%s", integrity(list), list, program, s.files["sw.js"])
	return err
}

// integrity is a hash in the form that browsers check.
func integrity(content []byte) string {
	sum := sha256.Sum256(content)
	return "sha256-" + base64.StdEncoding.EncodeToString(sum[:])
}
