//go:build !linux

package api

import "net"

func gone(net.Conn) bool { return false }
