package phone

import (
	"bytes"
	"cmp"
	"crypto/ecdh"
	"crypto/hmac"
	"crypto/mlkem"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"hash"
	"io"
	"net"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/crypto/cryptobyte"
)

// Making its keys is two fifths of a client's handshake, and crypto/tls cannot be given any. So the lab has a client of its own,
// which sends that package's hello with keys that a process makes once. It checks all that crypto/tls does here, and the
// node does the same work. Its connections have no forward secrecy, so it is for the lab alone. See journal/a-cheaper-lab.md.

const (
	serverHello, newSessionTicket, encryptedExtensions, certificate, certificateVerify, finished = 2, 4, 8, 11, 15, 20

	preSharedKeyExtension, keyShareExtension = 41, 51

	randomAt, sessionAt, randomBytes = 6, 39, 32 // in a hello
)

type ownKeys struct {
	curve   *ecdh.PrivateKey
	lattice *mlkem.DecapsulationKey768
}

var keys = sync.OnceValue(func() (k ownKeys) {
	k.curve, _ = ecdh.X25519().GenerateKey(rand.Reader) // neither can fail
	k.lattice, _ = mlkem.GenerateKey768()
	return k
})

// agree returns the secret that a node's key share gives.
func (k ownKeys) agree(group tls.CurveID, share []byte) (secret []byte, err error) {
	if group == tls.X25519MLKEM768 && len(share) > mlkem.CiphertextSize768 {
		secret, _ = k.lattice.Decapsulate(share[:mlkem.CiphertextSize768]) // only a wrong length fails
		share = share[mlkem.CiphertextSize768:]
	} else if group != tls.X25519 {
		return nil, errBadTLS
	}
	theirs, err := ecdh.X25519().NewPublicKey(share)
	if err == nil {
		share, err = k.curve.ECDH(theirs)
	}
	return append(secret, share...), err
}

// A greeting is the hello for one address. Its random parts are left to fill in.
type greeting struct {
	hello        []byte
	extensionsAt int
}

var greetings sync.Map

// A listener takes down what crypto/tls first says.
type listener struct {
	net.Conn
	said bytes.Buffer
}

func (l *listener) Write(b []byte) (int, error) { return l.said.Write(b) }
func (l *listener) Read([]byte) (int, error)    { return 0, io.EOF }

func greetingFor(address string, config *tls.Config) (*greeting, error) {
	if known, ok := greetings.Load(address); ok {
		return known.(*greeting), nil
	}
	var l listener
	if err := tls.Client(&l, config).Handshake(); l.said.Len() == 0 {
		return nil, err
	}
	hello := l.said.Bytes()[headerBytes:]
	rest := cryptobyte.String(hello[sessionAt+randomBytes:])
	var skipped cryptobyte.String
	rest.ReadUint16LengthPrefixed(&skipped) // the suites
	rest.ReadUint8LengthPrefixed(&skipped)  // the compression
	shares := extension(rest, keyShareExtension)
	curve := keys().curve.PublicKey().Bytes()
	copy(shares[6:], append(keys().lattice.EncapsulationKey().Bytes(), curve...)) // after the list's length, and the first share's group and length
	copy(shares[len(shares)-len(curve):], curve)
	g := &greeting{hello, len(hello) - len(rest)}
	greetings.Store(address, g)
	return g, nil
}

// extension finds one in a list that begins with its length. It is nil if there is none.
func extension(list cryptobyte.String, wanted uint16) (content cryptobyte.String) {
	var kind uint16
	for list.Skip(2); list.ReadUint16(&kind) && list.ReadUint16LengthPrefixed(&content); {
		if kind == wanted {
			return content
		}
	}
	return nil
}

// record returns a fresh hello, in a record, which offers to resume with a ticket unless that is nil.
func (g *greeting) record(t *ticket) []byte {
	b := append(append(make([]byte, 0, len(g.hello)+256), handshakeRecord, 3, 1, 0, 0), g.hello...)
	if t != nil {
		b = binary.BigEndian.AppendUint16(b, preSharedKeyExtension)
		for _, size := range []int{len(t.identity) + 11 + t.suite.size, len(t.identity) + 6, len(t.identity)} {
			b = binary.BigEndian.AppendUint16(b, uint16(size))
		}
		b = binary.BigEndian.AppendUint32(append(b, t.identity...), uint32(time.Since(t.given).Milliseconds())+t.ageAdd)
		b = append(append(b, 0, byte(1+t.suite.size), byte(t.suite.size)), make([]byte, t.suite.size)...)
	}
	hello := b[headerBytes:]
	rand.Read(hello[randomAt:][:randomBytes])
	rand.Read(hello[sessionAt:][:randomBytes])
	binary.BigEndian.PutUint16(b[3:], uint16(len(hello)))
	binary.BigEndian.PutUint16(hello[2:], uint16(len(hello)-4))
	binary.BigEndian.PutUint16(hello[g.extensionsAt:], uint16(len(hello)-g.extensionsAt-2))
	if t != nil {
		s, sofar := t.suite, t.suite.hash()
		sofar.Write(hello[:len(hello)-3-s.size])
		copy(hello[len(hello)-s.size:], s.finished(s.derive(s.next(nil, t.key), "res binder", s.hash()), sofar))
	}
	return b
}

