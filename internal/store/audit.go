package store

import (
	"bufio"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"

	"ferrowmere.coop/tallyline/internal/ledger"
	"ferrowmere.coop/tallyline/internal/platform/disk"
	"ferrowmere.coop/tallyline/internal/store/archive"
	"ferrowmere.coop/tallyline/internal/store/history"
	"ferrowmere.coop/tallyline/protocol"
)

// Findings say how far an audit came.
type Findings struct {
	Days protocol.Days `json:"period,omitzero"`
	// Opening is the height of the signed state from which it started, if not from the first block.
	Opening uint64 `json:"opening,omitzero"`
	Height  uint64 `json:"height"`
	Spends  uint64 `json:"spends"` // within the days
	// Certified is the last height that a kept certificate proves. Only a
	// node that was killed, or a backup, has blocks beyond it.
	Certified    uint64 `json:"certified"`
	Certificates int    `json:"certificates"`
	// Time is that of the block Certified. Nothing in an archive shows whether the ledger went on from there.
	Time protocol.Time `json:"time"`
	// Unopened counts the tails that the committee could not open. Only the secret can show that it was right.
	Unopened int `json:"unopened"`
	// OpeningDebts and OpeningCredits are the balances that came from older books. They differ while an import is not finished.
	OpeningDebts   protocol.Amount `json:"opening_debts,omitzero"`
	OpeningCredits protocol.Amount `json:"opening_credits,omitzero"`
	// Indexed is how far the history index was there to be compared.
	Indexed uint64        `json:"indexed"`
	Outcome protocol.Hash `json:"outcome"` // the hash of the last, which vouches for all
}

// A Scope says which days to audit. The zero Scope is all of them.
type Scope struct {
	protocol.Days
	Progress func(step string, done, total int64) // may be nil
}

// Audit replays the archive of a store that is not in use, from the first block. It checks every signature, certificate
// and checksum, and the invariant; and that the checkpoints, the openings and the index are what the archive gives.
// It needs no secret, stops at the first fault, and changes nothing.
//
// For only some days, it replays from the last opening before them to the first certificate after them, and checks only
// those blocks and the openings among them. So it vouches for the opening from which the next period's audit starts.
func Audit(ctx context.Context, fsys disk.FS, folder string, roster *protocol.Roster, verifiers protocol.Verifiers, scope Scope) (Findings, error) {
	if _, err := fsys.Stat(folder); err != nil {
		return Findings{}, fmt.Errorf("there is no archive yet: %w", err)
	}
	lock, err := lock(fsys, folder)
	if err != nil {
		return Findings{}, err
	}
	defer lock.Close()
	reader, err := archive.OpenReader(fsys, fsys.PathJoin(folder, archiveFolder))
	if err != nil {
		return Findings{}, err
	}
	a := &auditor{scope: scope, roster: roster, postings: history.NewDigest(), certificates: certificates{archive: reader}, openings: openingsBeside(checkpointsIn(fsys, folder))}
	if a.ledger, err = openBefore(a.openings, roster, scope.From); err != nil {
		return Findings{}, err
	}
	a.Days, a.Opening, a.began = scope.Days, a.ledger.Height(), max(a.ledger.Time(), roster.Charter.Founded)
	a.openingsAt, _ = signaturesOf(a.openings).Heights() // There need be none.
	if a.Days != (protocol.Days{}) {
		err := a.replay(ctx, verifiers)
		if a.Days.Until == 0 || a.Time < a.Days.Until { // It has come to the archive's end.
			err = errors.Join(err, reader.Inspect(a.Opening+1), checkFinished(fsys, folder))
		}
		return a.Findings, err
	}
	a.states, err = checkpointDigests(checkpointsIn(fsys, folder))
	var indexErr error
	a.Indexed, a.index, indexErr = history.Inspect(fsys, fsys.PathJoin(folder, indexFolder), reader, reader.Height(), func(height uint64) {
		a.show("Checking the index", int64(height), int64(reader.Height()))
	})
	replayErr := a.replay(ctx, verifiers)
	return a.Findings, errors.Join(replayErr, reader.Inspect(1), err, indexErr, checkFinished(fsys, folder))
}

type auditor struct {
	Findings
	scope        Scope
	began        protocol.Time
	roster       *protocol.Roster
	ledger       *ledger.Ledger
	certificates certificates
	postings     *history.Digest
	index        protocol.Hash            // of the index's postings
	states       map[uint64]protocol.Hash // of each checkpoint
	openings     disk.Series
	openingsAt   []uint64
}

var errDaysOver = errors.New("the days are over")

func (a *auditor) replay(ctx context.Context, verifiers protocol.Verifiers) error {
	blocks := a.certificates.archive
	err := Replay(ctx, a.ledger, verifiers, decodeBlocks(blocks, a.Opening+1), func(applied *ledger.Applied) error {
		switch err := a.block(applied); {
		case err != nil:
			return err
		case a.Days.Until == 0:
			a.show("Replaying", int64(a.Height-a.Opening), int64(blocks.Height()-a.Opening))
		case a.Time < a.Days.Until:
			a.show("Replaying", int64(a.Time-a.began), int64(a.Days.Until-a.began))
		default:
			return errDaysOver
		}
		return nil
	})
	if err != nil && err != errDaysOver {
		return err
	}
	return a.ledger.Check()
}

