package signer

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/consensus/blocklog"
	"ferrowmere.coop/tallyline/internal/platform/disk"
	"ferrowmere.coop/tallyline/internal/testkit/memlog"
)

func (r *signerRig) log() *blocklog.Log { return r.config.Log.(*blocklog.Log) }

func (r *signerRig) decide(height int64) { require.NoError(r, r.log().Add(memlog.BlockOf(height))) }

// prevote decides the height before, saves a round and votes.
func (r *signerRig) prevote(height int64) {
	r.decide(height - 1)
	require.NoError(r, r.log().AddRound(bytes.Repeat([]byte{byte(height)}, 700)))
	r.sign(height, 0, Prevote, 'A', nil)
}

// newestLog returns the path and the contents of the log's newest file.
func (r *signerRig) newestLog() (string, []byte) {
	names, err := r.fs.List("/chain")
	require.NoError(r, err)
	path := "/chain/" + slices.Max(names)
	data, err := disk.Read(r.fs, path)
	require.NoError(r, err)
	return path, data
}

// recallWith returns what the node recalls after a power cut that leaves a file with these contents.
func (r *signerRig) recallWith(path string, data []byte) *Record {
	after := &signerRig{T: r.T, fs: r.fs.CrashClone(vfs.CrashCloneCfg{})}
	file, err := after.fs.Create(path, vfs.WriteCategoryUnspecified)
	require.NoError(r, err)
	_, err = file.Write(slices.Clone(data))
	require.NoError(r, err)
	record, _ := after.recall()
	return record
}

func TestDamageAfterAPowerCutNeverHidesAVote(t *testing.T) {
	r := newSignerRig(t, Record{})
	for height := int64(2); height < 12; height++ { // through three files
		r.prevote(height)
		path, whole := r.newestLog()
		check := func(what string, at int, data []byte) {
			if record := r.recallWith(path, data); record != nil {
				require.Equal(t, height, record.Last.At.Height, "with the log %s at %d of %d", what, at, len(whole))
			}
		}
		for at := 0; at < len(whole); at += 3 {
			flipped := slices.Clone(whole)
			flipped[at] ^= 1 << (at % 8)
			check("flipped", at, flipped)
			check("cut", at, whole[:at])
			check("zeroed", at, append(whole[:at:at], make([]byte, len(whole)-at)...))
		}
	}
}

func TestAVoteThatAPowerCutTearsIsNotTakenForDamage(t *testing.T) {
	r, rng := newSignerRig(t, Record{}), rand.New(rand.NewPCG(1, 2))
	r.prevote(2)
	for height := int64(3); height < 6; height++ {
		_, before := r.newestLog()
		unsigned := &signerRig{T: t, fs: r.fs.CrashClone(vfs.CrashCloneCfg{})} // The record is written only once the log is synced.
		r.prevote(height)
		path, whole := r.newestLog()
		for range 200 {
			torn := append(slices.Clone(before), make([]byte, len(whole)-len(before))...)
			for at := 0; at < len(torn); at += sectorSize {
				if rng.IntN(3) > 0 {
					copy(torn[at:], whole[at:min(at+sectorSize, len(whole))])
				}
			}
			if rng.IntN(2) == 0 {
				torn = torn[:len(before)+rng.IntN(len(whole)-len(before))]
			}
			record := unsigned.recallWith(path, torn)
			require.NotNil(t, record)
			require.GreaterOrEqual(t, record.Last.At.Height, height-1)
		}
	}
}
