package link

import (
	"context"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"testing"
	"time"
)

// serve runs handle for each connection to a new loopback address.
func serve(t *testing.T, handle func(net.Conn)) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	go func() {
		for {
			conn, err := listener.Accept()
			if err != nil {
				return
			}
			go func() { handle(conn); conn.Close() }()
		}
	}()
	return listener.Addr().String()
}

func echo(conn net.Conn) { io.Copy(conn, conn) }

func exchange(s *Signal, address string, size int) error {
	conn, err := s.DialContext(context.Background(), "tcp", address)
	if err != nil {
		return err
	}
	defer conn.Close()
	if _, err := conn.Write(make([]byte, size)); err != nil {
		return err
	}
	_, err = io.ReadFull(conn, make([]byte, size))
	return err
}

func TestConnectingAndAskingEachTakeARoundTrip(t *testing.T) {
	s := NewSignal(t.Context(), 1, Limits{Shape: Shape{RTT: 50 * time.Millisecond}})
	start := time.Now()
	if err := exchange(s, serve(t, echo), 100); err != nil {
		t.Fatal(err)
	}
	if took := time.Since(start); took < 100*time.Millisecond {
		t.Errorf("took only %v", took)
	}
	if up, down := s.Bytes(); up != 100 || down != 100 {
		t.Errorf("counted %d bytes up and %d down", up, down)
	}
}

func TestPacketsSentTogetherShareOneDelay(t *testing.T) {
	l, now := direction{Shape: Shape{RTT: time.Second, Kbits: 8}}, time.Now()
	for _, want := range []time.Duration{600 * time.Millisecond, 700 * time.Millisecond} {
		if got := l.arrival(packet{data: make([]byte, 100), entered: now}).Sub(now); got != want {
			t.Errorf("arrived after %v, want %v", got, want)
		}
	}
}

func TestADevicesConnectionsShareItsCap(t *testing.T) {
	s, address := NewSignal(t.Context(), 1, Limits{Shape: Shape{Kbits: 800}}), serve(t, echo)
	start := time.Now()
	var both sync.WaitGroup
	for range 2 {
		both.Go(func() {
			if err := exchange(s, address, 10_000); err != nil {
				t.Error(err)
			}
		})
	}
	both.Wait()
	if took := time.Since(start); took < 200*time.Millisecond {
		t.Errorf("20 kB crossed a link of 100 kB/s in %v", took)
	}
}

func TestLosingSignalCutsAMessageShort(t *testing.T) {
	ctx, lose := context.WithCancel(t.Context())
	got := make(chan int64)
	address := serve(t, func(conn net.Conn) {
		conn.Read(make([]byte, 1))
		lose()
		n, _ := io.Copy(io.Discard, conn)
		got <- n + 1
	})
	if exchange(NewSignal(ctx, 1, Limits{Shape: Shape{Kbits: 80}}), address, 80_000) == nil {
		t.Error("the exchange outlived its signal")
	}
	if n := <-got; n >= 80_000 {
		t.Errorf("all %d bytes arrived", n)
	}
}

func TestLimitsHoldUntilLifted(t *testing.T) {
	address, lifted := serve(t, echo), make(chan struct{})
	s := NewSignal(t.Context(), 1, Limits{Shape: Shape{Kbits: 0.001}, OutOfReach: []string{address}, Lifted: lifted})
	if err := exchange(s, address, 1000); !errors.Is(err, errOutOfReach) {
		t.Errorf("got %v", err)
	}
	close(lifted)
	if err := exchange(s, address, 1000); err != nil {
		t.Error(err)
	}
}

func TestACutWireIsSilentAndLosesNothingOnceMended(t *testing.T) {
	w, err := NewWire(serve(t, echo), time.Millisecond, nil, nil)
	if err != nil {
		t.Fatal(err)
	}
	defer w.Close()
	conn, err := net.Dial("tcp", w.Address())
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	ask := func(patience time.Duration) error {
		conn.Write([]byte{1})
		conn.SetReadDeadline(time.Now().Add(patience))
		_, err := conn.Read(make([]byte, 1))
		return err
	}
	if err := ask(time.Minute); err != nil {
		t.Fatal(err)
	}
	w.SetCut(true)
	if err := ask(100 * time.Millisecond); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("across a cut: %v", err)
	}
	w.SetCut(false)
	conn.SetReadDeadline(time.Now().Add(time.Minute))
	if _, err := conn.Read(make([]byte, 1)); err != nil {
		t.Errorf("after mending: %v", err)
	}
}
