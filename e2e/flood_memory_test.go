// These tests measure a node's memory, which the race detector multiplies. Each takes 6,000 sockets at either end.

//go:build linux && !race

package e2e

import (
	"bytes"
	"context"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/tls"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"io"
	"net"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/app/local"
	"ferrowmere.coop/tallyline/client/wire"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/internal/testkit/testbin"
	"ferrowmere.coop/tallyline/protocol"
)

const (
	// floodCallers is a little under the door's places, so that it never has a reason to close one.
	floodCallers = 6000
	// floodMiB is the 1.5 GB that SECURITY.md says a flood can make a node use.
	floodMiB = 1500_000_000 >> 20
	// machineMiB is all that docs/operations.md gives a node.
	machineMiB = 4096
)

// A floodedNode is the shipped program as a committee of one, which is the least that a node can need.
type floodedNode struct {
	*local.Committee
	t *testing.T
}

func startFloodedNode(t *testing.T) *floodedNode {
	c, err := local.Create(local.Spec{Dir: t.TempDir(), Binary: testbin.Path(t, "tallyline-node"), Nodes: 1})
	require.NoError(t, err)
	t.Cleanup(c.Close)
	c.Nodes[0].Env = []string{"GOMAXPROCS=4"}
	require.NoError(t, c.Start(t.Context()))
	return &floodedNode{c, t}
}

func (n *floodedNode) mib(field string) (kb int) {
	text, _ := os.ReadFile(fmt.Sprint("/proc/", n.Nodes[0].PID(), "/status"))
	_, rest, _ := strings.Cut(string(text), field+":")
	fmt.Sscan(rest, &kb)
	return kb >> 10
}

// flood runs call once on each of floodCallers connections, starting them evenly over ramp, and keeps them open for
// a while longer. It stops early once the node has used more than its machine has. It returns the node's peak memory.
func (n *floodedNode) flood(ramp, linger time.Duration, call func(ctx context.Context, conn net.Conn)) (peak int) {
	ctx, stop := context.WithTimeout(n.t.Context(), ramp+linger)
	defer stop()
	var group sync.WaitGroup
	var sent atomic.Int64
	before, began := n.mib("VmRSS"), time.Now()
	group.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
			if n.mib("VmRSS") > machineMiB+256 {
				stop()
			}
		}
	})
	callers := 0
	for ; callers < floodCallers && ctx.Err() == nil; callers++ {
		time.Sleep(time.Until(began.Add(ramp * time.Duration(callers) / floodCallers)))
		group.Go(func() {
			conn, err := new(net.Dialer).DialContext(ctx, "tcp", n.Roster.Charter.Nodes[0].API)
			if err != nil {
				return
			}
			context.AfterFunc(ctx, func() { conn.Close() })
			call(ctx, countedConn{conn, &sent})
		})
	}
	<-ctx.Done()
	took := time.Since(began)
	group.Wait()
	peak = n.mib("VmHWM")
	n.t.Logf("%d callers sent %d MB in %v; the node went from %d to %d MiB", callers, sent.Load()/1e6, took.Round(time.Second), before, peak)
	require.NotZero(n.t, peak, "the node has died")
	return peak
}

type countedConn struct {
	net.Conn
	sent *atomic.Int64
}

func (c countedConn) Write(p []byte) (int, error) {
	n, err := c.Conn.Write(p)
	c.sent.Add(int64(n))
	return n, err
}

// withLength puts a length of two bytes before some parts.
func withLength(parts ...[]byte) []byte {
	all := bytes.Join(parts, nil)
	return append(binary.BigEndian.AppendUint16(nil, uint16(len(all))), all...)
}

// longHello is a valid ClientHello of 64 KB, nearly all of it one-byte PSK binders. crypto/tls makes a slice of
// 24 bytes for each, and keeps them while it waits for the caller's next message.
func longHello() (records []byte) {
	extension := func(kind byte, parts ...[]byte) []byte { return append([]byte{0, kind}, withLength(parts...)...) }
	share := make([]byte, 32)
	share[0] = 9
	body := slices.Concat([]byte{3, 3}, make([]byte, 32), []byte{0}, withLength([]byte{0x13, 1}), []byte{1, 0}, withLength(
		extension(43, []byte{2, 3, 4}),                              // TLS 1.3
		extension(10, withLength([]byte{0, 29})),                    // X25519
		extension(13, withLength([]byte{8, 7})),                     // Ed25519
		extension(51, withLength([]byte{0, 29}, withLength(share))), // its share
		extension(41, withLength(withLength([]byte{1}), make([]byte, 4)), // one identity
			withLength(bytes.Repeat([]byte{1, 1}, 32_600))),
	))
	for part := range slices.Chunk(append([]byte{1, 0}, withLength(body)...), 16<<10) {
		records = slices.Concat(records, []byte{22, 3, 1}, withLength(part))
	}
	return records
}

// A stranger sends each connection's first TLS message, and nothing more. The ledger is empty.
func TestLong_AStrangersGreetingsCannotFillANodesMemory(t *testing.T) {
	hello := longHello()
	peak := startFloodedNode(t).flood(10*time.Second, 5*time.Second, func(_ context.Context, conn net.Conn) {
		conn.Write(hello)
		io.Copy(io.Discard, conn)
	})
	require.Less(t, peak, floodMiB)
}

