package comet

import (
	"bytes"
	"runtime"
	"testing"
	"time"
	"weak"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/state"
	"github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	"ferrowmere.coop/tallyline/internal/consensus/bundle"
	"ferrowmere.coop/tallyline/internal/peer"
	"ferrowmere.coop/tallyline/internal/platform/codec"
	"ferrowmere.coop/tallyline/internal/testkit/memlog"
)

// Not parallel, since it counts the whole process's allocations.
func TestALiarsReportIsRefusedBeforeItIsDecoded(t *testing.T) {
	genesis, _ := Chain{First: 1, Start: time.Unix(1, 0), Nodes: []peer.ID{{1}}}.genesis()
	for _, count := range []int{30_000, 6_000_000} {
		votes := bytes.Repeat([]byte{signaturesField<<3 | 2, 0}, count)
		block := protowire.AppendBytes([]byte{lastCommitField<<3 | 2}, votes)
		lies := [][]byte{
			Report{Latest: votes, Blocks: [][]byte{codec.Pack([][]byte{block, votes})}}.Encode(),
			Report{Blocks: make([][]byte, count)}.Encode(),
		}
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		for _, lie := range lies {
			if reply, ok := DecodeReport(lie); ok {
				(&Witness{genesis: genesis}).Check(&reply, 1, new(Findings))
			}
		}
		runtime.ReadMemStats(&after)
		if used := after.TotalAlloc - before.TotalAlloc; used > 1<<20 {
			t.Errorf("reports of %d empty items took %d bytes", count, used)
		}
	}
}

func TestABlockFromAReportKeepsNoneOfThatReportInMemory(t *testing.T) {
	data := Report{Latest: make([]byte, 1<<20), Blocks: [][]byte{decisionOf(2).Encode()}}.Encode()
	sent := weak.Make(&data[0])
	reply, _ := DecodeReport(data)
	d, err := decodeDecision(reply.Blocks[0])
	require.NoError(t, err)
	runtime.GC()
	require.Nil(t, sent.Value())
	runtime.KeepAlive(d)
}

// decisionOf is well formed, though nobody signed it.
func decisionOf(height int64, bundles ...*bundle.Bundle) *decision {
	var txs []types.Tx
	for _, b := range bundles {
		txs = append(txs, b.Digest[:])
	}
	block := types.MakeBlock(height, txs, &types.Commit{}, nil)
	block.ProposerAddress, block.ValidatorsHash = make([]byte, 20), make([]byte, 32)
	parts, _ := block.MakePartSet(types.BlockPartSizeBytes)
	id := types.BlockID{Hash: block.Hash(), PartSetHeader: parts.Header()}
	return &decision{block, parts, &types.Commit{Height: height, BlockID: id, Signatures: []types.CommitSig{types.NewCommitSigAbsent()}}}
}

func FuzzWhatPeersSendNeverPanics(f *testing.F) {
	b := memlog.BundleOf(2, 10)
	f.Add(b.Data)
	f.Add(decisionOf(2, b).Encode())
	genesis, _ := Chain{First: 1, Start: time.Unix(1, 0), Nodes: []peer.ID{{1}}}.genesis()
	f.Fuzz(func(t *testing.T, data []byte) {
		if b, ok := bundle.Decode(data); ok && !b.Load.Within(bundle.Max) && !isOneCommand(b) {
			t.Errorf("a bundle holds %+v", b.Load)
		}
		if d, err := decodeDecision(data); err == nil && d.verify(genesis) == nil {
			t.Error("a block that nobody signed was believed")
		}
	})
}

func FuzzAReportProvesNothingUnsigned(f *testing.F) {
	genesis, _ := Chain{First: 1, Start: time.Unix(1, 0), Nodes: []peer.ID{{1, 2, 3}}}.genesis()
	d := decisionOf(2)
	vote, _ := (&cmtproto.Vote{Type: cmtproto.PrevoteType, Height: 2, ValidatorAddress: make([]byte, 20), Signature: make([]byte, 64)}).Marshal()
	f.Add(encodeCommit(d.commit), vote, d.Encode())
	f.Fuzz(func(t *testing.T, latest, yourVote, block []byte) {
		var shown Findings
		(&Witness{genesis: genesis, self: peer.ID{4}}).Check(&Report{Latest: latest, YourVote: yourVote, Blocks: [][]byte{block}}, 2, &shown)
		if shown != (Findings{}) {
			t.Errorf("it showed %+v", shown)
		}
	})
}

func TestFLiarsAmongAQuorumCannotChooseABlocksTime(t *testing.T) {
	now := time.Now()
	genesis, _ := Chain{First: 1, Start: now, Nodes: []peer.ID{{1}, {2}, {3}, {4}, {5}, {6}, {7}}}.genesis()
	for _, lie := range []time.Time{now.Add(-time.Hour), now.Add(time.Hour)} {
		var commit types.Commit
		for i, said := range []time.Time{lie, lie, now, now, now} {
			commit.Signatures = append(commit.Signatures, types.CommitSig{
				BlockIDFlag: types.BlockIDFlagCommit, ValidatorAddress: genesis.Validators.Validators[i].Address, Timestamp: said,
			})
		}
		median, _ := state.MedianTime(&commit, genesis.Validators)
		older, _ := state.MedianTimeLegacy(&commit, genesis.Validators)
		if !median.Equal(now) || !older.Equal(now) {
			t.Errorf("CometBFT accepts %v or %v at %v", median, older, now)
		}
	}
}

func isOneCommand(b *bundle.Bundle) bool {
	commands, _ := bundle.Commands(b.Data)
	return len(commands) == 1 && b.Load.Bytes <= bundle.Max.Bytes
}
