package fleet

import (
	"cmp"
	"encoding/gob"
	"fmt"
	"net"
	"path/filepath"
	"slices"
	"strconv"

	"ferrowmere.coop/tallyline/lab/record"
)

// A Letter is a real receipt on its way to the device that takes it.
type Letter struct {
	record.Receipt
	Text  string
	Event int
	Till  int // the device's number
	// Forks says that the payer will be restored, and may give one number to two payments.
	Forks bool
}

// A post carries letters between one machine's workers, each of which listens in dir.
// There is one shard, so device number n is with worker n % workers.
type post struct {
	fleet         *fleet
	dir           string
	self, workers int
}

func (p *post) address(worker int) string { return filepath.Join(p.dir, strconv.Itoa(worker)) }

// listen takes in letters for as long as the process lives.
func (p *post) listen() error {
	listener, err := net.Listen("unix", p.address(p.self))
	if err == nil {
		go func() {
			for {
				conn, err := listener.Accept()
				if err != nil {
					p.fleet.fail(err)
					return
				}
				go p.takeIn(conn)
			}
		}()
	}
	return err
}

// takeIn leaves it to the sender to report a connection that breaks.
func (p *post) takeIn(conn net.Conn) {
	defer conn.Close()
	var bag []Letter
	if gob.NewDecoder(conn).Decode(&bag) == nil {
		_ = gob.NewEncoder(conn).Encode(replyOf(p.deliver(bag)))
	}
}

// send returns once every letter has been shown to its device.
func (p *post) send(letters []Letter) error {
	bags := map[int][]Letter{}
	for _, letter := range letters {
		bags[letter.Till%p.workers] = append(bags[letter.Till%p.workers], letter)
	}
	for worker, bag := range bags {
		if err := p.carry(worker, bag); err != nil {
			return fmt.Errorf("taking receipts to their payees: %w", err)
		}
	}
	return nil
}

// carry keeps no connection, since there may be a worker for each device.
func (p *post) carry(worker int, bag []Letter) error {
	if worker == p.self {
		return p.deliver(bag)
	}
	other, err := net.Dial("unix", p.address(worker))
	if err != nil {
		return err
	}
	defer other.Close()
	r, err := exchange(gob.NewEncoder(other), gob.NewDecoder(other), bag)
	return cmp.Or(err, r.err())
}

// deliver shows letters to this worker's devices.
func (p *post) deliver(bag []Letter) error {
	for _, letter := range bag {
		i, _ := slices.BinarySearchFunc(p.fleet.actors, letter.Till, func(a *actor, n int) int { return cmp.Compare(a.Number, n) })
		if err := p.fleet.actors[i].take(letter); err != nil {
			return err
		}
	}
	return nil
}
