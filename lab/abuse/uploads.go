package abuse

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"time"

	"ferrowmere.coop/tallyline/client/dial"
	"ferrowmere.coop/tallyline/internal/platform/throttle"
	"ferrowmere.coop/tallyline/lab/phone"
	"ferrowmere.coop/tallyline/protocol"
)

// stalledUploads is enough uploads to exceed the memory that a node sets aside for requests.
const stalledUploads = 3200

// hog fills a node's memory with uploads that stop a byte short. Beside them an
// honest device, at the attacker's own address, sends the largest syncs over a slow
// link. The attack lasts until it has sent one.
func (a *attack) hog(ctx context.Context) {
	attacking, stop := context.WithCancel(context.WithoutCancel(ctx))
	var begun, running sync.WaitGroup
	for i := range stalledUploads {
		begun.Add(1)
		running.Go(func() { a.upload(attacking, i, sync.OnceFunc(begun.Done)) })
	}
	begun.Wait()
	for n := 0; n == 0 || ctx.Err() == nil; n++ {
		a.count(a.syncBeside(attacking, n))
	}
	stop()
	running.Wait()
}

// upload stalls one upload after another. On one machine, every other uploader has a network of its own.
func (a *attack) upload(ctx context.Context, i int, sent func()) {
	address, secure := phone.Route(a.Node)
	var dialer net.Dialer
	if node, _ := netip.ParseAddrPort(address); node.Addr().IsLoopback() && i%2 == 1 {
		dialer.LocalAddr = &net.TCPAddr{IP: net.IPv4(127, byte(128+i/2%127), byte(i/256), 1)}
	}
	for ctx.Err() == nil {
		if conn, err := dialer.DialContext(ctx, "tcp", address); err == nil {
			a.count("abuse_connections")
			release := context.AfterFunc(ctx, func() { conn.Close() })
			a.stall(tls.Client(conn, secure), sent)
			release()
			conn.Close()
		}
		sent()
		_ = throttle.SleepUntil(ctx, time.Now().Add(time.Second)) // the loop sees if ctx has ended
	}
}

// syncBeside tries the nth honest sync, once, and says whether the node took it in.
func (a *attack) syncBeside(ctx context.Context, n int) string {
	entry := protocol.Entry{To: 1, Amount: protocol.MaxAmount, Ref: strings.Repeat("x", protocol.MaxRefBytes)}
	segment := protocol.NewSegment(a.First+protocol.DeviceID(n%devices), 2, protocol.Hash{}, slices.Repeat([]protocol.Entry{entry}, protocol.MaxSegmentEntries))
	command := protocol.SignSync(a.Ledger, key(n%devices), segment, segment.HeadAt(segment.Last()), protocol.Request{Number: uint64(n + 1)})
	transport := dial.New(dial.Options{Route: phone.Route, Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, network, address)
		return slowLink{conn}, err
	}})
	defer transport.Close()
	_, err := transport.Submit(ctx, a.Node, command, 0)
	if refusal, ok := errors.AsType[*protocol.Error](err); ok {
		return "beside_" + string(refusal.Code)
	} else if err != nil {
		return "beside_kept_out"
	}
	return "beside_confirmed"
}

// A slowLink sends 320 kbit/s.
type slowLink struct{ net.Conn }

func (l slowLink) Write(data []byte) (written int, err error) {
	for packet := range slices.Chunk(data, 1000) {
		time.Sleep(25 * time.Millisecond)
		if _, err := l.Conn.Write(packet); err != nil {
			return written, err
		}
		written += len(packet)
	}
	return written, nil
}
