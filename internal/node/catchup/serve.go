// Package catchup lets a node learn from its peers, of whom f may be Byzantine, how far
// the committee has got, and fetch the blocks that it lacks, or a snapshot in their place.
//
// No peer is believed. Handovers and certificates carry 2f+1 signatures, and a
// run of blocks counts only if it chains from the node's own last outcome to a
// certificate, which is checked before any of it is applied. A piece of a
// snapshot counts only if it matches a manifest that f+1 nodes have signed, and an
// excerpt of the index only if f+1 nodes give its hash.
package catchup

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"ferrowmere.coop/tallyline/internal/peer"
	"ferrowmere.coop/tallyline/internal/platform/codec"
	"ferrowmere.coop/tallyline/internal/store"
	"ferrowmere.coop/tallyline/protocol"
)

// The request of each call is a few numbers, and the reply a list of byte strings.
const (
	// TopicNews takes an epoch and a height. The reply is the highest certificate, then the handovers since that epoch. It
	// waits until there is such a handover, or a certificate that high.
	TopicNews peer.Topic = "news"
	// TopicLatest takes an epoch. The reply is as for TopicNews, but at once: calls on one topic wait for each other.
	TopicLatest peer.Topic = "latest"
	// TopicHandovers takes an epoch. The reply is the handovers since that epoch, at once.
	TopicHandovers peer.Topic = "handovers"
	// TopicSpan takes a height. The reply is a certificate, then the blocks from that height up to it; or, if they would
	// not fit, the nearest certificate alone.
	TopicSpan peer.Topic = "span"
	// TopicRun takes a height. The reply is an outcome's hash, then the blocks that follow it, up to that height.
	TopicRun peer.Topic = "run"
	// TopicBlock takes a height and a count. The reply is blocks from that height on: at least one, and at most that many.
	TopicBlock peer.Topic = "block"
	// TopicDigest takes a height. The reply is the hash of each block's encoding, for the longest reply to TopicBlock.
	TopicDigest peer.Topic = "digest"
	// TopicOffer takes a height. The reply is the manifests that the peer thinks worth a node's while from there, each with its vote.
	TopicOffer peer.Topic = "offer"
	// TopicManifest takes a height. The reply is the manifest of the peer's checkpoint there, with its vote, if it has one.
	TopicManifest peer.Topic = "manifest"
	// TopicPiece takes a checkpoint's height and a piece's index. The reply is the manifest's hash, then the piece.
	TopicPiece peer.Topic = "piece"
	// TopicHistory takes a height, and the bytes a second at which to reply. The reply is as for TopicRun, but its first part
	// is a list: the hash, then certificates of some of the blocks.
	TopicHistory peer.Topic = "history"
	// TopicExcerpt takes a height, a posting's number and a pace. The reply is the hash of that height's outcome, then an
	// excerpt of the index: the last postings up to both.
	TopicExcerpt peer.Topic = "excerpt"
	// TopicExcerptDigest takes the first two of those. The reply is the same, with the excerpt's hash in its place.
	TopicExcerptDigest peer.Topic = "excerpt-digest"
)

// spanBytes leaves room for the largest block after a certificate's worth of others.
const spanBytes = peer.MaxMessage - 1<<20

// A reply to TopicBlock ends with the block that brings it to either of these.
const mendBlocks, mendBytes = 1024, 1 << 20

// A Server answers peers from a store. A node does this in every state, or nodes
// that all start at once would wait for each other for ever.
type Server struct {
	mesh    *peer.Mesh
	store   *store.Store
	roster  func() *protocol.Roster
	eager   func() bool
	changed atomic.Pointer[chan struct{}] // closed and replaced by Announce
	turns   sync.Map                      // of turn, by queue
}

