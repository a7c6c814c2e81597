package protocol

import (
	"crypto/ed25519"
	"strings"

	"ferrowmere.coop/tallyline/internal/platform/codec"
)

// PledgeFresh is how old the read that a pledge rests on may be.
const PledgeFresh = QueryLifetime

// A Pledge is a device's word that it is about to pay a request, so that its account's other devices
// do not. It moves no money, and the ledger refuses no spend because of it. It takes version 4 of the rules.
type Pledge struct {
	Key    PublicKey
	Device DeviceID

	To    AccountID
	Ref   string // what the references of all the request's payments begin with
	After uint64 // the last entry of the device's log

	// Height and Time are those of the block as of which the device has read the request's earlier payments.
	Height uint64
	Time   Time

	Withdraw bool // it takes back the pledge that has the same fields

	// NextRequest, unless it is 0, is the number that the device's next request for a refill will have. A sync with a lower one
	// was signed before the pledge, and so says nothing of it. It takes version 5, and the two amounts go only with it.
	NextRequest uint64
	// Due is what the device takes to be unpaid, or 0 if it cannot tell. Amount is the part of that which it is about to pay.
	Due, Amount Amount

	Signature Signature
}

// Sign returns the encoded command.
func (p Pledge) Sign(ledger Hash, key ed25519.PrivateKey) []byte {
	p.Key = PublicKeyOf(key)
	p.Signature = sign(key, p.message(ledger))
	return Command{Pledge: &p}.Encode(ledger)
}

// RequestIn returns the part of a reference by which the ledger matches a spend to a pledge: all that comes before what was due.
func RequestIn(ref string) string {
	if due := strings.IndexAny(ref, "/~"); due >= 0 {
		return ref[:due]
	}
	return ref
}

func (p *Pledge) message(ledger Hash) []byte { return purpose("pledge").tagged(ledger, p.walkSigned) }

func (p *Pledge) walkSigned(c *codec.Codec) {
	codec.Number(c, &p.Device)
	codec.Number(c, &p.To)
	walkText(c, &p.Ref, MaxRefBytes)
	c.Require(p.Ref != "", "a pledge must name a request")
	codec.Number(c, &p.After)
	codec.Number(c, &p.Height)
	codec.Number(c, &p.Time)
	numbered := p.NextRequest > 0
	if walkFlags(c, &p.Withdraw, &numbered); numbered {
		codec.Number(c, &p.NextRequest)
		c.Require(p.NextRequest > 0, "a flag is set for nothing")
		walkAmount(c, &p.Due)
		walkAmount(c, &p.Amount)
	}
}

// rules returns the first version of the rules that has all of the pledge's fields.
func (p *Pledge) rules() int {
	if p.NextRequest > 0 {
		return 5
	}
	return 4
}

func (p *Pledge) walk(c *codec.Codec) {
	c.Fixed(p.Key[:])
	p.walkSigned(c)
	c.Fixed(p.Signature[:])
}
