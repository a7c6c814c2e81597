package archive

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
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
			require.NoError(t, errors.Join(err, Inspect(disk.OS, to)))
			mended := fixture.Must(OpenReader(disk.OS, to))
			for height := uint64(1); height <= 30; height++ {
				require.Equal(t, blockAt(height), fixture.Must(mended.Block(height)))
				require.Equal(t, blockAt(height), fixture.Must(mended.CertificateUpTo(height)))
			}
		})
	}
}

func TestDamageAnywhereInACopysLastVolumeIsNoticedAndCostsNoSoundBlock(t *testing.T) {
	const blocks = 4
	original, log := t.TempDir(), slog.New(slog.DiscardHandler)
	source := fixture.Must(Open(disk.OS, original, DefaultVolumeSize, log))
	for height := range uint64(blocks) {
		require.NoError(t, source.Append(Record{Height: height + 1, Data: []byte("data")}))
	}
	require.NoError(t, source.AddCertificates(blockAt(fixture.Must(source.Sync()))))
	require.NoError(t, source.Close())
	for at := range blocks * (frameSize + len("data")) {
		mem, damaged := vfs.NewMem(), uint64(at/(frameSize+len("data"))+1)
		require.NoError(t, mem.MkdirAll("copy", 0o700))
		for _, path := range fixture.Must(filepath.Glob(filepath.Join(original, "*"))) {
			data := fixture.Must(os.ReadFile(path))
			if filepath.Ext(path) == ".blocks" {
				data[disk.HeaderSize+at] ^= 1
			}
			require.NoError(t, disk.Replace(mem, "copy/"+filepath.Base(path), writeAll(data)))
		}
		copied := fixture.Must(OpenReader(mem, "copy"))
		second := fixture.Must(OpenCopy(mem, "second", DefaultVolumeSize, log))
		require.ErrorIs(t, errors.Join(second.CopyFrom(t.Context(), copied, nil), second.Close()), disk.ErrDamaged, at)
		require.ErrorContains(t, copied.CheckSource(&second.Reader), "the copy has 4 blocks")

		if damaged < blocks {
			mirror := fixture.Must(OpenCopy(mem, "copy", DefaultVolumeSize, log))
			require.EqualValues(t, blocks, fixture.Must(mirror.LastCertificate()).Height)
			require.Equal(t, "data", string(fixture.Must(mirror.Block(damaged+1)).Data))
			require.NoError(t, errors.Join(mirror.Mend(t.Context(), damaged, source.fetch), mirror.Close(), Inspect(mem, "copy")))
		}
	}
}
