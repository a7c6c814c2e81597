package phone

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/rsa"
	"crypto/tls"
	"crypto/x509"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

// A tapped connection counts its bytes, and spoils the one that it reads at a place.
type tapped struct {
	net.Conn
	up, down, spoil int
	waited          time.Duration
}

func (c *tapped) wait(since time.Time) { c.waited += time.Since(since) }

func (c *tapped) Write(b []byte) (int, error) {
	defer c.wait(time.Now())
	c.up += len(b)
	return c.Conn.Write(b)
}

func (c *tapped) Read(b []byte) (int, error) {
	defer c.wait(time.Now())
	n, err := c.Conn.Read(b)
	if at := c.spoil - c.down; c.spoil > 0 && 0 <= at && at < n {
		b[at] ^= 1
	}
	c.down += n
	return n, err
}

// An echo is a server of crypto/tls that sends back what it is sent.
type echo struct {
	*httptest.Server
	address string
	config  *tls.Config
	seen    chan *tls.ConnectionState
}

func newEcho(t testing.TB, config *tls.Config) *echo {
	e := &echo{seen: make(chan *tls.ConnectionState, 1)}
	e.Server = httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		e.seen <- r.TLS
		fixture.Must(w.Write(fixture.Must(io.ReadAll(r.Body))))
	}))
	e.TLS, e.Config.ErrorLog = config, log.New(io.Discard, "", 0)
	e.StartTLS()
	t.Cleanup(e.Close)
	e.address, e.config = Route(protocol.Node{Web: e.URL})
	return e
}

func (e *echo) dial(t testing.TB) *tapped {
	raw := fixture.Must(net.Dial("tcp", e.address))
	t.Cleanup(func() { raw.Close() })
	return &tapped{Conn: raw}
}

// call checks that a long message comes back whole, and returns what the server saw of the connection.
func (e *echo) call(t *testing.T, raw net.Conn, secure io.ReadWriter) *tls.ConnectionState {
	message := make([]byte, 100<<10)
	rand.Read(message)
	reply := fixture.Must(newConn(raw, secure, e.address).post(t.Context(), message, func(*conn) {}))
	require.True(t, bytes.Equal(message, fixture.Must(io.ReadAll(reply))))
	return <-e.seen
}

func (e *echo) resumes(t *testing.T, tickets *Tickets) bool {
	raw := e.dial(t)
	return e.call(t, raw, fixture.Must(shakeHands(raw, e.address, e.config, tickets))).DidResume
}

func TestTheLabsTLSMovesAsManyBytesAsTheStandardLibrarys(t *testing.T) {
	for _, curve := range []tls.CurveID{tls.X25519MLKEM768, tls.X25519} {
		e := newEcho(t, &tls.Config{CurvePreferences: []tls.CurveID{curve}})
		ours, theirs := e.dial(t), e.dial(t)
		got, want := e.call(t, ours, fixture.Must(shakeHands(ours, e.address, e.config, new(Tickets)))), e.call(t, theirs, tls.Client(theirs, e.config))
		require.Equal(t, []any{curve, want.CipherSuite, false, theirs.up, theirs.down}, []any{got.CurveID, got.CipherSuite, got.DidResume, ours.up, ours.down})
	}
}

func TestATicketResumesOneSessionWithItsOwnNode(t *testing.T) {
	e, other, tickets := newEcho(t, nil), newEcho(t, nil), new(Tickets)
	require.Equal(t, []bool{false, true, false, true}, []bool{e.resumes(t, tickets), e.resumes(t, tickets), other.resumes(t, tickets), e.resumes(t, tickets)})
	fixture.Must(shakeHands(e.dial(t), e.address, e.config, tickets)) // it never reads the next ticket
	require.False(t, e.resumes(t, tickets))
	tickets.Forget()
	require.False(t, e.resumes(t, tickets))
	tickets.kept[0].address = other.address // as if the node had been restarted
	require.False(t, other.resumes(t, tickets))
}

func TestAHandshakeThatIsSpoiltOrWronglySignedFails(t *testing.T) {
	e := newEcho(t, nil)
	for _, place := range []int{20, 200, 1200, 1800} { // in the node's random number, its two key shares and its certificate
		raw := e.dial(t)
		raw.spoil = place
		_, err := shakeHands(raw, e.address, e.config, new(Tickets))
		require.Error(t, err, place)
	}
	wrong := e.TLS.Certificates[0]
	wrong.PrivateKey = fixture.Must(rsa.GenerateKey(rand.Reader, 2048))
	e = newEcho(t, &tls.Config{Certificates: []tls.Certificate{wrong}})
	_, err := shakeHands(e.dial(t), e.address, e.config, new(Tickets))
	require.ErrorIs(t, err, rsa.ErrVerification)
}

// BenchmarkHandshake times the client's side of a connection and its first call, without its waits for the network.
func BenchmarkHandshake(b *testing.B) {
	key := fixture.Must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))
	template := new(x509.Certificate)
	certificate := fixture.Must(x509.CreateCertificate(rand.Reader, template, template, key.Public(), key))
	e, kept := newEcho(b, &tls.Config{Certificates: []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: key}}}), new(Tickets)
	run := func(name string, secure func(net.Conn) io.ReadWriter) {
		b.Run(name, func(b *testing.B) {
			var busy time.Duration
			for b.Loop() {
				raw, began := e.dial(b), time.Now()
				fixture.Must(newConn(raw, secure(raw), e.address).post(b.Context(), nil, func(*conn) {})).Close()
				busy += time.Since(began) - raw.waited
				<-e.seen
			}
			b.ReportMetric(float64(busy.Microseconds())/float64(b.N), "client-µs")
		})
	}
	run("standard", func(raw net.Conn) io.ReadWriter { return tls.Client(raw, e.config) })
	run("own", func(raw net.Conn) io.ReadWriter {
		return fixture.Must(shakeHands(raw, e.address, e.config, new(Tickets)))
	})
	run("resumed", func(raw net.Conn) io.ReadWriter { return fixture.Must(shakeHands(raw, e.address, e.config, kept)) })
}
