package wallet

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

// named opens an account, and returns its sheet.
func (n town) named(name string, key protocol.RecoveryKey) Key {
	opening := protocol.Opening{Name: name, Limit: 500_00, Recovery: key.Public()}
	key.Account = n.Order(protocol.Action{Kind: protocol.OpenAccounts, Openings: []protocol.Opening{opening}}).Account
	return Key{Key: key.Text()}
}

// loseAna has Ana and Tom pay Pat, and then loses Ana in an accepted loss. Zed gets her number, as he would under version 1
// of the rules. Pat and Tom have not heard of it.
func loseAna(t *testing.T) (pat, tom, zed *phone, printed, typed *Request) {
	pat, tom, _, zed, printed, typed = loseAnaUnder(t, nil)
	require.Equal(t, typed.Text, zed.Wallet.account().String())
	return pat, tom, zed, printed, typed
}

func loseAnaUnder(t *testing.T, plan *protocol.Plan) (pat, tom, ana, zed *phone, printed, typed *Request) {
	live, backup, ctx := newTown(t), newTown(t), t.Context()
	var kept []*phone
	for _, name := range []string{"Pat", "Tom"} { // these two are in the backup
		key := protocol.NewRecoveryKey(0)
		backup.named(name, key)
		p := live.start(live.named(name, key))
		p.sync()
		backup.Order(protocol.Action{Kind: protocol.AddDevice, Account: p.Wallet.account(), Key: protocol.PublicKeyOf(p.device.Identity().Key)})
		kept = append(kept, p)
	}
	pat, tom, ana = kept[0], kept[1], live.join(live.named("Ana", protocol.NewRecoveryKey(0)))
	for _, payer := range []*phone{tom, ana} {
		pat.take(payer.pay(pat.ask("1"), 0), nil)
		fixture.Must(pat.Rename(ctx, Naming{payer.Wallet.account(), "My friend"}))
	}
	printed, typed = ana.ask("5"), &Request{Text: ana.Wallet.account().String()}
	require.Equal(t, "Ana", pat.scan(typed).Name)

	backup.Pass(live.Now().Sub(backup.Now()) + time.Minute)
	next := backup.Roster().Committee().Next()
	next.Nodes = fixture.Committee(next.Epoch, 7).Nodes
	backup.Order(protocol.Action{Kind: protocol.Recover, Committee: next, Archives: []int{0, 1, 2, 3, 4, 5, 6}, Plan: plan})
	backup.Pass(time.Second)
	pat, tom = backup.open(pat.lists), backup.open(tom.lists)
	zed = backup.join(backup.named("Zed", protocol.NewRecoveryKey(0)))
	return pat, tom, backup.open(ana.lists), zed, printed, typed
}

func TestALostMembersNameIsNotShownOnTheAccountThatGetsTheirNumber(t *testing.T) {
	pat, tom, zed, printed, typed := loseAna(t)
	ctx := t.Context()
	tom.sync()
	pat.sync()

	require.Empty(t, pat.scan(typed).Name)
	require.Empty(t, pat.scan(printed).Name)
	require.Equal(t, "Zed", pat.scan(zed.ask("5")).Name)
	require.Equal(t, "Tom", pat.scan(tom.ask("5")).Name)
	require.Equal(t, map[protocol.AccountID]string{tom.Wallet.account(): "My friend"}, pat.view().Names)
	fixture.Must(pat.Rename(ctx, Naming{zed.Wallet.account(), "Newcomer"}))
	require.Equal(t, "Newcomer", pat.view().Names[zed.Wallet.account()])
}

func TestAWalletThatHasNotHeardOfALossPutsNoOldNameOnANewerRequest(t *testing.T) {
	pat, _, zed, _, _ := loseAna(t)
	for _, standing := range []bool{false, true} {
		request := fixture.Must(zed.Request(t.Context(), Asking{Standing: standing}))
		draft := pat.scan(&request)
		draft = fixture.Must(pat.Draft(t.Context(), Typed{Draft: draft, Account: draft.Account.String(), Amount: "1"}))
		require.Empty(t, draft.Name)
		require.True(t, draft.Stranger, "the page would show her nickname")
	}
}