// A handshake is one that is under way.
type handshake struct {
	*secureConn
	*suite
	transcript hash.Hash
}

// shakeHands secures a connection to an address. It uses up one of the tickets, if there is any, and keeps those that the node gives.
func shakeHands(raw net.Conn, address string, config *tls.Config, tickets *Tickets) (*secureConn, error) {
	g, err := greetingFor(address, config)
	if err != nil {
		return nil, err
	}
	offered := tickets.take(address)
	hello := g.record(offered)
	if _, err := raw.Write(hello); err != nil {
		return nil, err
	}
	h := handshake{secureConn: &secureConn{raw: raw, arrived: make([]byte, 0, 6<<10)}}
	secret, resumed, err := h.agree(hello[headerBytes:], offered)
	if err != nil {
		return nil, err
	}
	ours, theirs := h.derive(secret, "c hs traffic", h.transcript), h.derive(secret, "s hs traffic", h.transcript)
	h.in, h.out = h.sealer(theirs), h.sealer(ours)
	if _, err = h.hear(encryptedExtensions); err == nil && !resumed {
		err = h.checkSignature()
	}
	if err != nil {
		return nil, err
	}
	wanted := h.finished(theirs, h.transcript)
	if got, err := h.hear(finished); err != nil || !hmac.Equal(got, wanted) {
		return nil, cmp.Or(err, errBadTLS)
	}

	last := append([]byte{finished, 0, 0, byte(h.size)}, h.finished(ours, h.transcript)...)
	_, err = raw.Write(h.out.appendRecord([]byte{changeCipherRecord, 3, 3, 0, 1, 1}, handshakeRecord, last))
	secret = h.next(secret, nil)
	h.in, h.out = h.sealer(h.derive(secret, "s ap traffic", h.transcript)), h.sealer(h.derive(secret, "c ap traffic", h.transcript))
	h.transcript.Write(last)
	s, resumption := h.suite, h.derive(secret, "res master", h.transcript)
	h.ticket = func(message []byte) error { return tickets.keep(address, s, resumption, message[4:]) }
	return h.secureConn, err
}

// agree reads the node's hello, and returns the secret of the handshake.
func (h *handshake) agree(hello []byte, offered *ticket) (secret []byte, resumed bool, _ error) {
	reply, err := h.readMessage(serverHello)
	if err != nil {
		return nil, false, err
	}
	var id, group uint16
	var theirs cryptobyte.String
	rest := cryptobyte.String(reply)
	if !rest.Skip(sessionAt+randomBytes) || !rest.ReadUint16(&id) || !rest.Skip(1) || suites[id] == nil {
		return nil, false, errBadTLS
	} else if share := extension(rest, keyShareExtension); !share.ReadUint16(&group) || !share.ReadUint16LengthPrefixed(&theirs) {
		return nil, false, errBadTLS
	}
	h.suite, h.transcript = suites[id], suites[id].hash()
	h.transcript.Write(hello)
	h.transcript.Write(reply)
	if resumed = offered != nil && extension(rest, preSharedKeyExtension) != nil; resumed {
		secret = offered.key
	}
	shared, err := keys().agree(tls.CurveID(group), theirs)
	return h.next(h.next(nil, secret), shared), resumed, err
}

// hear adds the next message to the transcript, and returns its body.
func (h *handshake) hear(kind byte) (cryptobyte.String, error) {
	message, err := h.readMessage(kind)
	if err != nil {
		return nil, err
	}
	h.transcript.Write(message)
	return message[4:], nil
}

var (
	certificates sync.Map // as they were parsed, by their bytes
	signedPrefix = []byte(strings.Repeat(" ", 64) + "TLS 1.3, server CertificateVerify\x00")
	algorithms   = map[tls.SignatureScheme]x509.SignatureAlgorithm{
		tls.ECDSAWithP256AndSHA256: x509.ECDSAWithSHA256, tls.ECDSAWithP384AndSHA384: x509.ECDSAWithSHA384, tls.ECDSAWithP521AndSHA512: x509.ECDSAWithSHA512,
		tls.PSSWithSHA256: x509.SHA256WithRSAPSS, tls.PSSWithSHA384: x509.SHA384WithRSAPSS, tls.PSSWithSHA512: x509.SHA512WithRSAPSS, tls.Ed25519: x509.PureEd25519,
	}
)

// checkSignature reads the node's certificate, and checks that its key has signed this handshake.
func (h *handshake) checkSignature() error {
	var leaf, signature cryptobyte.String
	chain, err := h.hear(certificate)
	if err != nil || !chain.Skip(4) || !chain.ReadUint24LengthPrefixed(&leaf) {
		return cmp.Or(err, errBadTLS)
	}
	parsed, known := certificates.Load(string(leaf))
	if !known {
		if parsed, err = x509.ParseCertificate(bytes.Clone(leaf)); err != nil {
			return err
		}
		certificates.Store(string(leaf), parsed)
	}
	var scheme uint16
	signed := h.transcript.Sum(slices.Clip(signedPrefix))
	proof, err := h.hear(certificateVerify)
	if err != nil || !proof.ReadUint16(&scheme) || !proof.ReadUint16LengthPrefixed(&signature) {
		return cmp.Or(err, errBadTLS)
	}
	return parsed.(*x509.Certificate).CheckSignature(algorithms[tls.SignatureScheme(scheme)], signed, signature)
}
