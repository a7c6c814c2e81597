package query

import (
	"cmp"
	"context"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"ferrowmere.coop/tallyline/internal/ledger"
	"ferrowmere.coop/tallyline/internal/node/admission"
	"ferrowmere.coop/tallyline/internal/peer"
	"ferrowmere.coop/tallyline/internal/platform/codec"
	"ferrowmere.coop/tallyline/internal/platform/throttle"
	"ferrowmere.coop/tallyline/protocol"
)

// A device believes an answer that f+1 nodes have signed. The node that it asks gathers the other
// f signatures, over links that are open and fast. Each peer looks the query up for itself.
const (
	// TopicCosign carries a request's number, a height and a query. The number alone withdraws the request.
	// From version 4 of the rules it may carry several short requests, packed, after severalRequests.
	TopicCosign peer.Topic = "cosign"
	// TopicCosigned carries the number back, with a signature or, for a refusal, nothing. Or it carries a batch: see batch.go.
	TopicCosigned peer.Topic = "cosigned"

	cosignTimeout = 10 * time.Second
	// cosignSlack, with twice what a peer is expected to take, is how long it has before another is asked too.
	cosignSlack = 40 * time.Millisecond
	// failedCosign is what a peer is expected to take after it has been overdue.
	failedCosign = 2 * time.Second
	// forgetHalfIn is how fast an expectation fades while the peer is not asked, so that it is tried again.
	forgetHalfIn = 5 * time.Second
	// maxCosigning bounds the requests of one peer that are under way.
	maxCosigning = 512
	// maxLongCosigning bounds those of over longCosign bytes among them, each of which can take half a megabyte once decoded.
	maxLongCosigning, longCosign = 64, 16 << 10
	// A request of up to shortCosign bytes needs no turn on a link that is clear.
	shortCosign = 4 << 10
	// maxCosignBytes has room for any query without hand-ins, which only a liar sends.
	maxCosignBytes = 256 << 10
)

// severalRequests stands in the place of a request's number.
const severalRequests = math.MaxUint64

var errUnsigned = admission.Unavailable("too few of this node's peers have signed its answer; try another")

// Cosigners keeps track of a node's requests for signatures, and of its peers'.
type Cosigners struct {
	mu      sync.Mutex
	last    uint64 // the last request's number
	waiting map[uint64]map[peer.ID]chan<- cosignature
	usual   map[peer.ID]expectation
	serving map[peer.ID]map[uint64]context.CancelFunc // by the peers' numbers
	long    map[peer.ID]int                           // how many of those are long
	lines   map[peer.ID]*throttle.Queue
	own     *ownBatch // the one that is open, or nil

	requests  outboxes[*gathering]
	replies   outboxes[unsigned]
	unchecked outbox[unchecked] // callers' queries
}

// An expectation is how long a peer has lately taken to sign.
type expectation struct {
	wait time.Duration
	asOf time.Time
}

func (e expectation) now() time.Duration {
	return time.Duration(float64(e.wait) * math.Exp2(-float64(time.Since(e.asOf))/float64(forgetHalfIn)))
}

type cosignature struct {
	from      peer.ID
	signature []byte
	// Of a batch, whose signature has been checked:
	root protocol.Hash
	path *protocol.Path
}

// signs follows a path just as the caller will, who would take this node for a liar if a vote did not verify.
func (r cosignature) signs(message protocol.AnswerMessage) bool {
	if r.path != nil {
		return r.path.Root(message.Leaf()) == r.root
	}
	return len(r.signature) == len(protocol.Signature{}) && message.SignedBy(protocol.PublicKey(r.from), protocol.Signature(r.signature))
}

// NewCosigners starts with no requests under way.
func NewCosigners() *Cosigners {
	return &Cosigners{
		last:    uint64(time.Now().UnixNano()), // so that no reply to a previous run of this node is taken for a lie
		waiting: map[uint64]map[peer.ID]chan<- cosignature{}, usual: map[peer.ID]expectation{},
		serving: map[peer.ID]map[uint64]context.CancelFunc{}, long: map[peer.ID]int{}, lines: map[peer.ID]*throttle.Queue{},
		unchecked: outbox[unchecked]{send: beginCheck},
	}
}

