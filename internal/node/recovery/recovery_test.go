package recovery

import (
	"context"
	"io"
	"log/slog"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/ledger"
	"ferrowmere.coop/tallyline/internal/node/catchup"
	"ferrowmere.coop/tallyline/internal/node/home"
	"ferrowmere.coop/tallyline/internal/peer"
	"ferrowmere.coop/tallyline/internal/platform/disk"
	"ferrowmere.coop/tallyline/internal/store"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

var (
	coop = fixture.New("Test Exchange", 7)
	same = coop.Committee().Next()
)

// A history is a ledger and its blocks, which a liar may make as it likes.
type history struct {
	*ledger.Ledger
	blocks []*protocol.Block
	waited time.Duration // since its node began to recover
	lead   time.Duration // as its order has it
}

// add makes a block of commands whose signatures it does not check.
func (h *history) add(commands ...[]byte) *protocol.Block {
	h.blocks = append(h.blocks, &h.Apply(h.Height()+1, max(h.Time(), 1), coop.Verifier.ForArchive().VerifyAll(commands)).Block)
	return h.blocks[len(h.blocks)-1]
}

func fund(amount protocol.Amount) []byte {
	return coop.Order(protocol.Action{Kind: protocol.SetLimit, Amount: amount}, 1000)
}

func recoverOrder() []byte {
	return coop.Order(protocol.Action{Kind: protocol.Recover, Committee: same}, 0)
}

// review has a node whose archive is own look at a peer's offer.
func review(t *testing.T, own, offered *history) (*ledger.Applied, error) {
	var meshes [2]*peer.Mesh
	addresses := map[peer.ID]string{}
	for i := range meshes {
		meshes[i] = fixture.Must(peer.Listen(peer.Config{Key: fixture.NodeKey(0, i), Listen: "127.0.0.1:0"}))
		defer meshes[i].Close()
		addresses[meshes[i].Self()] = meshes[i].Address()
	}
	meshes[0].SetPeers(addresses)
	meshes[1].SetPeers(addresses)
	archive := fixture.Must(store.Open(t.TempDir(), store.Options{}))
	defer archive.Close()
	for _, block := range offered.blocks {
		require.NoError(t, archive.Append(block, nil))
	}
	fixture.Must(archive.Sync())
	catchup.Serve(meshes[1], archive, func() *protocol.Roster { return coop.Roster }, nil)
	r := &run{began: time.Now().Add(-own.waited), attempt: attempt{
		Roster: coop.Roster, Ledger: own.Ledger, Verifier: coop.Verifier,
		Order: &Order{Order: &protocol.Order{Action: protocol.Action{Lead: protocol.PeriodOf(own.lead)}}},
		Peers: catchup.NewPeers(meshes[0], func(peer.ID) {}), Log: slog.New(slog.DiscardHandler),
	}}
	return r.replay(context.Background(), meshes[1].Self(), offered.blocks[len(offered.blocks)-1].Encode(), func([]byte) error { return nil })
}

func TestANodeVotesOnlyForASoundHistoryWithAllOfItsOwnBlocks(t *testing.T) {
	mine := fund(1)
	after := func(more func(*history)) func(*history) { return func(h *history) { h.add(mine); more(h) } }
	for name, test := range map[string]struct {
		make    func(*history)
		refusal string
	}{
		"a longer one":      {after(func(h *history) { h.add(fund(2)); h.add(recoverOrder()) }), ""},
		"a shorter one":     {func(h *history) { h.add(recoverOrder()) }, "lacks blocks"},
		"with no handover":  {after(func(h *history) { h.add(fund(2)) }), "does not end in a handover"},
		"past its handover": {after(func(h *history) { h.add(recoverOrder()); h.add() }), "another epoch"},
		"with a forged command": {after(func(h *history) {
			forged := fund(2)
			forged[len(forged)-40]++
			h.add(forged)
			h.add(recoverOrder())
		}), "no honest node would have kept"},
		"with results that nobody can check": {after(func(h *history) {
			last := h.add(recoverOrder())
			last.Idle = protocol.Hash{1}
			last.Results = protocol.JoinRoots(last.Results, last.Idle)
		}), "does not give the results"},
		"from next year": {after(func(h *history) {
			h.blocks = append(h.blocks, &h.Apply(2, protocol.TimeOf(time.Now().AddDate(1, 0, 0)), nil).Block)
			h.add(recoverOrder())
		}), "ahead of this node's clock"},
		"to nodes that were never probed": {after(func(h *history) {
			h.add(coop.Order(protocol.Action{Kind: protocol.Recover, Committee: fixture.Committee(1, 4)}, 0))
		}), "no honest node would have kept"},
	} {
		t.Run(name, func(t *testing.T) {
			own, offered := &history{Ledger: ledger.New(coop.Charter)}, &history{Ledger: ledger.New(coop.Charter)}
			own.add(mine)
			test.make(offered)
			if _, err := review(t, own, offered); test.refusal == "" {
				require.NoError(t, err)
			} else {
				require.ErrorContains(t, err, test.refusal)
			}
		})
	}
}

// A block does not name the one before it, so a rival's last blocks may replay. They are then another history.
func TestANodeNeverVotesForARivalOfItsOwnBlocks(t *testing.T) {
	own, rival := &history{Ledger: ledger.New(coop.Charter)}, &history{Ledger: ledger.New(coop.Charter)}
	own.add(fund(1))
	rival.add(fund(2))
	last := rival.add(recoverOrder())
	handover, err := review(t, own, rival)
	require.NoError(t, err)
	require.Equal(t, last.Outcome(coop.Ledger, own.OutcomeHash()), handover.Outcome)
	require.NotEqual(t, rival.OutcomeHash(), handover.Outcome.Hash(coop.Ledger))
}

func TestANominationNeedsAQuorumThatHasEveryNodeThatTheOrderNames(t *testing.T) {
	nominate := func(height uint64, archives []int, nodes ...int) *protocol.Nomination {
		m := &protocol.Nomination{Archives: archives}
		m.Handover.Outcome.Height = height
		for _, node := range nodes {
			m.Sign(coop.Ledger, fixture.NodeKey(0, node))
		}
		return m
	}
	named := []int{0, 1, 2, 3, 4, 5}
	for name, test := range map[string]struct {
		archives []int
		heard    []*protocol.Nomination
		complete bool
	}{
		"five":                       {nil, []*protocol.Nomination{nominate(1, nil, 1, 2), nominate(1, nil, 3, 4)}, true},
		"four, one of them twice":    {nil, []*protocol.Nomination{nominate(1, nil, 1, 2, 3), nominate(1, nil, 3)}, false},
		"a fifth for another":        {nil, []*protocol.Nomination{nominate(1, nil, 1, 2, 3), nominate(2, nil, 4)}, false},
		"a fifth who accepts a loss": {nil, []*protocol.Nomination{nominate(1, nil, 1, 2, 3), nominate(1, named, 4)}, false},
		"a fifth who is a stranger":  {nil, []*protocol.Nomination{nominate(1, nil, 1, 2, 3), nominate(1, nil, 7)}, false},
		"five others, for another":   {nil, []*protocol.Nomination{nominate(2, nil, 1, 2, 3, 4, 5)}, true},
		"six, but not all the named": {named, []*protocol.Nomination{nominate(1, named, 1, 2, 3, 4, 6)}, false},
		"all the named":              {named, []*protocol.Nomination{nominate(1, named, 1, 2, 3, 4, 5)}, true},
	} {
		n, own := newNominations(coop.Roster), nominate(1, test.archives, 0)
		require.True(t, n.begin(own))
		n.add(own)
		for _, m := range test.heard {
			n.hear(peer.ID{}, m.Encode())
		}
		require.Equal(t, test.complete, n.complete != nil, name)
		require.Len(t, n.own, 1, "a peer cannot make the node keep more")
	}
}

func TestALedgerThatIsAheadOfTheClocksKeepsALongTailButGivesALiarLittle(t *testing.T) {
	for _, test := range []struct {
		lead, tail, waited, ordered time.Duration
		kept                        bool
	}{
		{lead: 365 * 24 * time.Hour, tail: 50 * time.Minute, kept: true},
		{lead: 365 * 24 * time.Hour, tail: 3 * time.Hour},
		{lead: 365 * 24 * time.Hour, tail: 3 * time.Hour, waited: 2 * time.Hour, kept: true},
		{lead: 5 * time.Minute, tail: 50 * time.Minute},
		{lead: -time.Hour, tail: 65 * time.Minute, waited: 30 * time.Minute},
		{tail: 3 * time.Hour, ordered: 3 * time.Hour, kept: true},
		{tail: 3 * time.Hour, ordered: 2 * time.Hour},
	} {
		own, offered := &history{Ledger: ledger.New(coop.Charter), waited: test.waited, lead: test.ordered}, &history{Ledger: ledger.New(coop.Charter)}
		at := time.Now().Add(test.lead)
		own.Apply(1, protocol.TimeOf(at), nil)
		for i, at := range []time.Time{at, at.Add(test.tail)} {
			offered.blocks = append(offered.blocks, &offered.Apply(uint64(i+1), protocol.TimeOf(at), nil).Block)
		}
		offered.add(recoverOrder())
		_, err := review(t, own, offered)
		require.Equal(t, test.kept, err == nil, "%+v: %v", test, err)
	}
}

// pad adds a block of a little more than so many MiB. Its orders are refused, and kept all the same.
func (h *history) pad(mib int) {
	opening := protocol.Opening{Name: strings.Repeat("x", protocol.MaxNameBytes)}
	opening.Devices = slices.Repeat([]protocol.Enrolment{{Name: opening.Name}}, protocol.MaxDevices)
	var commands [][]byte
	for size := 0; size <= mib<<20; size += len(commands[len(commands)-1]) {
		commands = append(commands, coop.Order(protocol.Action{Kind: protocol.OpenAccounts, Openings: slices.Repeat([]protocol.Opening{opening}, 400)}, protocol.TimeOf(time.Now().AddDate(9, 0, 0))))
	}
	h.add(commands...)
}

func TestALiarCanAddNoBlockThatIsTooLargeAndFewThatAreLarge(t *testing.T) {
	offer := func(waited time.Duration, mibs ...int) error {
		offered := &history{Ledger: ledger.New(coop.Charter)}
		for _, mib := range mibs {
			offered.pad(mib)
		}
		offered.add(recoverOrder())
		_, err := review(t, &history{Ledger: ledger.New(coop.Charter), waited: waited}, offered)
		return err
	}
	require.ErrorContains(t, offer(0, 8), "too large")
	require.ErrorContains(t, offer(-time.Minute, 7, 7, 7, 7), "too far ahead", "however long the check itself takes")
	require.NoError(t, offer(time.Minute, 7, 7, 7, 7), "an honest offer may be as large, and gets through in the end")
}

func TestAnOrderCanBeGivenWhileTheLastRecoveryIsClearedAway(t *testing.T) {
	h := &home.Home{Dir: t.TempDir()}
	require.NoError(t, saveProof(h, new(protocol.Certificate)))
	require.NoError(t, orderFormat.WriteFile(disk.OS, orders(h).Path(0), nil))
	require.NoError(t, orderFormat.WriteFile(disk.OS, orders(h).Path(1), nil))
	require.NoError(t, orderFormat.Save(disk.OS, orders(h).Path(2), func(io.Writer) error { return end(h, 0) }))
	require.Equal(t, []uint64{1, 2}, fixture.Must(orders(h).Heights()))
	require.NotNil(t, fixture.Must(loadProof(h)), "a stale order must not erase the proof of a rollback")
}

// The certificate may be of a history that is lost. If it ended each attempt, a liar could show it again and again.
func TestACertificateWhoseBlocksNobodyServesEndsNoAttempt(t *testing.T) {
	mesh := fixture.Must(peer.Listen(peer.Config{Key: fixture.NodeKey(0, 0), Listen: "127.0.0.1:0"}))
	defer mesh.Close()
	r := &Recovery{host: Host{Peers: catchup.NewPeers(mesh, func(peer.ID) {}), Tip: func() Tip { return Tip{} }}}
	var heard atomic.Pointer[catchup.News]
	heard.Store(&catchup.News{Roster: coop.Roster, Certificate: new(coop.Certify(protocol.Outcome{Height: MaxBlocks}, 5))})
	ctx, cancel := context.WithTimeout(t.Context(), 2500*time.Millisecond)
	defer cancel()
	_ = r.watchLag(ctx, &heard)
	require.Error(t, ctx.Err(), "the attempt was ended")
}
