package protocol

import (
	"encoding/binary"
	"slices"
	"sync/atomic"
)

// Remembering returns a roster that gives the same verdicts, but does not
// verify a vote again if it has lately found it good. That pays where one
// process is shown the same certificate many times, as a fleet of devices is.
func (r *Roster) Remembering() *Roster {
	remembering := *r
	remembering.memory = new(voteMemory)
	return &remembering
}

// A voteMemory is a fixed-size cache of the hashes of valid votes.
type voteMemory [4096]atomic.Pointer[Hash]

func (m *voteMemory) signed(key PublicKey, message []byte, sig Signature) bool {
	if m == nil {
		return key.signedAsNode(message, sig)
	}
	vote := HashOf(slices.Concat(key[:], sig[:], message))
	place := &m[binary.BigEndian.Uint32(vote[:])%uint32(len(m))]
	if known := place.Load(); known != nil && *known == vote {
		return true
	}
	good := key.signedAsNode(message, sig)
	if good {
		place.Store(&vote)
	}
	return good
}