// recordSealer shakes hands, and returns what makes the caller's further TLS records, of any type.
func recordSealer(conn net.Conn) (seal func(kind byte, content []byte) []byte) {
	var log strings.Builder
	secure := tls.Client(conn, &tls.Config{InsecureSkipVerify: true, KeyLogWriter: &log, CurvePreferences: []tls.CurveID{tls.X25519}})
	if secure.Handshake() != nil || secure.ConnectionState().CipherSuite != tls.TLS_AES_128_GCM_SHA256 {
		return nil
	}
	_, line, _ := strings.Cut(log.String(), "CLIENT_TRAFFIC_SECRET_0 ")
	secret := fixture.Must(hex.DecodeString(strings.Fields(line)[1]))
	derive := func(label string, size int) []byte {
		return fixture.Must(hkdf.Expand(sha256.New, secret, string([]byte{0, byte(size), byte(6 + len(label))})+"tls13 "+label+"\x00", size))
	}
	gcm, iv, count := fixture.Must(cipher.NewGCM(fixture.Must(aes.NewCipher(derive("key", 16))))), derive("iv", 12), byte(0)
	return func(kind byte, content []byte) []byte {
		nonce := slices.Clone(iv)
		nonce[11], count = nonce[11]^count, count+1
		header := binary.BigEndian.AppendUint16([]byte{23, 3, 3}, uint16(len(content)+1+gcm.Overhead()))
		return gcm.Seal(slices.Clone(header), nonce, append(slices.Clone(content), kind), header)
	}
}

// A stranger begins an upload, and then a TLS handshake message that it never finishes. The node gathers that message
// beneath the door's count, for the five minutes that an upload may take. So 60 Mbit/s will do: set TALLYLINE_TEST_SLOWLY to see that.
func TestLong_AStrangersUnfinishedTLSMessagesCannotFillANodesMemory(t *testing.T) {
	const applicationData, handshake, certificate = 23, 22, 11
	upload := fmt.Appendf(nil, "POST %s HTTP/1.1\r\nHost: x\r\nContent-Length: 200000\r\n\r\n%s", wire.Path, make([]byte, 128<<10))
	message := append([]byte{certificate, 4, 0, 0}, make([]byte, 16*14336)...)
	ramp := 30 * time.Second
	// This shows the attack on a thin line. It is off since the flood then takes 280 s and not 30. Set it after a change to the door's
	// timeouts. journal/bugs/201-memory-beneath-the-parsers.md has the attack, but not this variable.
	if os.Getenv("TALLYLINE_TEST_SLOWLY") != "" {
		ramp = 280 * time.Second
	}
	peak := startFloodedNode(t).flood(ramp, 10*time.Second, func(_ context.Context, conn net.Conn) {
		seal := recordSealer(conn)
		if seal == nil {
			return
		}
		for part := range slices.Chunk(upload, 16<<10) {
			conn.Write(seal(applicationData, part))
		}
		for part := range slices.Chunk(message, 14336) {
			conn.Write(seal(handshake, part))
		}
	})
	require.Less(t, peak, floodMiB)
}

// A stranger sends as many tiny fields as a request's headers have room for, and never the last.
func TestLong_AStrangersUnfinishedHeadersCannotFillANodesMemory(t *testing.T) {
	headers := fmt.Appendf(nil, "POST %s HTTP/1.1\r\n", wire.Path)
	for i := 0; len(headers) < 6000; i++ {
		headers = fmt.Appendf(headers, "%s:\n", strconv.FormatInt(int64(i), 36))
	}
	peak := startFloodedNode(t).flood(10*time.Second, 5*time.Second, func(_ context.Context, conn net.Conn) {
		tls.Client(conn, &tls.Config{InsecureSkipVerify: true}).Write(headers)
	})
	require.Less(t, peak, floodMiB)
}

// A stranger's queries name a height that is yet to come, so that each waits, and take eight times their length once decoded.
func TestLong_AStrangersQueriesCannotFillANodesMemory(t *testing.T) {
	n := startFloodedNode(t)
	query := protocol.SignQuery(n.Roster.Ledger, fixture.Key("stranger"), protocol.Query{
		Kind: protocol.QueryUpdate, Height: 1 << 40, Node: n.Roster.Charter.Nodes[0].Key, Spends: make([]protocol.SpendID, protocol.MaxUpdateSpends),
		HandIns: [][]byte{make([]byte, 100<<10)},
	})
	body := wire.Request{Method: wire.Read, Body: query}.Encode()
	request := fmt.Appendf(nil, "POST %s HTTP/1.1\r\nHost: x\r\nContent-Length: %d\r\n\r\n%s", wire.Path, len(body), body)
	peak := n.flood(10*time.Second, 15*time.Second, func(_ context.Context, conn net.Conn) {
		secure := tls.Client(conn, &tls.Config{InsecureSkipVerify: true})
		for err := error(nil); err == nil; {
			if _, err = secure.Write(request); err == nil {
				_, err = secure.Read(make([]byte, 1<<10))
			}
		}
	})
	require.Less(t, peak, floodMiB)
}
