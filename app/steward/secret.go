package steward

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"slices"
	"sort"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/protocol"
)

// No secret may come into use after somebody who could have seen it has left office. The ledger voids the orders and the
// invitations that exist by then. It cannot tell that a later order has an older key, so whoever drafts one must see to that.

// A Custody says who could have seen a secret that is kept in a file: every steward since a block, and perhaps a clerk.
type Custody struct {
	Since protocol.Point
	Clerk protocol.PublicKey // or zero
}

// Broken reports whether any of them has left. An accepted loss counts too, since the lost blocks may have removed anybody.
func (k Custody) Broken(roster *protocol.Roster, clerk protocol.Clerk) bool {
	return k.Clerk != protocol.PublicKey{} && !clerk.Is(k.Clerk) || roster.Disowns(k.Since) ||
		slices.ContainsFunc(roster.HandoversSince(0), func(h protocol.Confirmation) bool {
			return pointOf(roster, h).After(k.Since) && (h.Result.LossAccepted || roster.CommitteeOf(h.Outcome.Epoch).LosesStewardTo(&h.Result.Committee.Bylaws))
		})
}

// An OpenedPart is some rows of an import whose accounts were opened with the keys of an earlier secret.
type OpenedPart struct {
	First  int           `json:"first"`
	Rows   int           `json:"rows"`
	Secret protocol.Hash `json:"secret"`
}

func (m Import) secretOf(row int) Secret {
	i := sort.Search(len(m.Earlier), func(i int) bool { return row < m.Earlier[i].First+m.Earlier[i].Rows })
	if i < len(m.Earlier) && m.Earlier[i].First <= row {
		return Secret(m.Earlier[i].Secret)
	}
	return m.Secret
}

// keyOf returns the key that the import makes for the member in a row.
func (m Import) keyOf(row int, account protocol.AccountID) protocol.RecoveryKey {
	return m.secretOf(row).RecoveryKey(row, account)
}

// IsAllIn reports whether the ledger has carried out every one of the import's orders.
func (orders Orders) IsAllIn(ctx context.Context, c *client.Client, key ed25519.PrivateKey, progressed func()) (bool, error) {
	for _, order := range slices.Backward(orders) {
		if done, err := wasDone(ctx, c, key, order.Action); !done {
			return false, err
		}
		progressed()
	}
	return true, nil
}

// Renewed returns the import with a new secret for every part that the ledger has not carried out. Its present orders
// must be void, or those parts could be opened twice.
func (m Import) Renewed(ctx context.Context, c *client.Client, key ed25519.PrivateKey, progressed func()) (Import, error) {
	next, first := m, 0
	next.Earlier = nil
	rand.Read(next.Secret[:])
	for _, order := range m.Orders() {
		done, err := wasDone(ctx, c, key, order.Action)
		if progressed(); err != nil {
			return m, err
		} else if done {
			next.Earlier = append(next.Earlier, OpenedPart{first, len(order.Action.Openings), protocol.Hash(m.secretOf(first))})
		}
		first += len(order.Action.Openings)
	}
	return next, nil
}
