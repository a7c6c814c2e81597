package order

import (
	"bufio"
	"cmp"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/cometbft/cometbft/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"

	"ferrowmere.coop/tallyline/internal/disk"
)

// A wal is the path of CometBFT's write-ahead log, from which it recalls the height in flight after
// a crash. As the file grows, CometBFT moves it aside as wal.000, wal.001 and so on.
type wal string

// restart rewrites the log to hold only what followed the block at height last (0 before a chain's
// first block), and shows each vote in it to saw.
//
// CometBFT replays from the mark that ends that block, and writes no mark for a block that it did
// not finish itself. Without this, a node that crashed just after saving a block, or that started
// from its peers' block, would recall nothing after its next crash.
func (w wal) restart(last int64, saw func(*cmtproto.Vote)) error {
	older := w.older()
	err := disk.Replace(disk.OS, string(w), func(out io.Writer) error {
		encoder, end := consensus.NewWALEncoder(out), consensus.EndHeightMessage{Height: last}
		err := encoder.Encode(&consensus.TimedWALMessage{Msg: end})
		inFlight := false
		for _, path := range append(older, string(w)) {
			err = errors.Join(err, readWAL(path, func(entry *consensus.TimedWALMessage) error {
				if mark, ok := entry.Msg.(consensus.EndHeightMessage); ok {
					inFlight = mark == end
					return nil
				}
				if !inFlight {
					return nil
				}
				if vote := voteIn(entry); vote != nil {
					saw(vote)
				}
				return encoder.Encode(entry)
			}))
		}
		return err
	})
	if err != nil {
		return err
	}
	return removeAll(older)
}

// readWAL stops quietly at damage. The signer notices if that loses anything that matters.
func readWAL(path string, visit func(*consensus.TimedWALMessage) error) error {
	file, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer file.Close()
	for decoder := consensus.NewWALDecoder(bufio.NewReader(file)); ; {
		entry, err := decoder.Decode()
		if err != nil {
			return nil
		}
		if err := visit(entry); err != nil {
			return err
		}
	}
}

func voteIn(entry *consensus.TimedWALMessage) *cmtproto.Vote {
	encoded, err := consensus.WALToProto(entry.Msg)
	if err != nil || encoded.GetMsgInfo() == nil {
		return nil
	}
	return encoded.GetMsgInfo().Msg.GetVote().GetVote()
}

// trim removes files that hold only decided heights. It must be called as a height ends, when the
// newest mark is in the current file or the one before.
func (w wal) trim() error {
	older := w.older()
	return removeAll(older[:max(0, len(older)-1)])
}

// older lists the files that were moved aside, oldest first.
func (w wal) older() (paths []string) {
	entries, _ := os.ReadDir(filepath.Dir(string(w)))
	for _, entry := range entries {
		if moved, _ := filepath.Match(filepath.Base(string(w))+".[0-9]*", entry.Name()); moved {
			paths = append(paths, filepath.Join(filepath.Dir(string(w)), entry.Name()))
		}
	}
	slices.SortFunc(paths, func(a, b string) int { return cmp.Or(len(a)-len(b), cmp.Compare(a, b)) })
	return paths
}

func removeAll(paths []string) (err error) {
	for _, path := range paths {
		err = errors.Join(err, os.RemoveAll(path))
	}
	return err
}
