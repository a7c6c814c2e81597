package ledger_test

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/ledger"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	p "ferrowmere.coop/tallyline/protocol"
)

func TestEachOutcomeIsChainedToTheOneBefore(t *testing.T) {
	w := newWorld(t)
	equal(t, w.OutcomeHash(), coop.Ledger)
	w.apply()
	equal(t, w.OutcomeHash(), w.last.Outcome.Hash(coop.Ledger))
	require.Panics(t, func() { w.Apply(w.Height(), w.now, nil) })
}

func TestAnArchivedBlockThatWasChangedIsRefused(t *testing.T) {
	w := newWorld(t)
	w.apply(coop.Order(p.Action{Kind: p.Recover, Committee: fixture.Committee(1, 4)}, 0))
	for name, change := range map[string]func(*p.Block){
		"height":  func(b *p.Block) { b.Height++ },
		"epoch":   func(b *p.Block) { b.Epoch++ },
		"time":    func(b *p.Block) { b.Time = -1 },
		"results": func(b *p.Block) { b.Results[0]++ },
		"roll":    func(b *p.Block) { b.Roll[0]++ },
		"padded":  func(b *p.Block) { b.Commands = slices.Concat(b.Commands, b.Commands) },
		"idle":    func(b *p.Block) { b.Idle, b.Results = p.Hash{1}, p.JoinRoots(b.Results, p.Hash{1}) },
	} {
		block := w.last.Block
		change(&block)
		_, err := ledger.New(coop.Charter).Replay(&block, verify(t, block.Commands))
		require.Error(t, err, name)
	}
}

func TestAReplayProvesARecoveryToTheNextCommittee(t *testing.T) {
	w := newWorld(t)
	recovery := coop.Order(p.Action{Kind: p.Recover, Committee: fixture.Committee(1, 4)}, 0) // it never expires
	w.apply(recovery, recovery)
	equal(t, len(w.last.Results), 2) // the order's and the handover: the copy's is dropped
	again := fixture.Must(ledger.New(coop.Charter).Replay(&w.last.Block, verify(t, w.last.Block.Commands)))
	equal(t, codeOf(coop.Follow(*again.Handover(coop.Certify(again.Outcome, 3)))), p.OK)
	w.restart()
	equal(t, w.Epoch(), 1)
	w.refuses(recovery, p.OK)
	equal(t, w.last.Committee, nil)
}

// refuses checks that a command gets a verdict and takes no room in the archive.
func (w *world) refuses(raw []byte, want p.Code) {
	w.Helper()
	equal(w, w.apply(raw).Code, want)
	equal(w, len(w.last.Block.Commands), 0)
}

func TestAStrangersCommandIsRefusedAndLeavesNoTrace(t *testing.T) {
	w, ada, d, _ := market(t)
	equal(t, w.Admit(verify(t, [][]byte{d.request(0)})[0]), nil)
	for _, id := range []p.DeviceID{0, 2, 4, 1000} {
		stranger := d.backup()
		stranger.Device = id
		equal(t, p.CodeOf(w.Admit(verify(t, [][]byte{stranger.request(0)})[0])), p.UnknownDevice)
		w.refuses(stranger.request(0), p.UnknownDevice)
	}
	equal(t, p.CodeOf(w.AdmitDevice(0, p.PublicKey{})), p.UnknownDevice)
	equal(t, p.CodeOf(w.AdmitDevice(4, p.PublicKey{})), p.UnknownDevice)
	w.order(p.Action{Kind: p.OpenAccounts, Openings: make([]p.Opening, 253)}) // which fills a page of rows
	w.refuses(coop.OrderAfter(w.Point(), p.Action{Kind: p.Pause, Account: 256}, w.now, ada.recovery), p.NotAllowed)
	equal(t, codeOf(w.MayRead(&p.Query{Time: w.now, Kind: p.QuerySpends, Account: 256, ShortHashes: make([]p.ShortHash, 1)})), p.NotAllowed)
}

func TestABlockSkipsWhatFailedVerificationAndWhatIsBeyondItsSize(t *testing.T) {
	w, _, d, _ := market(t)
	commands := append(make([]*p.Verified, p.MaxBlockCommands-1), verify(t, [][]byte{d.request(0), d.request(0)})...)
	equal(t, len(w.Apply(w.Height()+1, w.now, commands).Results), 1)
}

