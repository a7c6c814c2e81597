//go:build linux

package proxy

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/app/local"
	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/client/wire"
	"ferrowmere.coop/tallyline/internal/api"
	"ferrowmere.coop/tallyline/internal/node/home"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/internal/testkit/testbin"
	"ferrowmere.coop/tallyline/protocol"
)

// A stand is a node's API behind a real proxy. It confirms a command with its own bytes, and does what a query's bytes say.
type stand struct {
	api.Service
	t      *testing.T
	spec   Spec
	server *api.Server
	gap    atomic.Int64
	dials  atomic.Int32 // by the proxy
	let    chan struct{}
	seated chan api.Waiter
}

func (*stand) Crowded() bool             { return false }
func (*stand) Handovers(uint32) [][]byte { return nil }

func (*stand) Submit(ctx context.Context, command []byte) ([]byte, error) {
	return command, api.AwaitPace(ctx, string(command), time.Hour)
}

func (s *stand) Read(ctx context.Context, query []byte) ([]byte, error) {
	switch string(query) {
	case "who":
		return fmt.Append(nil, api.Caller(ctx)[1]), nil
	case "when let":
		<-s.let
	case "much":
		return make([]byte, 4<<20), nil
	}
	return query, nil
}

func (s *stand) Wait(_ context.Context, _ client.Wait, caller api.Waiter) (client.Advice, error) {
	if caller.Sit() {
		s.seated <- caller
	}
	return client.Advice{}, nil
}

func newNode(t *testing.T) *home.Home {
	return fixture.Must(home.Init(t.TempDir(), home.Config{Listen: home.Listen{Proxy: "set"}, TrustedProxies: []home.Network{{Prefix: netip.MustParsePrefix("127.0.0.1/32")}}}))
}

// serve starts the API with a node's key.
func (s *stand) serve(node *home.Home) {
	s.server = api.NewServer(s, func() time.Duration { return time.Duration(s.gap.Load()) }, slog.Default())
	server, listener := s.server, fixture.Must(net.Listen("tcp", s.spec.Node))
	s.t.Cleanup(func() { server.Close() })
	go server.ServeProxies(listener, fixture.Must(node.ProxyTLS()), func(from netip.Addr) bool {
		s.dials.Add(1)
		return node.Config.TrustsProxy(from)
	})
}

// behindEach runs a test behind each proxy. With impostor, another node answers in place of the one that the proxy knows.
func behindEach(t *testing.T, impostor bool, test func(*testing.T, *stand)) {
	t.Parallel()
	for _, program := range Programs {
		t.Run(program, func(t *testing.T) {
			testbin.Need(t, program, "/usr/sbin/"+program)
			t.Parallel()
			port, release, err := local.ReservePorts()
			require.NoError(t, err)
			t.Cleanup(release)
			node, dir := newNode(t), t.TempDir()
			s := &stand{t: t, let: make(chan struct{}), seated: make(chan api.Waiter), spec: Spec{
				Program: program, Dir: dir, Listen: "127.0.0.1:" + strconv.Itoa(port), Node: "127.0.0.1:" + strconv.Itoa(port+1),
				WebCertificate: writeCertificate(t, dir), NodeCertificate: node.ProxyCertificateFile(), Cores: 1,
			}}
			if fixture.Must(node.ProxyTLS()); impostor {
				node = newNode(t)
			}
			s.serve(node)
			t.Cleanup(fixture.Must(Start(t.Context(), s.spec)).Close)
			test(t, s)
		})
	}
}

func writeCertificate(t *testing.T, dir string) string {
	example := httptest.NewTLSServer(nil)
	defer example.Close()
	pair, file := example.TLS.Certificates[0], filepath.Join(dir, "web.pem")
	text := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: pair.Certificate[0]})
	text = append(text, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: fixture.Must(x509.MarshalPKCS8PrivateKey(pair.PrivateKey))})...)
	require.NoError(t, os.WriteFile(file, text, 0o600))
	return file
}

