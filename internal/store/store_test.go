package store

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/ledger"
	"ferrowmere.coop/tallyline/internal/platform/disk"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

func TestARestartReplaysOnlyWhatFollowsTheNewestCheckpoint(t *testing.T) {
	s, mem := theStory(), vfs.NewMem()
	require.NoError(t, s.run(mem, top, ignore))
	store, err := Open(folder, Options{FS: mem, Log: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	defer store.Close()
	var replayed []uint64
	_, err = store.Load(t.Context(), Source{Charter: s.Charter, Verifiers: s.Verifiers, Replayed: func(_ *ledger.Ledger, a *ledger.Applied) {
		replayed = append(replayed, a.Outcome.Height)
	}})
	require.NoError(t, err)
	require.False(t, store.Reindexing())
	kept, err := store.checkpoints.Heights()
	require.NoError(t, err)
	if !slices.Equal(replayed, []uint64{22, 23, 24}) || !slices.Equal(kept, []uint64{14, 21}) || store.LatestCertificate().Outcome.Height != top {
		t.Errorf("replayed %v with checkpoints %v and certificate %v", replayed, kept, store.LatestCertificate())
	}
	if _, err := Open(folder, Options{FS: mem}); protocol.CodeOf(err) != InUse {
		t.Errorf("opening a store twice: %v", err)
	}
}

func TestSpansEndAtACertificateAndNeverCrossAHandover(t *testing.T) {
	s := theStory()
	store, err := s.start(vfs.NewMem())
	require.NoError(t, err)
	defer store.Close()
	require.NoError(t, s.tell(store, top, ignore))
	for _, c := range []struct {
		from     uint64
		maxBytes int
		last     uint64 // certificates are kept at checkpoints, at the handover, and at the tip
	}{{1, 1 << 20, handover}, {handover + 1, 1 << 20, top}, {handover + 1, 1500, 14}, {15, 100, 14}, {top + 1, 1 << 20, top}} {
		span, err := store.Span(c.from, c.maxBytes)
		require.NoError(t, err)
		if last := c.from + uint64(len(span.Blocks)) - 1; last != c.last || last >= c.from && span.Certificate.Outcome != s.chapters[last-1].Outcome {
			t.Errorf("%+v: the span ends at %d, with %v", c, last, span.Certificate)
		}
	}
}

func TestAnArchiveCountsAsDamagedUntilItIsMended(t *testing.T) {
	s, mem := theStory(), vfs.NewMem()
	require.NoError(t, s.run(mem, top, ignore))
	require.NoError(t, mem.Remove(folder+"/archive/000000000001.blocks"))
	store := openOnly(mem, folder)
	defer store.Close()
	_, damage := store.Block(1)
	require.Error(t, store.Mend(t.Context(), damage, func(context.Context, uint64) ([][]byte, error) { return nil, errors.New("no peer has it") }))
	require.True(t, store.IsDamaged())
	require.NoError(t, store.Mend(t.Context(), damage, s.fetch))
	require.False(t, store.IsDamaged())
}

func TestTheScrubberMendsWhatAReaderStumblesOn(t *testing.T) {
	s, mem := theStory(), vfs.NewMem()
	store, err := s.start(mem)
	require.NoError(t, err)
	defer store.Close()
	require.NoError(t, s.tell(store, top, ignore))
	flip(t, mem, folder+"/archive/000000000001.blocks", 50)
	if _, err := store.Span(1, 1<<20); !errors.Is(err, disk.ErrDamaged) {
		t.Fatalf("serving a damaged block: %v", err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	store.Scrub(ctx, func(ctx context.Context, height uint64) ([][]byte, error) {
		defer cancel()
		return s.fetch(ctx, height)
	})
	_, err = store.Span(1, 1<<20)
	require.NoError(t, err)
}

func TestADerivedFileOfAnotherFormatIsBuiltAgainAndNeverRead(t *testing.T) {
	checkpoints := []string{"/checkpoints/000000000014.state", "/checkpoints/000000000021.state"}
	for name, c := range map[string]struct {
		paths   []string
		format  disk.Format
		version uint32
		added   []byte
	}{
		"newer checkpoints":                  {checkpoints, checkpointFormat, checkpointFormat.Version + 1, nil},
		"older checkpoints":                  {checkpoints, checkpointFormat, checkpointFormat.Version - 1, nil},
		"a new field under the same version": {checkpoints, checkpointFormat, checkpointFormat.Version, []byte{0}},
		"a newer index":                      {[]string{"/history/SEAL"}, disk.Format{Magic: "TLYindex", Version: 99}, 99, nil},
		"an older index":                     {[]string{"/history/SEAL"}, disk.Format{Magic: "TLYindex", Version: 99}, 0, nil},
	} {
		t.Run(name, func(t *testing.T) {
			s, mem := theStory(), vfs.NewMem()
			require.NoError(t, s.run(mem, top, ignore))
			for _, path := range c.paths {
				contents := fixture.Must(c.format.ReadFile(mem, folder+path))
				require.NoError(t, disk.Format{Magic: c.format.Magic, Version: c.version}.WriteFile(mem, folder+path, append(contents, c.added...)))
			}
			_, err := s.audit(mem, folder)
			require.Equal(t, c.added != nil, err != nil, "the audit says: %v", err)

			store := fixture.Must(Open(folder, Options{FS: mem, Log: slog.New(slog.DiscardHandler)}))
			defer store.Close()
			replayed := 0
			fixture.Must(store.Load(t.Context(), Source{Charter: s.Charter, Verifiers: s.Verifiers, Replayed: func(*ledger.Ledger, *ledger.Applied) { replayed++ }}))
			require.Equal(t, c.format.Magic == "TLYindex", store.Reindexing())
			if store.Reindexing() {
				require.Zero(t, store.History.Height())
				require.NoError(t, store.Reindex(t.Context(), s.source()))
			} else {
				require.Equal(t, top, replayed)
			}
			require.NoError(t, s.read(t, store))
		})
	}
}

func TestAuditPassesAGoodStoreAcrossAHandover(t *testing.T) {
	s, mem := theStory(), vfs.NewMem()
	require.NoError(t, s.run(mem, top, ignore))
	found, err := s.audit(mem, folder)
	require.NoError(t, err)
	if found.Height != top || found.Certified != top || found.Indexed != top || found.Spends != s.spends {
		t.Errorf("found %+v, want %d spends", found, s.spends)
	}
}

// These have good checksums, as an operator who rewrote the files would give them.
func TestAuditCatchesForgeries(t *testing.T) {
	const at = 21
	for name, forge := range map[string]func(c *chapter){
		"a changed command": func(c *chapter) {
			raw := slices.Clone(c.Block.Commands[0])
			raw[len(raw)/2]++
			c.Block.Commands = [][]byte{raw}
		},
		"a dropped command": func(c *chapter) { c.Block.Commands = nil },
		"too few votes":     func(c *chapter) { c.certificate.Votes = c.certificate.Votes[1:] },
		"another outcome": func(c *chapter) {
			c.certificate.Outcome.Time++
			c.certificate = theStory().Certify(c.certificate.Outcome, 3, theStory().handovers...)
		},
		"a dropped posting": func(c *chapter) { c.Postings = nil },
		"a stale state":     func(c *chapter) { c.state = theStory().chapters[at-2].state },
	} {
		forged, mem := *theStory(), vfs.NewMem()
		forged.chapters = slices.Clone(forged.chapters)
		forged.chapters[at-1].Applied = new(*forged.chapters[at-1].Applied)
		forge(&forged.chapters[at-1])
		require.NoError(t, forged.run(mem, top, ignore))
		if _, err := forged.audit(mem, folder); err == nil {
			t.Errorf("the audit passed %s", name)
		}
	}
}

func TestCopiesOfARunningStorePassTheAudit(t *testing.T) {
	s, mem := theStory(), vfs.NewMem()
	store, err := s.start(mem)
	require.NoError(t, err)
	defer store.Close()
	require.NoError(t, s.tell(store, top, func(height uint64) {
		copied, err := Copy(t.Context(), mem, folder, "/backup", nil)
		require.NoError(t, err)
		if found, err := s.audit(mem, "/backup"); err != nil || copied != height || found.Height != height {
			t.Fatalf("at height %d: copied %d, found %+v, %v", height, copied, found, err)
		}
	}))
	if found, _ := s.audit(mem, "/backup"); found.Certified != 21 {
		t.Errorf("the copy is certified up to %d", found.Certified)
	}
}

// A loss was accepted, and the auditor knows of the handover that followed. The archive holds what was given up.
func TestAuditFailsALostHistoryThatEndsAtAHandover(t *testing.T) {
	s := theStory()
	for name, c := range map[string]struct{ archived, recovered uint64 }{
		"at the height of the true one": {5, 5},
		"at its own, before that":       {handover, handover + 1},
		"past it, with no certificate":  {5, 2},
	} {
		truth, l := &story{Coop: s.Coop}, ledger.New(s.Charter)
		for l.Height() < c.recovered-1 {
			truth.apply(l)
		}
		truth.apply(l, s.Order(protocol.Action{Kind: protocol.Recover, Committee: s.Committee().Next()}, 0))
		roster, mem := fixture.Must(s.Roster.Follow(truth.handovers...)), vfs.NewMem()
		require.EqualValues(t, 1, roster.Epoch())
		require.NoError(t, s.run(mem, c.archived, ignore))
		if c.archived > c.recovered { // as in a backup of a running node
			for _, file := range fixture.Must(mem.List(folder + "/archive")) {
				if strings.HasSuffix(file, ".certificates") {
					require.NoError(t, mem.Remove(folder+"/archive/"+file))
				}
			}
		}
		_, err := Audit(t.Context(), mem, folder, roster, s.Verifiers, Scope{})
		require.ErrorContains(t, err, "another history", name)

		_, err = Audit(t.Context(), mem, folder, fixture.Must(s.Roster.Follow(s.handovers...)), s.Verifiers, Scope{})
		require.NoError(t, err, "by its own handovers")
	}
}

func TestACopyShowsItsProgressAndGoesOnWhereItStopped(t *testing.T) {
	mem := vfs.NewMem()
	require.NoError(t, theStory().run(mem, top, ignore))
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	var copied int64
	watcher := &CopyWatcher{Progress: func(step string, done, total int64) {
		if step == "Copying blocks" {
			copied++
			require.Equal(t, []int64{copied, top}, []int64{done, total})
		}
		if copied == top/2 {
			stop()
		}
	}}
	_, err := Copy(ctx, mem, folder, "/backup", watcher)
	require.ErrorIs(t, err, context.Canceled)
	_, err = Copy(t.Context(), mem, folder, "/backup", watcher)
	require.NoError(t, err)
	require.EqualValues(t, top, copied)
}
