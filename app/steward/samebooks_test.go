package steward_test

import (
	"testing"

	"ferrowmere.coop/tallyline/app/steward"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/internal/testkit/knownbug"
)

// The second list is the first a month later, with initials. It is also, byte for byte, that of three other people.
func TestTheSameMembersNeverBringBalancesTwice(t *testing.T) {
	if knownbug.Shown(t, 4200, "would come twice") {
		return
	}
	o := newOffice(t)
	parse := func(rows string) steward.MemberList {
		return fixture.Must(steward.ParseMembers([]byte("name;limit;balance\n"+rows), steward.Figures{Members: "3"}))
	}
	o.Order(steward.Import{Members: parse("Ada Moss;99.00;20.00\nBen Reed;99.00;7.00\nCy Frost;99.00;-27.00\n").Members}.Orders()[0].Action)
	later := parse("A. Moss;99.00;12.50\nB. Reed;99.00;-3.00\nC. Frost;99.00;-9.50\n")
	if _, err := (steward.Mover{Client: o.c, Key: o.Stewards[0]}).Check(t.Context(), later, "corrected", func() {}); err == nil {
		t.Error("the members' balances would come twice")
	}
}
