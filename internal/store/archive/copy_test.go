package archive

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/platform/disk"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
)

func TestACopyThatStopsAtADamagedOldBlockHasTheCertificatesBeforeIt(t *testing.T) {
	from, log := t.TempDir(), slog.New(slog.DiscardHandler)
	source := fixture.Must(Open(disk.OS, from, 100, log))
	grow(t, source, 30, ignore)
	for height := range uint64(30) {
		require.NoError(t, source.AddCertificates(blockAt(height+1)))
	}
	require.NoError(t, source.Close())
	volume := fixture.Must(filepath.Glob(filepath.Join(from, "*.blocks")))[2]
	data := fixture.Must(os.ReadFile(volume))
	data[len(data)-1] ^= 1
	require.NoError(t, os.WriteFile(volume, data, 0o600))

	target := fixture.Must(Open(disk.OS, t.TempDir(), DefaultVolumeSize, log))
	defer target.Close()
	require.ErrorIs(t, target.CopyFrom(t.Context(), fixture.Must(OpenReader(disk.OS, from))), disk.ErrDamaged)
	height := fixture.Must(target.Sync())
	require.NotZero(t, height)
	require.Equal(t, height, fixture.Must(target.LastCertificate()).Height)
}
