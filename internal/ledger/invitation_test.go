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
	equal(t, codeOf(w.MayRead(&p.Query{Time: w.now, Kind: p.QueryAccount, Account: ada, Key: p.PublicKeyOf(letter)})), p.NotAllowed)
	equal(t, w.accept(ada, "thief", fixture.Key("hidden")), p.NotAllowed)

	equal(t, w.accept(ada, "ada", letter), p.OK)
	w.wantOnlyDevice(ada, "ada")
	equal(t, w.accept(ada, "ada", letter, fixture.Key("ada's sheet")), p.AlreadyEnrolled)
	equal(t, w.accept(ada, "thief", letter), p.NotAllowed)
	equal(t, w.accept(ada, "thief", fixture.Key("ada's sheet")), p.NotAllowed)
	equal(t, w.order(p.Action{Kind: p.AddDevice, Account: ada, Key: fixture.Public("tablet")}, fixture.Key("ada's sheet")).Code, p.OK)
}

func TestAThiefCannotLeaveAnInvitationWorkingAndASecondOneShutsItOut(t *testing.T) {
	w := newWorld(t)
	ada, letter := w.invited()
	keepTheKey := p.Action{Kind: p.AcceptInvitation, Account: ada, Key: fixture.Public("thief"), Recovery: p.PublicKeyOf(letter)}
	equal(t, w.order(keepTheKey, letter).Code, p.OK)
	keepTheKey.Key = fixture.Public("thief's other")
	equal(t, w.order(keepTheKey, letter).Code, p.NotAllowed)
	again := p.Action{Kind: p.Invite, Account: ada, Key: p.PublicKeyOf(letter)}
	equal(t, w.order(again, letter).Code, p.NotAllowed)
	equal(t, w.accept(ada, "ada", letter), p.NotAllowed)

	again.Key = fixture.Public("second letter")
	equal(t, w.order(again).Code, p.OK)
	equal(t, w.accept(ada, "ada", fixture.Key("second letter")), p.OK)
	w.wantOnlyDevice(ada, "ada")
}

func TestAnInvitationExpires(t *testing.T) {
	for wait, want := range map[p.Period]p.Code{p.InvitationLife - 2: p.OK, p.InvitationLife - 1: p.NotAllowed} {
		w := newWorld(t)
		ada, letter := w.invited()
		w.wait(wait) // and a millisecond
		equal(t, w.accept(ada, "ada", letter), want)
		equal(t, w.order(p.Action{Kind: p.AddDevice, Account: ada, Key: fixture.Public("tablet")}, letter).Code, p.NotAllowed)
	}
}

func TestAMemberWhoHasLostOnlyTheSheetKeepsTheDeviceThatAccepts(t *testing.T) {
	w := newWorld(t)
	ada, letter := w.invited()
	equal(t, w.accept(ada, "ada", letter), p.OK)
	equal(t, w.order(p.Action{Kind: p.AddDevice, Account: ada, Key: fixture.Public("tablet")}, fixture.Key("ada's sheet")).Code, p.OK)
	equal(t, w.order(p.Action{Kind: p.Invite, Account: ada, Key: fixture.Public("second letter")}).Code, p.OK)
	equal(t, w.accept(ada, "hidden", fixture.Key("second letter")), p.AlreadyEnrolled) // a lost device is not brought back
	equal(t, w.accept(ada, "tablet", fixture.Key("second letter")), p.OK)
	w.wantOnlyDevice(ada, "tablet")
	equal(t, len(w.view(ada).Devices), 3)
}