func TestAWalletThatHasNotHeardOfALossPutsNoOldNameOnATypedNumber(t *testing.T) {
	pat, _, _, zed, printed, _ := loseAnaUnder(t, new(protocol.Plan))
	require.NotEqual(t, zed.Wallet.account(), pat.scan(printed).Account, "a code with Zed's number shows Ana's name")
	require.Empty(t, fixture.Must(pat.Draft(t.Context(), Typed{Account: zed.Wallet.account().String(), Amount: "2"})).Name)
}

func TestAPaymentThatIsMeantForALostMemberDoesNotReachTheNewcomer(t *testing.T) {
	pat, _, ana, zed, printed, _ := loseAnaUnder(t, new(protocol.Plan))
	pat.pay(printed, 0)
	pat.sync()
	require.Zero(t, zed.sync().Funds.Balance, "Zed has the money")

	// The stewards open her account again. Her wallet gets its number back, though another device was added first.
	sheet := protocol.NewRecoveryKey(ana.Wallet.account())
	pat.Order(protocol.Action{Kind: protocol.ReopenAccount, Account: sheet.Account, Name: "Ana", Amount: 500_00, Key: sheet.Public()})
	ana.wantStranded()
	ana.join(Key{Key: sheet.Text()})
	for range 2 {
		fixture.Must(ana.Rejoin(t.Context(), Key{Key: sheet.Text()}))
	}
	ana.sync()
	view := ana.sync()
	require.Equal(t, protocol.OK, view.Stopped)
	require.Positive(t, view.Remaining)
	require.EqualValues(t, 5_00-1_00, view.Balance, "what was held for her, less what she had paid Pat")
}

func TestAWalletThatHasNotHeardOfALossPutsNoOldNameOnAPaymentToTheNewcomer(t *testing.T) {
	pat, tom, zed, _, _ := loseAna(t)
	number := zed.Wallet.account()
	pat.use(noSignal)
	id := fixture.Must(pat.Pay(t.Context(), pat.scan(zed.ask("5")))).ID
	pat.use(nil)
	view := pat.view()
	listed := view.Payments[slices.IndexFunc(view.Payments, func(p *Payment) bool { return p.ID == id })]
	for where, p := range map[string]*Payment{"the payment just made": fixture.Must(pat.Payment(t.Context(), Lookup{id})).Payment, "the list of payments": listed} {
		if p.Name == "Ana" {
			t.Errorf("%s shows Ana's name", where)
		}
		if !p.Unproven && view.Names[number] == "My friend" { // as paymentTitle chooses, in parts.js
			t.Errorf("%s shows Ana's nickname", where)
		}
	}
	draft := fixture.Must(pat.Draft(t.Context(), Typed{Account: number.String(), Amount: "2"}))
	require.Empty(t, draft.Name)
	require.True(t, draft.Stranger)
	require.Equal(t, "My friend", view.Names[tom.Wallet.account()])

	pat.sync()
	require.Equal(t, "Zed", fixture.Must(pat.Payment(t.Context(), Lookup{id})).Name)
	require.Empty(t, pat.view().Names[number])
}

func TestALostMembersPaymentIsNotListedUnderTheNewcomersName(t *testing.T) {
	pat, _, zed, _, _ := loseAna(t)
	for _, amount := range []protocol.Amount{2_00, 3_00} {
		_, _ = pat.Receive(t.Context(), Receiving{Text: zed.pay(&Request{Text: pat.Wallet.account().String()}, amount)}) // the first tells it of the loss
	}
	names := map[protocol.Amount]string{}
	for _, p := range pat.view().Payments {
		if p.Other == zed.Wallet.account() {
			names[p.Amount] = p.Name
			require.True(t, p.Amount != 1_00 || p.Unproven, "the page would show a nickname")
		}
	}
	require.Contains(t, names, protocol.Amount(1_00))
	require.Empty(t, names[1_00])
	require.Equal(t, "Zed", names[3_00])
}

