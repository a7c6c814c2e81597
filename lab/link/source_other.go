//go:build !linux

package link

import "net"

// bindSource does nothing: only Linux answers on all of 127.0.0.0/8 unasked.
func bindSource(*net.Dialer, net.IP) {}
