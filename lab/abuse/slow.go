package abuse

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"time"

	"ferrowmere.coop/tallyline/client/wire"
	"ferrowmere.coop/tallyline/lab/phone"
	"ferrowmere.coop/tallyline/protocol"
)

// slowConnections is half as many again as a node keeps open.
const slowConnections = 9000

// linger holds one connection open without ever finishing a request, and opens
// another as soon as the node closes it. Most say nothing, which costs the
// attacker least. One in ten sends most of a large body, to hold memory too.
func (a *attack) linger(ctx context.Context, i int) {
	address, secure := phone.Route(a.Node)
	for ctx.Err() == nil {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		if err != nil {
			a.count("abuse_failed")
			time.Sleep(100 * time.Millisecond)
			continue
		}
		a.count("abuse_connections")
		release := context.AfterFunc(ctx, func() { conn.Close() })
		if i%10 == 0 {
			a.stall(tls.Client(conn, secure), func() {})
		} else {
			awaitClose(conn)
		}
		release()
		conn.Close()
	}
}

func (a *attack) stall(conn net.Conn, sent func()) {
	header := fmt.Sprintf("POST %s HTTP/1.1\r\nHost: node\r\nContent-Length: %d\r\n\r\n",
		wire.Path, protocol.MaxCommandBytes)
	if _, err := conn.Write(append([]byte(header), make([]byte, protocol.MaxCommandBytes-1)...)); err == nil {
		sent()
		awaitClose(conn)
	}
}

func awaitClose(conn net.Conn) {
	_, _ = conn.Read(make([]byte, 1)) // whatever the node says, it has given up on us
}