// open starts a request, which takes one reply from each of peers. It says how long each may be expected
// to take, drawn a little at random so that peers who are much alike share the work.
func (c *Cosigners) open(peers []peer.ID) (number uint64, expected map[peer.ID]time.Duration, replies <-chan cosignature) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.last++
	each, heard := map[peer.ID]chan<- cosignature{}, make(chan cosignature, len(peers))
	expected = map[peer.ID]time.Duration{}
	for _, id := range peers {
		usual := c.usual[id].now()
		each[id], expected[id] = heard, usual+rand.N(usual+time.Millisecond)
	}
	c.waiting[c.last] = each
	return c.last, expected, heard
}

func (c *Cosigners) close(number uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.waiting, number)
}

// lineTo returns the queue in which requests wait for the link to a peer. The link's own queue is first come, first
// served, and gives nothing back. In this one readers share the link's time evenly, and a request leaves with its caller.
func (c *Cosigners) lineTo(id peer.ID) *throttle.Queue {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.lines[id] == nil {
		c.lines[id] = throttle.NewQueue(1)
	}
	return c.lines[id]
}

// took notes how long a peer took to sign. An overdue reply replaces the average at once.
func (c *Cosigners) took(id peer.ID, wait time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if usual := c.usual[id].now(); wait < failedCosign {
		wait = usual + (wait-usual)/4
	}
	c.usual[id] = expectation{wait, time.Now()}
}

func (c *Cosigners) hear(from peer.ID, message []byte) {
	if !c.hearBatch(from, message) && len(message) >= 8 {
		if waiter := c.claim(from, message); waiter != nil {
			waiter <- cosignature{from: from, signature: message[8:]}
		}
	}
}

// claim returns where to put a peer's one reply to the request whose number is in front of b, or nil if nobody waits for it.
func (c *Cosigners) claim(from peer.ID, b []byte) chan<- cosignature {
	c.mu.Lock()
	defer c.mu.Unlock()
	each := c.waiting[binary.BigEndian.Uint64(b)]
	defer delete(each, from)
	return each[from]
}

// serve notes a peer's request, unless it has too many under way, or that very one.
func (c *Cosigners) serve(from peer.ID, number uint64, cancel context.CancelFunc) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.serving[from]) >= maxCosigning || c.serving[from][number] != nil {
		return false
	}
	if c.serving[from] == nil {
		c.serving[from] = map[uint64]context.CancelFunc{}
	}
	c.serving[from][number] = cancel
	return true
}

// hold takes room for a peer's request of some size until release is called, or returns nil if there is none.
func (c *Cosigners) hold(from peer.ID, size int) (release func()) {
	if size <= longCosign {
		return func() {}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if size > maxCosignBytes || c.long[from] >= maxLongCosigning {
		return nil
	}
	c.long[from]++
	return func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.long[from]--
	}
}

// drop ends the work on a peer's request.
func (c *Cosigners) drop(from peer.ID, number uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if cancel := c.serving[from][number]; cancel != nil {
		cancel()
		delete(c.serving[from], number)
	}
}

// A gathering is one request for signatures.
type gathering struct {
	ctx       context.Context // ends with the gathering
	reader    []any           // whose turn the request takes
	mesh      *peer.Mesh
	cosigners *Cosigners
	request   []byte
	salted    bool // the caller takes votes from batches
	packable  bool // every peer can read several requests in one message
	expected  map[peer.ID]time.Duration
	lookUp    time.Duration         // what this node's own took
	unasked   []peer.ID             // the quickest first
	asked     map[peer.ID]time.Time // those who have not replied
	overdue   <-chan time.Time
}

func (c *gathering) ask(more int) {
	for ; more > 0 && len(c.unasked) > 0; more-- {
		id := c.unasked[0]
		if mesh := c.mesh; len(c.request) > shortCosign {
			c.sendInTurn(id)
		} else {
			c.cosigners.requests.of(id, func(all []*gathering) { sendShort(mesh, id, all) }).add(c, mesh.Linger())
		}
		c.asked[id], c.unasked, c.overdue = time.Now(), c.unasked[1:], time.After(c.patience(id))
	}
}

