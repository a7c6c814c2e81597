package wire

import (
	"encoding/binary"
	"math"
	"time"

	"ferrowmere.coop/tallyline/client/transport"
	"ferrowmere.coop/tallyline/protocol"
)

// A wait and its advice each end in eight bytes that are not used.
const waitHeader, adviceBytes = 13, 9

// forNews is the first byte of a wait for news.
const forNews = 2

func appendDuration(b []byte, d time.Duration) []byte {
	return binary.BigEndian.AppendUint32(b, uint32(min(max(d.Milliseconds(), 0), math.MaxUint32)))
}

func readDuration(b []byte) time.Duration {
	return time.Duration(binary.BigEndian.Uint32(b)) * time.Millisecond
}

// EncodeWait returns the body of a Wait request.
func EncodeWait(w transport.Wait) []byte {
	return append(binary.BigEndian.AppendUint64(appendDuration([]byte{forNews}, w.For), 0), w.Query...)
}

// DecodeWait reads such a body, into which the result goes on pointing. A wait for anything but news has no Query, and is over at once.
func DecodeWait(b []byte) (transport.Wait, error) {
	if len(b) <= waitHeader {
		return transport.Wait{}, protocol.Errorf(protocol.Malformed, "this is not a wait that the node knows")
	} else if b[0] != forNews {
		return transport.Wait{}, nil
	}
	return transport.Wait{For: readDuration(b[1:]), Query: b[waitHeader:]}, nil
}

// EncodeAdvice returns the result of a Wait request.
func EncodeAdvice(a transport.Advice) []byte {
	return binary.BigEndian.AppendUint64([]byte{byte(a.Word)}, 0)
}

func decodeAdvice(b []byte) (transport.Advice, error) {
	if len(b) < adviceBytes {
		return transport.Advice{}, errBadReply
	}
	return transport.Advice{Word: transport.Word(b[0])}, nil
}
