package store

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"time"

	"ferrowmere.coop/tallyline/internal/store/archive"
	"ferrowmere.coop/tallyline/protocol"
)

// A certificate is as large as an everyday block, and vouches for all the blocks before it, so the archive keeps only
// some. It keeps enough that a peer who is catching up soon reaches one to check its blocks against, and that a backup
// is proved almost to its end.
const (
	heightsPerCertificate = 256
	bytesPerCertificate   = 1 << 20
	timePerCertificate    = protocol.Period(time.Minute / time.Millisecond)
)

// A keeper chooses the certificates that go into the archive.
type keeper struct {
	due chan *protocol.Certificate

	mu         sync.Mutex
	latest     *protocol.Certificate
	kept       protocol.Outcome
	bytesSince int
}

func (k *keeper) open(a *archive.Archive) error {
	k.due = make(chan *protocol.Certificate, 16)
	record, err := a.LastCertificate()
	if err != nil || record.Height == 0 {
		return err
	}
	if k.latest, err = protocol.DecodeCertificate(record.Data); err == nil {
		k.kept = k.latest.Outcome
	}
	return err
}

func (k *keeper) appended(bytes int) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.bytesSince += bytes
}

func (k *keeper) consider(certificate *protocol.Certificate) {
	k.mu.Lock()
	defer k.mu.Unlock()
	o := certificate.Outcome
	if k.latest != nil && o.Height <= k.latest.Outcome.Height {
		return
	}
	k.latest = certificate
	if o.Height < k.kept.Height+heightsPerCertificate && o.Time < k.kept.Time.Add(timePerCertificate) && k.bytesSince < bytesPerCertificate {
		return
	}
	select {
	case k.due <- certificate:
		k.kept, k.bytesSince = o, 0
	default: // The disk is busy; the next one will do as well.
	}
}

// Certify notes the verified certificate of a block that has been appended. Most certificates are never written to
// disk. Certify waits for the write only if this one must be kept, as a handover's must.
func (s *Store) Certify(certificate *protocol.Certificate, mustKeep bool) error {
	s.keeper.consider(certificate)
	if mustKeep {
		return s.keep(certificate)
	}
	return nil
}

func (s *Store) keep(certificate *protocol.Certificate) error {
	height := certificate.Outcome.Height
	if height > s.Height() {
		if _, err := s.Sync(); err != nil {
			return err
		}
	}
	return s.check(s.archive.AddCertificates(archive.Record{Height: height, Data: certificate.Encode()}))
}

// SaveTip makes the last block and the latest certificate durable.
func (s *Store) SaveTip() error {
	_, err := s.Sync()
	if latest := s.LatestCertificate(); err == nil && latest != nil {
		return s.keep(latest)
	}
	return err
}

// LatestCertificate returns the highest certificate, or nil if there is none.
func (s *Store) LatestCertificate() *protocol.Certificate {
	s.keeper.mu.Lock()
	defer s.keeper.mu.Unlock()
	return s.keeper.latest
}

// MaxSpanBlocks bounds the blocks of a span or a run, however small each is.
const MaxSpanBlocks = 1 << 16

// A Span is consecutive encoded blocks, and the certificate of the last.
type Span struct {
	Blocks      [][]byte
	Certificate *protocol.Certificate
}

// Span returns, for a peer that is catching up, the longest certified run of blocks from a height
// that fits in maxBytes and ends no later than a handover. It is empty if there is none.
func (s *Store) Span(from uint64, maxBytes int) (Span, error) {
	var span Span
	var blocks [][]byte
	latest, kept := s.LatestCertificate(), certificates{archive: &s.archive.Reader}
	for record, err := range s.archive.Blocks(from) {
		var certificate *protocol.Certificate
		if err == nil {
			certificate, err = kept.at(record.Height)
		}
		if err != nil && span.Certificate == nil {
			return span, err
		}
		if maxBytes -= len(record.Data); err != nil || maxBytes < 0 || len(blocks) == MaxSpanBlocks {
			break
		}
		if latest != nil && latest.Outcome.Height == record.Height {
			certificate = latest
		}
		if blocks = append(blocks, record.Data); certificate == nil {
			continue
		}
		if span.Certificate != nil && certificate.Outcome.Epoch != span.Certificate.Outcome.Epoch {
			break
		}
		span = Span{blocks, certificate}
	}
	return span, nil
}

