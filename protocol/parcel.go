package protocol

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/ed25519"
	"slices"

	"ferrowmere.coop/tallyline/internal/platform/codec"
)

// A parcel is one sync as a file, for somebody else to carry to the committee. docs/parcels.md explains it, and docs/protocol.md has the bytes.

// Bounds on a parcel and its reply.
const (
	MaxParcelBytes = 192 << 10 // of either
	MaxLabelBytes  = 64

	// MaxParcelCommands bounds each list of commands in a parcel, and MaxPursued those that get verdicts of their own.
	MaxParcelCommands = 1000
	MaxPursued        = 16

	maxTicketBytes = 56 << 10 // with a reply, it fits in one call
	maxQuestions   = 5
)

// A Cover is all that a carrier can read of a parcel or a reply.
type Cover struct {
	Reply bool
	Label string    // as the sender chose it
	ID    ShortHash // the same for a parcel and each of its replies
	// Epoch is the newest that the sender knew, to whose key the parcel is sealed.
	Epoch uint32
	// Packed is when the sender says that it packed the parcel. Parcels are handed in in that order.
	Packed Time
}

// An Envelope is a parcel or a reply as its carrier has it.
type Envelope struct {
	Cover
	// A reply has one section. A parcel has four, so that its carrier can keep each from the nodes until it is due.
	Sections [4][]byte
}

// The sections of a parcel.
const (
	ticketSection = iota
	logSection
	handInSection
	lastSection
)

const (
	parcelMark, replyMark = "parcel", "answer" // of one length, and no QueryKind
	checksumBytes         = 4
)

func (v *Cover) walk(c *codec.Codec, ledger Hash) {
	walkHeader(c, ledger)
	mark := parcelMark
	if v.Reply {
		mark = replyMark
	}
	walkText(c, &mark, len(parcelMark))
	c.Require(mark == parcelMark || mark == replyMark, "it is neither a parcel nor a reply")
	v.Reply = mark == replyMark
	walkText(c, &v.Label, MaxLabelBytes)
	c.Fixed(v.ID[:])
	codec.Number(c, &v.Epoch)
	codec.Number(c, &v.Packed)
}

func (v Cover) encode(ledger Hash) []byte { return encode(func(c *codec.Codec) { v.walk(c, ledger) }) }

func (e *Envelope) walk(c *codec.Codec, ledger Hash) {
	e.Cover.walk(c, ledger)
	for i := range e.Sections {
		if c.Bytes(&e.Sections[i], MaxParcelBytes); e.Reply {
			break
		}
	}
}

// Encode returns the file's bytes, which end with a checksum.
func (e *Envelope) Encode(ledger Hash) []byte {
	b := encode(func(c *codec.Codec) { e.walk(c, ledger) })
	sum := HashOf(b)
	return append(b, sum[:checksumBytes]...)
}

// ErrDamagedParcel refuses bytes that are not as their sender made them.
var ErrDamagedParcel = Errorf(Malformed, "this is damaged, or is no parcel or reply; nothing is lost, so have it passed over again")

// DecodeEnvelope reads a parcel or a reply, and needs no key. It fails with TooLarge, Malformed, WrongLedger or NewerVersion.
func DecodeEnvelope(ledger Hash, raw []byte) (*Envelope, error) {
	if len(raw) > MaxParcelBytes {
		return nil, Errorf(TooLarge, "this is too large to be a parcel or a reply, which has at most %d KiB", MaxParcelBytes>>10)
	}
	body := raw[:max(0, len(raw)-checksumBytes)]
	if sum := HashOf(body); !bytes.Equal(raw[len(body):], sum[:checksumBytes]) {
		return nil, ErrDamagedParcel
	}
	e, err := decodeAs(body, func(e *Envelope, c *codec.Codec) { e.walk(c, ledger) })
	switch CodeOf(err) {
	case OK, NewerVersion:
		return e, err
	case WrongLedger:
		return nil, Errorf(WrongLedger, "this is for another cooperative's ledger; give it to one of that cooperative's members")
	}
	return nil, ErrDamagedParcel
}

// A Ticket says what a parcel asks. Its reply brings it back, so a device need not remember its parcels.
type Ticket struct {
	Device    DeviceID
	Sync      ShortHash // the CommandID of the parcel's last sync
	Request   uint64    // that sync's number
	Questions []Query   // with no Key, Node or Time, which the node fills in
	// Room is the size to which the reply is padded, so that it tells a carrier nothing of the account.
	Room int
	Note []byte // the device's own
}

func (t *Ticket) walk(c *codec.Codec) {
	codec.Number(c, &t.Device)
	c.Fixed(t.Sync[:])
	codec.Number(c, &t.Request)
	codec.List(c, &t.Questions, maxQuestions, walkQuestion)
	codec.Number(c, &t.Room)
	c.Require(0 < t.Room && t.Room <= MaxParcelBytes, "the room for the reply is out of range")
	c.Bytes(&t.Note, 256)
}

