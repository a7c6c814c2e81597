package console

import (
	"context"

	"ferrowmere.coop/tallyline/app/steward"
	"ferrowmere.coop/tallyline/protocol"
)

// CheckProof verifies a proof of payment. It needs no key and no network, but asks briefly for handovers, since one may tell of a loss.
func (c *Console) CheckProof(ctx context.Context, file File) (protocol.Proven, error) {
	if _, err := c.client.Roster().CheckProof(file.Text); err != nil {
		return protocol.Proven{}, err
	}
	steward.Now(ctx, c.client, c.now())
	return c.client.Roster().CheckProof(file.Text)
}
