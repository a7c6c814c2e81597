package catchup

import (
	"context"
	"errors"
	"os"

	"ferrowmere.coop/tallyline/protocol"
)

// FindCheckpoint returns the highest checkpoint above a height whose digest 2f+1
// of the newest committee have signed, or nil if the peers show none.
func (p *Peers) FindCheckpoint(ctx context.Context, roster *protocol.Roster, above uint64) (best *protocol.Checkpoint) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	seen := map[protocol.Hash]*protocol.Checkpoint{}
	for offer := range p.checkpoints(ctx, above) {
		digest := offer.Digest(roster.Ledger)
		if seen[digest] == nil {
			seen[digest] = &protocol.Checkpoint{Height: offer.Height, Chunks: offer.Chunks}
		}
		if offer.Height > above && seen[digest].Gather(roster, offer.Signatures) {
			best, above = seen[digest], offer.Height
		}
	}
	return best
}

// Download makes the file at path the checkpoint's. It keeps the chunks that an
// earlier try left there, and fails with ErrNoneHas if the peers have moved on.
func (p *Peers) Download(ctx context.Context, committee *protocol.Committee, checkpoint *protocol.Checkpoint, path string) (err error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	var size int64
	for i, hash := range checkpoint.Chunks {
		chunk, err := readChunk(file, i)
		if err == nil && protocol.HashOf(chunk) != hash {
			if chunk, err = p.fetchChunk(ctx, committee, checkpoint, i); err == nil {
				_, err = file.WriteAt(chunk, size)
			}
		}
		if err != nil {
			return err
		}
		size += int64(len(chunk))
	}
	return file.Truncate(size)
}

func (p *Peers) fetchChunk(ctx context.Context, committee *protocol.Committee, checkpoint *protocol.Checkpoint, i int) ([]byte, error) {
	return hedged(ctx, p, committee, request[[]byte]{
		topic: TopicChunk, args: []uint64{checkpoint.Height, uint64(i)},
		check: func(parts [][]byte) ([]byte, int, error) {
			if len(parts) != 1 || protocol.HashOf(parts[0]) != checkpoint.Chunks[i] {
				return nil, 0, errMalformed
			}
			return parts[0], len(parts[0]), nil
		},
	})
}