// walkQuestion leaves out the zeros at a query's end, where the node's fields will be.
func walkQuestion(q *Query, c *codec.Codec) {
	var whole []byte
	if !c.Reading() {
		whole = encode(q.walkSigned)
	}
	front := bytes.TrimRight(whole, "\x00")
	zeros := uint8(min(len(whole)-len(front), 255))
	front = whole[:len(whole)-int(zeros)]
	c.Bytes(&front, maxTicketBytes)
	if codec.Number(c, &zeros); c.Reading() && c.Err() == nil {
		c.Fail(decode(slices.Concat(front, make([]byte, zeros)), q.walkSigned))
		c.Require(!q.Alone && (q.Kind == QueryUpdate || q.Kind == QuerySpends || q.Kind == QueryName), "a parcel cannot ask that")
	}
}

func (t *Ticket) id(ledger Hash) ShortHash {
	return HashOf(purpose("ticket").tagged(ledger, t.walk)).ShortHash()
}

// A Parcel is what a node finds inside one, or in those of its sections that it was given.
//
// It asks for a refill three times. The ledger passes over a request once it has a later payment of the same device, and
// another parcel may hand one in. So the first request goes with the log, before any hand-in, and the second straight after the
// parcel's own hand-ins. The third counts those of the whole village.
type Parcel struct {
	Cover
	Ticket
	Key PublicKey

	Log     [][]byte // syncs, in order
	HandIns [][]byte // each payer's in order
	Second  []byte   // a sync
	Third   []byte   // the Ticket's Sync
	Pursued [][]byte // hand-ins and accusations whose verdicts the device needs

	secret    Hash // opens its later sections, and seals its reply
	signature Signature
}

// parcelSecret is known only to the device, and to the nodes that open the parcel.
func parcelSecret(ledger Hash, key ed25519.PrivateKey, id ShortHash) Hash {
	return HashOf(purpose("parcel-secret").tagged(ledger, func(c *codec.Codec) {
		c.Fixed(key.Seed())
		c.Fixed(id[:])
	}))
}

// message covers the ticket through its id, and the secret, so that nobody can have the answers sealed to another.
func (p *Parcel) message(ledger Hash) []byte {
	return purpose("parcel").tagged(ledger, func(c *codec.Codec) {
		p.Cover.walk(c, ledger)
		c.Fixed(p.secret[:])
	})
}

func (p *Parcel) walkSection(c *codec.Codec, section int) {
	var previous []byte
	command := func(raw *[]byte, c *codec.Codec) { c.Bytes(raw, MaxParcelBytes) }
	if len(p.Log) > 0 {
		previous = p.Log[len(p.Log)-1]
	}
	switch section {
	case ticketSection:
		p.Ticket.walk(c)
		c.Fixed(p.Key[:])
		c.Fixed(p.secret[:])
		c.Fixed(p.signature[:])
	case logSection:
		codec.List(c, &p.Log, MaxParcelCommands, command)
	case handInSection:
		codec.List(c, &p.HandIns, MaxParcelCommands, command)
		walkAfter(c, &p.Second, previous)
	case lastSection:
		walkAfter(c, &p.Third, previous)
		codec.List(c, &p.Pursued, MaxPursued, command)
	}
}

// walkAfter leaves out what a sync has in common with the start of another, which is all of their entries.
func walkAfter(c *codec.Codec, sync *[]byte, previous []byte) {
	shared := 0
	for shared < min(len(*sync), len(previous)) && (*sync)[shared] == previous[shared] {
		shared++
	}
	rest := (*sync)[shared:]
	codec.Number(c, &shared)
	c.Bytes(&rest, MaxParcelBytes)
	if c.Require(shared <= len(previous), "a sync shares more than there is"); c.Reading() && c.Err() == nil {
		*sync = slices.Concat(previous[:shared], rest)
	}
}

// cipherFor returns AES-GCM under a key that has one use: a section, or with replySection the replies.
func cipherFor(secret Hash, section int) cipher.Block {
	key := HashOf(purpose("parcel-key").tagged(secret, func(c *codec.Codec) { codec.Number(c, &section) }))
	block, _ := aes.NewCipher(key[:16]) // the length is valid
	return block
}

func sectionCipher(secret Hash, section int) (aead cipher.AEAD, nonce []byte) {
	aead, _ = cipher.NewGCM(cipherFor(secret, section)) // AES has the block size that it needs
	return aead, make([]byte, aead.NonceSize())         // its key seals nothing else
}

// CheckLabel refuses a label that a carrier could not show.
func CheckLabel(label string) error {
	if len(label) > MaxLabelBytes || !printable(label) {
		return Errorf(Malformed, "a label is one line of text, of at most %d bytes", MaxLabelBytes)
	}
	return nil
}

