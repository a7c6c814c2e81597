// Package wire is the format of a call to a node and of its reply.
package wire

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"

	"ferrowmere.coop/tallyline/client/transport"
	"ferrowmere.coop/tallyline/protocol"
)

const (
	// Path is where a call is posted over HTTP.
	Path = "/v1/call"
	// MaxRequestBytes is room for the largest command, and some to spare.
	MaxRequestBytes = protocol.MaxCommandBytes + 1<<10
	// MaxReplyBytes bounds what a lying node can make a device read.
	MaxReplyBytes = 16 << 20
)

// A Method is what a call asks for.
type Method byte

// The methods, which are those of client.Transport.
const (
	Submit Method = iota + 1
	Read
	Status
	Wait
	Visit
)

// A Request is one call.
type Request struct {
	Method Method
	Epoch  uint32 // the newest that the caller knows
	Body   []byte // a command, a query, a wait or a visit
}

const requestHeader = 5

// Encode returns the request's bytes.
func (r Request) Encode() []byte {
	return append(binary.BigEndian.AppendUint32([]byte{byte(r.Method)}, r.Epoch), r.Body...)
}

// DecodeRequest reads a request, which goes on pointing into b.
func DecodeRequest(b []byte) (Request, error) {
	if len(b) > MaxRequestBytes {
		return Request{}, protocol.TooLarge.Err()
	}
	if len(b) < requestHeader || Method(b[0]) < Submit || Method(b[0]) > Visit {
		return Request{}, protocol.Errorf(protocol.Malformed, "this is not a call that the node knows")
	}
	return Request{Method(b[0]), binary.BigEndian.Uint32(b[1:]), b[requestHeader:]}, nil
}

// EncodeVisit returns the body of a Visit request.
func EncodeVisit(command, query []byte) []byte {
	return append(append(binary.BigEndian.AppendUint32(nil, uint32(len(command))), command...), query...)
}

// DecodeVisit reads such a body, into which the results go on pointing.
func DecodeVisit(b []byte) (command, query []byte, err error) {
	if len(b) < 4 || int64(binary.BigEndian.Uint32(b)) > int64(len(b)-4) {
		return nil, nil, protocol.Errorf(protocol.Malformed, "this is not a visit that the node knows")
	}
	end := 4 + binary.BigEndian.Uint32(b)
	return b[4:end:end], b[end:], nil
}

// WithoutQuery returns the Submit that a Visit amounts to if its query is passed over. It returns any other request as it is.
func (r Request) WithoutQuery() Request {
	if command, _, err := DecodeVisit(r.Body); r.Method == Visit && err == nil {
		return Request{Submit, r.Epoch, command}
	}
	return r
}

// A Reply is a node's word on a call.
type Reply struct {
	Handovers [][]byte
	Health    []byte
	Crowded   bool
	Follows   bool            // another reply comes after this one, with the answer to a visit's query
	Room      *transport.Room // with an answer that leaves some receipts open
	Result    []byte          // a confirmation, an answer, a certificate or advice
	Refusal   *protocol.Error // in place of the result
}

// A reply is a series of frames, of which a result or a refusal is the last.
const (
	frameHandover byte = iota + 2
	frameHealth
	frameResult
	frameRefusal
	frameCrowded
	_
	frameFollows
	frameRoom

	frameHeader   = 5
	roomBytes     = 8
	maxFrames     = 1 << 16
	maxShortFrame = 64 << 10 // for the kinds that are copied or shown with no proof
)

func appendFrame(b []byte, kind byte, content []byte) []byte {
	return append(binary.BigEndian.AppendUint32(append(b, kind), uint32(len(content))), content...)
}

// Encode returns the reply's bytes.
func (r Reply) Encode() (b []byte) {
	for _, handover := range r.Handovers {
		b = appendFrame(b, frameHandover, handover)
	}
	if r.Health != nil {
		b = appendFrame(b, frameHealth, r.Health)
	}
	if r.Crowded {
		b = appendFrame(b, frameCrowded, nil)
	}
	if r.Follows {
		b = appendFrame(b, frameFollows, nil)
	}
	if room := r.Room; room != nil {
		counts := binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint16(nil, uint16(room.PassedOver)), uint16(room.Take))
		b = appendFrame(b, frameRoom, appendDuration(counts, room.ComeBack))
	}
	if no := r.Refusal; no != nil {
		wait := appendDuration(nil, no.RetryAfter)
		return appendFrame(b, frameRefusal, append(wait, string(no.Code)+" "+no.Message...))
	}
	return appendFrame(b, frameResult, r.Result)
}

var errBadReply = errors.New("the node's reply is not in the right form")

// ReadReply reads one reply.
func ReadReply(from io.Reader) (r Reply, err error) {
	m, _ := from.(*meter)
	from = io.LimitReader(from, MaxReplyBytes)
	for range maxFrames {
		kind, content, err := readFrame(from, m)
		if err != nil {
			return Reply{}, err
		}
		switch kind {
		case frameHandover:
			r.Handovers = append(r.Handovers, content)
		case frameHealth:
			r.Health = content
		case frameCrowded:
			r.Crowded = true
		case frameFollows:
			r.Follows = true
		case frameRoom:
			if len(content) < roomBytes {
				return Reply{}, errBadReply
			}
			r.Room = &transport.Room{PassedOver: int(binary.BigEndian.Uint16(content)), Take: int(binary.BigEndian.Uint16(content[2:])), ComeBack: readDuration(content[4:])}
		case frameResult:
			r.Result = content
			return r, nil
		case frameRefusal:
			r.Refusal, err = decodeRefusal(content)
			return r, err
		} // other kinds are a newer node's
	}
	return Reply{}, errBadReply
}

func readFrame(from io.Reader, m *meter) (kind byte, content []byte, err error) {
	var header [frameHeader]byte
	if _, err := io.ReadFull(from, header[:]); err != nil {
		return 0, nil, err
	}
	size := int64(binary.BigEndian.Uint32(header[1:]))
	if m != nil {
		m.expect(size)
	}
	switch kind = header[0]; {
	case kind < frameHandover || kind > frameRoom:
		_, err = io.CopyN(io.Discard, from, size)
	case size > maxShortFrame && kind != frameResult && kind != frameHandover:
		err = errBadReply
	default:
		content, err = readContent(from, size)
	}
	if err == io.EOF {
		err = io.ErrUnexpectedEOF
	}
	return kind, content, err
}

// readContent believes a size only once a good part has come. It then takes all the memory at once, since growing by steps takes twice as much.
func readContent(from io.Reader, size int64) ([]byte, error) {
	first := min(size, 1<<20)
	start, err := io.ReadAll(io.LimitReader(from, first))
	if err != nil || int64(len(start)) == size {
		return start, err
	} else if int64(len(start)) < first {
		return nil, io.ErrUnexpectedEOF
	}
	content := make([]byte, size)
	_, err = io.ReadFull(from, content[copy(content, start):])
	return content, err
}

func decodeRefusal(b []byte) (*protocol.Error, error) {
	if len(b) < 4 {
		return nil, errBadReply
	}
	code, message, _ := bytes.Cut(b[4:], []byte(" "))
	return &protocol.Error{Code: protocol.Code(code), Message: string(message), RetryAfter: readDuration(b)}, nil
}
