package steward_test

import (
	"crypto/ed25519"
	"strings"
	"testing"
	"time"

	"ferrowmere.coop/tallyline/app/steward"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

var ledger = protocol.HashOf([]byte("ledger"))

func stewards(threshold int, names ...string) (*protocol.Roster, map[string]ed25519.PrivateKey) {
	charter, keys := fixture.New("Test", 4).Charter, map[string]ed25519.PrivateKey{}
	charter.Threshold, charter.Stewards, charter.Signatures = threshold, nil, nil
	for _, name := range names {
		charter.Stewards, keys[name] = append(charter.Stewards, fixture.Steward(name)), fixture.Key(name)
	}
	for _, key := range keys {
		charter.Sign(key)
	}
	return fixture.Must(protocol.NewRoster(charter)), keys
}

func sent(t *testing.T, orders steward.Orders) steward.Orders {
	t.Helper()
	text, err := orders.Encode()
	if err == nil {
		orders, err = steward.ParseOrders(ledger, text)
	}
	if err != nil {
		t.Fatal(err)
	}
	return orders
}

func TestCopiesSignedSideBySideMergeAndOtherOrdersDoNot(t *testing.T) {
	roster, keys := stewards(3, "ada", "ben", "cy")
	action := protocol.Action{Kind: protocol.Suspend, Account: 1}
	original := steward.Draft(action, time.Now())
	original.Sign(ledger, keys["ada"])
	for _, name := range []string{"ben", "cy"} {
		other := steward.Draft(action, time.Now())
		if other.Sign(ledger, keys[name]); original.Merge(ledger, other) {
			t.Error("another order's signature was taken over")
		}
		duplicate := sent(t, original)
		duplicate.Sign(ledger, keys[name])
		original.Merge(ledger, duplicate)
	}
	if s := sent(t, original).Signatures(roster); s.Missing != 0 {
		t.Errorf("signed by %v, and %d missing", s.SignedBy, s.Missing)
	}
}

func TestStewardCountsOnlyAfterSigningEveryOrder(t *testing.T) {
	roster, keys := stewards(1, "ada")
	orders := steward.Import{Members: make([]protocol.Opening, protocol.MaxOpenings+1)}.Orders()
	orders[:1].Sign(ledger, keys["ada"])
	if missing := sent(t, orders).Signatures(roster).Missing; missing != 1 {
		t.Errorf("%d signatures are missing", missing)
	}
}

func TestImportGivesEachMemberAKeyOfItsOwnAndTheSameOrdersEachTime(t *testing.T) {
	plan := steward.Import{Members: make([]protocol.Opening, protocol.MaxOpenings+2), Secret: steward.Secret{1}}
	plan.Members[1].Recovery = protocol.PublicKey{7}
	orders, seen := plan.Orders(), map[protocol.PublicKey]bool{}
	for _, order := range orders {
		for _, opening := range order.Action.Openings {
			seen[opening.Recovery] = true
		}
	}
	if len(seen) != len(plan.Members) || !seen[protocol.PublicKey{7}] || !orders.Merge(ledger, plan.Orders()) {
		t.Errorf("%d keys for %d members, or the orders changed", len(seen), len(plan.Members))
	}
	if plan.Secret[0]++; orders.Merge(ledger, plan.Orders()) {
		t.Error("the secret makes no difference")
	}
}

func FuzzWhateverParsesCanBeSubmitted(f *testing.F) {
	f.Add("name,limit,devices\nMill,5," + strings.Repeat("ab", 32))
	f.Add(`{"action":{"kind":"change_committee"}}`)
	f.Fuzz(func(t *testing.T, text string) {
		if list, err := steward.ParseMembers([]byte(text), steward.Figures{Members: "1"}); err == nil {
			sent(t, steward.Import{Members: list.Members}.Orders())
		}
		if orders, err := steward.ParseOrders(ledger, []byte(text)); err == nil {
			sent(t, orders)
		}
	})
}
