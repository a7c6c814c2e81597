package browsertest

import (
	"crypto/sha256"
	"crypto/x509"
	"encoding/base64"
	"encoding/pem"
	"io"
	"net"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/node/home"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/lab/link"
	"ferrowmere.coop/tallyline/protocol"
)

// A Distance is the link between browsers and a committee's web ports, which speak HTTPS.
// It passes bytes, so a browser makes its own handshakes.
type Distance struct {
	RTT atomic.Int64 // a time.Duration, for new connections
	// Thin, if set, carries new connections instead.
	Thin atomic.Pointer[Thin]

	t     testing.TB
	flags []string // for the browser
}

// UpFarAway is Up for a committee that browsers reach over a Distance.
func UpFarAway(t testing.TB, flags ...string) (*Committee, *Distance) {
	t.Helper()
	d := &Distance{t: t}
	certificate := d.certify()
	c := up(t, func(charter *protocol.Charter) {
		for i := range charter.Nodes {
			charter.Nodes[i].Web = "https://" + d.relay(charter.Nodes[i].Web[len("http://"):])
		}
	}, func(config *home.Config) { config.WebCertificate = certificate }, flags)
	c.flags = d.flags
	return c, d
}

func (d *Distance) certify() home.WebCertificate {
	server := httptest.NewTLSServer(nil) // for its certificate, which names 127.0.0.1
	defer server.Close()
	dir, pair := d.t.TempDir(), server.TLS.Certificates[0]
	files := home.WebCertificate{CertFile: filepath.Join(dir, "cert.pem"), KeyFile: filepath.Join(dir, "key.pem")}
	key := fixture.Must(x509.MarshalPKCS8PrivateKey(pair.PrivateKey))
	require.NoError(d.t, os.WriteFile(files.CertFile, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: pair.Certificate[0]}), 0o600))
	require.NoError(d.t, os.WriteFile(files.KeyFile, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}), 0o600))
	pin := sha256.Sum256(server.Certificate().RawSubjectPublicKeyInfo)
	d.flags = []string{"--ignore-certificate-errors-spki-list=" + base64.StdEncoding.EncodeToString(pin[:])}
	return files
}

// relay returns an address that leads to target.
func (d *Distance) relay(target string) string {
	listener := fixture.Must(net.Listen("tcp", "127.0.0.1:0"))
	d.t.Cleanup(func() { listener.Close() })
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			go d.pass(near, target)
		}
	}()
	return listener.Addr().String()
}

func (d *Distance) pass(near net.Conn, target string) {
	defer near.Close()
	if thin := d.Thin.Load(); thin != nil {
		thin.pass(near, target, d.t.Context().Done())
		return
	}
	ctx, limits := d.t.Context(), link.Limits{Shape: link.Shape{RTT: time.Duration(d.RTT.Load())}}
	if far, err := link.NewSignal(ctx, 0, limits).DialContext(ctx, "tcp", target); err == nil {
		go func() { _, _ = io.Copy(far, near); far.Close() }()
		_, _ = io.Copy(near, far)
	}
}
