// Package catchup lets a node learn from its peers, of whom f may lie, how far
// the committee has got, and fetch the blocks that it lacks.
//
// No peer is believed. Handovers and certificates carry 2f+1 signatures, and a
// run of blocks counts only if it chains from the node's own last outcome to a
// certificate, which is checked before any of it is applied.
package catchup

import (
	"context"
	"encoding/binary"
	"errors"
	"sync"
	"time"

	"ferrowmere.coop/tallyline/internal/peer"
	"ferrowmere.coop/tallyline/internal/store"
	"ferrowmere.coop/tallyline/protocol"
)

// The request of each call is a few numbers, and the reply a list of byte strings.
const (
	// TopicNews: an epoch; the highest certificate, then the handovers since that epoch.
	TopicNews peer.Topic = "news"
	// TopicSpan: a height; a certificate, then the blocks from that height up to it.
	TopicSpan peer.Topic = "span"
	// TopicBlock: a height; that block.
	TopicBlock peer.Topic = "block"
)

// spanBytes leaves room for the largest block after a certificate's worth of others.
const spanBytes = peer.MaxMessage - 1<<20

// Serve answers peers from a store. A node does this in every state, or nodes
// that all start at once would wait for each other for ever.
func Serve(mesh *peer.Mesh, s *store.Store, roster func() *protocol.Roster) {
	serve(mesh, TopicNews, 1, func(args []uint64) ([][]byte, error) {
		reply := [][]byte{nil}
		if certificate := s.LatestCertificate(); certificate != nil {
			reply[0] = certificate.Encode()
		}
		for _, handover := range roster().HandoversSince(uint32(args[0])) {
			reply = append(reply, handover.Encode())
		}
		return reply, nil
	})
	serve(mesh, TopicSpan, 1, func(args []uint64) ([][]byte, error) {
		span, err := s.Span(max(args[0], 1), spanBytes)
		if err != nil || span.Certificate == nil {
			return nil, err
		}
		return append([][]byte{span.Certificate.Encode()}, span.Blocks...), nil
	})
	serve(mesh, TopicBlock, 1, func(args []uint64) ([][]byte, error) {
		block, err := s.Block(args[0])
		return [][]byte{block}, err
	})
}

func serve(mesh *peer.Mesh, topic peer.Topic, argCount int, answer func(args []uint64) ([][]byte, error)) {
	var turns sync.Map // of *turn, by peer
	mesh.Serve(topic, func(ctx context.Context, from peer.ID, request []byte) ([]byte, error) {
		args := make([]uint64, argCount)
		if _, err := binary.Decode(request, binary.BigEndian, args); err != nil {
			return nil, errMalformed
		}
		t, _ := turns.LoadOrStore(from, new(turn))
		return t.(*turn).take(ctx, func() ([]byte, error) {
			reply, err := answer(args)
			return Pack(reply), err
		})
	})
}

// A few bytes ask for megabytes from the disk, so one peer gets this much a second on one topic.
const (
	bytesPerSecond = 128 << 20
	leastReply     = 128 << 10
)

// A turn serves one peer's calls one at a time, with a pause after each that pays for its reply.
type turn struct {
	mu   sync.Mutex
	next time.Time
}

func (t *turn) take(ctx context.Context, answer func() ([]byte, error)) ([]byte, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	select {
	case <-time.After(time.Until(t.next)):
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	began := time.Now()
	reply, err := answer()
	t.next = began.Add(time.Duration(max(len(reply), leastReply)) * time.Second / bytesPerSecond)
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
const maxParts = 1 << 18

// Pack encodes a list of byte strings, each after its length.
func Pack(parts [][]byte) []byte {
	size := 0
	for _, part := range parts {
		size += binary.MaxVarintLen32 + len(part)
	}
	packed := make([]byte, 0, size)
	for _, part := range parts {
		packed = append(binary.AppendUvarint(packed, uint64(len(part))), part...)
	}
	return packed
}

// Unpack undoes Pack. The parts point into packed.
func Unpack(packed []byte) (parts [][]byte, err error) {
	for len(packed) > 0 {
		size, n := binary.Uvarint(packed)
		if n <= 0 || size > uint64(len(packed)-n) || len(parts) == maxParts {
			return nil, errMalformed
		}
		parts, packed = append(parts, packed[n:n+int(size)]), packed[n+int(size):]
	}
	return parts, nil
}
