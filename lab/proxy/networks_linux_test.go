package proxy

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"os/exec"
	"runtime"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/client/wire"
	"ferrowmere.coop/tallyline/deploy"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/internal/testkit/testbin"
)

// Whoever has one IPv6 address has a whole /64.
func TestOneIPv6NetworkCountsAsOneCaller(t *testing.T) {
	for _, text := range []*string{&deploy.Nginx, &deploy.HAProxy} { // No other test runs meanwhile.
		defer func(shipped string) { *text = shipped }(*text)
		*text = strings.ReplaceAll(*text, " 2048", " 3")
	}
	for _, program := range Programs {
		t.Run(program, func(t *testing.T) {
			testbin.Need(t, program, "/usr/sbin/"+program)
			runtime.LockOSThread() // for good, so that the thread and its network end with the test
			if err := syscall.Unshare(syscall.CLONE_NEWNET); err != nil {
				t.Skip("it needs a network of its own: ", err)
			}
			const one, neighbour, stranger = "2001:db8::1", "2001:db8::a:2", "2001:db8:0:1::1"
			ip := testbin.Need(t, "ip", "/usr/sbin/ip")
			require.NoError(t, exec.Command(ip, "link", "set", "lo", "up").Run())
			for _, address := range []string{one, neighbour, stranger} {
				require.NoError(t, exec.Command(ip, "address", "add", address, "dev", "lo", "nodad").Run())
			}
			node, dir := newNode(t), t.TempDir()
			s := &stand{t: t, spec: Spec{
				Program: program, Dir: dir, Listen: "[::1]:443", Node: "127.0.0.1:7405",
				WebCertificate: writeCertificate(t, dir), NodeCertificate: node.ProxyCertificateFile(), Cores: 1,
			}}
			s.serve(node)
			t.Cleanup(fixture.Must(Start(t.Context(), s.spec)).Close)
			// uploads begins an upload that it never finishes, and reports whether the proxy has asked for the rest.
			uploads := func(from string) bool {
				conn, err := tls.DialWithDialer(&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(from)}}, "tcp", s.spec.Listen, &tls.Config{InsecureSkipVerify: true})
				if err != nil {
					return false
				}
				t.Cleanup(func() { conn.Close() })
				fmt.Fprintf(conn, "POST %s HTTP/1.1\r\nHost: x\r\nExpect: 100-continue\r\nContent-Length: 1\r\n\r\n", wire.Path)
				reply, err := http.ReadResponse(bufio.NewReader(conn), nil)
				return err == nil && reply.StatusCode == http.StatusContinue
			}
			for range 3 {
				require.True(t, uploads(one))
			}
			require.Equal(t, []bool{false, false, true}, []bool{uploads(one), uploads(neighbour), uploads(stranger)})
		})
	}
}