// post makes a call on a new connection from 127.0.0.n, with a forged address in it.
func (s *stand) post(ctx context.Context, n byte, body io.Reader) (*http.Response, error) {
	request := fixture.Must(http.NewRequestWithContext(ctx, http.MethodPost, "https://"+s.spec.Listen+wire.Path, body))
	request.Header = http.Header{"Origin": {"https://wallet.example"}, "X-Forwarded-For": {"198.51.100.1", "198.51.100.2"}, "Connection": {"X-Forwarded-For"}}
	dialer := &net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, n)}}
	return (&http.Transport{DialContext: dialer.DialContext, TLSClientConfig: &tls.Config{InsecureSkipVerify: true}}).RoundTrip(request)
}

func request(method wire.Method, body []byte) io.Reader {
	return bytes.NewReader(wire.Request{Method: method, Body: body}.Encode())
}

func (s *stand) result(response *http.Response, err error) string {
	require.NoError(s.t, err)
	defer response.Body.Close()
	require.Equal(s.t, http.StatusOK, response.StatusCode)
	require.Equal(s.t, "*", response.Header.Get("Access-Control-Allow-Origin"))
	return string(fixture.Must(wire.ReadReply(bytes.NewReader(fixture.Must(io.ReadAll(response.Body))))).Result)
}

func (s *stand) call(n byte, method wire.Method, body string) string {
	return s.result(s.post(s.t.Context(), n, request(method, []byte(body))))
}

func await(t *testing.T, what string, done func() bool) {
	require.Eventually(t, done, time.Minute, 5*time.Millisecond, what)
}

func TestCallersKeepTheirOwnAddressesOnSharedConnections(t *testing.T) {
	behindEach(t, false, func(t *testing.T, s *stand) {
		for n := byte(2); n < 32; n++ {
			require.Equal(t, fmt.Sprintf("127.0.0.%d/32", n), s.call(n, wire.Read, "who"))
		}
		require.Less(t, s.dials.Load(), int32(10))
	})
}

func TestAProxySendsNothingToAnImpostor(t *testing.T) {
	behindEach(t, true, func(t *testing.T, s *stand) {
		require.GreaterOrEqual(t, fixture.Must(s.post(t.Context(), 2, request(wire.Read, []byte("who")))).StatusCode, 500)
		require.Positive(t, s.dials.Load())
	})
}

func TestRefillsAreLetInAGapApart(t *testing.T) {
	behindEach(t, false, func(t *testing.T, s *stand) {
		const callers, each, gap = 8, 3, 64 * time.Millisecond
		s.gap.Store(int64(gap))
		var crowd sync.WaitGroup
		began := time.Now()
		for n := range byte(callers) {
			crowd.Go(func() {
				for range each {
					s.call(2+n, wire.Submit, "a refill")
				}
			})
		}
		crowd.Wait()
		require.Greater(t, time.Since(began), (callers*each-2)*gap)
	})
}

func TestRefillsThatWaitHoldUpNoReadAndLeaveWhenTheirCallersHangUp(t *testing.T) {
	behindEach(t, false, func(t *testing.T, s *stand) {
		s.call(2, wire.Submit, "the last for an hour")
		s.gap.Store(int64(time.Hour))
		ctx, hangUp := context.WithCancel(t.Context())
		defer hangUp()
		for n := range byte(20) {
			go s.post(ctx, 2+n, request(wire.Submit, []byte{n}))
		}
		await(t, "all to be in line", func() bool { return s.server.Queued() == 20 })
		require.Equal(t, "a query", s.call(2, wire.Read, "a query"))
		hangUp()
		await(t, "all to be dropped", func() bool { return s.server.Queued() == 0 })
	})
}

