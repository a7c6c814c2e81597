package main

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"reflect"
	"slices"

	"github.com/spf13/cobra"

	"ferrowmere.coop/tallyline/app/cli"
	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/protocol"
)

type committee struct{ *protocol.Committee }

func showCommitteeCommand() *cobra.Command {
	return online(&cobra.Command{
		Use:   "show --charter FILE",
		Short: "List the nodes and the stewards that are in office now, and the other bylaws",
		Args:  cobra.NoArgs,
	}, 0, func(s *session, _ []string) (cli.Result, error) {
		present, err := s.presentCommittee()
		return committee{present}, err
	})
}

func (s *session) presentCommittee() (*protocol.Committee, error) {
	_, err := s.Recent(s.ctx) // its answers bring any handovers
	return s.Roster().Committee(), err
}

func (c committee) Text(w io.Writer) {
	fmt.Fprintf(w, "Epoch %d: any %d of these %d nodes confirm, and %d may fail or lie.\n", c.Epoch, c.Quorum(), len(c.Nodes), c.F())
	printNodes(w, c.Nodes)
	fmt.Fprintf(w, "Stewards, of whom %d must agree:\n", c.Threshold)
	table(w, func(row row) {
		for _, steward := range c.Stewards {
			row("    ", steward.Name, steward.Key)
		}
	})
	printPeriods(w, &c.Bylaws)
}

func printNodes(w io.Writer, nodes []protocol.Node) {
	table(w, func(row row) {
		for i, n := range nodes {
			row(fmt.Sprintf("%4d", i), n.Name, n.Key, n.API, n.Peer, n.Web)
		}
	})
}

func changeCommitteeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "change --charter FILE --key FILE [--remove NAME]... [--add CARD]...",
		Short: "Replace, move, add or remove nodes",
		Long: `Replace, move, add or remove nodes. The committee must still have 3f+1: 4, 7, 10, ...

A CARD is a JSON file with a node's name, keys and addresses, and the sealing
secret that a present node has wrapped for it. A card with the name of a present
node takes its place, which is how a node's key or address is changed.

Have the new nodes running first, and a node that moves at its new address. The
present nodes check each, let it fetch the archive, and only then sign the
handover; devices follow it by themselves. Otherwise the order is refused with the
reason, and the present committee carries on. A file or a proposal keeps its
signatures: it can be submitted again, and may yet take effect for eight minutes.`,
		Example: `  tallyline committee change --charter charter.json --key ada.key --remove mill --add quay.json --draft change.json`,
		Args:    cobra.NoArgs,
	}
	remove := cmd.Flags().StringArray("remove", nil, "the `NAME` of a node that leaves")
	add := cmd.Flags().StringArray("add", nil, "the `CARD` of a node that joins or changes")
	cmd.MarkFlagsOneRequired("remove", "add")
	return online(draftable(cmd), byStewards, func(s *session, _ []string) (cli.Result, error) {
		var cards []protocol.Node
		for _, path := range *add {
			card, err := readCard(path)
			if err != nil {
				return nil, err
			}
			cards = append(cards, card)
		}
		return s.handOver(func(present *protocol.Committee) (protocol.Action, error) {
			next, err := nextCommittee(present, *remove, cards)
			return protocol.Action{Kind: protocol.ChangeCommittee, Committee: next}, err
		})
	})
}

