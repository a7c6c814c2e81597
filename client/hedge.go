package client

import (
	"context"
	"errors"
	"slices"
	"time"

	"ferrowmere.coop/tallyline/protocol"
)

// Hedging. A question goes to as few nodes as could settle it, picked at
// random: one, if the answer proves itself. A node that fails is replaced at
// once. One that is only silent keeps its chance, and another is asked beside it.
//
// All that is for getting past f bad nodes. Once more than f are silent or say
// that they cannot answer now, the trouble is the link or the committee, and
// more copies would add to it. So at most f calls are open beyond those needed,
// and after f+1 such refusals the client backs off before every further call.

const (
	// slowLink is the upload rate, in bytes a second, that patience allows for.
	slowLink     = 100_000 / 8
	maxUploading = 2 * time.Second

	firstBackoff = 250 * time.Millisecond
	maxBackoff   = 2 * time.Second
	// maxRetryAfter bounds how long nodes can tell a client to stay away.
	maxRetryAfter = 10 * time.Second

	// callTimeout ends a call to a node that will never answer, so that it can be
	// asked afresh. It doubles with each lap, so that no link is too slow.
	callTimeout = 16 * time.Second
	shunFor     = 30 * time.Second
)

var (
	errLie          = errors.New("the node's answer does not verify")
	errNewCommittee = errors.New("the committee has changed")
)

// A question is something to ask of the committee.
type question[T any] struct {
	// call asks one node, and verifies what it can of the answer. Answers
	// agree if they have the same digest.
	call func(context.Context, protocol.Node) (answer T, digest string, err error)
	size int // bytes to upload
	// proven answers need no second. Others need f+1 that agree.
	proven bool
	// thorough waits a little for 2f+1 answers, before making do with f+1.
	thorough bool
}

// ask puts a question to the committee until it is settled or ctx ends.
func ask[T any](ctx context.Context, c *Client, q question[T]) (T, error) {
	for {
		committee := c.Roster().Committee()
		n := len(committee.Nodes)
		h := &hedge[T]{
			client: c, question: q, committee: committee,
			poll:      newPoll[T](committee, q.proven, q.thorough),
			calls:     make([]*Call, n),
			steps:     make(chan step),
			replies:   make(chan reply[T], n),
			uploading: min(time.Duration(q.size)*time.Second/slowLink, maxUploading),
			backoff:   firstBackoff,
			over:      make(chan struct{}),
		}
		if answer, err := h.run(ctx); err != errNewCommittee {
			return answer, err
		}
	}
}

// A hedge is one question on its way round one committee.
type hedge[T any] struct {
	client    *Client
	question  question[T]
	committee *protocol.Committee
	poll      poll[T]

	queue   []int   // nodes not yet tried in this lap
	calls   []*Call // each node's open call, if it has one
	steps   chan step
	over    chan struct{}
	open    int
	replies chan reply[T]
	owed    int // calls to make in place of failed or silent ones

	timer     *time.Timer
	resting   bool          // the timer ends a back-off, not a wait for answers
	due       time.Time     // when a wait for answers ends
	uploading time.Duration // how long the upload may take on a slow link
	backoff   time.Duration
	laps      int
	putOff    []time.Duration // the waits asked for by the last f+1 nodes that could not answer
	mustRest  bool
	raced     bool
}

func (h *hedge[T]) run(ctx context.Context) (answer T, err error) {
	h.timer = time.NewTimer(h.patience())
	defer h.end()
	h.queue = h.client.order(h.committee)
	for ctx.Err() == nil {
		h.launch(ctx)
		impatient := false
		select {
		case <-ctx.Done():
		case <-h.timer.C:
			impatient = true
			h.wake()
		case s := <-h.steps:
			h.progress(ctx, s)
		case r := <-h.replies:
			h.hear(r)
		}
		everyoneTried := h.open == 0 && len(h.queue) == 0
		if r, ok := h.poll.verdict(impatient || everyoneTried); ok && (r.err == nil && h.question.proven || h.current()) {
			h.shunSilent()
			if r.err == nil && h.question.proven {
				h.client.keepTo(h.committee.Nodes[r.node])
			}
			return r.answer, r.err
		}
		if !h.current() {
			return answer, errNewCommittee
		}
	}
	return answer, h.poll.unsettled(ctx.Err())
}

func (h *hedge[T]) current() bool { return h.client.Roster().Committee() == h.committee }

func (h *hedge[T]) patience() time.Duration { return h.client.options.Patience + h.uploading }

func (h *hedge[T]) hasRoom() bool { return h.open < h.poll.plenty+h.committee.F() }

// await sets how long to wait for the open calls before making another.
func (h *hedge[T]) await(patience time.Duration) {
	if !h.resting {
		h.due = time.Now().Add(patience)
		h.timer.Reset(patience)
	}
}

