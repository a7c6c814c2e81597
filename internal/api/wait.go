package api

import (
	"context"
	"sync"

	"ferrowmere.coop/tallyline/client/transport"
	"ferrowmere.coop/tallyline/client/wire"
)

// A Waiter is a caller that asks to be told of news.
type Waiter interface {
	// Sit gives the caller a seat, and reports whether there was one. If so, what Service.Wait returns is not sent, and the
	// service must call Tell once. Only the goroutine that serves the call may call Sit.
	Sit() bool
	// Tell ends the wait without blocking, and reports whether the caller still seemed to be there.
	Tell(transport.Advice) bool
}

// wait answers a Wait request.
func wait(ctx context.Context, service Service, body []byte, caller *waiter) ([]byte, error) {
	request, err := wire.DecodeWait(body)
	if err != nil {
		return nil, err
	} else if request.Query == nil {
		return wire.EncodeAdvice(transport.Advice{Word: transport.ReadNow}), nil
	}
	advice, err := service.Wait(ctx, request, caller)
	if err != nil {
		return nil, err
	}
	if !caller.seated && advice.Word == transport.NoSeat && !placeOf(ctx).Proxied() { // It will be away for a while, and descriptors may be short.
		caller.last = true
	}
	return wire.EncodeAdvice(advice), nil
}

// A waiter's connection has no goroutine and no buffer while it sits, which saves more than half of its
// memory. It is served again once the reply has been written, so the caller goes on using it.
type waiter struct {
	*call
	conn    *conn
	seated  bool
	settled sync.WaitGroup // done once the goroutine that served the call has let go
}

func (w *waiter) Sit() bool {
	if w.seated = w.conn.stream.Place.Sit(); w.seated {
		w.settled.Add(1)
	}
	return w.seated
}

func (w *waiter) Tell(advice transport.Advice) bool {
	c := w.conn
	if !c.stream.Place.Rise() {
		return false
	}
	c.server.workers.Go(func() {
		w.settled.Wait()
		if c.send(w.call, wire.Reply{Result: wire.EncodeAdvice(advice)}.Encode(), false) != nil || w.last {
			c.stream.Place.Close()
			return
		}
		if c.stream.Place.Proxied() {
			c.stream.Place.Idle()
		}
		c.serve()
	})
	return true
}
