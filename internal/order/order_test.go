package order

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"ferrowmere.coop/tallyline/protocol"
)

func TestEveryCommandIsOrderedAlikeOnAllNodes(t *testing.T) {
	for _, size := range []int{1, 4, 7} {
		t.Run(fmt.Sprint(size, " nodes"), func(t *testing.T) {
			c := newCommittee(t, size)
			start(c.nodes...)
			const commands = 10_000
			for i := range commands {
				command := fmt.Append(nil, "command ", i)
				c.await("a command is taken", func() bool { return c.nodes[i%size].engine.Submit(command) == nil })
			}
			c.await("all are ordered", func() bool {
				c.mu.Lock()
				defer c.mu.Unlock()
				return len(c.ordered) == commands
			})
			order(c.nodes...)
			stop(c.nodes...)
			for height, block := range c.blocks {
				if len(block.Commands) > protocol.MaxBlockCommands {
					t.Errorf("block %d has %d commands", height, len(block.Commands))
				}
				if height > 1 && !block.Time.After(c.blocks[height-1].Time) {
					t.Errorf("time did not advance at block %d", height)
				}
			}
		})
	}
}

func TestOrderingGoesOnWithFNodesDownAndWaitsWithMore(t *testing.T) {
	c := newCommittee(t, 7)
	start(c.nodes[:5]...)
	orderMany(8, c.nodes[:5]...)

	stop(c.nodes[4])
	if err := c.nodes[0].engine.Submit([]byte("waits")); err != nil {
		t.Fatal(err)
	}
	time.Sleep(time.Second)
	c.mu.Lock()
	if _, ok := c.ordered["waits"]; ok {
		t.Error("four of seven nodes ordered a command")
	}
	c.mu.Unlock()

	start(c.nodes[4:]...)
	order(c.nodes...)
	c.mu.Lock()
	defer c.mu.Unlock()
	if _, ok := c.ordered["waits"]; !ok {
		t.Error("the waiting command was lost")
	}
}

func TestAllNodesRestartAndDeliverAgainWhatTheArchiveLost(t *testing.T) {
	c := newCommittee(t, 4)
	for range 3 {
		start(c.nodes...)
		orderMany(5, c.nodes...)
		c.nodes[0].engine.Submit([]byte("in flight"))
		stop(c.nodes...)
		c.nodes[1].setArchive(c.nodes[1].height() - 3)
	}
}

func TestAnIdleCommitteeMakesHeartbeatBlocks(t *testing.T) {
	c := newCommittee(t, 4)
	for _, n := range c.nodes {
		n.config.Heartbeat = 200 * time.Millisecond
	}
	began := time.Now()
	start(c.nodes...)
	c.await("there are six blocks", func() bool { return c.nodes[0].height() >= 6 })
	if took := time.Since(began); took < 800*time.Millisecond {
		t.Errorf("six idle blocks took only %v", took)
	}
}

func TestNoCommandIsDatedFromBeforeAnOutage(t *testing.T) {
	c := newCommittee(t, 4)
	c.chain.Start = time.Now().Add(-time.Hour)
	start(c.nodes...)
	if block := order(c.nodes...); time.Since(block.Time) > 30*time.Minute {
		t.Errorf("a command is dated %v", block.Time)
	}
}

func TestAFullOutboxSaysBusy(t *testing.T) {
	engine, command := New(Config{}), make([]byte, protocol.MaxCommandBytes)
	for range maxWaiting.bytes / len(command) {
		if err := engine.Submit(command); err != nil {
			t.Fatal(err)
		}
	}
	if err := engine.Submit(command); !errors.Is(err, ErrBusy) {
		t.Errorf("got %v, want %v", err, ErrBusy)
	}
}

func TestAWipedNodeStartsAtItsArchivesHeightAndVotesAgain(t *testing.T) {
	c := newCommittee(t, 4)
	start(c.nodes...)
	orderMany(6, c.nodes...)
	wiped := c.nodes[3]
	stop(wiped)
	wiped.config.Dir = t.TempDir()
	start(wiped)
	orderMany(6, c.nodes...)
	stop(c.nodes[0])
	orderMany(4, c.nodes[1:]...)
}
