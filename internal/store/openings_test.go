package store

import (
	"errors"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/platform/disk"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

// A slow story has a block every second day from 15 January 2027, so its checkpoints are of 27 January, and 10 and 24 February.
// Its store is closed, and f+1 nodes have signed each checkpoint.
func slowStory(t *testing.T) (*story, disk.FS) {
	s, mem := newStoryEvery(48*time.Hour, 3, ""), vfs.NewMem()
	store := fixture.Must(s.start(mem))
	for _, height := range []uint64{7, 14, 21} {
		require.NoError(t, s.tell(store, height, ignore))
		s.sign(t, store, height, 2)
	}
	require.NoError(t, errors.Join(s.tell(store, top, ignore), store.Close()))
	return s, mem
}

func (s *story) sign(t *testing.T, store *Store, height uint64, nodes int) {
	snapshot := &protocol.Snapshot{Manifest: *fixture.Must(store.Manifest(t.Context(), s.Ledger, height)), Epoch: 1}
	for node := range nodes {
		snapshot.Votes = append(snapshot.Votes, snapshot.Vouch(s.newest(), fixture.NodeKey(1, node)).Votes...)
	}
	require.NoError(t, store.KeepSignatures(snapshot))
}

func (s *story) auditDays(t *testing.T, fsys disk.FS, folder, first, last string) (Findings, error) {
	return Audit(t.Context(), fsys, folder, s.newest(), s.Verifiers, Scope{Days: fixture.Must(protocol.ParseDays(first, last))})
}

func TestTheAuditOfAPeriodReplaysLittleMoreThanItsOwnBlocks(t *testing.T) {
	s, mem := slowStory(t)
	backUp := func() {
		fixture.Must(Copy(t.Context(), mem, folder, "/backup", nil))
		fixture.Must(CopyCheckpoint(mem, folder, "/backup", s.newest()))
	}
	backUp()
	require.NoError(t, disk.Replace(mem, openingsBeside(checkpointsIn(mem, "/backup")).Path(7), func(io.Writer) error { return nil }))
	backUp() // which mends that
	for _, folder := range []string{folder, "/backup"} {
		require.Equal(t, []uint64{7, 21}, fixture.Must(openingsBeside(checkpointsIn(mem, folder)).Heights()))
		for days, want := range map[[2]string][3]uint64{
			{"", ""}:                     {0, top, s.spends},
			{"2027-01-27", "2027-01-29"}: {0, 9, 2 * 3},
			{"2027-02-01", "2027-02-28"}: {7, top, 14 * 3},
			{"2027-03-01", ""}:           {21, top, 3},
			{"", "2027-01-24"}:           {0, 6, 3},
		} {
			found, err := s.auditDays(t, mem, folder, days[0], days[1])
			require.NoError(t, err)
			require.Equal(t, want, [3]uint64{found.Opening, found.Certified, found.Spends}, days)
			require.Equal(t, s.chapters[found.Certified-1].Outcome.Hash(s.Ledger), found.Outcome)
		}
	}
}

func TestAnAuditStartsFromNoFalseOpening(t *testing.T) {
	putState := func(s *story, states disk.Series, at, of uint64) {
		require.NoError(t, checkpointFormat.Save(states.FS, states.Path(at), func(w io.Writer) error { _, err := s.chapters[of-1].state.WriteTo(w); return err }))
	}
	otherState := func(s *story, states disk.Series) { putState(s, states, 21, 20) }
	for why, c := range map[string]struct {
		falsify     func(*story, *Store)
		first, last string
	}{
		"it takes 2":               {func(s *story, store *Store) { s.sign(t, store, 21, 1) }, "2027-03-01", ""},
		"not the one that the":     {func(s *story, store *Store) { otherState(s, openingsBeside(store.checkpoints)) }, "2027-03-01", ""},
		"state of another block":   {func(s *story, store *Store) { putState(s, store.checkpoints, 7, 22); s.sign(t, store, 7, 2) }, "2027-02-01", "2027-02-28"},
		"differs from the archive": {func(s *story, store *Store) { otherState(s, store.checkpoints); s.sign(t, store, 21, 4) }, "2027-02-01", "2027-02-28"},
	} {
		s, mem := slowStory(t)
		store := fixture.Must(s.start(mem))
		c.falsify(s, store)
		require.NoError(t, store.Close())
		_, err := s.auditDays(t, mem, folder, c.first, c.last)
		require.ErrorIs(t, err, ErrBadOpening)
		require.ErrorContains(t, err, why)
	}
}

func TestTheAuditOfAPeriodDoesNotTakeDamageForTheArchivesEnd(t *testing.T) {
	s, mem := slowStory(t)
	volumes := disk.Series{FS: mem, Folder: folder + "/" + archiveFolder, Suffix: ".blocks"}
	newest := fixture.Must(mem.OpenReadWrite(volumes.Path(slices.Max(fixture.Must(volumes.Heights()))), vfs.WriteCategoryUnspecified))
	fixture.Must(newest.WriteAt([]byte("a bad sector"), 100))
	require.NoError(t, newest.Close())
	for _, last := range []string{"", "2027-12-31"} {
		_, err := s.auditDays(t, mem, folder, "2027-02-01", last)
		require.ErrorIs(t, err, disk.ErrDamaged)
	}
	_, err := s.auditDays(t, mem, folder, "", "2027-01-24")
	require.NoError(t, err, "the damage is in another period")
}

func TestAnOpeningGoesWithTheBlocksThatItWasMadeFrom(t *testing.T) {
	_, mem := slowStory(t)
	require.NoError(t, mem.RemoveAll(folder+"/"+archiveFolder))
	require.NoError(t, openOnly(mem, folder).Close())
	require.Empty(t, fixture.Must(openingsBeside(checkpointsIn(mem, folder)).Heights()))
}

func TestAMoveFromBeforeAPeriodThatIsUndoneInItHidesNoOther(t *testing.T) {
	var found Findings
	for _, p := range []protocol.Posting{
		{Kind: protocol.MovedByUndoing, To: 1, Amount: 70},
		{Kind: protocol.MovedByOpening, Account: 2, Amount: 60},
		{Kind: protocol.MovedByOpening, To: 3, Amount: 60},
	} {
		found.count(&p)
	}
	require.Equal(t, Findings{OpeningDebts: 60, OpeningCredits: 60}, found)
}

func TestAnAuditNamesADamagedStateOfABackupAndTheNextBackupLeavesNone(t *testing.T) {
	for _, file := range []string{"openings/000000000007.signed", "openings/000000000007.state", "checkpoints/000000000014.state"} {
		t.Run(file, func(t *testing.T) {
			s, mem := slowStory(t)
			backUp := func() {
				fixture.Must(Copy(t.Context(), mem, folder, "/backup", nil))
				fixture.Must(CopyCheckpoint(mem, folder, "/backup", nil))
			}
			backUp()
			require.NoError(t, copyFile(checkpointsIn(mem, folder), checkpointsIn(mem, "/backup"), 14)) // as an earlier backup would have
			require.NoError(t, mem.RemoveAll(folder+"/"+openingFolder))
			flip(t, mem.(*vfs.MemFS), "/backup/"+file, 40)
			_, err := s.auditDays(t, mem, "/backup", "", "")
			require.Error(t, err)
			backUp()
			_, err = s.auditDays(t, mem, "/backup", "", "")
			require.NoError(t, err)
		})
	}
}
