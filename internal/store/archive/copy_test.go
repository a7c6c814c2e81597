package archive

import (
	"errors"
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
	require.ErrorIs(t, target.CopyFrom(t.Context(), fixture.Must(OpenReader(disk.OS, from)), nil), disk.ErrDamaged)
	height := fixture.Must(target.Sync())
	require.NotZero(t, height)
	require.Equal(t, height, fixture.Must(target.LastCertificate()).Height)
}

func TestCopyingAgainMendsTheCopyOrFails(t *testing.T) {
	flip := func(path string) error {
		data := fixture.Must(os.ReadFile(path))
		data[len(data)/2] ^= 1
		return os.WriteFile(path, data, 0o600)
	}
	files := func(dir, suffix string) []string { return fixture.Must(filepath.Glob(filepath.Join(dir, "*"+suffix))) }
	for name, c := range map[string]struct {
		mishap func(from, to string) error
		fails  bool
	}{
		"a bit flips":             {mishap: func(_, to string) error { return flip(files(to, ".blocks")[0]) }},
		"a file is deleted":       {mishap: func(_, to string) error { return os.Remove(files(to, ".blocks")[1]) }},
		"the first is deleted":    {mishap: func(_, to string) error { return os.Remove(files(to, ".blocks")[0]) }},
		"a file is emptied":       {mishap: func(_, to string) error { return os.Truncate(files(to, ".blocks")[1], 0) }},
		"a certificate is spoilt": {mishap: func(_, to string) error { return flip(files(to, ".certificates")[1]) }},
		"certificates are lost":   {mishap: func(_, to string) error { return os.Remove(files(to, ".certificates")[0]) }},
		"the source has the same damage": {fails: true, mishap: func(from, to string) error {
			return errors.Join(flip(files(from, ".blocks")[1]), flip(files(to, ".blocks")[1]))
		}},
	} {
		t.Run(name, func(t *testing.T) {
			from, to, log := t.TempDir(), t.TempDir(), slog.New(slog.DiscardHandler)
			source := fixture.Must(Open(disk.OS, from, 100, log))
			grow(t, source, 30, ignore)
			for height := range uint64(30) {
				require.NoError(t, source.AddCertificates(blockAt(height+1)))
			}
			require.NoError(t, errors.Join(source.Close(), os.CopyFS(to, os.DirFS(from)), c.mishap(from, to)))

			target := fixture.Must(Open(disk.OS, to, 100, log))
			err := errors.Join(target.CopyFrom(t.Context(), fixture.Must(OpenReader(disk.OS, from)), nil), target.Close())
			if c.fails {
				require.ErrorIs(t, err, disk.ErrDamaged)
				return
			}
			require.NoError(t, errors.Join(err, inspect(disk.OS, to)))
			mended := fixture.Must(OpenReader(disk.OS, to))
			for height := uint64(1); height <= 30; height++ {
				require.Equal(t, blockAt(height), fixture.Must(mended.Block(height)))
				require.Equal(t, blockAt(height), fixture.Must(mended.CertificateUpTo(height)))
			}
		})
	}
}
