package wire

import (
	"encoding/binary"
	"math"
	"time"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/protocol"
)

const waitHeader, countsBytes, adviceBytes = 13, 8, 9

// countsFollow is set in the first byte of a wait that is not plain.
const countsFollow = 0x80

func appendDuration(b []byte, d time.Duration) []byte {
	return binary.BigEndian.AppendUint32(b, uint32(min(max(d.Milliseconds(), 0), math.MaxUint32)))
}

func readDuration(b []byte) time.Duration {
	return time.Duration(binary.BigEndian.Uint32(b)) * time.Millisecond
}

// EncodeWait returns the body of a Wait request.
func EncodeWait(w client.Wait) []byte {
	b := binary.BigEndian.AppendUint64(appendDuration([]byte{byte(w.Until)}, w.For), uint64(w.Balance))
	if !w.Plain {
		b[0] |= countsFollow
		b = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(b, w.Came), w.Awaited)
	}
	return append(b, w.Query...)
}

var errBadWait = protocol.Errorf(protocol.Malformed, "this is not a wait that the node knows")

// DecodeWait reads such a body, into which the result goes on pointing.
func DecodeWait(b []byte) (client.Wait, error) {
	if len(b) < waitHeader || client.Until(b[0]&^countsFollow) > client.UntilIdle {
		return client.Wait{}, errBadWait
	}
	w := client.Wait{
		Until: client.Until(b[0] &^ countsFollow), Plain: b[0]&countsFollow == 0,
		For: readDuration(b[1:]), Balance: protocol.Amount(binary.BigEndian.Uint64(b[5:])), Query: b[waitHeader:],
	}
	if w.Plain {
		return w, nil
	} else if len(w.Query) < countsBytes {
		return client.Wait{}, errBadWait
	}
	w.Came, w.Awaited, w.Query = binary.BigEndian.Uint32(w.Query), binary.BigEndian.Uint32(w.Query[4:]), w.Query[countsBytes:]
	return w, nil
}

// EncodeAdvice returns the result of a Wait request.
func EncodeAdvice(a client.Advice) []byte {
	return append(appendDuration(appendDuration([]byte{byte(a.Word)}, a.RushFor), a.StayAway), a.Notices...)
}

func decodeAdvice(b []byte) (client.Advice, error) {
	if len(b) < adviceBytes {
		return client.Advice{}, errBadReply
	}
	return client.Advice{Word: client.Word(b[0]), RushFor: readDuration(b[1:]), StayAway: readDuration(b[5:]), Notices: b[adviceBytes:]}, nil
}
