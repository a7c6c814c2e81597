//go:build !linux

package door

import "net"

func gone(net.Conn) bool { return false }

// LimitUnsent does nothing here.
func LimitUnsent(net.Conn) {}

// LimitQueue does nothing here.
func LimitQueue(net.Listener) {}

func limitUnread(any, int) {}

func queued(net.Listener) int { return 0 }

// maxFiles is the least that other systems usually allow.
func maxFiles() int { return 10_240 }
