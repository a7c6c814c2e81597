package steward

import (
	"context"
	"encoding/json"
	"slices"
	"strings"
	"sync"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/protocol"
)

// TooFewArchives is the refusal of a recovery that could not promise to keep every confirmation.
const TooFewArchives protocol.Code = "too_few_archives"

// Archives is what the nodes of the newest committee say of their archives. A liar can make a
// recovery wait, by what it says here, but cannot make one unsafe.
type Archives struct {
	Roster *protocol.Roster `json:"-"`
	Intact []string         `json:"intact"`
	Lost   []string         `json:"lost"` // wiped, or put back to an earlier state
	Silent []string         `json:"silent"`
	// Behind are those of Intact and Lost that do not know of the handover which began the roster's epoch.
	Behind []string `json:"behind,omitempty"`
}

// SurveyArchives asks every node once, whether or not it is serving, and follows any handovers.
func SurveyArchives(ctx context.Context, transport client.Transport, roster *protocol.Roster) Archives {
	nodes := roster.Committee().Nodes
	replies := make([]client.Status, len(nodes))
	var asking sync.WaitGroup
	for i, node := range nodes {
		asking.Go(func() { replies[i], _ = transport.Status(ctx, node, roster.Epoch()) })
	}
	asking.Wait()
	a := Archives{Roster: roster, Intact: []string{}, Lost: []string{}, Silent: []string{}}
	for i, reply := range replies {
		if newer := follow(roster, reply.Handovers); newer.Epoch() > roster.Epoch() {
			return SurveyArchives(ctx, transport, newer)
		}
		var health struct {
			Intact bool
			Epoch  uint32
		}
		switch err := json.Unmarshal([]byte(reply.Health), &health); {
		case err != nil:
			a.Silent = append(a.Silent, nodes[i].Name)
			continue
		case health.Intact:
			a.Intact = append(a.Intact, nodes[i].Name)
		default:
			a.Lost = append(a.Lost, nodes[i].Name)
		}
		if health.Epoch < roster.Epoch() {
			a.Behind = append(a.Behind, nodes[i].Name)
		}
	}
	return a
}

// MayLackHandover reports whether the roster's last handover may be in no archive: an honest node
// lacks it, and those that say that they have it are so few that all could be lying.
func (a Archives) MayLackHandover() bool {
	f := a.Roster.Committee().F()
	return len(a.Behind) > f && len(a.Intact)+len(a.Lost)-len(a.Behind) <= f
}

func follow(roster *protocol.Roster, handovers [][]byte) *protocol.Roster {
	for _, raw := range handovers {
		handover, err := protocol.DecodeConfirmation(raw)
		if err != nil {
			break
		}
		newer, err := roster.Follow(*handover)
		if err != nil {
			break
		}
		roster = newer
	}
	return roster
}

// Check refuses a recovery that is to keep every confirmation, if too many archives are known to be lost.
func (a Archives) Check() error {
	committee := a.Roster.Committee()
	if len(a.Lost) <= committee.F() {
		return nil
	}
	return protocol.Errorf(TooFewArchives, "the archives of %s have been wiped or put back, and it takes %d intact ones to be sure of keeping every confirmation; "+
		"bring back a lost disk, or read what it may cost in the runbook and order `tallyline committee recover --accept-loss`", strings.Join(a.Lost, ", "), committee.Quorum())
}

// Recover returns the action that starts the committee afresh, and reverses no confirmation.
func (a Archives) Recover() (protocol.Action, error) {
	action := protocol.Action{Kind: protocol.Recover, Committee: a.Roster.Committee().Next()}
	if all := a.Roster.HandoversSince(0); len(all) > 0 {
		action.Handover = all[len(all)-1].Encode()
	}
	return action, a.Check()
}

// AcceptLoss returns the action that goes on from all that the archives still hold, but for those
// of the nodes named. Every other node must take part.
func (a Archives) AcceptLoss(without ...string) (protocol.Action, error) {
	action, _ := a.Recover()
	nodes := action.Committee.Nodes
	for i, node := range nodes {
		if !slices.Contains(without, node.Name) {
			action.Archives = append(action.Archives, i)
		}
	}
	if len(action.Archives)+len(without) != len(nodes) || len(without) > action.Committee.F() {
		return action, protocol.Errorf(protocol.BadCommittee, "leave out at most %d nodes, each by its name in the committee", action.Committee.F())
	}
	return action, nil
}

// StaleOrder is the refusal of an order to recover that a roster has outlived.
func StaleOrder(roster *protocol.Roster, order *protocol.Order) error {
	return protocol.Errorf(protocol.Superseded, "this order to recover is stale: it is to begin epoch %d, and the ledger is in epoch %d, which it did not begin. "+
		"If the committee confirms nothing, start the nodes, and have the stewards draft a new order while they answer", order.Action.Committee.Epoch, roster.Epoch())
}
