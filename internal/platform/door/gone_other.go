//go:build !linux

package door

import "net"

func gone(net.Conn) bool { return false }

// LimitUnsent does nothing here.
func LimitUnsent(net.Conn) {}

// LimitQueue does nothing here.
func LimitQueue(net.Listener) {}

func limitUnread(any, int) {}