// handOver orders the change that follows from the present committee.
func (s *session) handOver(change func(present *protocol.Committee) (protocol.Action, error)) (cli.Result, error) {
	present, err := s.presentCommittee()
	if err != nil {
		return nil, err
	}
	direct := s.flags.draft == "" && !s.flags.propose
	if direct && present.Epoch > 0 { // An earlier run may have made it, and never heard.
		if last, err := change(s.Roster().CommitteeOf(present.Epoch - 1)); err == nil && s.wasMade(s.withRecentSecret(last)) {
			// Some change that got no answer could still undo it. That goes by the signatures of today's stewards.
			if keep := (protocol.Action{Kind: protocol.KeepCommittee}); s.checkSigners(keep) == nil {
				if _, err := s.give(keep); err != nil {
					return nil, err
				}
			}
			if s.Roster().Epoch() == present.Epoch {
				return s.doneWith(last, protocol.Result{Code: protocol.Repeated}), nil
			}
			present = s.Roster().Committee()
		}
	}
	action, err := change(present)
	if err != nil {
		return nil, err
	}
	result, err := s.order(action)
	if direct && protocol.CodeOf(err) == protocol.NodeNotReady && s.ctx.Err() == nil {
		// That is only the nodes' word, and one of them could try the order again in a minute.
		s.progressed()
		if _, undecided := s.give(protocol.Action{Kind: protocol.KeepCommittee}); undecided == nil {
			s.sent = false
		}
	}
	if direct && err != nil && s.ctx.Err() == nil && s.wasMade(s.withSecretDrawn(action)) { // by an earlier try, at the last moment
		return s.doneWith(action, protocol.Result{Code: protocol.Repeated}), nil
	}
	return result, err
}

// withRecentSecret is withSecretDrawn for a change that the last handover may have made, if that was within a day.
func (s *session) withRecentSecret(change protocol.Action) protocol.Action {
	at := s.Roster().HandoversSince(0)[s.Roster().Epoch()-1].Outcome.Time
	if s.flags.again || s.Newest().Time > at.Add(client.OrderLife) {
		return change
	}
	return s.withSecretDrawn(change)
}

// withSecretDrawn gives a change that draws a new secret the new one with which its epoch has begun, if it has.
// Each run draws another, so only thus can a second try be the same change.
func (s *session) withSecretDrawn(change protocol.Action) protocol.Action {
	if roster, next := s.Roster(), change.Committee; next.Epoch <= roster.Epoch() {
		if old, drawn := roster.CommitteeOf(next.Epoch-1).SealKey, roster.CommitteeOf(next.Epoch).SealKey; next.SealKey != old && drawn != old {
			next.SealKey = drawn
		}
	}
	return change
}

// wasMade reports whether the epoch that a change of committee would begin has begun with just that committee.
func (s *session) wasMade(change protocol.Action) bool {
	next := change.Committee
	return next.Epoch <= s.Roster().Epoch() && reflect.DeepEqual(next.Next(), s.Roster().CommitteeOf(next.Epoch).Next())
}

func nextCommittee(present *protocol.Committee, remove []string, cards []protocol.Node) (*protocol.Committee, error) {
	next := present.Next()
	nodes := next.Nodes
	place := func(name string) int {
		return slices.IndexFunc(nodes, func(n protocol.Node) bool { return n.Name == name })
	}
	for _, name := range remove {
		i := place(name)
		if i < 0 {
			return nil, cli.Errorf(protocol.BadCommittee, "no node is named %q; `tallyline committee show` lists them", name)
		}
		nodes = slices.Delete(nodes, i, i+1)
	}
	for _, node := range cards {
		if i := place(node.Name); i >= 0 {
			nodes[i] = node
		} else {
			nodes = append(nodes, node)
		}
	}
	next.Nodes = nodes
	return next, cmp.Or(next.Check(), next.CheckAddresses())
}

func readCard(path string) (node protocol.Node, err error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return node, err
	}
	if err := json.Unmarshal(text, &node); err != nil || node.Name == "" || node.API == "" || node.Peer == "" {
		return node, cli.Errorf(protocol.BadCommittee, "%s is not a node's card, with its name, keys and addresses; ask its operator for one", path)
	}
	if len(node.SealSecret) == 0 {
		return node, cli.Errorf(protocol.BadCommittee, "%s lacks the sealing secret, without which the node cannot run; a present operator adds it with `tallyline-node vouch`", path)
	}
	return node, nil
}
