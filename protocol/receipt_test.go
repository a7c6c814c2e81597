package protocol_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	. "ferrowmere.coop/tallyline/protocol"
)

func TestAReceiptIsGoodOnlyForASpendThatItsGrantCovers(t *testing.T) {
	log := sampleLog()
	log.Add(fixture.Spend(2, 499))
	for name, c := range map[string]struct {
		change func(*Standing, *Payment)
		want   Code
	}{
		"the whole grant":         {func(*Standing, *Payment) {}, OK},
		"beyond the grant":        {func(s *Standing, _ *Payment) { s.Allowance-- }, OverGrant},
		"a total below its spend": {func(_ *Standing, p *Payment) { p.Total = 498 }, OverGrant},
		"another key's grant":     {func(s *Standing, _ *Payment) { s.Key = fixture.Public("rich") }, BadReceipt},
		"another device's grant":  {func(s *Standing, _ *Payment) { s.Device++ }, BadReceipt},
		"another epoch's secret":  {func(_ *Standing, p *Payment) { p.Epoch++ }, BadReceipt},
		"an earlier grant":        {func(s *Standing, _ *Payment) { s.Tip-- }, BadReceipt},
		"a spend before it":       {func(s *Standing, p *Payment) { p.Seq = s.Tip }, BadReceipt},
	} {
		grant, payment := grantOf(log, 3, 500), log.Payment(3, 5)
		c.change(grant.Standing, payment)
		payment.Sign(coop.Ledger, log.Key)
		_, _, err := coop.VerifyReceipt(&Receipt{Grant: *confirm(grant, firstOutcome, 1), Payment: *payment})
		require.Equal(t, c.want, CodeOf(err), name)
	}

	bare := &Receipt{Grant: *confirm(Result{}, firstOutcome, 1), Payment: *log.Payment(3, 5)}
	_, _, err := coop.VerifyReceipt(bare)
	fixture.WantCode(t, err, BadReceipt)
	_, err = DecodeReceipt(bare.Encode())
	fixture.WantCode(t, err, BadReceipt)
}

func TestAHandoverInAReceiptMustBeSignedAndNeverLengthensAGrant(t *testing.T) {
	log, later := sampleLog(), firstOutcome
	later.Time += 1000
	grant := grantOf(log, 3, 500)
	receipt := &Receipt{*confirm(grant, firstOutcome, 1), *log.Payment(3, 4), []Confirmation{*confirm(Result{Committee: fixture.Committee(1, 7)}, later, 1)}, nil, 0}
	_, expires, err := coop.VerifyReceipt(receipt)
	require.NoError(t, err)
	require.Equal(t, grant.Standing.Expires, expires)
	receipt.Handovers[0].Votes = nil
	_, _, err = coop.VerifyReceipt(receipt)
	fixture.WantCode(t, err, BadProof)
}

func TestEveryGrantFromBeforeAnAcceptedLossIsInDoubt(t *testing.T) {
	log := sampleLog()
	for name, c := range map[string]struct {
		lossAccepted bool
		outcome      Outcome
		votes        int
		want         Code
	}{
		"before the loss":            {true, Outcome{Height: 5}, 5, RolledBackGrant},
		"in the blocks that it took": {true, Outcome{Height: 12}, 5, RolledBackGrant},
		"with too few votes":         {true, Outcome{Height: 12}, 4, BadProof},
		"after it":                   {true, Outcome{Epoch: 1, Height: 10}, 5, OK},
		"of an epoch to come":        {true, Outcome{Epoch: 2, Height: 30}, 5, UnknownCommittee},
		"past its epoch's end":       {false, Outcome{Height: 12}, 5, RolledBackGrant},
	} {
		handover := *confirm(Result{Committee: fixture.Committee(1, 7), LossAccepted: c.lossAccepted}, Outcome{Height: 9}, 1)
		grant := confirm(grantOf(log, 3, 500), c.outcome, 1, handover)
		grant.Votes = grant.Votes[:c.votes]
		payment := log.Payment(3, 4)
		payment.Epoch = c.outcome.Epoch
		payment.Sign(coop.Ledger, log.Key)
		_, _, err := coop.VerifyReceipt(&Receipt{*grant, *payment, []Confirmation{handover}, nil, 0})
		require.Equal(t, c.want, CodeOf(err), name)
	}
}

