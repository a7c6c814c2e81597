package node_test

import (
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

func TestTwoLiarsWhoAreAskedFirstCannotHideAForkThatAPayeeHandsIn(t *testing.T) {
	c := startCommittee(t, 7, map[int]string{0: "accuses nobody", 1: "accuses nobody"})
	shop, cheat := c.enrol(), c.enrol()
	storage, config := new(device.Memory), device.Config{Roster: c.Roster, Light: true}
	original := fixture.Must(device.Create(storage, config, cheat.Identity))
	fixture.Must(c.client.Sync(c.ctx, original, 0))
	twin := fixture.Must(device.Open(storage.Clone(), config))
	fixture.Must(shop.device.Receive(fixture.Must(twin.Pay(device.Bill{To: shop.Account, Amount: 500})).Receipt))
	for range 2 {
		fixture.Must(original.Spend(device.Bill{To: protocol.Reserve, Amount: 1}))
	}
	fixture.Must(c.client.Sync(c.ctx, original, 0))

	inOrder := client.Options{Random: func(below int64) int64 { return below - 1 }}
	settled, err := client.New(c.Roster, c.transport, inOrder).Exchange(c.ctx, shop.device, client.Plan{Why: client.Urgent, ReceiptsOnly: true})
	require.NoError(t, err)
	require.Len(t, settled.Refused, 1)
	proof, err := c.client.Reader(c.Steward).Proof(c.ctx, cheat.Device)
	require.NoError(t, err)
	require.Equal(t, protocol.Forked, proof.Reason)
}

func TestTheProofOfAForkAmongWaitingSpendsHasBothSides(t *testing.T) {
	c := startCommittee(t, 4, nil)
	shop, cheat := c.enrol(), c.enrol()
	storage, config := new(device.Memory), device.Config{Roster: c.Roster, Light: true}
	original := fixture.Must(device.Create(storage, config, cheat.Identity))
	fixture.Must(c.client.Sync(c.ctx, original, 0))
	twins := []*device.Device{fixture.Must(device.Open(storage.Clone(), config)), fixture.Must(device.Open(storage.Clone(), config))}
	fixture.Must(c.client.Surrender(c.ctx, original))
	fixture.Must(c.client.Order(c.ctx, protocol.Action{Kind: protocol.SetLimit, Account: cheat.Account}, c.Steward))
	for i, twin := range twins {
		fixture.Must(twin.Spend(device.Bill{To: shop.Account, Amount: protocol.Amount(1 + i)}))
		_, err := c.client.Sync(c.ctx, twin, 0)
		fixture.WantCode(t, err, []protocol.Code{protocol.NoCredit, device.RestoredCopy}[i])
	}
	proof, err := c.client.Reader(c.Steward).Proof(c.ctx, cheat.Device)
	require.NoError(t, err)
	require.Len(t, proof.Commands, 2)
}

func TestManyForksAtOnceMakeOneAccusation(t *testing.T) {
	c := startCommittee(t, 1, nil)
	cheat := c.enrol()
	clone := c.remembering(cheat)
	var forks [][]byte
	for amount := range protocol.Amount(40) {
		twin := clone()
		fixture.Must(twin.Spend(device.Bill{To: protocol.Reserve, Amount: 2 + amount}))
		forks = append(forks, c.handIn(twin, 1))
	}
	pad(cheat.device)
	fixture.Must(c.client.Sync(c.ctx, cheat.device, 0))
	var group sync.WaitGroup
	for _, fork := range forks {
		group.Go(func() { c.submit(0, fork) })
	}
	group.Wait()
	require.Equal(t, 1, strings.Count(c.log(0), "accusing a device"))
}

func TestAMemoInTheBlockThatBarsItsDeviceDoesNotSpoilTheProof(t *testing.T) {
	c := startCommittee(t, 1, nil)
	var cheat *member
	c.await("a memo and an offence in one block", func() bool {
		cheat = c.enrol()
		memo := protocol.Memo{Device: cheat.Device, Of: cheat.Device, Number: 1, Body: []byte("rent")}.Sign(c.Roster.Ledger, cheat.Key)
		var answers [2]*protocol.Confirmation
		var both sync.WaitGroup
		for i, raw := range [][]byte{memo, c.signSync(cheat.Key, cheat.Device, 1, fixture.Spend(protocol.Reserve, protocol.MaxAmount))} {
			both.Go(func() { answers[i], _ = c.submit(0, raw) })
		}
		both.Wait()
		kept, barred := answers[0], answers[1]
		return kept != nil && barred != nil && kept.Result.Code == protocol.OK && kept.Certificate.Outcome.Height == barred.Certificate.Outcome.Height
	})
	reader := c.client.Reader(c.Steward)
	exhibits, err := fixture.Must(reader.Proof(c.ctx, cheat.Device)).Exhibits(c.Roster.Ledger, fixture.Must(reader.Account(c.ctx, cheat.Account)))
	require.NoError(t, err)
	require.Len(t, exhibits, 1)
}
