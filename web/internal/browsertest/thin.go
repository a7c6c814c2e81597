package browsertest

import (
	"net"
	"sync"
	"sync/atomic"
	"time"
)

// A Thin line has one rate each way, which all of its connections share. It loses no packets.
type Thin struct {
	Kbit  int
	RTT   time.Duration
	Spell time.Duration // if not 0, every connection is cut off this often

	Up, Down, Connections atomic.Int64

	turns [2]sync.Mutex
}

func (l *Thin) pass(near net.Conn, target string, ended <-chan struct{}) {
	l.Connections.Add(1)
	var cut <-chan time.Time
	if l.Spell > 0 {
		cut = time.After(time.Until(time.Now().Truncate(l.Spell).Add(l.Spell)))
	}
	time.Sleep(l.RTT) // for TCP's handshake
	far, err := net.Dial("tcp", target)
	if err != nil {
		return
	}
	defer far.Close()
	closed, over := make(chan struct{}, 2), make(chan struct{})
	defer close(over)
	go func() { l.carry(far, near, &l.turns[0], &l.Up, over); closed <- struct{}{} }()
	go func() { l.carry(near, far, &l.turns[1], &l.Down, over); closed <- struct{}{} }()
	select {
	case <-closed:
	case <-cut:
	case <-ended:
	}
}

func (l *Thin) carry(to, from net.Conn, turn *sync.Mutex, moved *atomic.Int64, over <-chan struct{}) {
	type packet struct {
		data []byte
		due  time.Time
	}
	packets := make(chan packet, 1<<12)
	go func() {
		defer close(packets)
		for {
			data := make([]byte, 1400)
			n, err := from.Read(data)
			if err != nil {
				return
			}
			select {
			case packets <- packet{data[:n], time.Now().Add(l.RTT / 2)}:
			case <-over:
				return
			}
		}
	}()
	for p := range packets {
		time.Sleep(time.Until(p.due))
		turn.Lock()
		time.Sleep(time.Duration(len(p.data)) * 8 * time.Millisecond / time.Duration(l.Kbit))
		turn.Unlock()
		moved.Add(int64(len(p.data)))
		if _, err := to.Write(p.data); err != nil {
			return
		}
	}
}
