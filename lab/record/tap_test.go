package record

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"reflect"
	"testing"
	"time"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/protocol"
)

// replier answers every command with one confirmation.
type replier struct {
	client.Transport
	confirmation protocol.Confirmation
}

func (r replier) Submit(context.Context, protocol.Node, []byte, uint32) (client.Reply, error) {
	return client.Reply{Confirmation: r.confirmation.Encode()}, nil
}

func TestTheTapKeepsOnlyStandingsWithFiveGoodVotesOfSeven(t *testing.T) {
	roster, keys := committeeOfSeven(t)
	command := protocol.SignSync(roster.Ledger, keys[0], protocol.NewSegment(1, 3, protocol.Hash{}, nil), protocol.Hash{}, protocol.Request{Number: 4, Release: protocol.Release{Through: 3, Keep: 1}})
	confirm := func(allowance protocol.Amount, signers ...int) protocol.Confirmation {
		f := protocol.Confirmation{Result: protocol.Result{Standing: &protocol.Standing{Device: 1, Tip: 2, Granted: 4, Allowance: allowance, Keep: 6}}}
		f.Outcome = protocol.Outcome{Height: 9, Results: f.Result.Leaf()}
		for node, signer := range signers {
			f.Votes = append(f.Votes, protocol.Vote{Node: node, Signature: f.Outcome.Sign(roster.Ledger, keys[signer])})
		}
		return f
	}
	swapped := confirm(10, 0, 1, 2, 3, 4)
	swapped.Result.Standing.Allowance = 99

	r := New(Terms{})
	d := r.Device(1, 1)
	for _, f := range []protocol.Confirmation{confirm(97, 0, 1, 2, 3), confirm(98, 0, 1, 2, 3, 3), swapped, confirm(10, 0, 1, 2, 3, 4)} {
		if _, err := d.Tap(roster, replier{confirmation: f}).Submit(t.Context(), protocol.Node{}, command, 0); err != nil {
			t.Fatal(err)
		}
	}
	want := []Event{
		{Kind: Released, Request: 3, Seq: 2, Amount: 1},
		{Kind: Asked, Request: 4},
		{Kind: Answered, Height: 9, Seq: 2, Request: 4, Amount: 10, Advice: 4},
	}
	if got := eventsOf(t, r); !reflect.DeepEqual(got, want) || len(r.Record().Sightings) != 1 {
		t.Fatalf("got %+v and %v", got, r.Record().Sightings)
	}
}

func TestAnAnswerIsRecordedWithWhatTheLedgerLeavesOfItsGrant(t *testing.T) {
	r := New(Terms{})
	expires := protocol.TimeOf(time.Now().Add(48 * time.Hour))
	r.Device(1, 1).answered(&protocol.Confirmation{Result: protocol.Result{Standing: &protocol.Standing{Device: 1, Expires: expires}}})
	if got := eventsOf(t, r); len(got) != 1 || got[0].Left.Round(24*time.Hour) != 48*time.Hour {
		t.Fatalf("got %+v", got)
	}
}

func committeeOfSeven(t *testing.T) (*protocol.Roster, []ed25519.PrivateKey) {
	t.Helper()
	seal := protocol.NewBoxSecret()
	charter := &protocol.Charter{Version: protocol.Version, Name: "test", Bylaws: protocol.Bylaws{Rules: 1, GrantLifetime: 1e6, ClaimWindow: 1e6, Threshold: 1, SealKey: seal.Public()}}
	var keys []ed25519.PrivateKey
	for i := range 7 {
		_, key, _ := ed25519.GenerateKey(nil)
		box := protocol.NewBoxSecret().Public()
		wrapped, err := seal.Wrap(box)
		if err != nil {
			t.Fatal(err)
		}
		keys = append(keys, key)
		charter.Nodes = append(charter.Nodes, protocol.Node{
			Name: fmt.Sprint(i), Key: protocol.PublicKeyOf(key), BoxKey: box, SealSecret: wrapped,
			Peer: fmt.Sprint("localhost:", 100+i), API: fmt.Sprint("localhost:", 200+i),
		})
	}
	_, steward, _ := ed25519.GenerateKey(nil)
	charter.Stewards = []protocol.Steward{{Name: "steward", Key: protocol.PublicKeyOf(steward)}}
	charter.Sign(steward)
	roster, err := protocol.NewRoster(charter)
	if err != nil {
		t.Fatal(err)
	}
	return roster, keys
}
