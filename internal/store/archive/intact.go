package archive

import "ferrowmere.coop/tallyline/internal/platform/disk"

// An archive is intact if it holds every block whose outcome its node has ever signed. One that was
// wiped, or made from a backup, is not, however much it has fetched since: a device may hold a
// certificate that no peer has. The flag lies among the volumes, so that it is lost with them, and
// no backup copies it.
var intactFormat = disk.Format{Magic: "TLYwhole", Version: 1}

func (a *Archive) flagPath() string { return a.volumes.FS.PathJoin(a.volumes.Folder, "INTACT") }

// Intact reports whether the archive is marked as intact.
func (a *Archive) Intact() bool { return a.intact.Load() }

// MarkIntact durably marks the archive as intact.
func (a *Archive) MarkIntact() error {
	if a.Intact() {
		return nil
	}
	err := intactFormat.WriteFile(a.volumes.FS, a.flagPath(), nil)
	a.intact.Store(err == nil)
	return err
}

// loadFlag reads the flag, and removes it if a kept certificate shows that synced blocks are gone. A torn end alone
// does not remove it: any power cut can leave one, and a recovery often follows a power cut.
func (a *Archive) loadFlag() error {
	if _, err := intactFormat.ReadFile(a.volumes.FS, a.flagPath()); err != nil {
		return nil // Without a flag that can be read, it is not known to be intact.
	}
	kept, _, err := a.readCertificates(a.firsts[len(a.firsts)-1])
	if err != nil {
		return err
	}
	if len(kept) == 0 || kept[len(kept)-1].Height <= a.height {
		a.intact.Store(true)
		return nil
	}
	if err := a.volumes.FS.Remove(a.flagPath()); err != nil {
		return err
	}
	return disk.SyncFolder(a.volumes.FS, a.volumes.Folder)
}
