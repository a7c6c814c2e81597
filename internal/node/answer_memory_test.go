// These tests measure a node's memory, which the race detector multiplies. So CI runs them without it.

//go:build !race

package node_test

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/client/dial"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	p "ferrowmere.coop/tallyline/protocol"
)

func memoryMiB(pid int, field string) (kb int) {
	text, _ := os.ReadFile(fmt.Sprint("/proc/", pid, "/status"))
	_, rest, _ := strings.Cut(string(text), field+":")
	fmt.Sscan(rest, &kb)
	return kb >> 10
}

// Four honest nodes. One steward of three puts 2 MB in her inbox, keeps three nodes busy reading it Alone,
// and asks the fourth for it with co-signatures. That node must not keep each answer while it waits for them.
func TestLong_OneStewardsAnswersCannotFillANodesMemory(t *testing.T) {
	floodWithInboxReads(t, 1, false)
}

// The same against f+1 nodes at once.
func TestLong_OneStewardsAnswersCannotFillTwoNodesMemory(t *testing.T) {
	floodWithInboxReads(t, 2, false)
}

// The same callers, but the node waits for no co-signature.
func TestLong_AnswersThatNeedNoCosignatureCannotFillANodesMemory(t *testing.T) {
	floodWithInboxReads(t, 1, true)
}

// Meanwhile another steward gets whole answers from the node that she floods, though it has no room to keep them.
func TestLong_OneStewardsAnswersCannotLockAnotherOut(t *testing.T) {
	floodWithInboxReads(t, 1, false, func(c *committee, ben ed25519.PrivateKey, q p.Query) {
		node, start := c.Roster.Charter.Nodes[0], time.Now()
		raw := p.SignQuery(c.Roster.Ledger, ben, q)
		reply, err := c.transport.Read(c.ctx, node, raw)
		require.NoError(t, err)
		t.Logf("the other steward's read took %v", time.Since(start))
		answer := fixture.Must(p.DecodeAnswer(reply))
		message := fixture.Must(p.VerifyQuery(c.Roster.Ledger, raw)).AnswerMessage(c.Roster.Ledger, answer.Body)
		require.Len(t, answer.Votes, 2)
		for _, vote := range answer.Votes {
			require.True(t, message.SignedBy(c.Roster.Charter.Nodes[vote.Node].Key, vote.Signature))
		}
	})
}

func floodWithInboxReads(t *testing.T, victims int, alone bool, meanwhile ...func(*committee, ed25519.PrivateKey, p.Query)) {
	const each = "2 cores"
	c := startCommittee(t, 4, map[int]string{0: each, 1: each, 2: each, 3: each})
	m := c.enrol()
	ben, eve := c.twoOfThree()
	now := fixture.Must(c.client.Recent(c.ctx)).Time
	for i := range 9 {
		a := p.Action{Kind: p.OpenAccounts}
		for range p.MaxOpenings {
			o := p.Opening{Name: strings.Repeat("m", 64)}
			for range 5 {
				o.Devices = append(o.Devices, p.Enrolment{Name: strings.Repeat("d", 60)})
			}
			a.Openings = append(a.Openings, o)
		}
		o := p.NewOrder(a, now.Add(3600_000))
		o.Sign(c.Roster.Ledger, eve)
		_, err := c.client.Order(c.ctx, p.Action{Kind: p.Propose, Key: p.PublicKeyOf(eve), Batch: p.ShortHash{1, byte(i)}, Proposed: p.Command{Order: o}.Encode(c.Roster.Ledger)}, eve)
		require.NoError(t, err)
	}
	recent, pid := fixture.Must(c.client.Recent(c.ctx)), c.Nodes[0].PID()
	before := memoryMiB(pid, "VmHWM")
	ctx, stop := context.WithTimeout(c.ctx, 60*time.Second)
	defer stop()
	var group sync.WaitGroup
	var answered, refused atomic.Int64
	for i, node := range c.Roster.Charter.Nodes {
		q, callers := p.Query{Kind: p.QueryInbox, Alone: alone || i >= victims, Height: recent.Height, Node: node.Key, Time: recent.Time}, 8
		if i < victims {
			callers = 900
		}
		raw := p.SignQuery(c.Roster.Ledger, eve, q)
		for range callers {
			group.Go(func() {
				transport := dial.New(dial.Options{})
				defer transport.Close()
				for ctx.Err() == nil {
					if _, err := transport.Read(ctx, node, raw); err != nil {
						refused.Add(1)
						time.Sleep(50 * time.Millisecond)
					} else if i == 0 {
						answered.Add(1)
					}
				}
			})
		}
	}
	for ctx.Err() == nil && memoryMiB(pid, "VmRSS") < 4096 { // all that the runbook gives a node
		time.Sleep(2 * time.Second)
		start := time.Now()
		err := m.sync(ctx)
		t.Logf("node 0: %d MiB; node 1: %d MiB; answered %d, refused %d; a sync took %v (%v)", memoryMiB(pid, "VmRSS"), memoryMiB(c.Nodes[1].PID(), "VmRSS"), answered.Load(), refused.Load(), time.Since(start), err)
		for _, read := range meanwhile {
			read(c, ben, p.Query{Kind: p.QueryInbox, Height: recent.Height, Node: c.Roster.Charter.Nodes[0].Key, Time: recent.Time})
		}
	}
	stop()
	group.Wait()
	peak := memoryMiB(pid, "VmHWM")
	t.Logf("PEAK %d MiB, from %d", peak, before)
	require.Less(t, peak, before+512)
}