func (c *gathering) sendInTurn(id peer.ID) {
	go c.cosigners.lineTo(id).Do(c.ctx, throttle.Ordinary, c.reader, func() { c.mesh.SendAndWait(id, TopicCosign, c.request) })
}

// sendShort sends short requests together, unless the link is behind.
func sendShort(mesh *peer.Mesh, id peer.ID, all []*gathering) {
	messages, packable := make([][]byte, 0, len(all)), true
	for _, c := range all {
		if c.ctx.Err() == nil {
			messages, packable = append(messages, c.request), packable && c.packable
		}
	}
	if len(messages) == 0 {
		return
	} else if packable && len(messages) > 1 {
		messages = [][]byte{append(binary.BigEndian.AppendUint64(nil, severalRequests), codec.Pack(messages)...)}
	}
	if mesh.SendIfClear(id, TopicCosign, messages[0]) {
		for _, message := range messages[1:] {
			mesh.Send(id, TopicCosign, message)
		}
		return
	}
	for _, c := range all {
		c.sendInTurn(id)
	}
}

func (c *gathering) patience(id peer.ID) time.Duration {
	return cosignSlack + 2*(c.expected[id]+c.lookUp)
}

// end tells the peers who may still be at work that nobody waits for it.
func (c *gathering) end() {
	for id, at := range c.asked {
		if c.mesh.Send(id, TopicCosign, c.request[:8]); time.Since(at) > c.patience(id) {
			c.cosigners.took(id, failedCosign)
		}
	}
}

// judge reports whether a reply is a good signature.
func (c *gathering) judge(r cosignature, message protocol.AnswerMessage) bool {
	defer delete(c.asked, r.from)
	took := max(time.Since(c.asked[r.from])-c.lookUp, 0)
	good := (r.path == nil || c.salted) && r.signs(message)
	if !good {
		took += cosignSlack // Only a small penalty: a member can make honest peers refuse, and they must not then look dead
	}
	c.cosigners.took(r.from, min(took, failedCosign))
	return good
}

// gatherVotes signs an answer, and has f peers sign it. It asks another for each that is slow or differs.
func (s *Service) gatherVotes(ctx context.Context, committee *protocol.Committee, reader ledger.Holder, q *protocol.Query, found finding) ([]protocol.Vote, error) {
	self := s.Home.PublicKey()
	f, votes := committee.F(), append(make([]protocol.Vote, 0, committee.F()+2), protocol.Vote{Node: committee.Index(self)})
	sign := s.Cosigners.signLater(s.Home.Key, found.message, found.batched)
	if q.Alone {
		sign(&votes[0])
		return votes, nil
	} else if found.guessed { // This node's own signature counts for nothing until an honest peer has signed.
		if f++; f >= len(committee.Nodes) {
			return nil, errUnsigned
		}
	}
	ctx, cancel := context.WithCancel(ctx)
	c := &gathering{
		ctx: ctx, reader: []any{q.Key, reader}, mesh: s.Mesh, cosigners: s.Cosigners, salted: q.IsSalted(), packable: committee.Rules >= 4,
		lookUp: found.took, unasked: others(committee, self), asked: map[peer.ID]time.Time{},
	}
	number, expected, replies := s.Cosigners.open(c.unasked)
	defer s.Cosigners.close(number)
	c.request, c.expected = cosignRequest(s.Ledger, number, found.height, *q), expected
	slices.SortFunc(c.unasked, func(a, b peer.ID) int { return cmp.Compare(expected[a], expected[b]) })
	defer c.end()
	defer cancel()
	c.ask(f)
	for refused, timeout := 0, time.After(cosignTimeout); len(votes) <= f; {
		select {
		case r := <-replies:
			if c.judge(r, found.message) {
				votes = append(votes, protocol.Vote{Node: committee.Index(protocol.PublicKey(r.from)), Signature: protocol.Signature(r.signature), Path: r.path})
			} else if refused++; refused > len(expected)-f { // Too few are left. An honest peer may refuse only because it is catching up.
				return nil, errUnsigned
			} else {
				c.ask(1)
			}
		case <-c.overdue:
			c.ask(f + 1 - len(votes))
		case <-timeout:
			return nil, errUnsigned
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	votes = votes[:committee.F()+1]
	sign(&votes[0])
	slices.SortFunc(votes, func(a, b protocol.Vote) int { return a.Node - b.Node })
	return votes, nil
}

func others(committee *protocol.Committee, self protocol.PublicKey) (peers []peer.ID) {
	for _, node := range committee.Nodes {
		if node.Key != self {
			peers = append(peers, peer.ID(node.Key))
		}
	}
	return peers
}

// cosignRequest leaves out the caller's signature, with which a liar could ask in the caller's name. A peer needs no
// proof that anybody asked, since a node may read the whole ledger anyway.
func cosignRequest(ledger protocol.Hash, number, height uint64, q protocol.Query) []byte {
	q.HandIns, q.Signature = nil, protocol.Signature{}
	return append(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, number), height), q.Encode(ledger)...)
}

