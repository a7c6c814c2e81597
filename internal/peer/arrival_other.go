//go:build !linux

package peer

import (
	"net"
	"time"
)

// stampedReader returns nil, since only Linux says when a packet of TCP arrived.
func stampedReader(net.Conn) func([]byte) (int, time.Duration, error) { return nil }
