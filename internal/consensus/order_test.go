package consensus

import (
	"bytes"
	"errors"
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/consensus"
	"github.com/cometbft/cometbft/state"
	"github.com/cometbft/cometbft/types"

	"ferrowmere.coop/tallyline/internal/peer"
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

func TestNoCommandIsProposedInABlockDatedBeforeAnOutage(t *testing.T) {
	r := &run{Config: Config{Heartbeat: time.Minute}, pool: newPool(memoryWindow(t, vfs.NewMem()), Chain{Nodes: []peer.ID{{}}}, 0)}
	r.window = r.pool.window
	must(t, r.pool.add(bundleOf(1, 1)))
	a := app{voter: &voter{run: r, pacer: &pacer{}, clock: newClock(r.Config, time.Time{}), consensus: &consensus.State{}}}
	for age, want := range map[time.Duration]int{time.Minute: 1, 3 * time.Minute: 0} {
		proposal, _ := a.PrepareProposal(t.Context(), &abci.RequestPrepareProposal{Time: time.Now().Add(-age)})
		if len(proposal.Txs) != want {
			t.Errorf("a block %v old has %d bundles, want %d", age, len(proposal.Txs), want)
		}
	}
}

func TestFLiarsAmongAQuorumCannotChooseABlocksTime(t *testing.T) {
	now := time.Now()
	genesis, _ := Chain{First: 1, Start: now, Nodes: []peer.ID{{1}, {2}, {3}, {4}, {5}, {6}, {7}}}.genesis()
	for _, lie := range []time.Time{now.Add(-time.Hour), now.Add(time.Hour)} {
		var commit types.Commit
		for i, said := range []time.Time{lie, lie, now, now, now} {
			commit.Signatures = append(commit.Signatures, types.CommitSig{
				BlockIDFlag: types.BlockIDFlagCommit, ValidatorAddress: genesis.Validators.Validators[i].Address, Timestamp: said,
			})
		}
		median, _ := state.MedianTime(&commit, genesis.Validators)
		older, _ := state.MedianTimeLegacy(&commit, genesis.Validators)
		if !median.Equal(now) || !older.Equal(now) {
			t.Errorf("CometBFT accepts %v or %v at %v", median, older, now)
		}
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

func TestEachEpochHasItsOwnChain(t *testing.T) {
	c := newCommittee(t, 4)
	start(c.nodes...)
	orderMany(3, c.nodes...)
	stop(c.nodes...)

	// Blocks after the handover were decided and signed for, and are dropped.
	handover := c.blocks[c.nodes[0].height()-2]
	for height := range c.blocks {
		if height > handover.Height {
			delete(c.blocks, height)
		}
	}
	straggler, next := c.nodes[3], []*node{c.nodes[1], c.nodes[2], c.addNode()}
	straggler.setArchive(straggler.engine.Status().Height + 100) // It stays in the old epoch, waiting.
	start(straggler)
	c.chain = Chain{ID: c.chain.ID, Epoch: 1, First: handover.Height + 1, Start: handover.Time}
	c.chain.Nodes = []peer.ID{straggler.id(), next[0].id(), next[1].id(), next[2].id()}
	for _, n := range next {
		n.setArchive(handover.Height)
	}
	start(next...)
	orderMany(5, next...)

	if first := c.blocks[handover.Height+1]; !first.Time.Equal(handover.Time) {
		t.Errorf("the new chain starts at %v, not %v", first.Time, handover.Time)
	}
	if chains, _ := filepath.Glob(filepath.Join(next[0].config.Dir, "*.chain")); len(chains) != 1 {
		t.Errorf("the node keeps %v", chains)
	}
	if err := straggler.stopped(); !errors.Is(err, ErrBehind) {
		t.Errorf("a node left in the old epoch got %v", err)
	}
}

func TestTheDerivedStateIsCometsOwn(t *testing.T) {
	c := newCommittee(t, 4)
	start(c.nodes...)
	for range 6 {
		order(c.nodes...)
		v := c.nodes[0].engine.voter.Load()
		live := v.consensus.GetState()
		derived := stateAfter(v.genesis, v.window.at(live.LastBlockHeight))
		if !bytes.Equal(live.Bytes(), derived.Bytes()) {
			t.Fatalf("after block %d, CometBFT has\n%+v\nnot\n%+v", live.LastBlockHeight, live, derived)
		}
		if proposer := v.pacer.proposer(live.LastBlockHeight+1, 0); !bytes.Equal(proposer[:], live.Validators.GetProposer().PubKey.Bytes()) {
			t.Fatalf("the pacer expects the wrong proposer after block %d", live.LastBlockHeight)
		}
	}
}
