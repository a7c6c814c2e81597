package consensus

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/peer"
	"ferrowmere.coop/tallyline/internal/platform/disk"
)

// A signerRig is a signer on a disk that can lose power.
type signerRig struct {
	*testing.T
	*signer
	fs *vfs.MemFS
}

func newSignerRig(t *testing.T, record lastVote) *signerRig {
	r := &signerRig{T: t, fs: vfs.NewCrashableMem()}
	r.open(record)
	return r
}

func (r *signerRig) open(record lastVote) {
	var err error
	if r.signer, err = openSigner(r.fs, Config{Dir: "/engine", Key: ed25519.NewKeyFromSeed(make([]byte, 32))}, record); err != nil {
		r.Fatal(err)
	}
	r.prepare = func(position) error { return nil }
	r.signed = func(ballot, *cmtproto.Vote) {}
}

func (r *signerRig) cutPower() {
	r.fs = r.fs.CrashClone(vfs.CrashCloneCfg{})
	record, err := readLastVote(r.fs, "/engine")
	if record == nil {
		r.Fatalf("the last vote is lost: %v", err)
	}
	r.open(*record)
}

// sign asks for a vote for a block (0 for none), and expects the given error.
func (r *signerRig) sign(height int64, round int32, s step, block byte, want error) *cmtproto.Vote {
	r.Helper()
	b := ballot{At: position{Height: height, Round: round, Step: s}}
	if block != 0 {
		b.Block = choice{Hash: [32]byte{block}, PartsHash: [32]byte{block}, Parts: 1}
	}
	vote := b.vote()
	vote.Timestamp = time.Now().UTC()
	if err := r.SignVote("chain", vote); !errors.Is(err, want) {
		r.Errorf("at %+v got %v, want %v", b.At, err, want)
	}
	return vote
}

func TestAPowerCutNeverLetsAVoteBeContradicted(t *testing.T) {
	r := newSignerRig(t, lastVote{})
	first := r.sign(5, 1, prevote, 'A', nil)
	r.cutPower()
	r.sign(5, 1, prevote, 'B', errAlreadySigned)
	r.sign(5, 0, precommit, 'B', errAlreadySigned)
	r.sign(4, 9, prevote, 'B', errAlreadySigned)
	if again := r.sign(5, 1, prevote, 'A', nil); !bytes.Equal(again.Signature, first.Signature) {
		t.Error("the same vote was signed differently")
	}
	nodes := types.NewValidatorSet([]*types.Validator{types.NewValidator(r.key.PubKey(), votingPower)})
	if again := r.repeatLast("chain", nodes, 5); again == nil || !bytes.Equal(again.Signature, first.Signature) {
		t.Errorf("the last vote was repeated as %v", again)
	}
	proposal := &cmtproto.Proposal{Height: 5, Round: 2}
	if err := r.SignProposal("chain", proposal); err != nil {
		t.Fatal(err)
	}
	r.cutPower()
	if err := r.SignProposal("chain", proposal); !errors.Is(err, errAlreadySigned) {
		t.Errorf("a second proposal got %v", err)
	}
}

func TestANodeThatForgotItsLockSignsNothingMoreAtThatHeight(t *testing.T) {
	r := newSignerRig(t, lastVote{})
	r.sign(5, 0, precommit, 'A', nil)
	r.sign(5, 1, prevote, 'A', nil)
	r.cutPower()
	r.sign(5, 2, prevote, 'B', errLockForgotten)
	r.lockKnown = true
	r.sign(5, 2, prevote, 'A', nil)
	r.cutPower()
	r.sign(6, 0, prevote, 'C', nil)
}

func TestARestartDoesNotEndASittingOut(t *testing.T) {
	r := newSignerRig(t, lastVote{SitOut: 7})
	r.cutPower()
	r.sign(7, 3, prevote, 'A', errSittingOut)
	r.sign(8, 0, prevote, 'A', nil)
}

func TestBeginNeverErasesAVoteOfItsEpoch(t *testing.T) {
	dir, voted := t.TempDir(), lastVote{Last: ballot{At: position{Epoch: 3, Height: 9}}, SitOut: 11}
	require.NoError(t, createLastVote(disk.OS, dir, voted))
	for epoch, want := range []lastVote{voted, voted, voted, voted, {Last: ballot{At: position{Epoch: 4}}}} {
		require.NoError(t, Begin(dir, peer.ID{}, uint64(epoch)))
		got, err := readLastVote(disk.OS, dir)
		require.NoError(t, err)
		require.Equal(t, &want, got)
	}
}

func TestBeginMakesSafeTheRecordThatAKilledProcessLeft(t *testing.T) {
	fsys := vfs.NewCrashableMem()
	require.NoError(t, createLastVote(fsys, "/draft", lastVote{}))
	require.NoError(t, disk.MakeFolder(fsys, "/engine"))
	require.NoError(t, fsys.Rename("/draft/"+lastVoteName, "/engine/"+lastVoteName)) // It was killed before it synced the folder.
	require.NoError(t, begin(fsys, "/engine", peer.ID{}, 0))
	record, err := readLastVote(fsys.CrashClone(vfs.CrashCloneCfg{}), "/engine")
	require.NoError(t, err)
	require.NotNil(t, record)
}

func TestANodeRefusesAnothersLastVote(t *testing.T) {
	c := newCommittee(t, 4)
	config := c.nodes[0].config
	config.Chain, config.Dir = c.chain, c.nodes[1].config.Dir
	require.ErrorContains(t, New(config).Run(t.Context(), 0, nil), "holds the votes of node "+c.nodes[1].config.Mesh.Self().String())
	require.Error(t, Begin(config.Dir, config.Mesh.Self(), 1))
}

func TestNothingIsSignedBelowAHeightThatIsProvedDecided(t *testing.T) {
	r := newSignerRig(t, lastVote{})
	r.proved = 20
	r.sign(19, 0, precommit, 0, errSittingOut)
	r.sign(20, 0, prevote, 1, nil) // Only a liar may have that block's votes.
}
