package signer

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/peer"
	"ferrowmere.coop/tallyline/internal/platform/disk"
	"ferrowmere.coop/tallyline/internal/testkit/memlog"
)

// A signerRig is a signer on a disk that can lose power.
type signerRig struct {
	*testing.T
	*Signer
	fs *vfs.MemFS
}

func newSignerRig(t *testing.T, record Record) *signerRig {
	r := &signerRig{T: t, fs: vfs.NewCrashableMem()}
	r.open(record, memlog.Open(t, r.fs))
	return r
}

func (r *signerRig) open(record Record, log Log) {
	var err error
	key := ed25519.NewKeyFromSeed(make([]byte, 32))
	r.Signer, err = Open(Config{
		FS: r.fs, Dir: "/engine", Log: log, Sign: func(message []byte) ([]byte, error) { return ed25519.Sign(key, message), nil },
		Prepare: func(Position) error { return nil }, Reckless: func() bool { return false },
	}, record)
	require.NoError(r, err)
}

func (r *signerRig) cutPower() {
	r.fs = r.fs.CrashClone(vfs.CrashCloneCfg{})
	record, log := r.recall()
	require.NotNil(r, record, "the last vote is lost")
	r.open(*record, log)
}

func (r *signerRig) recall() (*Record, Log) {
	log := memlog.Open(r.T, r.fs)
	record, err := Read(r.fs, "/engine")
	require.NoError(r, err)
	record, err = Recall(record, log, 0)
	require.NoError(r, err)
	return record, log
}

// sign asks for a vote for a block (0 for none), and expects the given error.
func (r *signerRig) sign(height int64, round int32, s Step, block byte, want error) []byte {
	r.Helper()
	b := Ballot{At: Position{Height: height, Round: round, Step: s}}
	if block != 0 {
		b.Block = Choice{Hash: [32]byte{block}, PartsHash: [32]byte{block}, Parts: 1}
	}
	now := time.Now()
	b.Seconds, b.Nanoseconds = now.Unix(), int32(now.Nanosecond())
	signature, err := r.Sign(b, func(b Ballot) []byte { return fmt.Append(nil, b) })
	if !errors.Is(err, want) {
		r.Errorf("at %+v got %v, want %v", b.At, err, want)
	}
	return signature
}

func TestAPowerCutNeverLetsAVoteBeContradicted(t *testing.T) {
	r := newSignerRig(t, Record{})
	first := r.sign(5, 1, Prevote, 'A', nil)
	r.cutPower()
	r.sign(5, 1, Prevote, 'B', errAlreadySigned)
	r.sign(5, 0, Precommit, 'B', errAlreadySigned)
	r.sign(4, 9, Prevote, 'B', errAlreadySigned)
	if again := r.sign(5, 1, Prevote, 'A', nil); !bytes.Equal(again, first) {
		t.Error("the same vote was signed differently")
	}
	r.sign(5, 2, Propose, 0, nil)
	r.cutPower()
	r.sign(5, 2, Propose, 0, errAlreadySigned)
}

func TestANodeThatForgotItsLockSignsNothingMoreAtThatHeight(t *testing.T) {
	r := newSignerRig(t, Record{})
	r.sign(5, 0, Precommit, 'A', nil)
	r.sign(5, 1, Prevote, 'A', nil)
	r.cutPower()
	r.sign(5, 2, Prevote, 'B', errLockForgotten)
	r.LockRestored()
	r.sign(5, 2, Prevote, 'A', nil)
	r.cutPower()
	r.sign(6, 0, Prevote, 'C', nil)
}

func TestARestartDoesNotEndASittingOut(t *testing.T) {
	r := newSignerRig(t, Record{SitOut: 7})
	r.cutPower()
	r.sign(7, 3, Prevote, 'A', errSittingOut)
	r.sign(8, 0, Prevote, 'A', nil)
}

func TestBeginNeverErasesAVoteOfItsEpoch(t *testing.T) {
	dir, voted := t.TempDir(), Record{Last: Ballot{At: Position{Epoch: 3, Height: 9}}, SitOut: 11}
	require.NoError(t, createRecord(disk.OS, dir, voted))
	for epoch, want := range []Record{voted, voted, voted, voted, {Last: Ballot{At: Position{Epoch: 4}}}} {
		require.NoError(t, Begin(disk.OS, dir, peer.ID{}, uint64(epoch)))
		got, err := Read(disk.OS, dir)
		require.NoError(t, err)
		require.Equal(t, &want, got)
	}
}