// NextCertificate returns the lowest certificate from a height on, or nil.
func (s *Store) NextCertificate(from uint64) (*protocol.Certificate, error) {
	for next := from; next <= s.Height(); {
		kept, after, err := s.archive.Certificates(next)
		if err != nil {
			return nil, err
		}
		if len(kept) > 0 {
			return protocol.DecodeCertificate(kept[0].Data)
		}
		next = after
	}
	if latest := s.LatestCertificate(); latest != nil && latest.Outcome.Height >= from {
		return latest, nil
	}
	return nil, nil
}

// RunTo returns encoded blocks that end at a height, and the hash of the outcome before them, for a
// peer that works back from a later certificate. There are none if the archive is shorter. They fit in
// maxBytes, and fill a quarter of a reply if they can, since the peer treats a shorter reply as a liar's.
// It hashes every block since the certificate or waypoint before them, which may be a whole epoch away, so it stops when ctx ends.
func (s *Store) RunTo(ctx context.Context, ledger protocol.Hash, last uint64, maxBytes int) (previous protocol.Hash, blocks [][]byte, err error) {
	for size := 0; last > 0 && last <= s.Height() && size < maxBytes/4 && len(blocks) < MaxSpanBlocks/4; {
		before, earlier, err := s.runFromCertificate(ctx, ledger, last, uint64(len(blocks)), maxBytes-size, MaxSpanBlocks-len(blocks))
		if err != nil || len(earlier) == 0 {
			if len(blocks) > 0 {
				break // The archive is damaged further back.
			}
			return previous, nil, err
		}
		for _, block := range earlier {
			size += len(block)
		}
		previous, blocks, last = before, append(earlier, blocks...), last-uint64(len(earlier))
	}
	return previous, blocks, nil
}

// runFromCertificate is the part of a run that goes back skip blocks from its end, and on to the certificate before that.
// RunTo doubles its steps so, since a quiet ledger has a certificate for every other block. A step skips no further
// than its volume's start, because the earlier blocks may be large.
func (s *Store) runFromCertificate(ctx context.Context, ledger protocol.Hash, last, skip uint64, maxBytes, maxBlocks int) (previous protocol.Hash, blocks [][]byte, err error) {
	latest := last - 1 - min(skip, last-s.archive.VolumeStart(last))
	start, err := s.archive.CertificateUpTo(latest)
	if previous = ledger; err == nil && start.Height > 0 {
		var certificate *protocol.Certificate
		if certificate, err = protocol.DecodeCertificate(start.Data); err == nil {
			previous = certificate.Outcome.Hash(ledger)
		}
	}
	if err != nil {
		return previous, nil, err
	}
	if height, hash := s.waypoints.upTo(latest); height > start.Height {
		start.Height, previous = height, hash
	}
	for _, gap := range s.Gaps() {
		if start.Height < gap.Last && gap.Last <= latest {
			start.Height, previous = gap.Last, gap.Anchor
		}
	}
	for record, err := range s.archive.Blocks(start.Height + 1) {
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return previous, nil, err
		}
		blocks, maxBytes = append(blocks, record.Data), maxBytes-len(record.Data)
		for ; len(blocks) > 1 && (maxBytes < 0 || len(blocks) > maxBlocks); blocks = blocks[1:] {
			block, err := protocol.DecodeBlock(blocks[0])
			if err != nil {
				return previous, nil, err
			}
			previous, maxBytes = block.OutcomeHash(ledger, previous), maxBytes+len(blocks[0])
			if s.archive.VolumeStart(block.Height+1) == block.Height+1 {
				s.waypoints.Store(block.Height, previous)
			}
		}
		if record.Height == last {
			break
		}
	}
	return previous, blocks, nil
}

