package store

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"

	"ferrowmere.coop/tallyline/internal/platform/disk"
	"ferrowmere.coop/tallyline/internal/store/archive"
	"ferrowmere.coop/tallyline/protocol"
)

// A Mirror is a store with only openings and an archive, which takes only certified blocks. Its Store can be read and scrubbed, but has no History.
type Mirror struct {
	*Store
	// passing has the heights of the certificates that are on disk only until enough later ones are, lowest first.
	passing []uint64
}

// A certificate proves nothing without its own block. If the last block is damaged, the certificate before takes over.
const maxPassing = 2

// OpenMirror is Open for a Mirror.
func OpenMirror(folder string, o Options) (*Mirror, error) {
	fsys, s := cmp.Or(o.FS, disk.OS), &Store{log: cmp.Or(o.Log, slog.Default())}
	err := disk.MakeFolder(fsys, folder)
	if err == nil {
		s.lock, err = lock(fsys, folder)
	}
	if err != nil {
		return nil, err
	}
	s.archive, err = archive.Open(fsys, fsys.PathJoin(folder, archiveFolder), cmp.Or(o.VolumeSize, archive.DefaultVolumeSize), s.log)
	if err != nil {
		return nil, errors.Join(err, s.lock.Close())
	}
	s.checkpoints, s.stop = checkpointsIn(fsys, folder), func(error) {} // A failure with an opening does not stop it.
	m := &Mirror{Store: s}
	if err := cmp.Or(s.keeper.open(s.archive), markFinished(fsys, folder)); err != nil {
		return nil, errors.Join(err, m.Close())
	}
	return m, nil
}

// Add durably appends blocks, with the verified certificate of the last. That is nil if a later one vouches for them.
func (m *Mirror) Add(blocks []*protocol.Block, certificate *protocol.Certificate) error {
	if err := m.addBlocks(blocks); err != nil || certificate == nil {
		return err
	}
	return m.Prove(certificate, false)
}

// Prove durably keeps the verified certificate of a block that the mirror has. Unless it must be kept, as a handover's
// must, it stays only if a node would keep it, and otherwise gives way to later ones.
func (m *Mirror) Prove(certificate *protocol.Certificate, mustKeep bool) error {
	record := archive.Record{Height: certificate.Outcome.Height, Data: certificate.Encode()}
	if latest := m.LatestCertificate(); latest != nil && record.Height <= latest.Outcome.Height {
		m.passing = slices.DeleteFunc(m.passing, func(height uint64) bool { return height == record.Height })
		return m.archive.AddCertificates(record)
	}
	var needless uint64
	if len(m.passing) == maxPassing {
		needless, m.passing = m.passing[0], m.passing[1:]
	}
	if err := m.archive.ReplaceCertificate(needless, record); err != nil {
		return err
	}
	m.keeper.consider(certificate) // Only now is it told to those who ask.
	select {
	case <-m.keeper.due:
		mustKeep = true
	default:
	}
	if !mustKeep {
		m.passing = append(m.passing, record.Height)
	}
	return nil
}

// LastOpening returns the height and the time of the newest opening, or zeros.
func (m *Mirror) LastOpening() (uint64, protocol.Time) {
	openings := openingsBeside(m.checkpoints)
	heights, _ := openings.Heights() // There need be none.
	for _, height := range slices.Backward(heights) {
		if at, err := timeOfOpening(openings, height); err == nil {
			return height, at
		}
	}
	return 0, 0
}

// ReceiveOpening is Receive for a snapshot that is to be an opening.
func (m *Mirror) ReceiveOpening(manifest *protocol.Manifest) (*Incoming, error) {
	if err := disk.Prepare(m.checkpoints.FS, m.checkpoints.Folder); err != nil {
		return nil, err
	}
	return m.Receive(manifest)
}

// KeepOpening takes a verified snapshot that has come whole. The archive must have its block.
func (m *Mirror) KeepOpening(ctx context.Context, ledger protocol.Hash, snapshot *protocol.Snapshot) error {
	received := incomingOf(m.checkpoints).Path(snapshot.Outcome.Height)
	if err := m.checkHistoryOf(ctx, ledger, snapshot); err != nil {
		return err
	} else if err := keepOpening(openingsBeside(m.checkpoints), received, snapshot); err != nil {
		return err
	}
	return m.checkpoints.FS.Remove(received)
}

// Close lets go of the folder.
func (m *Mirror) Close() error { return errors.Join(m.archive.Close(), m.lock.Close()) }