func TestBeginMakesSafeTheRecordThatAKilledProcessLeft(t *testing.T) {
	fsys := vfs.NewCrashableMem()
	require.NoError(t, createRecord(fsys, "/draft", Record{}))
	require.NoError(t, disk.MakeFolder(fsys, "/engine"))
	require.NoError(t, fsys.Rename("/draft/"+fileName, "/engine/"+fileName)) // It was killed before it synced the folder.
	require.NoError(t, Begin(fsys, "/engine", peer.ID{}, 0))
	record, err := Read(fsys.CrashClone(vfs.CrashCloneCfg{}), "/engine")
	require.NoError(t, err)
	require.NotNil(t, record)
}

func TestNothingIsSignedBelowAHeightThatIsProvedDecided(t *testing.T) {
	r := newSignerRig(t, Record{})
	r.config.Proved = 20
	r.sign(19, 0, Precommit, 0, errSittingOut)
	r.sign(20, 0, Prevote, 1, nil) // Only a liar may have that block's votes.
}

// voteThrough casts both votes at each of the first heights.
func (r *signerRig) voteThrough(top int64) {
	for height := int64(1); height <= top; height++ {
		r.sign(height, 0, Prevote, 'A', nil)
		r.sign(height, 0, Precommit, 'A', nil)
	}
}

func TestAVoteThatOnlyTheLogHasSyncedSurvivesAPowerCut(t *testing.T) {
	for top := int64(1); top <= 16; top++ {
		r := newSignerRig(t, Record{})
		r.sign(1, 0, Prevote, 'A', nil)
		early := r.Record()
		r.voteThrough(top)
		require.NoError(t, createRecord(r.fs, "/engine", early)) // as release 2.0.0 may have left it
		r.cutPower()
		r.cutPower()
		r.sign(top, 0, Precommit, 'B', errAlreadySigned)
		r.sign(top, 1, Prevote, 'B', errLockForgotten)
	}
}

func TestAProposalWithNoRecordIsNeverMadeTwice(t *testing.T) {
	for _, at := range []Position{{Height: 3, Round: 1}, {Height: 4}} {
		for _, orderly := range []bool{false, true} {
			r := newSignerRig(t, Record{})
			r.voteThrough(3)
			r.sign(at.Height, at.Round, Propose, 0, nil)
			r.sign(at.Height, at.Round, Propose, 0, errAlreadySigned)
			for range 2 {
				if orderly {
					require.NoError(t, r.Close())
				}
				r.cutPower()
				r.LockRestored()
				r.sign(at.Height, at.Round, Propose, 0, errAlreadySigned)
			}
			r.sign(at.Height, at.Round, Prevote, 0, nil)
		}
	}
}

func TestAnOrderlyStopCostsNoTurnAndNeedsNoLog(t *testing.T) {
	r := newSignerRig(t, Record{})
	r.voteThrough(3)
	require.NoError(t, errors.Join(r.Close(), r.fs.RemoveAll("/chain"), disk.SyncFolder(r.fs, "/")))
	r.cutPower()
	r.sign(3, 0, Precommit, 'B', errAlreadySigned)
	r.sign(4, 0, Propose, 0, nil)
}

func TestANodeWhoseLogIsLostInACrashKnowsThatItHasForgotten(t *testing.T) {
	r := newSignerRig(t, Record{})
	r.voteThrough(3)
	r.fs = r.fs.CrashClone(vfs.CrashCloneCfg{})
	require.NoError(t, r.fs.RemoveAll("/chain"))
	record, _ := r.recall()
	require.Nil(t, record)
}

func TestAFailedSyncOfTheRecordEndsTheSigning(t *testing.T) {
	r := newSignerRig(t, Record{})
	var failing atomic.Bool
	config := r.config
	config.FS = errorfs.Wrap(r.fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if failing.Load() && op.Kind == errorfs.OpFileSyncData && strings.HasSuffix(op.Path, fileName) {
			return syscall.EIO
		}
		return nil
	}))
	var err error
	r.Signer, err = Open(config, Record{})
	require.NoError(t, err)
	r.voteThrough(2)
	failing.Store(true)
	r.sign(99, 0, Prevote, 'A', syscall.EIO)
	failing.Store(false)
	r.sign(100, 0, Prevote, 'A', syscall.EIO)
	require.ErrorIs(t, r.Close(), syscall.EIO)
}
