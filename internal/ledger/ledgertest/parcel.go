package ledgertest

import (
	"ferrowmere.coop/tallyline/internal/ledger"
	"ferrowmere.coop/tallyline/protocol"
)

// OpenParcel opens a parcel, and refuses one that no device of the ledger has signed.
func (c *Committee) OpenParcel(e *protocol.Envelope) (*protocol.Parcel, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	p, err := c.verifier.OpenParcel(e)
	if err == nil {
		_, err = c.ledger.CarrierOf(p)
	}
	return p, err
}

// Position is ledger.Ledger.Position.
func (c *Committee) Position(id protocol.DeviceID, key protocol.PublicKey) (tip, request uint64, known bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.ledger.Position(id, key)
}

// Compare has a device barred if a hand-in that is not beyond its tip is a fork, and otherwise makes no block.
func (c *Committee) Compare(command []byte) {
	c.mu.Lock()
	v, err := c.verifier.Verify(command)
	known := err == nil && c.ledger.Admit(v) == nil
	if known && c.ledger.EffectOf(v) == ledger.Bars {
		c.apply(v)
	}
	if c.mu.Unlock(); known {
		c.Accuse(command)
	}
}