// Seal signs a parcel, seals it to the roster's newest committee, and returns its bytes. It fills in the Key, the ID and the Epoch.
func (p *Parcel) Seal(r *Roster, key ed25519.PrivateKey) (_ []byte, err error) {
	p.Key, p.ID, p.Epoch = PublicKeyOf(key), p.id(r.Ledger), r.Epoch()
	p.secret = parcelSecret(r.Ledger, key, p.ID)
	p.signature = sign(key, p.message(r.Ledger))
	e := Envelope{Cover: p.Cover}
	for i := range e.Sections {
		plain := encode(func(c *codec.Codec) { p.walkSection(c, i) })
		if aead, nonce := sectionCipher(p.secret, i); i != ticketSection {
			e.Sections[i] = aead.Seal(nil, nonce, plain, nil)
		} else if e.Sections[i], err = seal(r.Committee().SealKey, parcelInfo, plain); err != nil {
			return nil, err
		}
	}
	raw := e.Encode(r.Ledger)
	if len(raw) > MaxParcelBytes || len(e.Sections[ticketSection]) > maxTicketBytes {
		return nil, Errorf(TooLarge, "this device has more to send than a parcel holds; it needs a sync with signal")
	}
	return raw, nil
}

var parcelInfo = []byte("tallyline/1/parcel")

// errAlteredParcel is for one whose checksum is right.
var errAlteredParcel = Errorf(BadSignature, "the parcel has been altered, or no device made it; nothing is lost, so have its sender pack another")

// OpenParcel opens the sections that an envelope has, and checks that its Key signed it. It does not say whose key that is.
func (vr Verifier) OpenParcel(e *Envelope) (*Parcel, error) {
	if int64(e.Epoch) >= int64(len(vr.seals)) {
		return nil, Errorf(UnknownCommittee, "the parcel is sealed to a later committee than the nodes know; try again later")
	}
	p := &Parcel{Cover: e.Cover}
	for i, sealed := range e.Sections {
		var plain []byte
		var err error
		if i == ticketSection {
			plain, err = tailKey(vr.seals[e.Epoch], sealed).open(vr.sealKeys[e.Epoch], parcelInfo, sealed)
		} else if aead, nonce := sectionCipher(p.secret, i); len(sealed) > 0 {
			plain, err = aead.Open(nil, nonce, sealed, nil)
		} else {
			continue
		}
		if err != nil || decode(plain, func(c *codec.Codec) { p.walkSection(c, i) }) != nil {
			return nil, errAlteredParcel
		}
		if i == ticketSection && (e.Reply || p.id(vr.Ledger) != p.ID || !p.Key.signed(p.message(vr.Ledger), p.signature)) {
			return nil, errAlteredParcel
		}
	}
	return p, nil
}

// A Step is what a carrier asks a node to do with a parcel. Each can be repeated.
type Step uint8

const (
	StepLog    Step = iota + 1 // confirm the log, with the first request
	StepHandIn                 // confirm the hand-ins, and then the second request
	StepReply                  // confirm the third request, answer the questions, and return the sealed reply
	StepCheck                  // say whether another node's reply is whole, recent and true
)

// What a node says to any step but StepReply, in one byte.
const (
	StepDone    = "y"
	StepNotDone = "n" // StepCheck has found a fault
)

// A Delivery is one step for one parcel. It goes to a node in the place of a query.
type Delivery struct {
	Step     Step
	Envelope        // with only the sections that the step needs
	Checked  []byte // the reply, for StepCheck
}

func (d *Delivery) walk(c *codec.Codec, ledger Hash) {
	d.Envelope.walk(c, ledger)
	codec.Number(c, &d.Step)
	requireKnown(c, d.Step <= StepCheck)
	c.Bytes(&d.Checked, MaxParcelBytes)
	for i, sealed := range d.Sections {
		c.Require(d.Step.needs(i) == (len(sealed) > 0), "the step comes with the wrong sections")
	}
}

func (s Step) needs(section int) bool {
	switch section {
	case logSection:
		return s != StepCheck
	case handInSection:
		return s == StepHandIn
	case lastSection:
		return s == StepReply
	}
	return s > 0
}

// Delivery returns the encoded call for a step. A lying node could spend a request too early, so it has no section that is not yet due.
func (e Envelope) Delivery(ledger Hash, step Step, checked []byte) []byte {
	for i := range e.Sections {
		if !step.needs(i) {
			e.Sections[i] = nil
		}
	}
	return encode(func(c *codec.Codec) { (&Delivery{step, e, checked}).walk(c, ledger) })
}

// IsDelivery reports whether some bytes are a delivery, if they are that or a query.
func IsDelivery(raw []byte) bool {
	const markAt = 5
	return len(raw) > markAt && int(raw[markAt]) == len(parcelMark) && bytes.HasPrefix(raw[markAt+1:], []byte(parcelMark))
}

// DecodeDelivery reads a delivery without opening it.
func DecodeDelivery(ledger Hash, raw []byte) (*Delivery, error) {
	return decodeAs(raw, func(d *Delivery, c *codec.Codec) { d.walk(c, ledger) })
}
