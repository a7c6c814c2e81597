package archive

import "ferrowmere.coop/tallyline/internal/platform/disk"

// An archive is intact if it holds every block whose outcome its node has ever signed. One that was
// wiped, or made from a backup, is not, however much it has fetched since: a device may hold a
// certificate that no peer has. The mark lies among the volumes, so that it is lost with them, and
// no backup copies it.
var intactFormat = disk.Format{Magic: "TLYwhole", Version: 1}

func (a *Archive) markPath() string { return a.volumes.FS.PathJoin(a.volumes.Folder, "INTACT") }

// Intact reports whether the archive is marked as intact.
func (a *Archive) Intact() bool { return a.intact.Load() }

// MarkIntact durably marks the archive as intact.
func (a *Archive) MarkIntact() error {
	if a.Intact() {
		return nil
	}
	err := intactFormat.WriteFile(a.volumes.FS, a.markPath(), nil)
	a.intact.Store(err == nil)
	return err
}

// loadMark reads the mark, and removes it if a kept certificate shows that synced blocks are gone. A torn
// end alone shows nothing: a power cut leaves one, and often comes with the disaster that needs the mark.
func (a *Archive) loadMark() error {
	if _, err := intactFormat.ReadFile(a.volumes.FS, a.markPath()); err != nil {
		return nil // Without a mark that can be read, it is not known to be intact.
	}
	kept, _, err := a.readCertificates(a.firsts[len(a.firsts)-1])
	if err != nil {
		return err
	}
	if len(kept) == 0 || kept[len(kept)-1].Height <= a.height {
		a.intact.Store(true)
		return nil
	}
	if err := a.volumes.FS.Remove(a.markPath()); err != nil {
		return err
	}
	return disk.SyncFolder(a.volumes.FS, a.volumes.Folder)
}