// ServeCosigning answers peers' requests for signatures, until ctx ends.
func (s *Service) ServeCosigning(ctx context.Context) {
	workers := throttle.NewWorkers(ctx)
	s.Mesh.Handle(TopicCosigned, s.Cosigners.hear)
	s.Mesh.Handle(TopicCosign, eachRequest(func(from peer.ID, request []byte) {
		if len(request) < 8 {
			return
		}
		number, reply := binary.BigEndian.Uint64(request), slices.Clone(request[:8])
		if len(request) < 16 {
			s.Cosigners.drop(from, number)
			return
		}
		release := s.Cosigners.hold(from, len(request))
		if release == nil {
			s.Mesh.Send(from, TopicCosigned, reply)
			return
		}
		ctx, cancel := context.WithTimeout(ctx, cosignTimeout)
		if !s.Cosigners.serve(from, number, cancel) {
			cancel()
			release()
			s.Mesh.Send(from, TopicCosigned, reply)
			return
		}
		workers.Go(func() {
			defer release()
			defer s.Cosigners.drop(from, number)
			switch message, salted := s.cosign(ctx, from, binary.BigEndian.Uint64(request[8:]), request[16:]); {
			case ctx.Err() != nil:
			case message == nil:
				s.Mesh.Send(from, TopicCosigned, reply)
			default:
				s.repliesTo(from).add(unsigned{number, message, salted}, s.Mesh.Linger())
			}
		})
	}))
}

// eachRequest has handle see the requests of a message one by one.
func eachRequest(handle func(peer.ID, []byte)) func(peer.ID, []byte) {
	return func(from peer.ID, message []byte) {
		if len(message) < 8 || binary.BigEndian.Uint64(message) != severalRequests {
			handle(from, message)
			return
		}
		requests, _ := codec.Unpack(message[8:], outboxSize) // only a liar's fails
		for _, request := range requests {
			handle(from, slices.Clone(request)) // or a short one would keep all the others in memory
		}
	}
}

// cosign returns what to sign for the answer at a height, or nil. The work counts against the peer's
// share of the queue and not against the member, whose allowance a liar could otherwise use up everywhere.
func (s *Service) cosign(ctx context.Context, from peer.ID, height uint64, query []byte) (message protocol.AnswerMessage, salted bool) {
	session, err := s.Serving()
	if err != nil || session.Committee().Index(protocol.PublicKey(from)) < 0 {
		return nil, false
	}
	var q *protocol.Query
	gone := s.Gate.Queue.Do(ctx, throttle.Ordinary, []any{from}, func() { q, err = protocol.DecodeQuery(s.Ledger, query) })
	if gone != nil || err != nil || q.Node != protocol.PublicKey(from) {
		return nil, false
	}
	// The peer picks the height only for an update.
	if q.Kind != protocol.QueryUpdate && height != q.Height || s.reach(ctx, q, height) != nil {
		return nil, false
	}
	reader, err := s.readerOf(q)
	if err != nil {
		return nil, false
	}
	_ = s.Gate.LookUp(ctx, reader, q.Key, []any{from}, func() { // if the peer has gone, it needs no signature
		if found, err := s.lookUp(ctx, q, height, false); err == nil && !found.guessed {
			message = found.message
		}
	})
	return message, q.IsSalted()
}
