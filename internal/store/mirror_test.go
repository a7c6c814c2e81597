package store

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

func TestAMirrorProvesItsLastBlockAndKeepsFewOtherCertificates(t *testing.T) {
	coop, dir := fixture.New("mirror", 4), t.TempDir()
	m, hash := fixture.Must(OpenMirror(dir, Options{})), coop.Ledger
	for height := uint64(1); height <= 20; height++ {
		require.Equal(t, hash, fixture.Must(m.HashAt(t.Context(), coop.Ledger, height-1)))
		block := &protocol.Block{Height: height}
		outcome := block.Outcome(coop.Ledger, hash)
		certificate := coop.Certify(outcome, 3)
		require.NoError(t, m.Add([]*protocol.Block{block}, &certificate))
		if hash = outcome.Hash(coop.Ledger); height == 7 {
			require.NoError(t, m.Prove(&certificate, true))
		}
	}
	require.NoError(t, m.Close())
	m = fixture.Must(OpenMirror(dir, Options{}))
	defer m.Close()
	require.EqualValues(t, 7, fixture.Must(m.NextCertificate(1)).Outcome.Height)
	require.EqualValues(t, 20, fixture.Must(m.NextCertificate(8)).Outcome.Height)
}
