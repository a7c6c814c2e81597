package node_test

import (
	"bytes"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/node"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	p "ferrowmere.coop/tallyline/protocol"
)

const planned = 50e9 / 365 / 24 / 3600 // bytes a second

// archived is the size of node 0's archive.
func (c *committee) archived() (size int64) {
	_ = filepath.WalkDir(filepath.Join(c.Nodes[0].StoreDir(), "archive"), func(_ string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			if info, err := entry.Info(); err == nil {
				size += info.Size()
			}
		}
		return nil
	})
	return size
}

// paddedLog is a tampered device's log, which pays only its own account and so never needs more credit.
type paddedLog struct {
	*member
	ledger  p.Hash
	segment p.Segment
	head    p.Hash
	request uint64
}

func (l *paddedLog) pay(count int, ref string) {
	entries := slices.Repeat([]p.Entry{{To: l.Account, Amount: 1, Ref: ref}}, count)
	l.segment = p.NewSegment(l.Device, max(l.segment.First+uint64(l.segment.Count), 1), l.head, entries)
	l.head = l.segment.HeadAt(l.segment.Last())
}

func (l *paddedLog) sync() []byte {
	l.request++
	return p.SignSync(l.ledger, l.Key, l.segment, l.head, p.Request{Number: l.request, Demand: p.Demand{Want: 10_000}})
}

// One member sends the same confirmed spends again and again, each time with a new request. The runbook plans for 50 GB
// a year, and nothing is ever pruned. Once any allowance for a burst is spent, one account must not get even that much.
func TestLong_OneMemberCannotFillEveryArchive(t *testing.T) {
	c := startCommittee(t, 4, nil)
	log := &paddedLog{member: c.enrol(), ledger: c.Roster.Ledger}
	log.pay(0, "")
	fixture.Must(c.client.Submit(c.ctx, log.sync()))
	log.pay(p.MaxSegmentEntries, strings.Repeat("x", p.MaxRefBytes))
	var spent bool
	pad := func(d time.Duration) (rate float64) {
		before, began := c.archived(), time.Now()
		for i := 0; time.Since(began) < d || !spent && time.Since(began) < 3*d; i++ {
			if f, err := c.submit(i%4, log.sync()); err != nil {
				time.Sleep(20 * time.Millisecond)
			} else if f.Result.Code == p.OverBudget {
				spent = true
			}
		}
		return float64(c.archived()-before) / time.Since(began).Seconds()
	}
	pad(20 * time.Second)
	rate := pad(20 * time.Second)
	require.Less(t, rate, planned, "node 0's archive grows by %.0f KB a second, or %.0f GB a day", rate/1e3, rate*86400/1e9)
}

// padTheArchive has a liar order syncs by the first member's device, on cue, without admitting them.
func padTheArchive(config *node.Config, dir string) {
	log := &paddedLog{member: new(member), ledger: fixture.Must(config.Home.Roster()).Ledger, request: 1000}
	log.Key = fixture.Key("member 0")
	config.Parts.Engine.Flood = func() (syncs [][]byte) {
		if _, err := fmt.Sscan(cue(dir), &log.Device, (*uint32)(&log.Account)); err != nil {
			return nil
		}
		if log.segment.Count == 0 {
			log.pay(p.MaxSegmentEntries, strings.Repeat("x", p.MaxRefBytes))
		}
		return [][]byte{log.sync(), log.sync(), log.sync(), log.sync()}
	}
}

