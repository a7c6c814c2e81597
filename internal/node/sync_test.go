package node_test

import (
	"bytes"
	"crypto/ed25519"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/client/wire"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

func TestBadCommandsAreRefusedByNameAndNeverSequenced(t *testing.T) {
	c := startCommittee(t, 4, nil)
	m := c.enrol()
	c.await("node 0 to know the device", func() bool {
		_, err := c.client.Reader(m.Key).From(0).Account(c.ctx, m.Account)
		return err == nil
	})
	good := c.signSync(m.Key, m.Device, 1)
	forged, foreign := slices.Clone(good), slices.Clone(good)
	forged[len(forged)-40] ^= 1
	foreign[1] ^= 1
	order := protocol.NewOrder(protocol.Action{Kind: protocol.SetLimit, Account: m.Account, Amount: 1}, c.Roster.Charter.Founded+1e9)
	order.Sign(c.Roster.Ledger, m.Key)

	for want, command := range map[protocol.Code][]byte{
		protocol.BadSignature:  forged,
		protocol.WrongLedger:   foreign,
		protocol.Malformed:     good[:len(good)-1],
		protocol.TooLarge:      make([]byte, protocol.MaxCommandBytes+1),
		protocol.UnknownDevice: c.signSync(fixture.Key("stranger"), m.Device, 1),
		protocol.NotAllowed:    protocol.Command{Order: order}.Encode(c.Roster.Ledger),
	} {
		if _, err := c.submit(0, command); protocol.CodeOf(err) != want {
			t.Errorf("want %s, got %s: %v", want, protocol.CodeOf(err), err)
		}
	}
	c.judge()
}

func TestACopyOfASyncThatWasJustConfirmedIsNotSequencedAgain(t *testing.T) {
	c := startCommittee(t, 4, nil)
	m := c.enrol()
	request := uint64(0)
	c.await("a copy to get the first one's confirmation", func() bool { // On a slow machine, a copy may come too late.
		request++
		sync := c.signSync(m.Key, m.Device, request)
		first, err := c.client.Submit(c.ctx, sync)
		require.NoError(t, err)
		c.await("node 1 to certify it", func() bool { return c.health(1).Certified >= first.Outcome.Height })
		again, err := c.submit(1, sync)
		return err == nil && again.Outcome == first.Outcome
	})
}

func TestOnlyAnAccountsOwnKeysAndTheStewardsReadIt(t *testing.T) {
	c := startCommittee(t, 4, nil)
	owner, neighbour := c.enrol(), c.enrol()
	for _, kind := range []protocol.QueryKind{protocol.QueryAccount, protocol.QueryStatement, protocol.QuerySpends, protocol.QueryAccounts, protocol.QueryOverview, protocol.QueryJournal} {
		q := protocol.Query{Kind: kind, Account: owner.Account}
		if _, err := c.client.Reader(neighbour.Key).Read(c.ctx, q); protocol.CodeOf(err) != protocol.NotAllowed {
			t.Errorf("a neighbour's %s query: %v", kind, err)
		}
		if _, err := c.client.Reader(c.Steward).Read(c.ctx, q); err != nil {
			t.Errorf("the steward's %s query: %v", kind, err)
		}
	}
	_, err := c.client.Reader(owner.Key).Account(c.ctx, owner.Account)
	require.NoError(t, err)
}

func TestWithoutAQuorumANodeSaysSoAtOnce(t *testing.T) {
	c := startCommittee(t, 4, nil)
	m := c.enrol()
	c.Nodes[2].Kill()
	c.Nodes[3].Kill()
	c.await("node 0 to miss its peers", func() bool { return c.health(0).Peers == 1 })
	if _, err := c.submit(0, c.signSync(m.Key, m.Device, 1)); protocol.CodeOf(err) != protocol.Unavailable || !strings.Contains(err.Error(), "only 2 of") {
		t.Errorf("it said: %v", err)
	}
}

// flood submits commands to node 0 from many callers until one is told that the node is busy.
func (c *committee) flood(command func(i uint64) []byte) {
	c.t.Helper()
	const callers = 50
	errs := make(chan error, callers)
	for i, busy := uint64(0), false; !busy; {
		for range callers {
			i++
			go func(raw []byte) {
				_, err := c.submit(0, raw)
				errs <- err
			}(command(i))
		}
		for range callers {
			if refusal, ok := (<-errs).(*protocol.Error); ok && refusal.Code == protocol.Busy {
				busy = refusal.RetryAfter > 0
			}
		}
		require.NoError(c.t, c.ctx.Err())
	}
}

func TestADeviceInALoopIsToldToWaitAndOthersAreNot(t *testing.T) {
	c := startCommittee(t, 4, nil)
	looping, other := c.enrol(), c.enrol()
	c.flood(func(i uint64) []byte { return c.signSync(looping.Key, looping.Device, i) })
	_, err := c.submit(0, c.signSync(other.Key, other.Device, 1))
	require.NoError(t, err)
}

func TestReplayingADevicesSyncsDoesNotUseUpItsShare(t *testing.T) {
	c := startCommittee(t, 4, nil)
	m := c.enrol()
	_, err := c.client.Submit(c.ctx, c.signSync(m.Key, m.Device, 1000))
	require.NoError(t, err)
	c.flood(func(i uint64) []byte { return c.signSync(m.Key, m.Device, i%1000) })
	_, err = c.submit(0, c.signSync(m.Key, m.Device, 1001))
	require.NoError(t, err)
}

func TestAForkBelowTheTipIsAccusedAndAReplayIsNot(t *testing.T) {
	c := startCommittee(t, 4, nil)
	honest, cheat := c.enrol(), c.enrol()
	one, two := fixture.Spend(protocol.Reserve, 1), fixture.Spend(protocol.Reserve, 2)
	for _, step := range []struct {
		by      *member
		request uint64
		entries []protocol.Entry
	}{
		{honest, 1, nil}, {honest, 2, []protocol.Entry{one, one, one}}, {honest, 0, []protocol.Entry{one, one}},
		{cheat, 1, nil}, {cheat, 2, []protocol.Entry{one, one, one}}, {cheat, 0, []protocol.Entry{one, two}},
	} {
		c.await("a confirmation", func() bool {
			_, err := c.submit(0, c.signSync(step.by.Key, step.by.Device, step.request, step.entries...))
			return err == nil
		})
	}
	proof, err := c.client.Reader(c.Steward).From(0).Proof(c.ctx, cheat.Device)
	require.NoError(t, err, "the node answered before the cheat was barred")
	if proof.Reason != protocol.Forked || len(proof.Commands) == 0 {
		t.Errorf("the proof is %+v", proof)
	}
	if proof, _ := c.client.Reader(c.Steward).Proof(c.ctx, honest.Device); proof != nil {
		t.Error("a replay got an honest device barred")
	}
}

func TestAnImpostorAtANodesAddressIsNotTalkedTo(t *testing.T) {
	c := startCommittee(t, 1, nil)
	node := c.Roster.Charter.Nodes[0]
	_, err := c.transport.Status(c.ctx, node, 0)
	require.NoError(t, err)
	node.Key = fixture.Public("the real node")
	if _, err := c.transport.Status(c.ctx, node, 0); err == nil || !strings.Contains(err.Error(), "does not hold the key") {
		t.Errorf("got %v", err)
	}
}

func TestANodeThatSaysItIsReadyCanBeReached(t *testing.T) {
	listen := startCommittee(t, 1, map[int]string{0: "slow to open its ports"}).Nodes[0].Config.Listen
	for _, address := range []string{listen.API, listen.Web} {
		conn, err := net.Dial("tcp", address)
		require.NoError(t, err)
		conn.Close()
	}
}

func TestAPageOfAnyOriginIsServed(t *testing.T) {
	c := startCommittee(t, 1, nil)
	post := func(body []byte) wire.Reply {
		request, err := http.NewRequest(http.MethodPost, c.Roster.Charter.Nodes[0].Web+wire.Path, bytes.NewReader(body))
		require.NoError(t, err)
		request.Header.Set("Origin", "https://wallet.example")
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		defer response.Body.Close()
		require.Equal(t, "*", response.Header.Get("Access-Control-Allow-Origin"))
		reply, err := wire.ReadReply(response.Body)
		require.NoError(t, err)
		return reply
	}
	require.Equal(t, protocol.Malformed, post([]byte("{}")).Refusal.Code)
	require.Equal(t, protocol.TooLarge, post(make([]byte, 400<<10)).Refusal.Code)
	require.True(t, strings.Contains(string(post(wire.Request{Method: wire.Status}.Encode()).Health), "ready"))
}

func TestAStolenDevicesOrdersDoNotUseUpTheRecoveryKeysShare(t *testing.T) {
	c := startCommittee(t, 4, nil)
	m := c.enrol()
	recovery := fixture.Key("recovery")
	_, err := c.client.Order(c.ctx, protocol.Action{Kind: protocol.ReplaceRecovery, Account: m.Account, Key: protocol.PublicKeyOf(recovery)}, c.Steward)
	require.NoError(t, err)
	c.await("node 0 to know the key", func() bool {
		_, err := c.client.Reader(recovery).From(0).Account(c.ctx, m.Account)
		return err == nil
	})
	pauseBy := func(key ed25519.PrivateKey) []byte {
		order := protocol.NewOrder(protocol.Action{Kind: protocol.Pause, Account: m.Account}, c.Roster.Charter.Founded+1e9)
		order.Sign(c.Roster.Ledger, key)
		return protocol.Command{Order: order}.Encode(c.Roster.Ledger)
	}
	for range 10 {
		c.flood(func(uint64) []byte { return pauseBy(m.Key) })
		_, err := c.submit(0, pauseBy(recovery))
		require.NoError(t, err)
	}
}

func TestSuspendingAnAccountStopsItFillingTheArchive(t *testing.T) {
	c := startCommittee(t, 4, nil)
	m := c.enrol()
	_, err := c.client.Order(c.ctx, protocol.Action{Kind: protocol.Suspend, Account: m.Account}, c.Steward)
	require.NoError(t, err)
	c.await("node 0 to know of it", func() bool {
		view, err := c.client.Reader(m.Key).From(0).Account(c.ctx, m.Account)
		return err == nil && view.Suspended
	})
	padding := protocol.NewSegment(m.Device, 1, protocol.Hash{}, slices.Repeat([]protocol.Entry{{Amount: 1}}, protocol.MaxSegmentEntries))
	for i, want := range []protocol.Code{protocol.OK, protocol.Busy} {
		// It claims a grant that the ledger has lost, so it is not barred, and its request is archived with all its padding.
		request := protocol.Request{Number: uint64(i + 1), Basis: protocol.Basis{Allowance: protocol.MaxAmount}}
		if _, err := c.submit(0, protocol.SignSync(c.Roster.Ledger, m.Key, padding, padding.HeadAt(padding.Last()), request)); protocol.CodeOf(err) != want {
			t.Fatalf("sync %d: got %v, want %q", i+1, err, want)
		}
	}
}

func TestLong_ConsensusStopsAShortWayAheadOfCertificatesAndGoesOnWithThem(t *testing.T) {
	c := startCommittee(t, 4, map[int]string{3: "floods and signs nothing"})
	c.trade()
	c.Nodes[2].Kill()
	uncertified := func() int { health := c.health(0); return int(health.Applied - health.Certified) }
	c.await("blocks that nobody can certify", func() bool { return uncertified() >= 64 })
	time.Sleep(2 * time.Second) // long enough for dozens more
	require.Equal(t, 64, uncertified())
	c.revive(2)
	c.awaitSyncs(50)
	c.Nodes[3].Kill()
	c.judge()
}

// The engine prunes the blocks that a node goes on from, and then a peer that was away needs their certificate.
func TestLong_ANodeGoesOnFromALiarsCertificateOnlyOnceItHasStoredIt(t *testing.T) {
	c := startCommittee(t, 4, map[int]string{3: "floods and signs only in its news"})
	c.Nodes[2].Kill()
	from := c.health(0).Applied
	c.awaitHeight("blocks that only the liar can certify", from+201, func() uint64 { return c.health(0).Applied })
	require.Greater(t, max(c.health(0).Certified, c.health(1).Certified), from+100)
}
