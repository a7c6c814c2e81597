package peer

import (
	"context"
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"io"
	"net"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/platform/door"
)

// A crowded network lets strangers in between each peer's connection and its first byte.
type crowded struct {
	tcp
	crowd func()
}

func (n crowded) Dial(ctx context.Context, address string) (net.Conn, error) {
	conn, err := n.tcp.Dial(ctx, address)
	n.crowd()
	return conn, err
}

// A throng is a network whose listener takes strangers from any address, as well as real callers.
type throng struct {
	tcp
	net.Listener
	callers chan net.Conn
	entered chan struct{} // a real caller has been accepted
}

func (n *throng) Listen(address string) (_ net.Listener, err error) {
	if n.Listener, err = n.tcp.Listen(address); err != nil {
		return nil, err
	}
	go func() {
		defer close(n.callers)
		for conn, err := n.Listener.Accept(); err == nil; conn, err = n.Listener.Accept() {
			n.callers <- conn
			n.entered <- struct{}{}
		}
	}()
	return n, nil
}

func (n *throng) Accept() (net.Conn, error) {
	if conn := <-n.callers; conn != nil {
		return conn, nil
	}
	return nil, net.ErrClosed
}

type stranger struct {
	net.Conn
	from net.IP
}

func (s stranger) RemoteAddr() net.Addr { return &net.TCPAddr{IP: s.from} }

// send brings more strangers than there are places. Each sends enough never to count as stalled.
func (n *throng) send(t *testing.T, address func(int) net.IP) {
	for i := range 2 * maxHandshakes {
		near, far := net.Pipe()
		t.Cleanup(func() { far.Close() })
		n.callers <- stranger{near, address(i)}
		far.Write(append([]byte{22, 3, 1, 0x3f, 0}, make([]byte, 12_000)...)) // most of a TLS record
	}
}

func TestACrowdOfStrangersCannotKeepAPeerFromLinking(t *testing.T) {
	for name, test := range map[string]struct {
		address func(int) net.IP
		met     bool
	}{
		"from one network, against a peer never met": {func(i int) net.IP { return net.IPv4(198, 51, 100, byte(i)) }, false},
		"from a network each, against a known peer":  {func(i int) net.IP { return net.IPv4(byte(1+i/256), byte(i), 0, 1) }, true},
	} {
		t.Run(name, func(t *testing.T) {
			port := &throng{callers: make(chan net.Conn), entered: make(chan struct{}, 16)}
			_, keyA, _ := ed25519.GenerateKey(nil)
			_, keyB, _ := ed25519.GenerateKey(nil)
			b := listen(t, Config{Key: keyB, Listen: "127.0.0.1:0", Network: port})
			a := listen(t, Config{Key: keyA, Listen: "127.0.0.1:0", Network: crowded{crowd: sync.OnceFunc(func() {
				<-port.entered
				port.send(t, test.address)
			})}})
			introduce(a, b)
			if test.met {
				require.NoError(t, echo(t, b, a, []byte{1}))
			}
			port.send(t, test.address)
			require.NoError(t, echo(t, a, b, []byte{1}))
		})
	}
}

// shake shakes hands with a mesh as a stranger, and returns how the mesh ended that.
func shake(m *Mesh, certificates ...tls.Certificate) error {
	conn, err := tls.Dial("tcp", m.Address(), &tls.Config{InsecureSkipVerify: true, Certificates: certificates})
	if err != nil {
		return err
	}
	defer conn.Close()
	_, err = conn.Read(make([]byte, 1))
	return err
}

// A forger has a key that is slow to check, and signs nothing with it.
type forger struct{ *ecdsa.PrivateKey }

func (forger) Sign(io.Reader, []byte, crypto.SignerOpts) ([]byte, error) {
	return []byte("rubbish"), nil
}

func TestAStrangersSlowKeyIsRefusedBeforeItsSignatureIsChecked(t *testing.T) {
	key, err := ecdsa.GenerateKey(elliptic.P521(), rand.Reader)
	require.NoError(t, err)
	der, err := x509.CreateCertificate(rand.Reader, &x509.Certificate{}, &x509.Certificate{}, key.Public(), key)
	require.NoError(t, err)
	require.ErrorContains(t, shake(listen(t, Config{}), tls.Certificate{Certificate: [][]byte{der}, PrivateKey: forger{key}}), "bad certificate")
}

func TestAHandshakeWaitsForItsTurn(t *testing.T) {
	conn, _ := net.Pipe()
	place := door.ForHandshakes(1).Admit(conn)
	place.Leave() // so that its turn never comes
	_, err := listen(t, Config{}).tls.GetConfigForClient(&tls.ClientHelloInfo{Conn: place})
	require.ErrorIs(t, err, context.Canceled)
}