func TestAVisitsConfirmationDoesNotWaitForItsAnswer(t *testing.T) {
	behindEach(t, false, func(t *testing.T, s *stand) {
		confirmation := (&protocol.Confirmation{Result: protocol.Result{Standing: new(protocol.Standing)}}).Encode()
		reply := fixture.Must(s.post(t.Context(), 2, request(wire.Visit, wire.EncodeVisit(confirmation, []byte("when let"))))).Body
		defer reply.Close()
		require.Equal(t, wire.Reply{Result: confirmation, Follows: true}, fixture.Must(wire.ReadReply(reply)))
		close(s.let)
		require.Equal(t, "when let", string(fixture.Must(wire.ReadReply(reply)).Result))
	})
}

func TestTheLargestRequestAndALargeAnswerPass(t *testing.T) {
	behindEach(t, false, func(t *testing.T, s *stand) {
		largest := string(make([]byte, wire.MaxRequestBytes-5))
		require.True(t, largest == s.call(2, wire.Submit, largest))
		require.Equal(t, 4<<20, len(s.call(2, wire.Read, "much")))
	})
}

// waitForNews has a device wait while some time passes, and then tells it.
func (s *stand) waitForNews(d time.Duration) {
	advice := client.Advice{Word: client.NotYet}
	go func() {
		caller := <-s.seated
		time.Sleep(d)
		caller.Tell(advice)
	}()
	require.Equal(s.t, string(wire.EncodeAdvice(advice)), s.call(2, wire.Wait, string(wire.EncodeWait(client.Wait{Query: []byte("a query")}))))
}

func TestAConnectionThatHasWaitedCarriesAnotherCaller(t *testing.T) {
	behindEach(t, false, func(t *testing.T, s *stand) {
		s.waitForNews(0)
		require.Equal(t, "127.0.0.3/32", s.call(3, wire.Read, "who"))
	})
}

// Both last longer than the minute that nginx allows by default.
func TestLong_ALongWaitAndASlowUploadAreNotCutOff(t *testing.T) {
	behindEach(t, false, func(t *testing.T, s *stand) {
		var waiting sync.WaitGroup
		defer waiting.Wait()
		waiting.Go(func() { s.waitForNews(65 * time.Second) })
		command := make([]byte, 33_000)
		whole := request(wire.Submit, command)
		body, line := io.Pipe()
		go func() {
			for err := error(nil); err == nil; time.Sleep(time.Second) {
				_, err = io.CopyN(line, whole, 500) // 4 kbit/s
			}
			line.Close()
		}()
		require.Equal(t, len(command), len(s.result(s.post(t.Context(), 3, body))))
	})
}

func TestABrowserResumesItsSession(t *testing.T) {
	behindEach(t, false, func(t *testing.T, s *stand) {
		browser := &http.Client{Transport: &http.Transport{
			DisableKeepAlives: true, TLSClientConfig: &tls.Config{InsecureSkipVerify: true, ClientSessionCache: tls.NewLRUClientSessionCache(1)},
		}}
		for _, resumes := range []bool{false, true} {
			response := fixture.Must(browser.Post("https://"+s.spec.Listen+wire.Path, "", nil))
			require.Equal(t, protocol.Malformed, fixture.Must(wire.ReadReply(response.Body)).Refusal.Code, "a wallet begins with an empty call")
			response.Body.Close()
			require.Equal(t, resumes, response.TLS.DidResume)
			t.Log("the key exchange is", response.TLS.CurveID)
		}
	})
}

func TestAProxyWhoseNodeIsDownLogsNoCaller(t *testing.T) {
	behindEach(t, false, func(t *testing.T, s *stand) {
		require.NotEmpty(t, s.call(2, wire.Read, "who"))
		s.server.Close()
		require.GreaterOrEqual(t, fixture.Must(s.post(t.Context(), 77, request(wire.Read, []byte("who")))).StatusCode, 500)
		require.NotContains(t, string(fixture.Must(os.ReadFile(filepath.Join(s.spec.Dir, s.spec.Program+".log")))), "127.0.0.77")
	})
}
