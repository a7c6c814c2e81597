package peer

import (
	"bufio"
	"crypto/rand"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"time"

	"ferrowmere.coop/tallyline/internal/platform/door"
)

// A frame is its kind (1 byte) and a number (4). Only a piece has bytes after that.
const (
	pingFrame    byte = iota
	messageFrame      // begins a message of this length
	pieceFrame        // this many more bytes of it
	nonceFrame        // a random number, which only a peer that has read this far can know
	echoFrame         // a nonce, sent back
	ackFrame          // says only that this end is alive

	frameSize = 5
)

// paceSlack is how far a paced message may fall behind and still catch up, as timers are coarse.
const paceSlack = 5 * time.Millisecond

var errFraming = errors.New("the peer does not keep to the wire format")

// A nonce acknowledges bytes: it takes a place in a flow's window until the peer echoes it. It is random, so that the
// peer cannot echo it before it has read that far.
type nonce struct {
	number uint32
	flow   *flow
	sent   time.Time
	after  int // how many bytes its echo shows to have been read
}

// carry moves messages over conn until the link ends.
func (l *Link) carry(conn *tls.Conn) {
	door.LimitUnsent(socket(conn))
	if l.topic == probeTopic || l.topic == oldProbeTopic {
		conn.NetConn().(*timedConn).noteArrivals(socket(conn), &l.arrived)
	}
	w := &writer{Link: l, out: bufio.NewWriterSize(conn, 16<<10)}
	go func() { l.end(l.read(bufio.NewReader(conn))) }()
	go w.run()
	l.watchPeer()
	conn.NetConn().Close() // Closing the TLS layer would wait to say goodbye.
}

func (l *Link) read(r io.Reader) error {
	var header [frameSize]byte
	var message []byte // its capacity is the length that it will have
	for {
		_, err := io.ReadFull(r, header[:])
		if err != nil {
			return err
		}
		if l.liveness.hear(); !isAnswer(header[0]) {
			l.liveness.owes.Store(true)
		}
		switch kind, number := header[0], binary.BigEndian.Uint32(header[1:]); {
		case kind == messageFrame && int64(number) > sizeLimit(l.inbound):
			err = fmt.Errorf("a message of %d bytes is too large", number)
		case kind == messageFrame && message == nil:
			message = make([]byte, 0, number)
		case kind == pieceFrame && int64(number) <= int64(cap(message)-len(message)):
			message = message[:len(message)+int(number)]
			_, err = io.ReadFull(r, message[len(message)-int(number):])
			if watch := l.watcher.Load(); watch != nil && number > 0 {
				(*watch)(message[1:], int(number), cap(message)-len(message))
			}
		default:
			err = l.control(kind, number)
		}
		if err != nil {
			return err
		}
		if message != nil && len(message) == cap(message) {
			if !l.deliver(message) {
				return nil
			}
			message = nil
		}
	}
}

func (l *Link) deliver(message []byte) bool {
	l.liveness.blocked.Store(true)
	defer l.liveness.blocked.Store(false)
	select {
	case l.incoming <- message:
		l.liveness.hear() // or the time that it waited would count as silence
		return true
	case <-l.ctx.Done():
		return false
	}
}

// control takes a frame that is no part of a message. A false echo ends the link.
func (l *Link) control(kind byte, number uint32) error {
	switch kind {
	case pingFrame, ackFrame:
		return nil
	case nonceFrame:
		select {
		case l.echoes <- number:
			return nil
		default:
		}
	case echoFrame:
		select {
		case m := <-l.nonces:
			if m.flow.release(); m.number == number {
				l.liveness.peer.trips.note(time.Since(m.sent))
				l.uplink.acknowledged(m.after)
				return nil
			}
		default:
		}
	}
	return errFraming
}

// A writer is a link's sending goroutine. It relies on out remembering its first error until Flush.
type writer struct {
	*Link
	out      *bufio.Writer
	reserved int // bytes that it may send before it asks the uplink again
	unproven int // bytes sent since the last nonce
}

func (w *writer) run() {
	for {
		p, ok := await(w, w.outgoing, nil)
		if ok && time.Now().Before(p.due) {
			await(w, time.After(time.Until(p.due)), nil)
		}
		if !ok || !w.message(p) {
			break
		}
	}
	for { // These will never come back.
		select {
		case m := <-w.nonces:
			m.flow.release()
		default:
			return
		}
	}
}

func (w *writer) message(p *queuedMessage) bool {
	w.frame(messageFrame, uint32(len(p.message)))
	for rest, due := p.message, time.Now(); len(rest) > 0; {
		if p.pace > 0 { // Time that a slow line has lost is not made up for.
			due = time.Now().Add(max(time.Until(due), -paceSlack) + quantum*time.Second/time.Duration(p.pace))
			await(w, time.After(time.Until(due)), nil)
		}
		if w.reserved == 0 && !w.reserve(p.reply) {
			return false
		}
		size := min(len(rest), w.reserved)
		w.frame(pieceFrame, uint32(size))
		w.out.Write(rest[:size])
		rest, w.reserved, w.unproven = rest[size:], w.reserved-size, w.unproven+size
	}
	if w.queued.Add(-int64(len(p.message))) == 0 {
		raise(w.drained)
	}
	return true
}

// reserve waits until the uplink has room for another quantum: in the flow's window, or to spare.
func (w *writer) reserve(reply bool) bool {
	s := w.uplink.flowOf(w.Link, reply)
	if _, ok := await(w, s.turn, nil); !ok {
		return false
	}
	defer raise(s.turn)
	inWindow, ok := await(w, s.window, w.uplink.spareFor(w.Peer, reply))
	if inWindow {
		var number [4]byte
		rand.Read(number[:])
		m := nonce{binary.BigEndian.Uint32(number[:]), s, time.Now(), min(w.unproven, 2*w.uplink.placeSize(w.liveness.peer))} // or a liar could save up its echoes
		w.unproven = 0
		w.nonces <- m // It has room for every place that this link can hold.
		w.frame(nonceFrame, m.number)
	}
	if w.reserved = quantum; inWindow && !reply {
		w.reserved = w.uplink.placeSize(w.liveness.peer)
	}
	return ok
}

// await receives from first, or failing that from second, and keeps the link going meanwhile.
// It reports false if the link ends.
func await[T any](w *writer, first, second <-chan T) (value T, ok bool) {
	for {
		for len(w.echoes) > 0 {
			w.frame(echoFrame, <-w.echoes)
		}
		select {
		case value = <-first:
			return value, true
		default:
		}
		if err := w.out.Flush(); err != nil {
			w.end(err)
		}
		select {
		case value = <-first:
			return value, true
		case value = <-second:
			return value, true
		case number := <-w.echoes:
			w.frame(echoFrame, number)
		case kind := <-w.liveness.frames:
			w.frame(kind, 0)
		case <-w.ctx.Done():
			return value, false
		}
	}
}

func (w *writer) frame(kind byte, number uint32) {
	if w.liveness.owes.Store(false); !isAnswer(kind) {
		w.liveness.awaits.Store(true)
	}
	w.out.Write(binary.BigEndian.AppendUint32(append(w.out.AvailableBuffer(), kind), number))
}

// raise leaves a token in a channel, unless one is there.
func raise(token chan<- struct{}) {
	select {
	case token <- struct{}{}:
	default:
	}
}