func TestEveryRunAdvanceAndRepaymentIsPostedOnce(t *testing.T) {
	w, ada, d, shop := market(t)
	d.pay(shop, 1)
	early := d.request(1000)
	d.pay(shop, 2)
	d.pay(shop, 3)
	d.pay(shop, 1000)
	w.apply(early, d.HandIn(0, 2), d.HandIn(2, 4))
	run := func(command int, seq uint64) p.Posting {
		return p.Posting{Height: w.Height(), Time: w.now, Account: ada.id, Command: command, Accounts: 3, Run: d.Segment(seq, seq)}
	}
	require.Equal(t, []p.Posting{run(0, 1), run(1, 2), run(2, 3)}, w.last.Postings)

	w.wait(2 * fixture.Lifetime)
	for _, advance := range []p.Amount{0, 300} {
		w.fund(advance)
		ada.phones[1].sync(1000)
		equal(t, len(w.last.Postings), int(min(advance, 1)))
	}
	equal(t, w.last.Postings[0].Amount, 300)
	equal(t, w.last.Postings[0].Kind, p.MovedByAdvance)
	d.Entries = d.Entries[:3]
	d.surrender()
	w.apply(d.Sync(4, 3, p.Request{})) // it is repaid at once, though nobody asks for a grant
	equal(t, w.last.Postings[0].Amount, 300)
	equal(t, w.last.Postings[0].Kind, p.MovedByRepayment)
}

func TestASnapshotDoesNotChangeAsTheLedgerMovesOn(t *testing.T) {
	w, d, _, shop := capped(t)
	bytesOf := func(s *ledger.Snapshot) []byte {
		var b bytes.Buffer
		equal(t, fixture.Must(s.WriteTo(&b)), int64(b.Len()))
		return b.Bytes()
	}
	snapshot, clone := w.Snapshot(), w.Clone()
	before := bytesOf(snapshot)
	d.pay(shop, 5)
	d.sync(0)
	opened := w.open(1, 1)
	other := coop.OrderAfter(w.Point(), p.Action{Kind: p.OpenAccounts, Openings: []p.Opening{{Name: "Other"}}}, w.now)
	clone.Apply(clone.Height()+1, w.now, verify(t, [][]byte{other}))
	require.Equal(t, before, bytesOf(snapshot))
	require.Equal(t, bytesOf(w.replica.Snapshot()), bytesOf(w.Snapshot()))
	require.NotEqual(t, "Other", w.view(opened.id).Name)
}

func TestACheckpointIsRestoredOnlyWholeAndForItsOwnLedger(t *testing.T) {
	w, _, _, _ := capped(t)
	var b bytes.Buffer
	fixture.Must(w.Snapshot().WriteTo(&b))
	whole := b.Bytes()
	for size := range len(whole) {
		_, err := ledger.Restore(coop.Charter, bytes.NewReader(whole[:size]))
		require.ErrorContains(t, err, "cut short", "cut at %d", size)
	}
	equal(t, codeOf(ledger.Restore(fixture.New("Another", 4).Charter, bytes.NewReader(whole))), p.WrongLedger)
	_, err := ledger.Restore(coop.Charter, bytes.NewReader(append(whole, 0)))
	require.ErrorIs(t, err, ledger.ErrGarbled)
}

// A shortDisk fails its first write.
type shortDisk struct{ writes int }

func (d *shortDisk) Write(b []byte) (int, error) {
	if d.writes++; d.writes == 1 {
		return 0, bytes.ErrTooLarge
	}
	return len(b), nil
}

func TestALargeCheckpointIsWrittenInPiecesAndFailsIfOneDoes(t *testing.T) {
	w := newWorld(t)
	for range 8 {
		w.order(p.Action{Kind: p.OpenAccounts, Openings: slices.Repeat([]p.Opening{{Name: strings.Repeat("x", 64)}}, p.MaxOpenings)})
	}
	before := w.Fingerprint()
	w.restart()
	equal(t, w.Fingerprint() == before, true)
	_, err := w.Snapshot().WriteTo(new(shortDisk))
	equal(t, err, bytes.ErrTooLarge)
	sound := &shortDisk{writes: 1}
	fixture.Must(w.Snapshot().WriteTo(sound))
	equal(t, sound.writes-1, 2)
}