func TestAReceiptWithACutTailIsSignedWithItsGrantsMeter(t *testing.T) {
	log := &fixture.Log{Coop: coop, Device: 7, Key: fixture.Key("phone"), Entries: slices.Repeat([]Entry{fixture.Spend(2, 1)}, 600)}
	grant := grantOf(log, 3, 1000)
	grant.Standing.Meter = 77
	for seq, cut := range map[uint64]bool{MaxTailEntries + 4: false, MaxTailEntries + 5: true} {
		for _, meter := range []uint64{77, 0} {
			payment := log.Payment(3, seq)
			payment.Meter = meter
			payment.Sign(coop.Ledger, log.Key)
			receipt := &Receipt{Grant: *confirm(grant, firstOutcome, 1), Payment: *payment}
			for _, r := range []*Receipt{receipt, fixture.Must(DecodeReceipt(receipt.Encode()))} {
				_, _, err := coop.VerifyReceipt(r)
				require.Equal(t, cut && meter == 0, err != nil)
			}
			handIn := fixture.Must(coop.Verifier.Verify(Command{HandIn: payment}.Encode(coop.Ledger))).HandIn
			require.Equal(t, cut && meter > 0, handIn.Meter == 77)
		}
	}
	require.False(t, (&Payment{Since: 5, Seq: 5}).Cut())
}

// handIn returns a hand-in of one spend after tail, which the device may change before it signs.
func handIn(log *fixture.Log, tail Segment, change func(*Payment)) []byte {
	p := fixture.Must(SignPayment(coop.Roster, log.Key, tail, fixture.Spend(2, 1), 0, 1))
	change(p)
	p.Sign(coop.Ledger, log.Key)
	return Command{HandIn: p}.Encode(coop.Ledger)
}

func TestRubbishInASealedTailIsLaidAtItsDevicesDoor(t *testing.T) {
	log := &fixture.Log{Coop: coop, Device: 7, Key: fixture.Key("phone"), Entries: slices.Repeat([]Entry{fixture.Spend(2, 1)}, MaxTailEntries+1)}
	full, asIs := log.Segment(1, MaxTailEntries), func(*Payment) {}
	v := fixture.Must(coop.Verifier.Verify(handIn(log, full, asIs)))
	require.Equal(t, log.Head(MaxTailEntries+1), v.Head)

	two := log.Segment(1, 2)
	short, long, cut := two, two, two
	short.Count, long.Count, cut.Data = 1, 3, two.Data[:len(two.Data)-1]
	// With the spend's bytes after them, these two would read as whole logs without that spend.
	swallows, splits := two, NewSegment(7, 1, Hash{}, []Entry{{Amount: 1, Time: log.Entries[0].Time + 3}})
	swallows.Data = append(slices.Clone(two.Data), 0x84)
	splits.Data, splits.Count = append(splits.Data, 5), 2
	for name, raw := range map[string][]byte{
		"changes the spend":  handIn(log, swallows, asIs),
		"hides the spend":    handIn(log, splits, asIs),
		"too long":           handIn(log, log.Segment(1, MaxTailEntries+1), asIs),
		"more than it says":  handIn(log, short, asIs),
		"fewer than it says": handIn(log, long, asIs),
		"cut in an entry":    handIn(log, cut, asIs),
		"before entry 1":     handIn(log, Segment{Device: 7, Count: 2, Data: two.Data}, asIs),
		"not sealed":         handIn(log, two, func(p *Payment) { p.Sealed = nil }),
		"for another device": handIn(log, two, func(p *Payment) { p.Reseal(coop.Roster, Segment{Device: 8, First: 1, Count: 2, Data: two.Data}) }),
		"for another place":  handIn(log, two, func(p *Payment) { p.Reseal(coop.Roster, log.Segment(1, 1)) }),
	} {
		w := fixture.Must(coop.Verifier.Verify(raw))
		require.Nil(t, w.Segment, name)
		require.Equal(t, []any{log.Device, PublicKeyOf(log.Key)}, []any{w.Device, w.Key}, name)
		require.False(t, v.Conflicts(w) || w.Conflicts(v), name)
	}
}

func accuse(a, b []byte) []byte { return Command{Accusation: &Accusation{a, b}}.Encode(coop.Ledger) }