func TestLong_OneLiarWithOneMembersKeyCannotFillEveryArchive(t *testing.T) {
	const burst, emptyBlock = 2 << 20, 100 // a short flood causes no pause: see bug 340
	c := startCommittee(t, 7, map[int]string{6: "pads the archive"})
	m := c.enrol()
	fixture.Must(m.client.Sync(c.ctx, m.device, 100_00))
	first, before, began := fixture.Must(c.client.Recent(c.ctx)).Height, c.archived(), time.Now()
	c.cue(6, fmt.Sprintf("%d %d", m.Device, uint32(m.Account)))
	time.Sleep(20 * time.Second)
	c.await("the stewards to see who it is", func() bool {
		return fixture.Must(c.client.Reader(c.Steward).Account(c.ctx, m.Account)).Devices[0].Heavy
	})
	grown := c.archived() - before
	c.cue(6, "")
	blocks := fixture.Must(c.client.Recent(c.ctx)).Height - first
	require.Less(t, float64(grown), burst+planned*time.Since(began).Seconds()+emptyBlock*float64(blocks))
}

// keepBlocksComing has a liar order, on cue, a command that is valid and changes nothing. It never pauses.
func keepBlocksComing(config *node.Config, dir string) {
	idle := p.Command{Recall: &p.Recall{Kind: p.Pause, Lapsed: new(p.Lapsed)}}.Encode(fixture.Must(config.Home.Roster()).Ledger)
	config.Parts.Engine.Flood = func() [][]byte {
		if cue(dir) == "" {
			return nil
		}
		return [][]byte{idle}
	}
}

// The honest nodes pause from the first idle block, so that the test need not wait three minutes.
func TestLong_ALiarWhoKeepsBlocksComingStaysWithinThePlannedGrowth(t *testing.T) {
	// The pause is full after 75 blocks, and a node may decide as many again before it has applied those.
	const oneAccount, untilPaused = 1300, 20 << 10
	c := startCommittee(t, 4, map[int]string{0: "has no idle grace", 1: "has no idle grace", 2: "has no idle grace", 3: "keeps blocks coming"})
	m := c.enrol()
	first, before, began := fixture.Must(c.client.Recent(c.ctx)).Height, c.archived(), time.Now()
	c.cue(3, "go")
	c.await("the liar's blocks", func() bool { return fixture.Must(c.client.Recent(c.ctx)).Height > first+20 })
	time.Sleep(15 * time.Second)
	require.Less(t, float64(c.archived()-before), untilPaused+(planned-oneAccount)*time.Since(began).Seconds())

	// A node that restarts meanwhile catches up, and its vote is then needed.
	c.Nodes[1].Kill()
	fixture.Must(m.client.Sync(c.ctx, m.device, 1_00))
	c.revive(1)
	c.Nodes[2].Kill()
	fixture.Must(m.client.Sync(c.ctx, m.device, 2_00))
}

// The archive has every block. Of one that only answers a replay it keeps a frame, the numbers, two roots and the roll.
// A node answers the replay of a recent sync from memory, with no block, so only a new sync shows how many blocks there have been.
func TestAReplayIsNotArchivedAndItsBlockTakesAFixedRoom(t *testing.T) {
	const idleBlock, blocksRemembered = 16 + 12 + 2*33 + 8, 64
	c := startCommittee(t, 1, nil)
	log, other := &paddedLog{member: c.enrol(), ledger: c.Roster.Ledger}, &paddedLog{member: c.enrol(), ledger: c.Roster.Ledger}
	log.pay(0, "")
	other.pay(0, "")
	sync := log.sync()
	volume := func() []byte {
		return fixture.Must(os.ReadFile(fixture.Must(filepath.Glob(filepath.Join(c.Nodes[0].StoreDir(), "archive", "*.blocks")))[0]))
	}
	submit := func(raw []byte) int { return int(fixture.Must(c.client.Submit(c.ctx, raw)).Outcome.Height) }
	replayAfter := func(height int) (blocks int) {
		before := len(volume())
		for range 20 {
			submit(sync)
		}
		after := volume()
		blocks = submit(other.sync()) - 1 - height
		require.Equal(t, 1, bytes.Count(after, sync))
		require.LessOrEqual(t, len(after)-before, blocks*idleBlock)
		return blocks
	}
	replayAfter(submit(sync))
	for range blocksRemembered {
		submit(other.sync())
	}
	require.Positive(t, replayAfter(submit(other.sync())), "no replay was sequenced")
}