func (a *auditor) show(step string, done, total int64) {
	if a.scope.Progress != nil {
		a.scope.Progress(step, done, total)
	}
}

func (a *auditor) block(applied *ledger.Applied) error {
	height, at := applied.Outcome.Height, applied.Outcome.Time
	if err := a.checkCertificate(applied); err != nil {
		return fmt.Errorf("the certificate of block %d: %w", height, err)
	}
	for i := range applied.Postings {
		if height <= a.Indexed {
			a.postings.Add(&applied.Postings[i])
		}
		if a.Days.From <= at && (at < a.Days.Until || a.Days.Until == 0) {
			a.count(&applied.Postings[i])
		}
	}
	for _, tailKey := range applied.Block.TailKeys {
		if tailKey == (protocol.TailKey{}) {
			a.Unopened++
		}
	}
	a.Height, a.Outcome = height, a.ledger.OutcomeHash()
	if height == a.Indexed && a.postings.Sum() != a.index {
		return errors.New("the history index differs from the archive; remove its folder, and the node builds it again")
	}
	if saved, ok := a.states[height]; ok && saved != digestOf(a.ledger.Snapshot()) {
		return fmt.Errorf("the checkpoint at height %d differs from the archive; remove it", height)
	}
	return a.checkOpening(height)
}

func (f *Findings) count(p *protocol.Posting) {
	f.Spends += uint64(p.Run.Count)
	if p.Kind == protocol.MovedByOpening && p.To == protocol.Reserve {
		f.OpeningDebts += p.Amount
	} else if p.Kind == protocol.MovedByOpening {
		f.OpeningCredits += p.Amount
	} else if p.Kind == protocol.MovedByUndoing {
		f.OpeningDebts = max(f.OpeningDebts-p.Amount, 0) // Moves come one at a time, so only the first can have begun before the days.
	}
}

func (a *auditor) checkOpening(height uint64) error {
	if _, found := slices.BinarySearch(a.openingsAt, height); !found {
		return nil
	}
	err := checkpointFormat.Load(a.openings.FS, a.openings.Path(height), func(state io.Reader) error {
		if digestOf(bufio.NewReader(state)) != digestOf(a.ledger.Snapshot()) {
			return errors.New("it differs from the archive")
		}
		if _, err := verifySnapshot(a.openings, a.roster, height); protocol.CodeOf(err) != protocol.UnknownCommittee { // Its signers may be of a later epoch than the archive.
			return err
		}
		return nil
	})
	if err != nil && !errors.Is(err, disk.ErrOtherFormat) && !errors.Is(err, fs.ErrNotExist) { // No audit would start from those.
		return badOpening(a.openings, height, err)
	}
	return nil
}

func (a *auditor) checkCertificate(applied *ledger.Applied) error {
	// A history that was given up has good certificates too, so only the handover that replaced it shows what it is.
	if ends := a.roster.HandoversSince(applied.Outcome.Epoch); len(ends) > 0 && ends[0].Outcome != applied.Outcome &&
		(applied.Committee != nil || applied.Outcome.Height == ends[0].Outcome.Height) {
		return errors.New("it is of another history than the handover that ended its epoch")
	}
	certificate, err := a.certificates.at(applied.Outcome.Height)
	if certificate == nil {
		return err
	}
	if certificate.Outcome != applied.Outcome {
		return errors.New("it is for another outcome than the archive gives")
	}
	if err := a.roster.VerifyCertificate(certificate); err != nil {
		return err
	}
	a.Certified, a.Time = applied.Outcome.Height, applied.Outcome.Time
	a.Certificates++
	if applied.Committee != nil {
		a.roster, err = a.roster.Follow(*applied.Handover(*certificate))
	}
	return err
}

func checkpointDigests(checkpoints disk.Series) (map[uint64]protocol.Hash, error) {
	digests := map[uint64]protocol.Hash{}
	heights, err := checkpoints.Heights()
	if errors.Is(err, fs.ErrNotExist) { // A backup has none.
		return nil, nil
	}
	for _, height := range heights {
		loadErr := checkpointFormat.Load(checkpoints.FS, checkpoints.Path(height), func(state io.Reader) error {
			digests[height] = digestOf(bufio.NewReader(state))
			return nil
		})
		if !errors.Is(loadErr, disk.ErrOtherFormat) { // This build would not use it.
			err = errors.Join(err, loadErr)
		}
	}
	return digests, err
}

// digestOf hashes a state. One that cannot be read to its end just gets another digest.
func digestOf(state io.WriterTo) protocol.Hash {
	hash := sha256.New()
	_, _ = state.WriteTo(hash)
	return protocol.Hash(hash.Sum(nil))
}
