package store

import (
	"bufio"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"

	"ferrowmere.coop/tallyline/internal/ledger"
	"ferrowmere.coop/tallyline/internal/platform/disk"
	"ferrowmere.coop/tallyline/internal/store/archive"
	"ferrowmere.coop/tallyline/internal/store/history"
	"ferrowmere.coop/tallyline/protocol"
)

// Findings say how far an audit came.
type Findings struct {
	Height uint64 `json:"height"`
	Spends uint64 `json:"spends"`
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

// Audit replays the archive of a store that is not in use, from the first block. It checks every
// signature, certificate and checksum, and the invariant; and that the checkpoints and the index
// are what the archive gives. It needs no secret, stops at the first fault, and changes nothing.
func Audit(ctx context.Context, fsys disk.FS, folder string, roster *protocol.Roster, verifiers protocol.Verifiers) (Findings, error) {
	if _, err := fsys.Stat(folder); err != nil {
		return Findings{}, fmt.Errorf("there is no archive yet: %w", err)
	}
	lock, err := lock(fsys, folder)
	if err != nil {
		return Findings{}, err
	}
	defer lock.Close()
	blocks := fsys.PathJoin(folder, archiveFolder)
	reader, err := archive.OpenReader(fsys, blocks)
	if err != nil {
		return Findings{}, err
	}
	a := &auditor{
		roster: roster, ledger: ledger.New(roster.Charter), postings: history.NewDigest(),
		certificates: certificates{archive: reader},
	}
	a.states, err = checkpointDigests(checkpointsIn(fsys, folder))
	var indexErr error
	a.Indexed, a.index, indexErr = history.Inspect(fsys, fsys.PathJoin(folder, indexFolder), reader, reader.Height())
	replayErr := Replay(ctx, a.ledger, verifiers, decodeBlocks(reader, 1), a.block)
	if replayErr == nil {
		replayErr = a.ledger.Check()
	}
	return a.Findings, errors.Join(replayErr, archive.Inspect(fsys, blocks), err, indexErr)
}

type auditor struct {
	Findings
	roster       *protocol.Roster
	ledger       *ledger.Ledger
	certificates certificates
	postings     *history.Digest
	index        protocol.Hash            // of the index's postings
	states       map[uint64]protocol.Hash // of each checkpoint
}

func (a *auditor) block(applied *ledger.Applied) error {
	height := applied.Outcome.Height
	if err := a.checkCertificate(applied); err != nil {
		return fmt.Errorf("the certificate of block %d: %w", height, err)
	}
	for i := range applied.Postings {
		a.postings.Add(&applied.Postings[i])
		a.Spends += uint64(applied.Postings[i].Run.Count)
		if p := &applied.Postings[i]; p.Kind == protocol.MovedByOpening && p.To == protocol.Reserve {
			a.OpeningDebts += p.Amount
		} else if p.Kind == protocol.MovedByOpening {
			a.OpeningCredits += p.Amount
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
