package api

import (
	"context"
	"crypto/sha256"
	"crypto/tls"
	"encoding/base64"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/client/wire"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/internal/testkit/testbin"
)

// A brief Service ends each connection after one answer.
type brief struct{ echo }

func (brief) Read(ctx context.Context, query []byte) ([]byte, error) {
	OnceReplied(ctx, func() { placeOf(ctx).Close() })
	return query, nil
}

func TestLong_ChromiumResumesItsSessionAndKeepsTheHybridKeyExchange(t *testing.T) {
	chromium := testbin.Need(t, "chromium", "chromium-browser")
	listener, server := fixture.Must(net.Listen("tcp", "127.0.0.1:0")), NewServer(brief{}, func() time.Duration { return 0 }, slog.Default())
	defer server.Close()
	page := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(w, `<script type="module">for (let i = 0; i < 4; i++) {
			await (await fetch("https://%s%s", {method: "POST", credentials: "omit", body: new Uint8Array([%d, 0, 0, 0, 0])})).arrayBuffer()
		}</script>`, listener.Addr(), wire.Path, wire.Read)
	}))
	defer page.Close()
	handshakes := make(chan tls.ConnectionState, 100)
	go server.Serve(listener, &tls.Config{
		GetCertificate:   func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return &page.TLS.Certificates[0], nil },
		VerifyConnection: func(state tls.ConnectionState) error { handshakes <- state; return nil },
	})

	profile, key := fixture.Must(os.MkdirTemp("", "chromium")), sha256.Sum256(page.Certificate().RawSubjectPublicKeyInfo)
	defer os.RemoveAll(profile) // t.TempDir would fail if a process were slow to die.
	browser := exec.Command(chromium, "--headless", "--no-sandbox", "--disable-background-networking", "--remote-debugging-port=0", "--user-data-dir="+profile,
		"--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1", "--ignore-certificate-errors-spki-list="+base64.StdEncoding.EncodeToString(key[:]), page.URL)
	browser.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	require.NoError(t, browser.Start())
	defer browser.Wait()
	defer syscall.Kill(-browser.Process.Pid, syscall.SIGKILL)
	for i := range 4 {
		select {
		case state := <-handshakes:
			require.Equal(t, tls.X25519MLKEM768, state.CurveID)
			require.Equal(t, i > 0, state.DidResume, "connection %d", i)
		case <-time.After(2 * time.Minute):
			t.Fatalf("Chromium made only %d connections", i)
		}
	}
}
