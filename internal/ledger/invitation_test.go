package ledger_test

import (
	"crypto/ed25519"
	"testing"

	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	p "ferrowmere.coop/tallyline/protocol"
)

// invited opens an account whose key is an invitation, and on which a steward has put a device.
func (w *world) invited() (p.AccountID, ed25519.PrivateKey) {
	opening := p.Opening{Name: "Ada", Limit: 100, Recovery: fixture.Public("letter"), Invited: true, Devices: []p.Enrolment{{Key: fixture.Public("hidden")}}}
	return w.order(p.Action{Kind: p.OpenAccounts, Openings: []p.Opening{opening}}).Account, fixture.Key("letter")
}

func (w *world) accept(id p.AccountID, who string, keys ...ed25519.PrivateKey) p.Code {
	return w.order(p.Action{Kind: p.AcceptInvitation, Account: id, Key: fixture.Public(who), Recovery: fixture.Public(who + "'s sheet")}, keys...).Code
}

func (w *world) wantOnlyDevice(id p.AccountID, who string) {
	w.Helper()
	view := w.view(id)
	equal(w, view.Recovery, fixture.Public(who+"'s sheet"))
	for _, d := range view.Devices {
		equal(w, d.Lost, d.Key != fixture.Public(who))
	}
}

func TestAnInvitationCanDoNothingButBeAccepted(t *testing.T) {
	w := newWorld(t)
	ada, letter := w.invited()
	w.restart()
	for _, kind := range []p.ActionKind{p.AddDevice, p.ReplaceRecovery, p.Invite, p.CapDevice, p.ReportLost, p.Pause} {
		equal(t, w.order(p.Action{Kind: kind, Account: ada, Device: 1, Key: fixture.Public("thief")}, letter).Code, p.NotAllowed)
	}
	equal(t, codeOf(w.MayRead(&p.Query{Time: w.now, Kind: p.QueryAccount, Account: ada, Key: p.PublicKeyOf(letter)})), p.BadRecoveryKey)
	equal(t, w.accept(ada, "thief", fixture.Key("hidden")), p.NotAllowed)

	equal(t, w.accept(ada, "ada", letter), p.OK)
	w.wantOnlyDevice(ada, "ada")
	equal(t, w.accept(ada, "ada", letter, fixture.Key("ada's sheet")), p.AlreadyEnrolled)
	equal(t, w.accept(ada, "thief", letter), p.NotAllowed)
	equal(t, w.accept(ada, "thief", fixture.Key("ada's sheet")), p.NotAllowed)
	equal(t, w.order(p.Action{Kind: p.AddDevice, Account: ada, Key: fixture.Public("tablet")}, fixture.Key("ada's sheet")).Code, p.OK)
}
