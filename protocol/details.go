package protocol

import (
	"fmt"
	"strconv"
	"strings"
)

// A signer is shown every field that is signed, and nothing else. What an action's Sentence only sums up is in its
// Details, and every screen on which an order is signed shows both.

// A Table lists fields of an action. As in a Sentence, a cell keeps an AccountID or an Amount apart.
type Table struct {
	Columns []string
	Rows    [][]any
}

// Details lists the signed fields that Describe does not spell out. The action must be such as Order.Check accepts.
func (a Action) Details() []Table {
	if spec, _ := a.Kind.Spec(); spec.lists != nil {
		return spec.lists(&a)
	}
	return nil
}

func listOpenings(a *Action) []Table {
	accounts := Table{Columns: []string{"Name", "Credit limit", "Joins with", "Public key"}}
	devices := Table{Columns: []string{"Device of", "Name", "Public key"}}
	for _, o := range a.Openings {
		joins := "an invitation"
		if !o.Invited {
			joins = "a recovery key"
		}
		accounts.Rows = append(accounts.Rows, []any{o.Name, o.Limit, joins, o.Recovery})
		for _, e := range o.Devices {
			devices.Rows = append(devices.Rows, []any{o.Name, e.Name, e.Key})
		}
	}
	if len(devices.Rows) == 0 {
		return []Table{accounts}
	}
	return []Table{accounts, devices}
}

func listLimits(a *Action) []Table {
	limits := Table{Columns: []string{"Account", "New limit"}}
	for _, l := range a.Limits {
		limits.Rows = append(limits.Rows, []any{l.Account, l.Limit})
	}
	return []Table{limits}
}

func listCommittee(a *Action) []Table {
	m := a.Committee
	addresses := Table{Columns: []string{"Node", "For devices", "For nodes", "For browsers"}}
	keys := Table{Columns: []string{"Node", "Key", "Box key", "Hash of the secrets that it is given"}}
	for _, n := range m.Nodes {
		addresses.Rows = append(addresses.Rows, []any{n.Name, n.API, n.Peer, n.Web})
		keys.Rows = append(keys.Rows, []any{n.Name, n.Key, n.BoxKey, digest(n.SealSecret)})
	}
	stewards := Table{Columns: []string{"Steward", "Key"}}
	for _, s := range m.Stewards {
		stewards.Rows = append(stewards.Rows, []any{s.Name, s.Key})
	}
	settings := Table{Columns: []string{"Setting", "From the handover on"}, Rows: [][]any{
		{"Stewards who must sign", m.Threshold},
		{"A top-up lasts", m.GrantLifetime},
		{"A hold may be advanced after", m.ClaimWindow},
		{"Cap on advances", fmt.Sprintf("%d%%", m.AdvancePercent)},
		{"Receipts are sealed to", m.SealKey},
		{"Version of the rules", m.Rules},
	}}
	if a.Kind == Recover && a.Plan != nil {
		settings.Rows = append(settings.Rows, []any{"Goes on from the outcome", a.Plan.Base.Outcome}, []any{"Its time, in milliseconds", int64(a.Plan.Base.Time)}, []any{"Rank", a.Plan.Rank})
		for _, ticket := range a.Plan.Tickets {
			settings.Rows = append(settings.Rows, []any{"A frozen node's ticket", ticket})
		}
	} else if a.Kind == Recover {
		settings.Rows = append(settings.Rows, []any{"Hash of the handover that it follows", digest(a.Handover)})
	}
	return []Table{addresses, keys, stewards, settings}
}

// quoted marks off a drafter's own words, so that they cannot pass for the sentence's.
func quoted(text string) string {
	inner := strconv.Quote(text)
	return "“" + strings.ReplaceAll(inner[1:len(inner)-1], "”", `\”`) + "”"
}

// digest stands for bytes that nobody could read.
func digest(b []byte) any {
	if len(b) == 0 {
		return "none"
	}
	return HashOf(b).ShortHash()
}