// A recovery keeps the nodes' keys, and whoever shows a card can change its epoch.
func TestACardFromBeforeALossCannotBePassedOffAsALaterOne(t *testing.T) {
	n := newTown(t)
	n.Order(protocol.Action{Kind: protocol.Recover, Committee: n.Roster().Committee().Next(), Archives: []int{0, 1, 2, 3, 4, 5, 6}})
	attested := func(signers *protocol.Roster) bool {
		card, message := protocol.NameCard{Name: "Ana", Epoch: 1}, signers.AnswerMessage(&protocol.Query{Kind: protocol.QueryName, Account: 12}, []byte("Ana"))
		for i := range 3 {
			card.Votes = append(card.Votes, protocol.Vote{Node: i, Signature: message.Sign(fixture.NodeKey(0, i))})
		}
		_, attested := n.Roster().AttestedName(12, card.Encode(), protocol.TimeOf(n.Now()))
		return attested
	}
	require.True(t, attested(n.Roster()))
	require.False(t, attested(n.Founding))
}

func TestAWalletThatALossHasDroppedDoesNotUseUpAnInvitation(t *testing.T) {
	live, backup, ctx := newTown(t), newTown(t), t.Context()
	ana := live.join(live.named("Ana", protocol.NewRecoveryKey(0)))
	backup.Pass(live.Now().Sub(backup.Now()) + time.Minute)
	backup.Order(protocol.Action{Kind: protocol.Recover, Committee: fixture.Committee(1, 7), Archives: []int{0, 1, 2, 3, 4, 5, 6}})
	backup.Pass(time.Second)
	backup.named("Ana", protocol.NewRecoveryKey(0))
	ana = backup.open(ana.lists)
	account := ana.Wallet.account()
	invitation := protocol.NewRecoveryKey(account)
	backup.Order(protocol.Action{Kind: protocol.AddDevice, Account: account, Key: protocol.PublicKeyOf(ana.device.Identity().Key)})
	backup.Order(protocol.Action{Kind: protocol.Invite, Account: account, Key: invitation.Public()})

	key := Key{Key: invitation.Text(), Invited: true}
	fixture.Must(ana.CheckInvitation(ctx, key))
	_, err := ana.NewSheet(ctx, key)
	_, _ = ana.Sync(ctx, SyncWish{Read: true})
	require.True(t, ana.view().Phase == PhaseSheet || backup.Account(account).Recovery == invitation.Public(), "the account has a recovery key that nobody is shown")
	fixture.WantCode(t, err, device.Stranded)
	require.Equal(t, PhaseSheet, backup.join(key).view().Phase)
}

// openAnew has Ana's wallet pay Pat 2.00, if it can pay. An accepted loss then takes her account, and one with its name and number is opened.
func openAnew(t *testing.T, as client.NewDevice) (ana *phone, pat protocol.AccountID, old, sheet Key) {
	live, backup, patsKey := newTown(t), newTown(t), protocol.NewRecoveryKey(0)
	backup.named("Pat", patsKey)
	pat = fixture.Must(live.named("Pat", patsKey).parse()).Account
	old, ana = live.named("Ana", protocol.NewRecoveryKey(0)), live.open(map[string]*device.Memory{})
	fixture.Must(ana.Join(t.Context(), Joining{old, as}))
	if ana.sync(); !as.ReceiveOnly {
		ana.pay(&Request{Text: pat.String()}, 2_00)
	}
	backup.Pass(live.Now().Sub(backup.Now()) + time.Minute)
	backup.Order(protocol.Action{Kind: protocol.Recover, Committee: fixture.Committee(1, 7), Archives: []int{0, 1, 2, 3, 4, 5, 6}})
	backup.Pass(time.Second)
	sheet, ana = backup.named("Ana", protocol.NewRecoveryKey(0)), backup.open(ana.lists)
	ana.wantStranded()
	return ana, pat, old, sheet
}

