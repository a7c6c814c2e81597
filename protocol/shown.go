package protocol

import "ferrowmere.coop/tallyline/internal/platform/codec"

// MaxShown bounds the signatures that one query makes a node check. They cost less than an update's look-ups may.
const MaxShown = 128

// A Shown proves that a query's account holds the receipt of a spend, without the receipt's length.
// With the spend's id, its payee and its entry's short hash, it makes up what the payer signed.
type Shown struct {
	Digest    Hash
	Signature Signature
}

func (s *Shown) walk(c *codec.Codec) {
	c.Fixed(s.Digest[:])
	c.Fixed(s.Signature[:])
}

// Shown returns the proof that one has the payment.
func (p *Payment) Shown() Shown {
	return Shown{HashOf(encode(func(c *codec.Codec) {
		codec.Number(c, &p.Epoch)
		codec.Number(c, &p.Since)
		p.walkSpend(c)
		p.walkMeter(c)
	})), p.Signature}
}

func paymentMessage(ledger Hash, id SpendID, payee AccountID, entry ShortHash, digest Hash) []byte {
	return purpose("payment").tagged(ledger, func(c *codec.Codec) {
		id.walk(c)
		codec.Number(c, &payee)
		c.Fixed(entry[:])
		c.Fixed(digest[:])
	})
}

// Shows reports whether the query proves that key signed Spends[i] as a payment to the query's account.
func (q *Query) Shows(ledger Hash, i int, key PublicKey) bool {
	return i < len(q.Shown) && q.ShortHashes[i] != ShortHash{} && key.signed(paymentMessage(ledger, q.Spends[i], q.Account, q.ShortHashes[i], q.Shown[i].Digest), q.Shown[i].Signature)
}

// ShowsStretch reports whether the query proves that key signed a stretch which ends at Spends[i].
func (q *Query) ShowsStretch(ledger Hash, i int, key PublicKey) bool {
	return i < len(q.Shown) && q.ShortHashes[i] == ShortHash{} && key.signed(paymentMessage(ledger, q.Spends[i], 0, ShortHash{}, q.Shown[i].Digest), q.Shown[i].Signature)
}

// A SaleProof is a sale that is to be made good, with its payer's signature.
type SaleProof struct {
	Entry Entry
	Shown
}

func (p *SaleProof) walk(c *codec.Codec) {
	p.Entry.walk(c)
	p.Shown.walk(c)
}

// Proof returns what lets the ledger check that the payer signed this very sale.
func (p *Payment) Proof() *SaleProof { return &SaleProof{p.Entry, p.Shown()} }

// Proves reports whether an action's Proof shows that key signed its Sale, as a payment to its payee.
func (a *Action) Proves(ledger Hash, key PublicKey) bool {
	hash := a.Proof.Entry.ShortHash()
	return hash.For(a.Sale.Audience()) == a.Sale && key.signed(paymentMessage(ledger, a.Spend, a.To, hash, a.Proof.Digest), a.Proof.Signature)
}
