package webcert

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/crypto/acme"
	"golang.org/x/crypto/acme/autocert"

	"ferrowmere.coop/tallyline/internal/node/home"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
)

// An authority is a mock on loopback, which validates by calling the port that the test names.
type authority struct {
	url string

	sync.Mutex
	port        string        // empty behind a firewall
	gone        time.Duration // of the life of what it issues
	status      string
	validations int64
	issued      []byte
}

func newAuthority(t *testing.T) (*authority, home.WebCertificate) {
	a := new(authority)
	server := httptest.NewServer(a)
	t.Cleanup(server.Close)
	a.set(func() { a.url = server.URL })
	return a, home.WebCertificate{ACMEHost: host, ACMEDirectory: server.URL + "/directory"}
}

func (a *authority) set(change func()) {
	a.Lock()
	defer a.Unlock()
	change()
}

func (a *authority) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	a.Lock()
	defer a.Unlock()
	w.Header().Set("Replay-Nonce", rand.Text())
	created := func(path string) {
		w.Header().Set("Location", a.url+path)
		w.WriteHeader(http.StatusCreated)
	}
	const order = `{"status":%[2]q,"authorizations":["%[1]s/authorization"],"finalize":"%[1]s/finalize","certificate":"%[1]s/certificate"}`
	switch r.URL.Path {
	case "/directory":
		fmt.Fprintf(w, `{"newNonce":"%[1]s/nonce","newAccount":"%[1]s/account","newOrder":"%[1]s/new"}`, a.url)
	case "/account":
		created("/account")
		fmt.Fprint(w, `{"status":"valid"}`)
	case "/new":
		a.status = "pending"
		created("/order")
		fmt.Fprintf(w, order, a.url, "pending")
	case "/authorization":
		fmt.Fprintf(w, `{"status":%q,"identifier":{"type":"dns","value":%q},"challenges":[{"type":"tls-alpn-01","url":"%s/challenge","token":"t",`+
			`"error":{"type":"urn:ietf:params:acme:error:connection","detail":"a firewall is in the way"}}]}`, a.status, host, a.url)
	case "/challenge":
		a.validate()
		fmt.Fprint(w, `{}`)
	case "/order":
		fmt.Fprintf(w, order, a.url, "ready")
	case "/finalize":
		var signed struct{ Payload string }
		var asked struct{ CSR string }
		_ = json.NewDecoder(r.Body).Decode(&signed)
		_ = json.Unmarshal(fixture.Must(base64.RawURLEncoding.DecodeString(signed.Payload)), &asked)
		request := fixture.Must(x509.ParseCertificateRequest(fixture.Must(base64.RawURLEncoding.DecodeString(asked.CSR))))
		a.issued = certify(request.PublicKey, a.validations, a.gone)
		fmt.Fprintf(w, order, a.url, "valid")
	case "/certificate":
		w.Write(a.issued)
	}
}

func (a *authority) validate() {
	a.validations++
	if a.status = "invalid"; a.port == "" {
		return
	}
	conn, err := tls.Dial("tcp", a.port, &tls.Config{ServerName: host, NextProtos: []string{acme.ALPNProto}, InsecureSkipVerify: true})
	if err != nil {
		return
	}
	defer conn.Close()
	for _, extension := range conn.ConnectionState().PeerCertificates[0].Extensions {
		if extension.Id.String() == "1.3.6.1.5.5.7.1.31" { // the challenge's answer
			a.status = "valid"
		}
	}
}

// open lets the authority reach a port with a configuration.
func (a *authority) open(t *testing.T, config *tls.Config) {
	listener := fixture.Must(tls.Listen("tcp", "127.0.0.1:0", config))
	server := &http.Server{ErrorLog: slog.NewLogLogger(slog.DiscardHandler, slog.LevelInfo)}
	t.Cleanup(func() { server.Close() })
	go server.Serve(listener)
	a.set(func() { a.port = listener.Addr().String() })
}

func TestACertificateIsObtainedKeptAndRenewedWhenDue(t *testing.T) {
	a, config := newAuthority(t)
	dir := t.TempDir() + "/acme"
	k := fixture.Must(Open(config, dir, named, quiet))
	require.True(t, k.Health().Overdue)
	a.open(t, k.TLS())
	a.set(func() { a.gone = 61 * day })
	for _, want := range []int64{1, 2, 2} {
		require.NoError(t, k.refresh(t.Context()))
		require.Equal(t, want, served(k))
		require.Equal(t, want, served(fixture.Must(Open(config, dir, named, quiet))), "after a restart")
		require.False(t, k.Health().Overdue)
		a.set(func() { a.gone = 59 * day })
		require.NoError(t, os.Chtimes(k.validatedFile(), time.Time{}, time.Now().Add(-validationGap)))
	}
}

// A stopper ends a context at the first line of a log, and keeps that line.
type stopper struct {
	stop context.CancelFunc
	line string
}

func (s *stopper) Write(line []byte) (int, error) {
	s.line += string(line)
	s.stop()
	return len(line), nil
}

func TestAFailedValidationSaysWhyAndIsNotRepeatedSoonEvenAfterARestart(t *testing.T) {
	a, config := newAuthority(t)
	dir := t.TempDir()
	for _, want := range []string{"a firewall is in the way", "waiting before asking", "waiting before asking"} {
		ctx, stop := context.WithCancel(t.Context())
		log := &stopper{stop: stop}
		fixture.Must(Open(config, dir, named, slog.New(slog.NewTextHandler(log, nil)))).Run(ctx)
		require.Contains(t, log.line, want)
	}
	a.set(func() { require.EqualValues(t, 1, a.validations) })
}

// Release 1 kept its certificate with autocert.
func TestACertificateThatRelease1ObtainedIsServed(t *testing.T) {
	a, config := newAuthority(t)
	dir := t.TempDir()
	old := &autocert.Manager{Prompt: autocert.AcceptTOS, Cache: autocert.DirCache(dir), Client: &acme.Client{DirectoryURL: config.ACMEDirectory}}
	a.open(t, old.TLSConfig())
	a.set(func() { a.gone = day })
	fixture.Must(old.GetCertificate(&tls.ClientHelloInfo{ServerName: host, CipherSuites: []uint16{tls.TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256}}))
	k := fixture.Must(Open(config, dir, named, quiet))
	require.NoError(t, k.refresh(t.Context()))
	require.EqualValues(t, 1, served(k))
	require.Equal(t, old.Client.Key.Public(), fixture.Must(k.signIn(t.Context())).Key.Public())
}
