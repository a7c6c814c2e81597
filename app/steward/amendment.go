package steward

import (
	"cmp"
	"reflect"
	"slices"

	"ferrowmere.coop/tallyline/protocol"
)

// An Amendment is a change to the bylaws. Whatever it leaves at zero stays as it is.
type Amendment struct {
	// Add has the cards of new stewards. One with a present steward's name replaces that steward's key.
	Add       []protocol.Steward `json:"add"`
	Remove    []string           `json:"remove"`
	Threshold int                `json:"threshold"`

	GrantLifetime  protocol.Period `json:"grantLifetime"`
	ClaimWindow    protocol.Period `json:"claimWindow"`
	AdvancePercent *int            `json:"advancePercent"`

	NewSecret bool `json:"newSecret"` // for opening receipts
	Rules     int  `json:"rules"`
}

// Action returns the handover that makes the change, with the same nodes.
func (a Amendment) Action(present *protocol.Committee) (protocol.Action, error) {
	next := present.Next()
	next.Threshold, next.Rules = cmp.Or(a.Threshold, next.Threshold), cmp.Or(a.Rules, next.Rules)
	next.GrantLifetime, next.ClaimWindow = cmp.Or(a.GrantLifetime, next.GrantLifetime), cmp.Or(a.ClaimWindow, next.ClaimWindow)
	next.AdvancePercent = *cmp.Or(a.AdvancePercent, &next.AdvancePercent)
	err := a.changeStewards(&next.Bylaws)
	if err == nil && a.NewSecret {
		next.SealKey, err = DrawSecret(next.Nodes)
	}
	if err == nil && reflect.DeepEqual(next, present.Next()) {
		err = protocol.Errorf(protocol.BadCommittee, "the bylaws say that already, so there is nothing to order")
	}
	return protocol.Action{Kind: protocol.ChangeCommittee, Committee: next}, cmp.Or(err, present.AllowNext(&next.Bylaws), next.Check())
}

func (a Amendment) changeStewards(b *protocol.Bylaws) error {
	place := func(name string) int {
		return slices.IndexFunc(b.Stewards, func(s protocol.Steward) bool { return s.Name == name })
	}
	for _, name := range a.Remove {
		i := place(name)
		if i < 0 {
			return protocol.Errorf(protocol.BadCommittee, "no steward is named %q", name)
		}
		b.Stewards = slices.Delete(b.Stewards, i, i+1)
	}
	for _, card := range a.Add {
		if i := place(card.Name); i >= 0 {
			b.Stewards[i] = card
		} else {
			b.Stewards = append(b.Stewards, card)
		}
	}
	return nil
}

// DrawSecret makes a secret that opens receipts, wraps it on the nodes' cards, and forgets it. It returns the key to seal to.
func DrawSecret(nodes []protocol.Node) (sealKey protocol.PublicKey, err error) {
	secret := protocol.NewSealSecret()
	for i := range nodes {
		if nodes[i].SealSecret, err = protocol.SecretsOf(secret).WrapFor(nodes[i].BoxKey); err != nil {
			return sealKey, protocol.Errorf(protocol.BadCharter, "the node %q has no usable box_key; ask its operator for another card", nodes[i].Name)
		}
	}
	return secret.Public(), nil
}
