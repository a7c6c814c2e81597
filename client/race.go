package client

import (
	"context"
	"slices"
	"time"
)

// Racing. A node that has not even answered a handshake is probably out of reach, and waiting
// out the patience for it would be a waste. But the link may only be slow, and then a second upload
// would slow the first. So the hedge opens spare calls, which connect and send nothing. The first
// to connect takes the slow call's place; if that connects first, the spares are dropped.
// So is a spare that is slow too, and there is no second race: then the trouble is the link or a crowd.

// handshakeBytes is about what crosses a link before a call is connected. It cannot
// take much longer to upload as much again.
const handshakeBytes = 2400

// A Call is how a Transport tells the client of a call's progress. It need tell nothing.
// Its methods do nothing on a nil Call.
type Call struct {
	steps  chan<- step
	over   <-chan struct{} // the hedge has stopped listening
	ctx    context.Context
	cancel context.CancelFunc

	// The rest is the hedge's own.
	node                      int
	began                     time.Time
	link                      time.Duration // what a handshake takes
	spare, slow, dropped      bool
	isConnected, acknowledged bool
}

// A step is progress for the hedge to act on.
type step struct {
	call  *Call
	take  func(*Call)
	taken chan struct{}
}

type callKey struct{}

// CallOf returns the call that a Transport was given ctx for, or nil.
func CallOf(ctx context.Context) *Call {
	c, _ := ctx.Value(callKey{}).(*Call)
	return c
}

// Slow says that connecting is taking longer than it does on this link.
func (c *Call) Slow() { c.tell(func(c *Call) { c.slow = !c.isConnected }) }

// Connected says that the node has answered a handshake, and how long the last one
// took, if that is known. It fails if the call is no longer wanted.
func (c *Call) Connected(handshake time.Duration) error {
	if c == nil {
		return nil
	}
	c.tell(func(c *Call) { c.slow, c.isConnected, c.link = false, true, max(handshake, time.Since(c.began)) })
	return c.ctx.Err()
}

// Received says that the node has acknowledged the whole request.
func (c *Call) Received() { c.tell(func(c *Call) { c.acknowledged = true }) }

func (c *Call) tell(take func(*Call)) {
	if c == nil {
		return
	}
	s := step{c, take, make(chan struct{})}
	select {
	case c.steps <- s:
		<-s.taken
	case <-c.over:
	}
}

func (c *Call) drop() {
	c.dropped = true
	c.cancel()
}

// progress acts on a step. Only the first of each kind counts, so a liar cannot buy time with more.
func (h *hedge[T]) progress(ctx context.Context, s step) {
	defer close(s.taken)
	c, before := s.call, *s.call
	s.take(c)
	switch {
	case c.dropped:
	case c.slow && c.spare:
		c.drop()
	case c.slow && !h.raced:
		h.raced = true
		for len(h.queue) > 0 && h.hasRoom() && !h.resting && !h.mustRest {
			h.start(ctx, true)
		}
	case c.isConnected && !before.isConnected:
		h.connected(c)
	case c.acknowledged && !before.acknowledged:
		// The upload is over. If the client could not time the link, its patience only begins now.
		if patience := h.client.options.Patience + min(c.link, maxUploading); !c.isConnected || time.Until(h.due) > patience {
			h.await(patience)
		}
	}
}

func (h *hedge[T]) connected(c *Call) {
	isSlow := func(c *Call) bool { return c.slow && !c.spare }
	if slow := h.find(isSlow); c.spare && slow != nil {
		h.client.shun(h.committee.Nodes[slow.node])
		c.spare = false
		slow.drop()
	}
	if !c.spare {
		upload := min(h.uploading, c.link*time.Duration(h.question.size)/handshakeBytes)
		h.await(h.client.options.Patience + min(c.link, maxUploading) + upload)
	}
	for h.find(isSlow) == nil {
		spare := h.find(func(c *Call) bool { return c.spare })
		if spare == nil {
			return
		}
		spare.drop()
	}
}

// find returns an open call that matches and has not been dropped, or nil.
func (h *hedge[T]) find(match func(*Call) bool) *Call {
	if i := slices.IndexFunc(h.calls, func(c *Call) bool { return c != nil && !c.dropped && match(c) }); i >= 0 {
		return h.calls[i]
	}
	return nil
}