// HashAt returns the hash of a durable block's outcome, or the ledger's id for height 0.
func (s *Store) HashAt(ctx context.Context, ledger protocol.Hash, height uint64) (protocol.Hash, error) {
	if height == 0 {
		return ledger, nil
	}
	_, outcome, err := s.outcomeOf(ctx, ledger, height)
	return outcome.Hash(ledger), err
}

// outcomeOf returns a durable block's outcome, and the hash of the one before, however far back the nearest certificate is.
func (s *Store) outcomeOf(ctx context.Context, ledger protocol.Hash, height uint64) (previous protocol.Hash, outcome protocol.Outcome, err error) {
	const oneBlock = 4 // the least room for which a run has any
	previous, run, err := s.RunTo(ctx, ledger, height, oneBlock)
	if len(run) == 0 {
		return previous, outcome, cmp.Or(err, fmt.Errorf("block %d is not in the archive", height))
	}
	block, err := protocol.DecodeBlock(run[0])
	if err != nil {
		return previous, outcome, err
	}
	return previous, block.Outcome(ledger, previous), nil
}

// CertificatesOf returns the encoded certificates that are kept for a stretch of blocks, lowest first.
func (s *Store) CertificatesOf(first, last uint64) (encoded [][]byte, err error) {
	for err == nil && first <= min(last, s.Height()) {
		var kept []archive.Record
		kept, first, err = s.archive.Certificates(first)
		for _, record := range kept {
			if record.Height <= last {
				encoded = append(encoded, record.Data)
			}
		}
	}
	return encoded, err
}

// waypoints are the hashes of the outcomes at the ends of volumes, by height, as far as runs have worked them out. Without them,
// each run of a stretch with no certificates would read all that is before it. An archive never goes back while it is open.
type waypoints struct{ sync.Map }

// upTo returns the highest waypoint that is not above a height, or 0.
func (w *waypoints) upTo(most uint64) (height uint64, hash protocol.Hash) {
	for key, value := range w.Range {
		if at := key.(uint64); height < at && at <= most {
			height, hash = at, value.(protocol.Hash)
		}
	}
	return height, hash
}

// OutcomeAt works out a durable block's outcome from the nearest certificate that is not above it. It fails if the
// archive is damaged in between, or if that is longer than a span, as a stretch that was fetched backwards can be.
func (s *Store) OutcomeAt(ledger protocol.Hash, height uint64, maxBytes int) (outcome protocol.Outcome, ok bool) {
	start, err := s.archive.CertificateUpTo(height)
	if err != nil || height-start.Height > MaxSpanBlocks {
		return outcome, false
	}
	previous := ledger
	if start.Height > 0 {
		certificate, err := protocol.DecodeCertificate(start.Data)
		if err != nil {
			return outcome, false
		} else if start.Height == height {
			return certificate.Outcome, true
		}
		previous = certificate.Outcome.Hash(ledger)
	}
	for record, err := range s.archive.Blocks(start.Height + 1) {
		if maxBytes -= len(record.Data); err != nil || maxBytes < 0 {
			break
		}
		block, err := protocol.DecodeBlock(record.Data)
		if err != nil {
			break
		} else if outcome = block.Outcome(ledger, previous); record.Height == height {
			return outcome, true
		}
		previous = outcome.Hash(ledger)
	}
	return protocol.Outcome{}, false
}

// certificates finds the archive's certificates for one who goes through its blocks in order.
type certificates struct {
	archive *archive.Reader
	ahead   []archive.Record
	unread  uint64 // the first height that ahead does not cover
}

// at returns the certificate kept for a height, or nil.
func (c *certificates) at(height uint64) (certificate *protocol.Certificate, err error) {
	if height >= c.unread {
		if c.ahead, c.unread, err = c.archive.Certificates(height); err != nil {
			return nil, err
		}
	}
	if len(c.ahead) == 0 || c.ahead[0].Height != height {
		return nil, nil
	}
	record := c.ahead[0]
	c.ahead = c.ahead[1:]
	return protocol.DecodeCertificate(record.Data)
}