func (p *phone) wantStranded() {
	p.t.Helper()
	fixture.WantCode(p.t, errOf(p.Sync(p.t.Context(), SyncWish{})), device.Stranded)
	require.True(p.t, p.view().Dropped)
}

// addKey has the stewards add the wallet's key to the account with its number.
func (p *phone) addKey() {
	id := p.device.Identity()
	require.Equal(p.t, id.Device, p.Order(protocol.Action{Kind: protocol.AddDevice, Account: id.Account, Key: protocol.PublicKeyOf(id.Key)}).Device)
}

func TestAWalletWhoseAccountIsOpenedAnewGoesOn(t *testing.T) {
	for name, first := range map[string]func(ana *phone, sheet Key){
		"its number is free":       func(*phone, Key) {},
		"its key is added already": func(ana *phone, _ Key) { ana.addKey(); ana.wantStranded() },
		"it was cut off":           func(ana *phone, sheet Key) { fixture.Must(ana.Rejoin(ana.t.Context(), sheet)) },
	} {
		t.Run(name, func(t *testing.T) {
			ana, pat, _, sheet := openAnew(t, client.NewDevice{})
			first(ana, sheet)
			fixture.Must(ana.Rejoin(t.Context(), sheet))
			ana.sync()
			view := ana.sync()
			require.Equal(t, PhaseReady, view.Phase)
			require.Equal(t, protocol.OK, view.Stopped)
			require.Positive(t, view.Remaining)
			require.EqualValues(t, -2_00, view.Balance)
			require.EqualValues(t, 2_00, ana.Account(pat).Balance)
			require.Len(t, ana.funds().Devices, 1)
			require.False(t, ana.hasRecoveryKey())
			require.Equal(t, fixture.Must(sheet.parse()).Public(), fixture.Must(ana.RecoveryPublicKey()), "the new sheet opens its lock")
			fixture.WantCode(t, errOf(ana.Rejoin(t.Context(), sheet)), protocol.NotAllowed)
		})
	}
}

// The account may be a namesake's, who can add any public key.
func TestOnlyItsAccountsSheetAddsADroppedWalletAgain(t *testing.T) {
	for _, added := range []bool{false, true} {
		ana, pat, old, _ := openAnew(t, client.NewDevice{})
		if added {
			ana.addKey()
		}
		refused := func(key Key) {
			require.Error(t, errOf(ana.Rejoin(t.Context(), key)))
			ana.wantStranded()
			require.Zero(t, ana.Account(pat).Balance)
		}
		refused(old)
		refused(ana.town.account())
		invitation := protocol.NewRecoveryKey(ana.Wallet.account())
		ana.Order(protocol.Action{Kind: protocol.Invite, Account: invitation.Account, Key: invitation.Public()})
		refused(Key{Key: invitation.Text()})
		require.Equal(t, PhaseSheet, ana.join(Key{Key: invitation.Text(), Invited: true}).view().Phase, "the invitation is still open")
	}
}

func TestADroppedTillForStaffIsAddedAgainAsOne(t *testing.T) {
	till, _, _, sheet := openAnew(t, client.NewDevice{Name: "Counter", ReceiveOnly: true})
	fixture.Must(till.Rejoin(t.Context(), sheet))
	require.Zero(t, till.sync().Remaining)
	require.True(t, till.funds().Devices[0].ReceiveOnly)
	require.Equal(t, "Counter", till.funds().Devices[0].Name)
}

func TestADroppedWalletThatIsAddedAgainUnderAnotherNumberStaysStopped(t *testing.T) {
	ana, pat, _, sheet := openAnew(t, client.NewDevice{})
	other := ana.join(sheet)
	for range 2 {
		fixture.WantCode(t, errOf(ana.Rejoin(t.Context(), sheet)), device.Stranded)
		ana.wantStranded()
	}
	require.Zero(t, ana.Account(pat).Balance)
	require.Len(t, ana.funds().Devices, 2)
	require.Equal(t, protocol.OK, other.sync().Stopped)
}
