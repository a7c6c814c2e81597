package consensus_test

import (
	"errors"
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"ferrowmere.coop/tallyline/internal/consensus"
	"ferrowmere.coop/tallyline/internal/consensus/bundle"
	"ferrowmere.coop/tallyline/internal/peer"
	"ferrowmere.coop/tallyline/internal/testkit/committee"
	"ferrowmere.coop/tallyline/protocol"
)

func TestEveryCommandIsSequencedAlikeOnAllNodes(t *testing.T) {
	for _, size := range []int{1, 4, 7} {
		t.Run(fmt.Sprint(size, " nodes"), func(t *testing.T) {
			c := committee.New(t, size)
			committee.Start(c.Nodes...)
			const commands = 10_000
			for i := range commands {
				command := fmt.Append(nil, "command ", i)
				c.Await("a command is taken", func() bool { return c.Nodes[i%size].Engine.Submit(command) == nil })
			}
			c.Await("all are sequenced", func() bool {
				c.Mu.Lock()
				defer c.Mu.Unlock()
				return len(c.Sequenced) == commands
			})
			committee.Sequence(c.Nodes...)
			committee.Stop(c.Nodes...)
			for height, block := range c.Blocks {
				if len(block.Commands) > protocol.MaxBlockCommands {
					t.Errorf("block %d has %d commands", height, len(block.Commands))
				}
				if height > 1 && !block.Time.After(c.Blocks[height-1].Time) {
					t.Errorf("time did not advance at block %d", height)
				}
			}
		})
	}
}

func TestSequencingGoesOnWithFNodesDownAndWaitsWithMore(t *testing.T) {
	c := committee.New(t, 7)
	committee.Start(c.Nodes[:5]...)
	committee.SequenceMany(8, c.Nodes[:5]...)

	committee.Stop(c.Nodes[4])
	if err := c.Nodes[0].Engine.Submit([]byte("waits")); err != nil {
		t.Fatal(err)
	}
	time.Sleep(time.Second)
	c.Mu.Lock()
	if _, ok := c.Sequenced["waits"]; ok {
		t.Error("four of seven nodes sequenced a command")
	}
	c.Mu.Unlock()

	committee.Start(c.Nodes[4:]...)
	committee.Sequence(c.Nodes...)
	c.Mu.Lock()
	defer c.Mu.Unlock()
	if _, ok := c.Sequenced["waits"]; !ok {
		t.Error("the waiting command was lost")
	}
}

func TestAllNodesRestartAndDeliverAgainWhatTheArchiveLost(t *testing.T) {
	c := committee.New(t, 4)
	for range 3 {
		committee.Start(c.Nodes...)
		committee.SequenceMany(5, c.Nodes...)
		c.Nodes[0].Engine.Submit([]byte("in flight"))
		committee.Stop(c.Nodes...)
		c.Nodes[1].SetArchive(c.Nodes[1].Height() - 3)
	}
}

func TestAnIdleCommitteeMakesHeartbeatBlocks(t *testing.T) {
	c := committee.New(t, 4)
	for _, n := range c.Nodes {
		n.Config.Heartbeat = 200 * time.Millisecond
	}
	began := time.Now()
	committee.Start(c.Nodes...)
	c.Await("there are six blocks", func() bool { return c.Nodes[0].Height() >= 6 })
	if took := time.Since(began); took < 800*time.Millisecond {
		t.Errorf("six idle blocks took only %v", took)
	}
}

func TestAFullOutboxSaysBusy(t *testing.T) {
	engine, command := consensus.New(consensus.Config{}), make([]byte, protocol.MaxCommandBytes)
	for range bundle.MaxWaiting.Bytes / len(command) {
		if err := engine.Submit(command); err != nil {
			t.Fatal(err)
		}
	}
	if err := engine.Submit(command); !errors.Is(err, consensus.ErrBusy) {
		t.Errorf("got %v, want %v", err, consensus.ErrBusy)
	}
}

func TestEachEpochHasItsOwnChain(t *testing.T) {
	c := committee.New(t, 4)
	committee.Start(c.Nodes...)
	committee.SequenceMany(3, c.Nodes...)
	committee.Stop(c.Nodes...)

	// Blocks after the handover were decided and signed for, and are dropped.
	handover := c.Blocks[c.Nodes[0].Height()-2]
	for height := range c.Blocks {
		if height > handover.Height {
			delete(c.Blocks, height)
		}
	}
	straggler, next := c.Nodes[3], []*committee.Node{c.Nodes[1], c.Nodes[2], c.AddNode()}
	straggler.SetArchive(straggler.Engine.Status().Height + 100) // It stays in the old epoch, waiting.
	committee.Start(straggler)
	c.Chain = consensus.Chain{ID: c.Chain.ID, Epoch: 1, First: handover.Height + 1, Start: handover.Time}
	c.Chain.Nodes = []peer.ID{straggler.ID(), next[0].ID(), next[1].ID(), next[2].ID()}
	for _, n := range next {
		n.SetArchive(handover.Height)
	}
	committee.Start(next...)
	committee.AwaitHeight(c.Chain.First, next...)
	committee.SequenceMany(5, next...)

	if first := c.Blocks[handover.Height+1]; !first.Time.Equal(handover.Time) {
		t.Errorf("the new chain starts at %v, not %v", first.Time, handover.Time)
	}
	if chains, _ := filepath.Glob(filepath.Join(next[0].Config.Dir, "*.chain")); len(chains) != 1 {
		t.Errorf("the node keeps %v", chains)
	}
	if err := straggler.Stopped(); !errors.Is(err, consensus.ErrBehind) {
		t.Errorf("a node left in the old epoch got %v", err)
	}
}