// Serve starts answering peers. While eager returns true, news is sent before it is due; only the liars in tests pass
// one.
func Serve(mesh *peer.Mesh, archive *store.Store, roster func() *protocol.Roster, eager func() bool) *Server {
	s := &Server{mesh: mesh, store: archive, roster: roster, eager: eager}
	s.changed.Store(new(make(chan struct{})))
	s.serve(mesh, TopicNews, 2, s.news)
	s.serve(mesh, TopicLatest, 1, func(ctx context.Context, args []uint64) ([][]byte, error) { return s.news(ctx, append(args, 0)) })
	s.serve(mesh, TopicHandovers, 1, func(_ context.Context, args []uint64) (reply [][]byte, _ error) {
		for _, handover := range roster().HandoversSince(uint32(args[0])) {
			reply = append(reply, handover.Encode())
		}
		return reply, nil
	})
	s.serveTo(mesh, s.isReader, TopicSpan, 1, s.span)
	s.serveTo(mesh, s.isReader, TopicRun, 1, func(ctx context.Context, args []uint64) ([][]byte, error) {
		previous, blocks, err := archive.RunTo(ctx, roster().Ledger, args[0], spanBytes)
		return append([][]byte{previous[:]}, blocks...), err
	})
	s.serveTo(mesh, s.isReader, TopicBlock, 2, func(ctx context.Context, args []uint64) ([][]byte, error) {
		return s.blocks(ctx, args[0], args[1])
	})
	s.serveTo(mesh, s.isReader, TopicDigest, 1, s.digests)
	s.serveTo(mesh, s.isReader, TopicHistory, 2, s.history)
	s.serveTo(mesh, s.isReader, TopicExcerpt, 3, s.excerpt)
	s.serveTo(mesh, s.isReader, TopicExcerptDigest, 2, s.excerptDigest)
	return s
}

// isReader reports whether a peer may be given blocks or state. A node that has left is still a peer, so that it hears
// of handovers and can be asked for blocks. It is given none.
func (s *Server) isReader(id peer.ID) bool {
	return s.roster().Committee().Index(protocol.PublicKey(id)) >= 0 || s.mesh.Invited(id) || slices.Contains(s.mesh.Mirrors(), id)
}

// blocks reads from a height on, and stops short at damage or at the archive's end.
func (s *Server) blocks(ctx context.Context, from, count uint64) (blocks [][]byte, _ error) {
	size := 0
	for record, err := range s.store.Encoded(from) {
		if err != nil || ctx.Err() != nil {
			break
		}
		blocks, size = append(blocks, record.Data), size+len(record.Data)
		if uint64(len(blocks)) >= min(count, mendBlocks) || size >= mendBytes {
			break
		}
	}
	if len(blocks) == 0 {
		return nil, errors.New("this node cannot read that block")
	}
	return blocks, nil
}

func (s *Server) digests(ctx context.Context, args []uint64) (digests [][]byte, _ error) {
	blocks, err := s.blocks(ctx, args[0], mendBlocks)
	size := 0
	for _, block := range blocks {
		digest := protocol.HashOf(block)
		digests, size = append(digests, digest[:]), size+len(block)
	}
	time.Sleep(time.Duration(size) * time.Second / bytesPerSecond) // it costs what the blocks would
	return digests, err
}

// Announce must follow each change of the roster, or of the store's latest certificate.
func (s *Server) Announce() { close(*s.changed.Swap(new(make(chan struct{})))) }

