package wire

import (
	"encoding/binary"
	"math"
	"time"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/protocol"
)

const waitHeader, adviceBytes = 5, 9

func appendDuration(b []byte, d time.Duration) []byte {
	return binary.BigEndian.AppendUint32(b, uint32(min(max(d.Milliseconds(), 0), math.MaxUint32)))
}

func readDuration(b []byte) time.Duration {
	return time.Duration(binary.BigEndian.Uint32(b)) * time.Millisecond
}

// EncodeWait returns the body of a Wait request.
func EncodeWait(w client.Wait) []byte {
	var calm byte
	if w.Calm {
		calm = 1
	}
	return append(appendDuration([]byte{calm}, w.For), w.Query...)
}

// DecodeWait reads such a body, into which the result goes on pointing.
func DecodeWait(b []byte) (client.Wait, error) {
	if len(b) < waitHeader || b[0] > 1 {
		return client.Wait{}, protocol.Errorf(protocol.Malformed, "this is not a wait that the node knows")
	}
	return client.Wait{Calm: b[0] == 1, For: readDuration(b[1:]), Query: b[waitHeader:]}, nil
}

// EncodeAdvice returns the result of a Wait request.
func EncodeAdvice(a client.Advice) []byte {
	return appendDuration(appendDuration([]byte{byte(a.Word)}, a.RushFor), a.StayAway)
}

func decodeAdvice(b []byte) (client.Advice, error) {
	if len(b) < adviceBytes { // what follows is a newer node's
		return client.Advice{}, errBadReply
	}
	return client.Advice{Word: client.Word(b[0]), RushFor: readDuration(b[1:]), StayAway: readDuration(b[5:])}, nil
}
