package protocol

import "ferrowmere.coop/tallyline/internal/platform/codec"

// evidenceKind is the kind of what is submitted like a command, but never goes into a block.
const evidenceKind = 0

func walkEvidence(c *codec.Codec, ledger Hash, t *Certificate) {
	walkHeader(c, ledger)
	c.Fixed([]byte{evidenceKind})
	t.walk(c)
}

// Evidence returns the message by which a client shows a node a certificate that its ledger seems to lack.
func (t *Certificate) Evidence(ledger Hash) []byte {
	return encode(func(c *codec.Codec) { walkEvidence(c, ledger, t) })
}

// DecodeEvidence reads such a message without verifying it. It returns nil for any other.
func DecodeEvidence(ledger Hash, raw []byte) *Certificate {
	const headerBytes = 5
	if len(raw) <= headerBytes || raw[headerBytes] != evidenceKind {
		return nil
	}
	t, _ := decodeAs(raw, func(t *Certificate, c *codec.Codec) { walkEvidence(c, ledger, t) })
	return t
}
