package store

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

// mirrorOf returns the folder of a mirror that fetched each block by itself. Block 7 stands for a handover, which it heard of a block later.
func mirrorOf(t *testing.T, blocks uint64) string {
	coop, dir := fixture.New("mirror", 4), t.TempDir()
	m, hash := fixture.Must(OpenMirror(dir, Options{})), coop.Ledger
	var before protocol.Certificate
	for height := uint64(1); height <= blocks; height++ {
		require.Equal(t, hash, fixture.Must(m.HashAt(t.Context(), coop.Ledger, height-1)))
		block := &protocol.Block{Height: height}
		outcome := block.Outcome(coop.Ledger, hash)
		certificate := coop.Certify(outcome, 3)
		require.NoError(t, m.Add([]*protocol.Block{block}, &certificate))
		if height == 8 {
			require.NoError(t, m.Prove(&before, true))
		}
		hash, before = outcome.Hash(coop.Ledger), certificate
	}
	require.NoError(t, m.Close())
	return dir
}

func TestAMirrorProvesItsLastBlocksAndKeepsFewOtherCertificates(t *testing.T) {
	const blocks = 21
	m := fixture.Must(OpenMirror(mirrorOf(t, blocks), Options{}))
	defer m.Close()
	require.EqualValues(t, 7, fixture.Must(m.NextCertificate(1)).Outcome.Height)
	require.EqualValues(t, 20, fixture.Must(m.NextCertificate(8)).Outcome.Height)
	require.EqualValues(t, blocks, m.LatestCertificate().Outcome.Height)
}

func TestAMirrorWhoseLastBlockIsDamagedStillServesEveryOther(t *testing.T) {
	dir := mirrorOf(t, 30)
	volume := filepath.Join(dir, archiveFolder, "000000000001.blocks")
	data := fixture.Must(os.ReadFile(volume))
	data[len(data)-1] ^= 1
	require.NoError(t, os.WriteFile(volume, data, 0o600))
	m := fixture.Must(OpenMirror(dir, Options{}))
	defer m.Close()
	require.Len(t, fixture.Must(m.Span(1, 1<<20)).Blocks, 29)
}
