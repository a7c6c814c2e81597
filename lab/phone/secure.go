package phone

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/hmac"
	"crypto/sha256"
	"crypto/sha512"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"hash"
	"io"
	"net"
	"slices"

	"golang.org/x/crypto/chacha20poly1305"
)

// This file has the records and the keys of TLS 1.3, as in sections 5 and 7 of RFC 8446.

const (
	changeCipherRecord, alertRecord, handshakeRecord, dataRecord = 20, 21, 22, 23

	headerBytes, tagBytes, maxRecord = 5, 16, 16 << 10
	// As in crypto/tls, the first record of data fits a packet, and each later one is that much longer.
	firstRecord = 1186
)

var errBadTLS = errors.New("the node broke the rules of TLS 1.3, or uses a part of it that the lab lacks")

// A suite is a cipher suite. Its functions cannot fail, since all lengths are fixed.
type suite struct {
	hash     func() hash.Hash
	size     int
	keyBytes int
	aead     func(key []byte) (cipher.AEAD, error)
}

var suites = map[uint16]*suite{
	tls.TLS_AES_128_GCM_SHA256:       {sha256.New, sha256.Size, 16, newGCM},
	tls.TLS_AES_256_GCM_SHA384:       {sha512.New384, sha512.Size384, 32, newGCM},
	tls.TLS_CHACHA20_POLY1305_SHA256: {sha256.New, sha256.Size, 32, chacha20poly1305.New},
}

func newGCM(key []byte) (cipher.AEAD, error) {
	block, _ := aes.NewCipher(key)
	return cipher.NewGCM(block)
}

func (s *suite) expand(secret []byte, label string, context []byte, size int) []byte {
	info := append(make([]byte, 0, 96), 0, byte(size), byte(len("tls13 ")+len(label)))
	info = append(append(append(append(info, "tls13 "...), label...), byte(len(context))), context...)
	key, _ := hkdf.Expand(s.hash, secret, string(info), size)
	return key
}

func (s *suite) derive(secret []byte, label string, transcript hash.Hash) []byte {
	return s.expand(secret, label, transcript.Sum(nil), s.size)
}

// next mixes a key, or zeros if it is nil, into the last secret of the schedule, which is nil at its start.
func (s *suite) next(last, key []byte) []byte {
	if last != nil {
		last = s.derive(last, "derived", s.hash())
	}
	if key == nil {
		key = make([]byte, s.size)
	}
	secret, _ := hkdf.Extract(s.hash, key, last)
	return secret
}

func (s *suite) finished(secret []byte, transcript hash.Hash) []byte {
	mac := hmac.New(s.hash, s.expand(secret, "finished", nil, s.size))
	mac.Write(transcript.Sum(nil))
	return mac.Sum(nil)
}

// A sealer protects the records of one direction.
type sealer struct {
	cipher.AEAD
	iv    []byte
	count uint64
	once  [12]byte
}

func (s *suite) sealer(secret []byte) sealer {
	aead, _ := s.aead(s.expand(secret, "key", nil, s.keyBytes))
	return sealer{AEAD: aead, iv: s.expand(secret, "iv", nil, 12)}
}

func (s *sealer) nonce() []byte {
	copy(s.once[:], s.iv)
	binary.BigEndian.PutUint64(s.once[4:], binary.BigEndian.Uint64(s.iv[4:])^s.count)
	s.count++
	return s.once[:]
}

func (s *sealer) appendRecord(b []byte, kind byte, content []byte) []byte {
	size := len(content) + 1 + tagBytes
	b = append(slices.Grow(b, headerBytes+size), dataRecord, 3, 3, byte(size>>8), byte(size))
	plain := append(append(b[len(b):], content...), kind)
	s.Seal(plain[:0], s.nonce(), plain, b[len(b)-headerBytes:])
	return b[:len(b)+size]
}

// A secureConn is the client's end of a connection. It serves one goroutine at a time.
type secureConn struct {
	raw      net.Conn
	in, out  sealer
	arrived  []byte // and not yet opened
	data     []byte // opened, and not yet read
	messages []byte // likewise, of the handshake
	ticket   func(message []byte) error
}

func (c *secureConn) Write(data []byte) (int, error) {
	b := make([]byte, 0, len(data)+(len(data)/firstRecord+1)*(headerBytes+1+tagBytes))
	for rest := data; len(rest) > 0; {
		n := min(len(rest), maxRecord, firstRecord*int(c.out.count+1))
		b, rest = c.out.appendRecord(b, dataRecord, rest[:n]), rest[n:]
	}
	if _, err := c.raw.Write(b); err != nil {
		return 0, err
	}
	return len(data), nil
}

func (c *secureConn) Read(into []byte) (int, error) {
	for len(c.data) == 0 {
		err := c.readRecord()
		for err == nil && len(c.messages) > 0 {
			var message []byte
			if message, err = c.readMessage(newSessionTicket); err == nil {
				err = c.ticket(message)
			}
		}
		if err != nil {
			return 0, err
		}
	}
	n := copy(into, c.data)
	c.data = c.data[n:]
	return n, nil
}

// await reads until so many bytes have arrived. It overwrites none that came earlier.
func (c *secureConn) await(size int) error {
	if lacks := size - len(c.arrived); lacks > 0 {
		if cap(c.arrived) < size {
			c.arrived = slices.Grow(c.arrived, lacks+2<<10)
		}
		n, err := io.ReadAtLeast(c.raw, c.arrived[len(c.arrived):cap(c.arrived)], lacks)
		c.arrived = c.arrived[:len(c.arrived)+n]
		return err
	}
	return nil
}

func (c *secureConn) readRecord() error {
	if err := c.await(headerBytes); err != nil {
		return err
	}
	end := headerBytes + int(binary.BigEndian.Uint16(c.arrived[3:]))
	if err := c.await(end); err != nil {
		return err
	}
	kind, header, content := c.arrived[0], c.arrived[:headerBytes], c.arrived[headerBytes:end:end]
	if c.arrived = c.arrived[end:]; kind == changeCipherRecord && c.ticket == nil {
		return nil
	} else if c.in.AEAD != nil {
		plain, err := c.in.Open(content[:0], c.in.nonce(), content, header)
		if err != nil {
			return err
		}
		for kind = 0; kind == 0 && len(plain) > 0; plain = plain[:len(plain)-1] { // zeros are padding
			kind = plain[len(plain)-1]
		}
		content = plain
	}
	switch {
	case kind == handshakeRecord && len(c.messages) == 0:
		c.messages = content
	case kind == handshakeRecord:
		c.messages = append(c.messages, content...)
	case kind == dataRecord && c.ticket != nil && len(c.messages) == 0:
		c.data = content
	case kind != alertRecord || len(content) != 2:
		return errBadTLS
	case content[1] == 0: // the node has no more to say
		return io.EOF
	default:
		return fmt.Errorf("the node ended the connection: %w", tls.AlertError(content[1]))
	}
	return nil
}

// readMessage returns the next message of the handshake, which must be of a kind, with its four bytes of header.
func (c *secureConn) readMessage(kind byte) (message []byte, _ error) {
	for {
		if len(c.messages) >= 4 {
			end := 4 + int(binary.BigEndian.Uint32(c.messages)&(1<<24-1))
			if c.messages[0] != kind {
				return nil, errBadTLS
			} else if len(c.messages) >= end {
				message, c.messages = c.messages[:end], c.messages[end:]
				return message, nil
			}
		}
		if err := c.readRecord(); err != nil {
			return nil, err
		}
	}
}
