package peer

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"sync/atomic"
	"time"

	"ferrowmere.coop/tallyline/internal/sleep"
)

// The end that dials a link may send only small messages, since a liar can open many links unasked.
const (
	MaxRequest = 1 << 20  // from the end that dialled: a request, or a message
	MaxMessage = 16 << 20 // from the other end: a reply
)

func sizeLimit(fromDialler bool) int64 {
	if fromDialler {
		return MaxRequest
	}
	return MaxMessage
}

const (
	wireVersion = 1

	maxQueuedMessages = 1024
	maxQueuedBytes    = 2 * MaxMessage

	// A cut cable or a frozen process closes no connection, and TCP would take minutes to notice.
	// So each end pings, and gives up on silence.
	pingEvery  = time.Second
	maxSilence = 5 * time.Second
	ping       = math.MaxUint32 // in place of a message's length
)

// A Link carries messages both ways between two nodes, whole and in order, until it ends.
type Link struct {
	Peer ID

	topic     Topic
	inbound   bool
	opened    time.Time
	intercept func(ID, Topic, []byte) ([]byte, time.Duration)

	ctx      context.Context
	end      context.CancelCauseFunc
	outgoing chan parcel
	queued   atomic.Int64 // bytes
	incoming chan []byte
}

type parcel struct {
	message []byte
	due     time.Time
}

// Send queues a message, which must not be changed afterwards. It never waits: it reports false if
// the link has ended or too much is queued.
func (l *Link) Send(message []byte) bool {
	p := parcel{message: message}
	if l.intercept != nil {
		var hold time.Duration
		if p.message, hold = l.intercept(l.Peer, l.topic, message); p.message == nil {
			return true
		}
		p.due = time.Now().Add(hold)
	}
	size := int64(len(p.message))
	if l.queued.Add(size) <= maxQueuedBytes && size <= sizeLimit(!l.inbound) && l.Err() == nil {
		select {
		case l.outgoing <- p:
			return true
		default:
		}
	}
	l.queued.Add(-size)
	return false
}

// Receive waits for the next message. A peer is not read from faster than this is called.
func (l *Link) Receive(ctx context.Context) ([]byte, error) {
	select {
	case message := <-l.incoming:
		return message, nil
	case <-l.ctx.Done():
		return nil, l.Err()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// Close ends the link, dropping what is queued.
func (l *Link) Close() { l.end(net.ErrClosed) }

// Err says why the link ended, and is nil until then.
func (l *Link) Err() error { return context.Cause(l.ctx) }

// carry moves messages over conn until the link ends.
func (l *Link) carry(conn *tls.Conn) {
	go func() { l.end(l.read(bufio.NewReader(impatient{conn}))) }()
	go func() { l.end(l.write(bufio.NewWriterSize(conn, 16<<10))) }()
	<-l.ctx.Done()
	conn.NetConn().Close() // Closing the TLS layer would wait to say goodbye.
}

func (l *Link) read(r io.Reader) error {
	var header [4]byte
	for {
		if _, err := io.ReadFull(r, header[:]); err != nil {
			return err
		}
		size := binary.BigEndian.Uint32(header[:])
		if size == ping {
			continue
		}
		if int64(size) > sizeLimit(l.inbound) {
			return fmt.Errorf("a message of %d bytes is too large", size)
		}
		message := make([]byte, size)
		if _, err := io.ReadFull(r, message); err != nil {
			return err
		}
		select {
		case l.incoming <- message:
		case <-l.ctx.Done():
			return nil
		}
	}
}

// write relies on w remembering its first error until Flush.
func (l *Link) write(w *bufio.Writer) error {
	pings := time.NewTicker(pingEvery)
	defer pings.Stop()
	for {
		select {
		case <-l.ctx.Done():
			return nil
		case <-pings.C:
			writeLength(w, ping)
		case p := <-l.outgoing:
			l.holdUntil(p.due, w)
			writeLength(w, uint32(len(p.message)))
			w.Write(p.message)
			l.queued.Add(-int64(len(p.message)))
		}
		if len(l.outgoing) == 0 {
			if err := w.Flush(); err != nil {
				return err
			}
		}
	}
}

// holdUntil keeps the link alive while an intercepted message waits.
func (l *Link) holdUntil(due time.Time, w *bufio.Writer) {
	for !due.IsZero() && time.Now().Before(due) && l.Err() == nil {
		w.Flush()
		sleep.For(l.ctx, min(time.Until(due), pingEvery))
		writeLength(w, ping)
	}
}

func writeLength(w *bufio.Writer, length uint32) {
	w.Write(binary.BigEndian.AppendUint32(w.AvailableBuffer(), length))
}

// impatient fails a read that hears nothing for maxSilence, however long the message is.
type impatient struct{ net.Conn }

func (c impatient) Read(p []byte) (int, error) {
	if err := c.SetReadDeadline(time.Now().Add(maxSilence)); err != nil {
		return 0, err
	}
	return c.Conn.Read(p)
}

// A connection opens with the wire format's version and the topic.
func writeGreeting(w io.Writer, topic Topic) error {
	_, err := w.Write(append([]byte{wireVersion, byte(len(topic))}, topic...))
	return err
}

func readGreeting(r io.Reader) (Topic, error) {
	var header [2]byte
	if _, err := io.ReadFull(r, header[:]); err != nil {
		return "", err
	}
	if header[0] != wireVersion {
		return "", errors.New("unknown wire format")
	}
	topic := make([]byte, header[1])
	_, err := io.ReadFull(r, topic)
	return Topic(topic), err
}