func (s *Server) news(ctx context.Context, args []uint64) ([][]byte, error) {
	for {
		changed := *s.changed.Load()
		// In this order, so that no certificate goes out without the handovers that lead to it.
		news := News{Certificate: s.store.LatestCertificate()}
		handovers := s.roster().HandoversSince(uint32(args[0]))
		if len(handovers) > 0 || news.Height() >= args[1] || s.eager != nil && s.eager() {
			reply := [][]byte{nil}
			if news.Certificate != nil {
				reply[0] = news.Certificate.Encode()
			}
			for _, handover := range handovers {
				reply = append(reply, handover.Encode())
			}
			return reply, nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

func (s *Server) span(_ context.Context, args []uint64) ([][]byte, error) {
	from := max(args[0], 1)
	span, err := s.store.Span(from, spanBytes)
	if err == nil && span.Certificate == nil {
		span.Certificate, err = s.store.NextCertificate(from)
	}
	if err != nil || span.Certificate == nil {
		return nil, err
	}
	return append([][]byte{span.Certificate.Encode()}, span.Blocks...), nil
}

func (s *Server) serve(mesh *peer.Mesh, topic peer.Topic, argCount int, answer func(ctx context.Context, args []uint64) ([][]byte, error)) {
	s.serveTo(mesh, func(peer.ID) bool { return true }, topic, argCount, answer)
}

func (s *Server) serveTo(mesh *peer.Mesh, welcome func(peer.ID) bool, topic peer.Topic, argCount int, answer func(ctx context.Context, args []uint64) ([][]byte, error)) {
	mesh.Serve(topic, func(ctx context.Context, from peer.ID, request []byte) ([]byte, error) {
		if !welcome(from) {
			return nil, errors.New("that is only for the committee")
		}
		args := make([]uint64, argCount)
		if _, err := binary.Decode(request, binary.BigEndian, args); err != nil {
			return nil, errMalformed
		}
		q, cost := queue{from, topic}, peerCost
		if isMirror := slices.Contains(mesh.Mirrors(), from); isMirror && topic == TopicNews { // which waits, and does no work
			cost = func(bytes int, _ time.Duration) time.Duration { return mirrorCost(bytes, 0) }
		} else if isMirror {
			q.topic, cost = "", mirrorCost
		} else if topic == TopicExcerpt || topic == TopicExcerptDigest {
			cost = excerptCost
		}
		t, _ := s.turns.LoadOrStore(q, make(turn, 1))
		return t.(turn).take(ctx, cost, func() ([]byte, error) {
			reply, err := answer(context.WithValue(ctx, callerKey{}, from), args)
			return Pack(reply), err
		})
	})
}

type callerKey struct{}

// callerOf returns the peer whose call is being answered.
func callerOf(ctx context.Context) peer.ID { return ctx.Value(callerKey{}).(peer.ID) }

// A few bytes ask for megabytes from the disk, so one peer gets this much a second on one topic.
const (
	bytesPerSecond = 128 << 20
	leastReply     = 128 << 10
)

func peerCost(bytes int, _ time.Duration) time.Duration {
	return time.Duration(max(bytes, leastReply)) * time.Second / bytesPerSecond
}

// A queue is the calls that take turns: a peer's on one topic, or all of a mirror's for blocks.
type queue struct {
	from  peer.ID
	topic peer.Topic
}

// A turn serves one peer's calls one at a time, with a pause after each that pays for its reply.
type turn chan struct{}

func (t turn) take(ctx context.Context, cost func(bytes int, took time.Duration) time.Duration, answer func() ([]byte, error)) ([]byte, error) {
	select {
	case t <- struct{}{}:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	began := time.Now()
	reply, err := answer()
	took := time.Since(began)
	time.AfterFunc(cost(len(reply), took)-took, func() { <-t })
	return reply, err
}

func call(ctx context.Context, mesh *peer.Mesh, to peer.ID, topic peer.Topic, args []uint64) ([][]byte, error) {
	var request []byte
	for _, arg := range args {
		request = binary.BigEndian.AppendUint64(request, arg)
	}
	reply, err := mesh.Call(ctx, to, topic, request)
	if err != nil {
		return nil, err
	}
	return Unpack(reply)
}

var errMalformed = errors.New("the message is malformed")

// maxParts keeps a reply of empty strings from taking many times its size in memory.
const maxParts = 1 + store.MaxSpanBlocks

// Pack encodes a list of byte strings, each after its length.
func Pack(parts [][]byte) []byte { return codec.Pack(parts) }

// Unpack undoes Pack. The parts point into packed.
func Unpack(packed []byte) ([][]byte, error) {
	parts, err := codec.Unpack(packed, maxParts)
	if err != nil {
		return nil, errMalformed
	}
	return parts, nil
}