func TestAnAccusationNeedsTwoLogsOfOneDeviceThatDisagree(t *testing.T) {
	log := sampleLog()
	twin, sibling, impostor := log.Backup(), log.Backup(), log.Backup()
	twin.Entries[0].Amount++
	sibling.Device, sibling.Entries = 8, twin.Entries
	impostor.Key = fixture.Key("impostor")
	start := log.Sync(1, 1, Request{})
	for name, c := range map[string]struct {
		other []byte
		want  Code
	}{
		"one entry":      {twin.HandIn(0, 1), OK},
		"the head after": {twin.Sync(2, 4, Request{}), OK},
		"across a gap":   {twin.Sync(3, 4, Request{}), BadProof},
		"another device": {sibling.Sync(1, 4, Request{}), BadProof},
		"another key":    {impostor.Sync(1, 4, Request{}), BadProof},
		"rubbish":        {start[:len(start)-1], BadProof},
		"an order":       {coop.Order(Action{Kind: Pause}, 1), BadProof},
	} {
		for _, raw := range [][]byte{accuse(start, c.other), accuse(c.other, start)} {
			v, err := coop.Verifier.Verify(raw)
			require.Equal(t, c.want, CodeOf(err), name)
			require.True(t, err != nil || v.Device == log.Device && v.Key == PublicKeyOf(log.Key), name)
		}
	}
}

func TestAProofShowsOnlyWhatTheBarredDeviceSigned(t *testing.T) {
	log := sampleLog()
	twin, sibling, impostor := log.Backup(), log.Backup(), log.Backup()
	twin.Entries[3].Amount++
	sibling.Device, impostor.Key = 8, fixture.Key("impostor")
	account := &AccountView{Devices: []DeviceView{{Device: 7, Key: PublicKeyOf(log.Key)}}}
	sync, fork := log.Sync(2, 4, Request{}), twin.Sync(4, 4, Request{})
	exhibits, err := (&Proof{Device: 7, Commands: [][]byte{accuse(sync, fork), twin.HandIn(3, 4)}}).Exhibits(coop.Ledger, account)
	require.NoError(t, err)
	require.Equal(t, []Exhibit{{false, 2, log.Entries[1:]}, {false, 4, twin.Entries[3:]}, {true, 4, twin.Entries[3:]}}, exhibits)

	for _, raw := range [][]byte{sync[1:], sibling.Sync(1, 4, Request{}), impostor.Sync(1, 4, Request{}), accuse(accuse(sync, fork), sync)} {
		_, err = (&Proof{Device: 7, Commands: [][]byte{raw}}).Exhibits(coop.Ledger, account)
		fixture.WantCode(t, err, BadProof)
	}
	_, err = (&Proof{Device: 8}).Exhibits(coop.Ledger, account)
	fixture.WantCode(t, err, UnknownDevice)
}

func TestABlockIsCheckedWithItsTailKeysAndNoSecret(t *testing.T) {
	log := sampleLog()
	twin, copied := log.Backup(), log.Payment(1, 4)
	twin.Entries[0].Amount++
	// A cheat tries to have the key of an honest tail shown, by copying that tail's public key.
	copied.Sealed = slices.Concat(copied.Sealed[:32], make([]byte, 60))
	copied.Sign(coop.Ledger, log.Key)
	b := &Block{Commands: [][]byte{
		log.HandIn(1, 3), log.Sync(1, 1, Request{}), Command{HandIn: copied}.Encode(coop.Ledger), accuse(log.HandIn(0, 2), twin.HandIn(0, 2)),
	}}
	want := coop.Verifier.VerifyAll(b.Commands)
	for _, v := range want {
		b.TailKeys = append(b.TailKeys, v.TailKeys...)
	}
	require.Len(t, b.TailKeys, 4)
	require.Zero(t, b.TailKeys[1])
	auditor, certified := fixture.Must(coop.BlockVerifier(0)), b.OutcomeHash(coop.Ledger, Hash{})
	require.Equal(t, want, fixture.Must(auditor.VerifyBlock(fixture.Must(DecodeBlock(b.Encode())))))

	b.TailKeys[0] = b.TailKeys[2]
	require.Nil(t, fixture.Must(auditor.VerifyBlock(b))[0].Segment)
	require.NotEqual(t, certified, b.OutcomeHash(coop.Ledger, Hash{}))
	b.TailKeys = nil
	_, err := auditor.VerifyBlock(b)
	fixture.WantCode(t, err, BadProof)
}

func TestAnArchivesSignaturesAreNotCheckedAgain(t *testing.T) {
	for _, name := range []string{"sync", "hand_in", "order"} {
		raw := goldenVectors(t)[name]
		raw[len(raw)-9] ^= 1
		v := coop.Verifier.ForArchive().VerifyAll([][]byte{raw})[0]
		require.NotNil(t, v, name)
		require.Equal(t, CommandID(raw), v.ID())
	}
}
