package lab

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"math/rand/v2"
	"time"
)

// measureFloor times, on this machine, the least that any node could do for a
// spend: read it, extend a hash chain, credit the payee, and check one
// signature for 500. It uses none of Tallyline's code, so that slow code cannot
// raise its own yardstick, and keeps the best of many tries.
func measureFloor() time.Duration {
	const spends, accounts, segments, tries = 500, 300_000, 20, 20
	var segment []byte
	for range spends {
		segment = binary.AppendUvarint(binary.AppendUvarint(segment, rand.Uint64N(accounts)), rand.Uint64N(400))
	}
	balances := make([]int64, accounts)
	public, private, _ := ed25519.GenerateKey(nil)
	head := bareSegment(segment, balances)
	signature := ed25519.Sign(private, head[:])

	best := time.Hour
	for range tries {
		start := time.Now()
		for range segments {
			head := bareSegment(segment, balances)
			ed25519.Verify(public, head[:], signature)
		}
		best = min(best, time.Since(start))
	}
	return best / (spends * segments)
}

func bareSegment(segment []byte, balances []int64) (head [sha256.Size]byte) {
	var link [sha256.Size + 2*binary.MaxVarintLen64]byte
	for len(segment) > 0 {
		payee, n := binary.Uvarint(segment)
		amount, m := binary.Uvarint(segment[n:])
		balances[payee] += int64(amount)
		head = sha256.Sum256(append(append(link[:0], head[:]...), segment[:n+m]...))
		segment = segment[n+m:]
	}
	return head
}
