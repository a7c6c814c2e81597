package consensus

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"

	"ferrowmere.coop/tallyline/internal/peer"
	"ferrowmere.coop/tallyline/internal/platform/disk"
)

// A position is a place where a node may sign once.
type position struct {
	Epoch  uint64
	Height int64
	Round  int32
	Step   step
}

type step uint8

const (
	propose step = iota + 1
	prevote
	precommit
)

func positionOf(epoch uint64, vote *cmtproto.Vote) position {
	at := position{epoch, vote.Height, vote.Round, prevote}
	if vote.Type == cmtproto.PrecommitType {
		at.Step = precommit
	}
	return at
}

func (p position) compare(q position) int {
	return cmp.Or(cmp.Compare(p.Epoch, q.Epoch), cmp.Compare(p.Height, q.Height),
		cmp.Compare(p.Round, q.Round), cmp.Compare(p.Step, q.Step))
}

// A ballot is all that is needed to sign a vote again.
type ballot struct {
	At          position
	Block       choice
	Seconds     int64
	Nanoseconds int32
}

// A choice is a block's identity, or zero in a vote for no block.
type choice struct {
	Hash, PartsHash [32]byte
	Parts           uint32
}

func ballotOf(epoch uint64, vote *cmtproto.Vote) ballot {
	b := ballot{At: positionOf(epoch, vote), Seconds: vote.Timestamp.Unix(), Nanoseconds: int32(vote.Timestamp.Nanosecond())}
	copy(b.Block.Hash[:], vote.BlockID.Hash)
	copy(b.Block.PartsHash[:], vote.BlockID.PartSetHeader.Hash)
	b.Block.Parts = vote.BlockID.PartSetHeader.Total
	return b
}

// vote is the ballot as a vote that is not yet named or signed.
func (b ballot) vote() *cmtproto.Vote {
	vote := &cmtproto.Vote{Type: cmtproto.PrevoteType, Height: b.At.Height, Round: b.At.Round}
	vote.Timestamp = time.Unix(b.Seconds, int64(b.Nanoseconds)).UTC()
	if b.At.Step == precommit {
		vote.Type = cmtproto.PrecommitType
	}
	if b.Block != (choice{}) {
		vote.BlockID.Hash = b.Block.Hash[:]
		vote.BlockID.PartSetHeader = cmtproto.PartSetHeader{Total: b.Block.Parts, Hash: b.Block.PartsHash[:]}
	}
	return vote
}

// A lastVote is what a node must remember so as never to contradict itself.
type lastVote struct {
	Node   peer.ID
	Last   ballot // the latest vote or proposal
	Lock   ballot // the latest precommit for a block
	SitOut int64  // a former self may have signed at heights up to this one
}

// The file holds two copies, each in a sector of its own, and is overwritten in place: one write and
// one flush for each vote. A power cut leaves each copy old or new, and a flipped bit spoils only one.
const (
	lastVoteName = "last-vote"
	sectorSize   = 512
)

var lastVoteFormat = disk.Format{Magic: "lastvote", Version: 1}

func (v lastVote) encode() []byte {
	sector, _ := binary.Append(lastVoteFormat.Header(), binary.BigEndian, v)
	sector = append(sector, make([]byte, sectorSize-4-len(sector))...)
	return bytes.Repeat(binary.BigEndian.AppendUint32(sector, disk.Checksum(sector)), 2)
}

// readLastVote returns nil if there is no intact record.
func readLastVote(fsys disk.FS, dir string) (latest *lastVote, err error) {
	data, err := disk.Read(fsys, fsys.PathJoin(dir, lastVoteName))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for ; len(data) >= sectorSize; data = data[sectorSize:] {
		body, sum := data[:sectorSize-4], binary.BigEndian.Uint32(data[sectorSize-4:])
		reader := bytes.NewReader(body)
		err := lastVoteFormat.ReadHeader(reader)
		if errors.Is(err, disk.ErrTooNew) {
			return nil, fmt.Errorf("%s: %w", lastVoteName, err)
		}
		var v lastVote
		if err != nil || sum != disk.Checksum(body) || binary.Read(reader, binary.BigEndian, &v) != nil {
			continue
		}
		if latest == nil || v.Last.At.compare(latest.Last.At) > 0 {
			latest = &v
		}
	}
	return latest, nil
}

// createLastVote durably replaces the whole file.
func createLastVote(fsys disk.FS, dir string, v lastVote) error {
	if err := disk.Prepare(fsys, dir); err != nil {
		return err
	}
	return disk.Replace(fsys, fsys.PathJoin(dir, lastVoteName), func(w io.Writer) error {
		_, err := w.Write(v.encode())
		return err
	})
}

func overwriteLastVote(file vfs.File, v lastVote) error {
	if _, err := file.WriteAt(v.encode(), 0); err != nil {
		return err
	}
	return file.SyncData()
}

// readOwnLastVote refuses another node's record, which says nothing of what this one has signed.
func readOwnLastVote(fsys disk.FS, dir string, self peer.ID) (*lastVote, error) {
	v, err := readLastVote(fsys, dir)
	if v != nil && v.Node != self {
		return nil, fmt.Errorf("%s holds the votes of node %s, and this is node %s; remove that folder, and start the node again", dir, v.Node, self)
	}
	return v, err
}

// Begin records in dir that a node is done with the chains before an epoch's, and has signed nothing
// in that one, unless its record shows that it has. Call it only when that is sure, as when its key is
// new. Without such a record a node sits out the heights in flight, and f+1 of those stop a committee.
func Begin(dir string, node peer.ID, epoch uint64) error { return begin(disk.OS, dir, node, epoch) }

func begin(fsys disk.FS, dir string, node peer.ID, epoch uint64) error {
	if v, err := readOwnLastVote(fsys, dir, node); err != nil {
		return err
	} else if v != nil && v.Last.At.Epoch >= epoch {
		return disk.SyncFolder(fsys, dir) // A process that was killed may have left the record readable, and not yet safe.
	}
	return createLastVote(fsys, dir, lastVote{Node: node, Last: ballot{At: position{Epoch: epoch}}})
}

// HasVoteRecord reports whether an engine in dir knows its last vote, and so can vote from its first block.
func HasVoteRecord(dir string) bool {
	record, err := readLastVote(disk.OS, dir)
	return err == nil && record != nil
}
