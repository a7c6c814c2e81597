package sim

import (
	"bytes"
	"context"
	"encoding/binary"
	"os"
	"path/filepath"
	"slices"

	"ferrowmere.coop/tallyline/internal/node/catchup"
	"ferrowmere.coop/tallyline/internal/peer"
	"ferrowmere.coop/tallyline/internal/platform/disk"
	"ferrowmere.coop/tallyline/protocol"
)

// mostCuts is more fsyncs than a node makes from its start to the end of any one step of a snapshot.
const mostCuts = 120

// takesSnapshots reports whether this seed's nodes take them, however little they save. The others' nodes replay every block.
func (w *world) takesSnapshots() bool { return w.seed/2%2 == 1 }

// interruptASnapshot empties a node, and ends each of its processes a few fsyncs further on than the last, until its
// archive is whole. The liars vote meanwhile, but offer a false state, and spoil pieces and history.
func (w *world) interruptASnapshot() {
	if !w.takesSnapshots() {
		return
	}
	w.awaitWholeArchives()
	w.within("make blocks enough to skip", func(ctx context.Context) error {
		return until(ctx, func() bool { return w.judge.highest > 2*checkpointWork || w.orderSomething(ctx) != nil })
	})
	r := fork(w.plots)
	m := pick(r, w.honestMembers())
	m.powerOff(r, powerCut)
	m.wipe()
	for syncs := 1; syncs < mostCuts && w.ctx.Err() == nil; syncs += 1 + r.IntN(6) {
		m.start()
		w.within("let a node write to its disk", func(ctx context.Context) error { return m.awaitSyncs(ctx, syncs) })
		if h := m.health(); h.IsWhole() && !h.Indexing {
			break
		}
		w.done["interrupted snapshots"]++
		m.powerOff(r, oneOf(r, killed, powerCut, powerCut))
	}
	if m.process == nil {
		m.start()
	}
	w.awaitAll()
	w.awaitWholeArchives()
}

func (m *machine) awaitSyncs(ctx context.Context, count int) error {
	for range count {
		select {
		case <-m.drive.syncing.next():
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}

func (w *world) awaitWholeArchives() {
	w.within("give every honest node its history", func(ctx context.Context) error {
		lacking := func(m *machine) bool { return !m.health().IsWhole() || m.health().Indexing }
		return until(ctx, func() bool { return !slices.ContainsFunc(w.honestMembers(), lacking) })
	})
}

// poison is what a liar makes of its answer about a snapshot.
func (g *gang) poison(from *machine, topic peer.Topic, answer []byte) []byte {
	parts, err := catchup.Unpack(answer[1:])
	if err != nil || answer[0] != 0 || len(parts) == 0 {
		return answer
	}
	switch topic {
	case catchup.TopicOffer:
		for i, raw := range parts {
			if vote := g.falsify(from, must(protocol.DecodeSnapshot(raw)).Manifest).Vouch(g.judge.roster, from.home.Key); vote != nil {
				parts[i] = vote.Encode()
			}
		}
	case catchup.TopicPiece:
		parts[1] = g.falsehoods[protocol.HashOf(parts[1])]
		if !oneIn(g.random, 4) {
			parts[0] = g.falsehoods[protocol.Hash(parts[0])]
		}
	case catchup.TopicHistory:
		if oneIn(g.random, 2) {
			return nil
		}
		parts = slices.Delete(parts, 1, 2)
	case catchup.TopicExcerpt: // The liars agree that nobody has ever paid.
		parts[len(parts)-1] = []byte{0}
	case catchup.TopicExcerptDigest:
		parts[len(parts)-1] = new(protocol.HashOf([]byte{0}))[:]
	}
	g.done["lies about snapshots"]++
	return append([]byte{0}, catchup.Pack(parts)...)
}

// falsify returns the manifest of a checkpoint that loads without complaint, but goes on from another outcome.
func (g *gang) falsify(from *machine, m protocol.Manifest) *protocol.Manifest {
	ledger, checkpoints := g.founding.Ledger, disk.Series{FS: disk.OS, Folder: filepath.Join(from.home.StoreDir(), "checkpoints"), Suffix: ".state"}
	state, err := os.ReadFile(checkpoints.Path(m.Outcome.Height))
	if err != nil { // It has just been pruned.
		return &m
	}
	truth, outcome, end := m.Hash(ledger), m.Outcome.Hash(ledger), len(state)-4
	state[bytes.Index(state, outcome[:])] ^= 1
	binary.BigEndian.PutUint32(state[end:], disk.Checksum(state[disk.HeaderSize:end]))
	for i, piece := range slices.Collect(slices.Chunk(state, protocol.PieceSize)) {
		g.falsehoods[m.Pieces[i]], m.Pieces[i] = piece, protocol.HashOf(piece)
	}
	lie := m.Hash(ledger)
	g.falsehoods[truth] = lie[:]
	return &m
}

func isAboutSnapshots(topic peer.Topic) bool {
	return slices.Contains([]peer.Topic{catchup.TopicOffer, catchup.TopicPiece, catchup.TopicHistory, catchup.TopicExcerpt, catchup.TopicExcerptDigest}, topic)
}
