package main

import (
	"errors"
	"io"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/app/cli"
	"ferrowmere.coop/tallyline/internal/ledger"
	"ferrowmere.coop/tallyline/internal/node/catchup"
	"ferrowmere.coop/tallyline/internal/node/home"
	"ferrowmere.coop/tallyline/internal/node/membership"
	"ferrowmere.coop/tallyline/internal/platform/disk"
	"ferrowmere.coop/tallyline/internal/store"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

// nodeWithHandovers makes a node's folder. Each call of handOver gives it a handover and one more block, as a running node would save them.
func nodeWithHandovers(t *testing.T) (folder *home.Home, handOver func()) {
	coop, folder := fixture.New("backup", 4), fixture.Must(home.Init(filepath.Join(t.TempDir(), "node"), home.Config{}))
	require.NoError(t, home.WriteJSON(folder.CharterFile(), coop.Charter))
	l := ledger.New(coop.Charter)
	var handovers []protocol.Confirmation
	var encoded [][]byte
	return folder, func() {
		archive := fixture.Must(store.Open(folder.StoreDir(), store.Options{Log: slog.New(slog.DiscardHandler)}))
		defer archive.Close()
		order := coop.Order(protocol.Action{Kind: protocol.ChangeCommittee, Committee: fixture.Committee(l.Epoch()+1, 4)}, fixture.Founded.Add(fixture.Lifetime))
		for _, commands := range [][]*protocol.Verified{{fixture.Must(coop.Verifier.Verify(order))}, nil} {
			applied := l.Apply(l.Height()+1, fixture.Founded, commands)
			certificate := coop.Certify(applied.Outcome, 3, handovers...)
			require.NoError(t, archive.Append(&applied.Block, applied.Postings))
			require.NoError(t, archive.Certify(&certificate, true))
			if applied.Committee != nil {
				handovers = append(handovers, *applied.Handover(certificate))
				encoded = append(encoded, handovers[len(handovers)-1].Encode())
			}
		}
		require.NoError(t, disk.Format{Magic: "TLYhands", Version: 1}.WriteFile(disk.OS, folder.HandoversFile(), catchup.Pack(encoded)))
	}
}

// The daily backup runs once more, to the same folder, after something has happened to the node. Whether or not
// it then reports an error, the backup must be as good as it was.
func TestTheDailyBackupNeverSpoilsAGoodBackup(t *testing.T) {
	flip := func(t *testing.T, path string) {
		data := fixture.Must(os.ReadFile(path))
		data[len(data)/2] ^= 1
		require.NoError(t, os.WriteFile(path, data, 0o600))
	}
	for name, mishap := range map[string]func(t *testing.T, node *home.Home, snapshot string){
		"its disk is put back to a snapshot": func(t *testing.T, node *home.Home, snapshot string) {
			require.NoError(t, os.RemoveAll(node.DataDir()))
			require.NoError(t, os.CopyFS(node.DataDir(), os.DirFS(snapshot)))
		},
		"a bit flips in its handovers": func(t *testing.T, node *home.Home, _ string) { flip(t, node.HandoversFile()) },
		"a bit flips in its charter":   func(t *testing.T, node *home.Home, _ string) { flip(t, node.CharterFile()) },
	} {
		t.Run(name, func(t *testing.T) {
			node, handOver := nodeWithHandovers(t)
			backup, snapshot := filepath.Join(t.TempDir(), "backup"), t.TempDir()
			handOver()
			require.NoError(t, os.CopyFS(snapshot, os.DirFS(node.DataDir())))
			handOver()
			handOver()
			fixture.Must(copyNode(t.Context(), node.Dir, backup, false))
			fixture.Must(audit(t.Context(), home.At(backup), "", store.Scope{}))

			mishap(t, node, snapshot)
			_, backupErr := copyNode(t.Context(), node.Dir, backup, false)
			_, err := audit(t.Context(), home.At(backup), "", store.Scope{})
			require.NoError(t, err, "after a backup that said: %v", backupErr)
		})
	}
}

func TestABackupThatCannotBeBroughtUpToDateSaysSo(t *testing.T) {
	for name, mishap := range map[string]func(node *home.Home) error{
		"the node is empty": func(node *home.Home) error {
			return os.RemoveAll(filepath.Join(node.StoreDir(), "archive", "000000000001.blocks"))
		},
		"its new blocks have no handover": func(node *home.Home) error { return os.Remove(node.HandoversFile()) },
		"its card is damaged":             func(node *home.Home) error { return os.WriteFile(node.CardFile(), []byte("{"), 0o600) },
		"it has another charter": func(node *home.Home) error {
			return home.WriteJSON(node.CharterFile(), fixture.New("other", 4).Charter)
		},
	} {
		t.Run(name, func(t *testing.T) {
			node, handOver := nodeWithHandovers(t)
			backup := filepath.Join(t.TempDir(), "backup")
			handOver()
			fixture.Must(copyNode(t.Context(), node.Dir, backup, false))
			before := fixture.Must(audit(t.Context(), home.At(backup), "", store.Scope{}))
			handOver()
			require.NoError(t, mishap(node))
			_, err := copyNode(t.Context(), node.Dir, backup, false)
			require.Error(t, err)
			require.Equal(t, before, fixture.Must(audit(t.Context(), home.At(backup), "", store.Scope{})))
		})
	}
}

// The backup may have the last copy of the key and of the archive. Its handovers can be had again from any peer.
func TestABackupWhoseHandoversAreDamagedCanBeRestored(t *testing.T) {
	node, handOver := nodeWithHandovers(t)
	backup, restored := home.At(filepath.Join(t.TempDir(), "backup")), home.At(filepath.Join(t.TempDir(), "restored"))
	handOver()
	saved := fixture.Must(copyNode(t.Context(), node.Dir, backup.Dir, false)).(copied)
	require.NoError(t, os.Truncate(backup.HandoversFile(), 20))

	restore := restoreCommand()
	restore.SetArgs([]string{"--from", backup.Dir, "--dir", restored.Dir})
	require.NoError(t, restore.ExecuteContext(t.Context()))
	archive := fixture.Must(store.Open(restored.StoreDir(), store.Options{}))
	defer archive.Close()
	require.Equal(t, saved.Height, archive.Height())
}

// The auditor's charter has the true handovers beside it. The folder's were lost in a rollback, or signed with old keys.
func TestAnAuditFailsIfTheAuditorsHandoversAreOfAnotherHistory(t *testing.T) {
	coop := fixture.New("backup", 4)
	other := protocol.Confirmation{Result: protocol.Result{Committee: coop.Committee().Next()}}
	other.Certificate = coop.Certify(protocol.Outcome{Height: 1, Results: other.Path.Root(other.Result.Leaf())}, 3)
	node, handOver := nodeWithHandovers(t)
	handOver()
	early, charter := home.At(filepath.Join(t.TempDir(), "early")), filepath.Join(t.TempDir(), "charter.json")
	fixture.Must(copyNode(t.Context(), node.Dir, early.Dir, true))
	handOver()
	require.NoError(t, home.WriteJSON(charter, coop.Charter))
	auditBy := func(known *protocol.Roster, folder *home.Home) error {
		require.NoError(t, os.WriteFile(charter+cli.HandoversSuffix, known.HandoversText(), 0o600))
		_, err := audit(t.Context(), folder, charter, store.Scope{})
		return err
	}
	require.NoError(t, auditBy(fixture.Must(membership.LoadRoster(early)), node), "the auditor knows fewer")
	require.NoError(t, auditBy(fixture.Must(membership.LoadRoster(node)), early), "the auditor knows more")
	require.Equal(t, auditFailed, protocol.CodeOf(auditBy(fixture.Must(coop.Follow(other)), node)))

	// This history has no handover at all, and goes on past the height at which its epoch ended.
	node, _ = nodeWithHandovers(t)
	l, archive := ledger.New(coop.Charter), fixture.Must(store.Open(node.StoreDir(), store.Options{}))
	for range 2 {
		applied := l.Apply(l.Height()+1, fixture.Founded, nil)
		require.NoError(t, archive.Append(&applied.Block, nil))
		require.NoError(t, archive.Certify(new(coop.Certify(applied.Outcome, 3)), true))
	}
	require.NoError(t, archive.Close())
	require.NoError(t, auditBy(coop.Roster, node))
	require.Equal(t, auditFailed, protocol.CodeOf(auditBy(fixture.Must(coop.Follow(other)), node)))
}

func TestRestoringSaysIfTheBackupIsDamagedBeforeItsEnd(t *testing.T) {
	node, handOver := nodeWithHandovers(t)
	handOver()
	handOver()
	backup := filepath.Join(t.TempDir(), "backup")
	fixture.Must(copyNode(t.Context(), node.Dir, backup, false))
	restore := func() error {
		_, err := copyFolder(t.Context(), backup, filepath.Join(t.TempDir(), "restored"), false, true)
		return err
	}
	require.NoError(t, restore())
	volume := fixture.Must(filepath.Glob(filepath.Join(fixture.Must(home.Open(backup)).StoreDir(), "archive", "*.blocks")))[0]
	data := fixture.Must(os.ReadFile(volume))
	data[len(data)*3/4] ^= 1
	require.NoError(t, os.WriteFile(volume, data, 0o600))
	require.ErrorIs(t, restore(), disk.ErrDamaged)
}

func TestRestoringSaysIfTheBackupHasLostItsEnd(t *testing.T) {
	node, handOver := nodeWithHandovers(t)
	handOver()
	backup := filepath.Join(t.TempDir(), "backup")
	fixture.Must(copyNode(t.Context(), node.Dir, backup, false))
	volume := fixture.Must(filepath.Glob(filepath.Join(fixture.Must(home.Open(backup)).StoreDir(), "archive", "*.blocks")))[0]
	certificates := strings.TrimSuffix(volume, ".blocks") + ".certificates"
	require.NoError(t, os.Rename(certificates, certificates+".away")) // as when a copy of the backup is cut off
	require.NoError(t, os.Truncate(volume, fixture.Must(os.Stat(volume)).Size()-1))
	_, err := copyFolder(t.Context(), backup, filepath.Join(t.TempDir(), "restored"), false, true)
	require.ErrorIs(t, err, disk.ErrDamaged)
	require.NoError(t, os.Rename(certificates+".away", certificates))

	for _, size := range []int64{fixture.Must(os.Stat(volume)).Size() - 1, 0} {
		require.NoError(t, os.Truncate(volume, size))
		_, err := copyFolder(t.Context(), backup, filepath.Join(t.TempDir(), "restored"), false, true)
		require.ErrorIs(t, err, disk.ErrDamaged)
	}
}

func TestAnAuditThatCannotMakeItsLockDoesNotBlameARunningNodeOrTheArchive(t *testing.T) {
	node, handOver := nodeWithHandovers(t)
	handOver()
	lock := filepath.Join(node.StoreDir(), "LOCK")
	require.NoError(t, os.Remove(lock))
	require.NoError(t, os.Mkdir(lock, 0o700)) // which not even root can open to write
	var out strings.Builder
	require.Equal(t, cli.ExitFailed, cli.Execute(t.Context(), auditCommand(), []string{"--dir", node.Dir, "--json"}, &out, io.Discard))
	require.Contains(t, out.String(), `"error":"unwritable"`)
}

// The operator has run init on the new machine, and removed only its key. The restored node must not take itself for one that never voted.
func TestARestoredNodeIsNotNewWhateverInitLeftInItsFolder(t *testing.T) {
	node, handOver := nodeWithHandovers(t)
	handOver()
	backup := filepath.Join(t.TempDir(), "backup")
	fixture.Must(copyNode(t.Context(), node.Dir, backup, false))
	target := fixture.Must(home.Init(filepath.Join(t.TempDir(), "node"), node.Config))
	restore := func() error {
		_, err := copyFolder(t.Context(), backup, target.Dir, false, true)
		return err
	}
	require.ErrorContains(t, restore(), "belongs to another node")
	require.FileExists(t, filepath.Join(target.DataDir(), "new"))

	require.NoError(t, os.Remove(filepath.Join(target.Dir, "node.key")))
	require.NoError(t, os.Mkdir(target.EngineDir(), 0o700))
	require.ErrorContains(t, restore(), "a node has run in")
	require.NoError(t, os.Remove(target.EngineDir()))
	require.NoError(t, restore())
	require.NoError(t, target.IfNew(func() error { return errors.New("it counts as new") }))
}

func TestAnOldKeyThatIsCopiedIntoANewFolderIsNoNewNode(t *testing.T) {
	old, _ := nodeWithHandovers(t)
	for _, copied := range []bool{false, true} {
		dir := fixture.Must(home.Init(filepath.Join(t.TempDir(), "node"), old.Config)).Dir
		if copied {
			require.NoError(t, os.WriteFile(filepath.Join(dir, "node.key"), fixture.Must(os.ReadFile(filepath.Join(old.Dir, "node.key"))), 0o600))
		}
		isNew := false
		require.NoError(t, fixture.Must(home.Open(dir)).IfNew(func() error { isNew = true; return nil }))
		require.Equal(t, !copied, isNew)
	}
}

func newestVolume(folder string) string {
	return slices.Max(fixture.Must(filepath.Glob(filepath.Join(home.At(folder).StoreDir(), "archive", "*.blocks"))))
}

func flipNewestVolume(t *testing.T, folder string, at func(size int) int) {
	data := fixture.Must(os.ReadFile(newestVolume(folder)))
	data[at(len(data))] ^= 1
	require.NoError(t, os.WriteFile(newestVolume(folder), data, 0o600))
}

func archiveFiles(folder string) map[string]string {
	files := map[string]string{}
	for _, path := range fixture.Must(filepath.Glob(filepath.Join(home.At(folder).StoreDir(), "archive", "*"))) {
		files[filepath.Base(path)] = string(fixture.Must(os.ReadFile(path)))
	}
	return files
}

func TestADamagedBackupIsNeitherCopiedShortNorCutByARefusalAndIsMended(t *testing.T) {
	for name, at := range map[string]func(int) int{"first block": func(int) int { return 40 }, "last block": func(size int) int { return size - 1 }} {
		t.Run(name, func(t *testing.T) {
			node, handOver := nodeWithHandovers(t)
			early, backup := filepath.Join(t.TempDir(), "early"), filepath.Join(t.TempDir(), "backup")
			handOver()
			fixture.Must(copyNode(t.Context(), node.Dir, early, false))
			handOver()
			fixture.Must(copyNode(t.Context(), node.Dir, backup, false))
			sound := fixture.Must(audit(t.Context(), home.At(backup), "", store.Scope{}))
			flipNewestVolume(t, backup, at)
			damaged := archiveFiles(backup)

			_, err := copyNode(t.Context(), backup, filepath.Join(t.TempDir(), "copy"), true)
			assert.ErrorIs(t, err, disk.ErrDamaged)
			_, err = copyNode(t.Context(), early, backup, false)
			assert.ErrorContains(t, err, "left as it is")
			require.True(t, maps.Equal(damaged, archiveFiles(backup)), "a refused backup changed the copy")

			fixture.Must(copyNode(t.Context(), node.Dir, backup, false))
			require.Equal(t, sound, fixture.Must(audit(t.Context(), home.At(backup), "", store.Scope{})))
		})
	}
}

func TestABackupWhoseNextRunStoppedInMidWriteCanBeRestored(t *testing.T) {
	node, handOver := nodeWithHandovers(t)
	backup := filepath.Join(t.TempDir(), "backup")
	handOver()
	saved := fixture.Must(copyNode(t.Context(), node.Dir, backup, false)).(copied)
	handOver()
	size := fixture.Must(os.Stat(newestVolume(backup))).Size()
	require.NoError(t, os.WriteFile(newestVolume(backup), fixture.Must(os.ReadFile(newestVolume(node.Dir)))[:size+30], 0o600))
	restored, err := copyFolder(t.Context(), backup, filepath.Join(t.TempDir(), "restored"), false, true)
	require.NoError(t, err)
	require.Equal(t, saved.Height, restored.(copied).Height)
}

func TestACopyThatWasNeverFinishedFailsItsAudit(t *testing.T) {
	node, handOver := nodeWithHandovers(t)
	handOver()
	handOver()
	last := func(size int) int { return size - 1 }
	flipNewestVolume(t, node.Dir, last)
	auditOf := func(dir string) error {
		_, err := audit(t.Context(), home.At(dir), "", store.Scope{})
		return err
	}
	backup, restored := filepath.Join(t.TempDir(), "backup"), filepath.Join(t.TempDir(), "restored")
	for _, dir := range []string{backup, backup, restored} {
		_, err := copyFolder(t.Context(), node.Dir, dir, false, dir == restored)
		require.ErrorIs(t, err, disk.ErrDamaged)
		require.ErrorContains(t, auditOf(dir), "never finished")
	}
	for _, restoring := range []bool{false, true} {
		second := filepath.Join(t.TempDir(), "second")
		_, err := copyFolder(t.Context(), backup, second, false, restoring)
		require.ErrorContains(t, err, "never finished")
		require.ErrorContains(t, auditOf(second), "never finished")
		require.Equal(t, archiveFiles(backup), archiveFiles(second), "what there is must still be copied")
	}

	flipNewestVolume(t, node.Dir, last)
	fixture.Must(copyNode(t.Context(), node.Dir, backup, false))
	require.NoError(t, auditOf(backup))
	require.NoError(t, fixture.Must(store.Open(home.At(restored).StoreDir(), store.Options{})).Close())
	require.NoError(t, auditOf(restored), "a node has made the folder its own")
}

func TestABackupThatFailedBeforeItsFirstBlockDoesNotRestore(t *testing.T) {
	node, handOver := nodeWithHandovers(t)
	handOver()
	require.NoError(t, os.WriteFile(node.HandoversFile(), []byte("damaged"), 0o600))
	backup := filepath.Join(t.TempDir(), "backup")
	_, err := copyNode(t.Context(), node.Dir, backup, false)
	require.ErrorContains(t, err, "handovers")
	for _, restoring := range []bool{false, true} {
		_, err := copyFolder(t.Context(), backup, filepath.Join(t.TempDir(), "second"), !restoring, restoring)
		require.ErrorIs(t, err, store.ErrUnfinished)
	}
}

func TestOnlyABackupThatIsNotRefusedChangesTheCopysSettings(t *testing.T) {
	node, handOver := nodeWithHandovers(t)
	handOver()
	backup := filepath.Join(t.TempDir(), "backup")
	backUpWith := func(mirror string) (kept string, err error) {
		node.Config.Mirrors = map[protocol.PublicKey]string{fixture.Public("mirror"): mirror}
		require.NoError(t, node.SaveConfig())
		_, err = copyNode(t.Context(), node.Dir, backup, false)
		return fixture.Must(home.Open(backup)).Config.Mirrors[fixture.Public("mirror")], err
	}
	require.Equal(t, "first:1", fixture.Must(backUpWith("first:1")))
	require.Equal(t, "second:1", fixture.Must(backUpWith("second:1")))
	require.NoError(t, os.Remove(newestVolume(node.Dir)))
	kept, err := backUpWith("third:1")
	require.ErrorContains(t, err, "left as it is")
	require.Equal(t, "second:1", kept)
}
