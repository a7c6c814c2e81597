package recovery

import (
	"context"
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
	"ferrowmere.coop/tallyline/internal/store"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

var (
	coop = fixture.NewUnder(1, "Test Exchange", 7) // under which a tail may end in an order to recover
	same = coop.Committee().Next()
)

// A history is a ledger and its blocks, which a liar may make as it likes.
type history struct {
	*ledger.Ledger
	blocks []*protocol.Block
	waited time.Duration // since its node began to recover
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

// review has a node whose archive is own check a peer's tail.
func review(t *testing.T, own, offered *history) error {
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
	s := sittingOf(t, own, meshes[0])
	_, err := s.keepTail(t.Context(), meshes[1].Self(), s.baseOf(offered.Ledger))
	return err
}

// openNode opens node 0's part in a recovery, in a folder, over an intact archive.
func openNode(t *testing.T, dir string, own *history, mesh *peer.Mesh) *Recovery {
	archive := fixture.Must(store.Open(t.TempDir(), store.Options{}))
	t.Cleanup(func() { archive.Close() })
	require.NoError(t, archive.MarkIntact())
	if mesh == nil {
		mesh = fixture.Must(peer.Listen(peer.Config{Key: fixture.NodeKey(0, 0), Listen: "127.0.0.1:0"}))
		t.Cleanup(func() { mesh.Close() })
	}
	return fixture.Must(Open(Host{
		Home: &home.Home{Dir: dir, Key: fixture.NodeKey(0, 0)}, Store: archive, Mesh: mesh, Peers: catchup.NewPeers(mesh, func(peer.ID) {}),
		Log: slog.New(slog.DiscardHandler), Ticket: NewTicket(), Verifiers: coop.Verifiers,
		Roster: func() *protocol.Roster { return coop.Roster }, Tip: func() Tip { return Tip{} },
		Fork: func() (*ledger.Ledger, *ledger.Applied) { return own.Clone(), nil },
	}))
}

func sittingOf(t *testing.T, own *history, mesh *peer.Mesh) *sitting {
	s := fixture.Must(openNode(t, t.TempDir(), own, mesh).newSitting(coop.Roster))
	s.began = s.began.Add(-own.waited)
	return s
}

func TestANodeKeepsOnlyASoundTailThatFollowsAllOfItsOwnBlocks(t *testing.T) {
	mine := fund(1)
	after := func(more func(*history)) func(*history) { return func(h *history) { h.add(mine); more(h) } }
	for name, test := range map[string]struct {
		make    func(*history)
		refusal string
	}{
		"a longer one":     {after(func(h *history) { h.add(fund(2)); h.add(recoverOrder()) }), ""},
		"with no handover": {after(func(h *history) { h.add(fund(2)) }), ""},
		"a shorter one":    {func(h *history) { h.add(recoverOrder()) }, "another history"},
		// A block does not name the one before it, so a rival's last blocks may replay.
		"a rival":           {func(h *history) { h.add(fund(2)); h.add() }, "another history"},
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
			if err := review(t, own, offered); test.refusal == "" {
				require.NoError(t, err)
			} else {
				require.ErrorContains(t, err, test.refusal)
			}
		})
	}
}

func TestALedgerThatIsAheadOfTheClocksKeepsALongTailButGivesALiarLittle(t *testing.T) {
	for _, test := range []struct {
		lead, tail, waited time.Duration
		kept               bool
	}{
		{lead: 365 * 24 * time.Hour, tail: 50 * time.Minute, kept: true},
		{lead: 365 * 24 * time.Hour, tail: 3 * time.Hour},
		{lead: 365 * 24 * time.Hour, tail: 3 * time.Hour, waited: 2 * time.Hour, kept: true},
		{lead: 5 * time.Minute, tail: 50 * time.Minute},
		{lead: -time.Hour, tail: 65 * time.Minute, waited: 30 * time.Minute},
		{tail: 3 * time.Hour},
	} {
		own, offered := &history{Ledger: ledger.New(coop.Charter), waited: test.waited}, &history{Ledger: ledger.New(coop.Charter)}
		at := time.Now().Add(test.lead)
		own.Apply(1, protocol.TimeOf(at), nil)
		for i, at := range []time.Time{at, at.Add(test.tail)} {
			offered.blocks = append(offered.blocks, &offered.Apply(uint64(i+1), protocol.TimeOf(at), nil).Block)
		}
		offered.add(recoverOrder())
		err := review(t, own, offered)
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
		return review(t, &history{Ledger: ledger.New(coop.Charter), waited: waited}, offered)
	}
	require.ErrorContains(t, offer(0, 8), "too large")
	require.ErrorContains(t, offer(-time.Minute, 7, 7, 7, 7), "too far ahead", "however long the check itself takes")
	require.NoError(t, offer(time.Minute, 7, 7, 7, 7), "an honest offer may be as large, and gets through in the end")
}

// The certificate may be of a history that is lost. If it ended each sitting, a liar could show it again and again.
func TestACertificateWhoseBlocksNobodyServesEndsNoSitting(t *testing.T) {
	mesh := fixture.Must(peer.Listen(peer.Config{Key: fixture.NodeKey(0, 0), Listen: "127.0.0.1:0"}))
	defer mesh.Close()
	r := &Recovery{host: Host{Peers: catchup.NewPeers(mesh, func(peer.ID) {}), Tip: func() Tip { return Tip{} }, Roster: func() *protocol.Roster { return coop.Roster }}}
	var heard atomic.Pointer[catchup.News]
	heard.Store(&catchup.News{Roster: coop.Roster, Certificate: new(coop.Certify(protocol.Outcome{Height: MaxBlocks}, 5))})
	ctx, cancel := context.WithTimeout(t.Context(), 2500*time.Millisecond)
	defer cancel()
	require.Nil(t, r.awaitBlocks(ctx, &heard))
	require.Error(t, ctx.Err(), "the sitting was ended")
}