// end hangs up on the calls that are still open.
func (h *hedge[T]) end() {
	h.timer.Stop()
	close(h.over)
	for _, c := range h.calls {
		if c != nil {
			c.cancel()
		}
	}
}

// launch makes the calls that are due, or starts a rest if there is nobody to call.
func (h *hedge[T]) launch(ctx context.Context) {
	for !h.resting && (h.owed > 0 || h.open < h.poll.missing()) {
		if spare := h.find(func(c *Call) bool { return c.spare }); spare != nil && h.owed > 0 {
			spare.spare = false
		} else if !h.hasRoom() {
			return
		} else if len(h.queue) == 0 || h.mustRest {
			h.rest()
			return
		} else {
			h.start(ctx, false)
		}
		h.owed = max(0, h.owed-1)
		h.await(h.patience())
	}
}

// start calls the next node in the queue.
func (h *hedge[T]) start(ctx context.Context, spare bool) {
	c := &Call{node: h.queue[0], began: time.Now(), spare: spare, steps: h.steps, over: h.over}
	c.ctx, c.cancel = context.WithCancel(context.WithValue(ctx, callKey{}, c))
	h.queue, h.calls[c.node] = h.queue[1:], c
	h.open++
	timeout := callTimeout << min(h.laps, 4)
	go func() {
		ctx, cancel := context.WithTimeout(c.ctx, timeout)
		defer cancel()
		answer, digest, err := h.question.call(ctx, h.committee.Nodes[c.node])
		h.replies <- reply[T]{node: c.node, answer: answer, digest: digest, err: err}
	}()
}

func (h *hedge[T]) hear(r reply[T]) {
	c := h.calls[r.node]
	h.calls[r.node] = nil
	h.open--
	c.cancel()
	if c.dropped {
		if c.spare {
			h.queue = slices.Insert(h.queue, 0, r.node) // it has not been tried
		}
		return
	}
	h.poll.add(r)
	if r.err == nil {
		return
	}
	if lied := h.client.options.Lied; lied != nil && r.err == errLie {
		lied(h.committee.Nodes[r.node])
	}
	if !c.spare {
		h.owed = min(h.owed+1, h.poll.missing())
	}
	if refusal := r.refusal(); refusal == nil {
		h.client.shun(h.committee.Nodes[r.node])
	} else if !r.counts() {
		h.putOff = append(h.putOff[max(0, len(h.putOff)-h.committee.F()):], refusal.RetryAfter)
		h.mustRest = len(h.putOff) > h.committee.F()
	}
}

// rest backs off for a random time, so that a crowd does not return as one. A wait
// that nodes ask for is not stretched: they give each caller a time of its own.
func (h *hedge[T]) rest() {
	wait := h.backoff
	if h.mustRest {
		// The least is no more than an honest node asked for.
		wait = max(wait, min(slices.Min(h.putOff), maxRetryAfter))
	}
	h.timer.Reset(wait + time.Duration(h.client.options.Random(int64(h.backoff))))
	h.resting, h.mustRest, h.backoff = true, false, min(2*h.backoff, maxBackoff)
}

func (h *hedge[T]) wake() {
	if !h.resting {
		h.owed = h.poll.missing()
		h.await(h.patience())
		return
	}
	h.resting = false
	h.await(h.patience())
	if len(h.queue) == 0 {
		h.laps++
		h.queue = slices.DeleteFunc(h.client.order(h.committee), func(i int) bool { return h.calls[i] != nil })
	}
}

func (h *hedge[T]) shunSilent() {
	for i, c := range h.calls {
		if c != nil && !c.spare && time.Since(c.began) >= h.client.options.Patience {
			h.client.shun(h.committee.Nodes[i])
		}
	}
}

// shun has the client ask a node last, for a while.
func (c *Client) shun(node protocol.Node) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.shunned == nil {
		c.shunned = map[protocol.PublicKey]time.Time{}
	}
	c.shunned[node.Key] = time.Now().Add(shunFor)
}

// keepTo has the client ask a node first next time, since it has a connection there.
func (c *Client) keepTo(node protocol.Node) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.served = node.Key
}

// order shuffles a committee's nodes, and puts the preferred ones first and the shunned ones last.
func (c *Client) order(committee *protocol.Committee) []int {
	c.mu.Lock()
	defer c.mu.Unlock()
	var served, first, middle, last []int
	for i, node := range committee.Nodes {
		list := &middle
		if time.Now().Before(c.shunned[node.Key]) {
			list = &last
		} else if node.Key == c.served {
			list = &served
		} else if c.options.Prefer != nil && c.options.Prefer(node) {
			list = &first
		}
		*list = slices.Insert(*list, int(c.options.Random(int64(len(*list)+1))), i)
	}
	return slices.Concat(served, first, middle, last)
}
