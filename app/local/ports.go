package local

import (
	"errors"
	"math/rand/v2"
	"net"
	"strconv"

	"ferrowmere.coop/tallyline/internal/node/home"
	"ferrowmere.coop/tallyline/protocol"
)

// A committee has a block of ports. The first is the wallet's, each node takes
// the next four, and the last marks a block that was picked as taken.
const (
	portBlock    = 100
	portsPerNode = 4
	// MaxNodes is how many nodes fit in a block.
	MaxNodes = (portBlock - 2) / portsPerNode
)

// Blocks are picked below the ports that the kernel gives to outgoing connections,
// which on some machines start as low as 16384.
const lowestPicked, highestPicked = 8100, 16300

func loopback(port int) string { return net.JoinHostPort("127.0.0.1", strconv.Itoa(port)) }

// ListenAddresses returns the addresses of the node at an index, in the block that starts at port.
func ListenAddresses(port, index int) home.Listen {
	first := port + 1 + index*portsPerNode
	return home.Listen{
		Web:   loopback(first),
		API:   loopback(first + 1),
		Peer:  loopback(first + 2),
		Admin: loopback(first + 3),
	}
}

// ReservePorts picks a free block of 100 ports, and keeps other callers, in any
// process, from picking it until release is called.
func ReservePorts() (first int, release func(), err error) {
	for _, block := range rand.Perm((highestPicked - lowestPicked) / portBlock) {
		first = lowestPicked + block*portBlock
		marker, err := net.Listen("tcp", loopback(first+portBlock-1))
		if err != nil {
			continue
		}
		if checkFree(first, portBlock-1) == nil {
			return first, func() { marker.Close() }, nil
		}
		marker.Close()
	}
	return 0, nil, errors.New("no block of 100 ports is free on this machine")
}

// keepPorts marks a block that was chosen by hand or in an earlier run, so that ReservePorts does not pick
// it while its nodes are down. If it is marked already, that is by whoever reserved it for the caller.
func keepPorts(first int) (release func()) {
	marker, err := net.Listen("tcp", loopback(first+portBlock-1))
	if err != nil {
		return func() {}
	}
	return func() { marker.Close() }
}

// checkFree fails if any of count ports is taken.
func checkFree(first, count int) error {
	for port := first; port < first+count; port++ {
		listener, err := net.Listen("tcp", loopback(port))
		if err != nil {
			return protocol.Errorf(home.CannotListen, "%v; stop what holds the port, or choose other ports", err)
		}
		listener.Close()
	}
	return nil
}
