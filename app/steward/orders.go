// Package steward is the stewards' paperwork, alike for the command line and
// the console: orders that are passed around to sign, and imports of members.
package steward

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ed25519"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"time"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/protocol"
)

// DraftLife is how long the stewards have to pass an order around.
const DraftLife = time.Duration(protocol.DraftLife) * time.Millisecond

// TimePatience is how long to ask for the ledger's time or stewards, where a command can go on without them.
const TimePatience = 5 * time.Second

// Orders are signed together: usually one, or all those of an import.
type Orders []*protocol.Order

// Now returns the ledger's time, by which orders expire, and which need not be this machine's.
// Stewards may draft with no network, so if the committee does not answer soon it returns own.
func Now(ctx context.Context, c *client.Client, own time.Time) (now time.Time, isLedgers bool) {
	return timeBy(ctx, c.Recent, own)
}

// DraftTime is Now for a draft that will be passed around, and so cannot be made again unasked.
func DraftTime(ctx context.Context, c *client.Client, own time.Time) (time.Time, error) {
	if now, isLedgers := timeBy(ctx, c.Latest, own); !isLedgers {
		return now, nil
	}
	outcome, err := c.Resumed(ctx)
	return outcome.Time.Std(), err
}

func timeBy(ctx context.Context, ask func(context.Context) (protocol.Outcome, error), own time.Time) (now time.Time, isLedgers bool) {
	ctx, cancel := context.WithTimeout(ctx, TimePatience)
	defer cancel()
	if outcome, _ := ask(ctx); outcome.Height > 0 { // even one node's certificate is better than this machine's clock
		return outcome.Time.Std(), true
	}
	return own, false
}

// Draft makes an order that nobody has signed yet. now is from Now.
func Draft(action protocol.Action, now time.Time) Orders {
	return Orders{protocol.NewOrder(action, protocol.TimeOf(now.Add(DraftLife)))}
}

// After bases orders that nobody has signed yet on the newest block that the client has seen.
func (orders Orders) After(c *client.Client) Orders {
	offline := c.Newest().Height == 0
	seen := newestPoint(c)
	for _, order := range orders {
		order.Seen, order.Offline = seen, offline
	}
	return orders
}

func newestPoint(c *client.Client) protocol.Point {
	seen, roster := c.Point(), c.Roster()
	for _, handover := range roster.HandoversSince(0) { // which is all that it knows with no network
		if at := pointOf(roster, handover); at.After(seen) {
			seen = at
		}
	}
	return seen
}

// pointOf is where a handover decides what it does. An accepted loss voids every order that names the epoch before it.
func pointOf(roster *protocol.Roster, handover protocol.Confirmation) protocol.Point {
	at := handover.Outcome
	if handover.Result.LossAccepted {
		at.Epoch++
	}
	return roster.PointOf(at)
}

// Afresh returns new, unsigned orders for the same actions, in place of some that were superseded.
func (orders Orders) Afresh(c *client.Client) (fresh Orders) {
	for _, order := range orders {
		fresh = append(fresh, Draft(order.Action, c.Newest().Time.Std())...)
	}
	return fresh.After(c)
}

// Outdated reports whether a handover has voided the orders since they were drafted.
func (orders Orders) Outdated(roster *protocol.Roster) bool {
	since := orders.Seen()
	return roster.Disowns(since) || slices.ContainsFunc(roster.HandoversSince(0), func(h protocol.Confirmation) bool {
		return pointOf(roster, h).After(since) && (h.Result.LossAccepted || !roster.CommitteeOf(h.Outcome.Epoch).SameStewards(&h.Result.Committee.Bylaws))
	})
}

// Name gives an action that moves money the reference under which it happens once, if its steward gave none.
// Nothing but its steward can tell one pay-out or write-off from the next, so that must have one. now is the ledger's time.
func Name(a *protocol.Action, now time.Time) error {
	switch a.Ref = strings.TrimSpace(a.Ref); { // Nobody sees a space at either end, so it must not make a new name.
	case a.Ref != "":
		return checkRef(a.Ref)
	case a.Kind == protocol.PayOut:
		return protocol.Errorf("no_reference", "a pay-out needs a reference of its own, such as an invoice's number, so that it is made only once")
	case a.Kind == protocol.WriteOff && a.Amount > 0:
		return protocol.Errorf("no_reference", "a write-off needs a reference of its own, such as the board's minute, so that it is made only once")
	case a.Kind == protocol.ChargeDues:
		a.Ref = now.UTC().Format(protocol.MonthName)
	}
	return nil
}

// checkRef allows only words of visible ASCII with one space between them. The ledger compares references byte for byte,
// and no list of the other characters that are blank, or look alike, would ever be whole.
func checkRef(ref string) error {
	odd := ""
	if at := strings.IndexFunc(ref, func(r rune) bool { return r < ' ' || r > '~' }); at >= 0 {
		odd = fmt.Sprintf(", since it has %#U", []rune(ref[at:])[0])
	} else if ref == strings.Join(strings.Fields(ref), " ") {
		return nil
	}
	return protocol.Errorf("no_reference", "the reference %q could pass for another%s; use only the letters A to Z, digits, plain punctuation "+
		"and single spaces, and see first that it has not been paid under another spelling", ref, odd)
}

// checkRefs is for orders that somebody else may have drafted.
func (orders Orders) checkRefs() error {
	for _, order := range orders {
		if err := checkRef(order.Action.Ref); err != nil {
			return err
		}
	}
	return nil
}

// AsksSame reports whether other has the same actions.
func (orders Orders) AsksSame(other Orders) bool {
	return slices.EqualFunc(orders, other, func(a, b *protocol.Order) bool {
		_, terms, _ := a.Action.Identity()
		_, others, _ := b.Action.Identity()
		return terms == others && a.Action.Displaced == b.Action.Displaced
	})
}

// WishID names what a steward asked for, so that asking again can lead to the same order.
func WishID(ledger protocol.Hash, wish any) protocol.ShortHash {
	text, _ := json.Marshal(wish) // wishes are plain data
	return protocol.HashOf(append(ledger[:], text...)).ShortHash()
}

// ParseOrders reads what Encode wrote. It refuses a text in which any signature
// does not fit its order.
func ParseOrders(ledger protocol.Hash, text []byte) (orders Orders, err error) {
	for decoder := json.NewDecoder(bytes.NewReader(text)); decoder.More() || len(orders) == 0; {
		order := new(protocol.Order)
		if err := decoder.Decode(order); err != nil {
			return nil, protocol.Errorf(protocol.Malformed, "this is not an order (%v); have it sent again", err)
		}
		// JSON can hold fields that are neither signed nor checked. Only what a node would read is kept.
		command, err := protocol.DecodeCommand(ledger, protocol.Command{Order: order}.Encode(ledger))
		if err != nil {
			return nil, err
		}
		orders = append(orders, command.Order)
	}
	if err := orders.Check(ledger); err != nil {
		return nil, err
	}
	return orders, nil
}

// Encode writes one order as indented JSON, or several with one on each line.
func (orders Orders) Encode() ([]byte, error) {
	var text bytes.Buffer
	encoder := json.NewEncoder(&text)
	if len(orders) == 1 {
		encoder.SetIndent("", "  ")
	}
	for _, order := range orders {
		if err := encoder.Encode(order); err != nil {
			return nil, err
		}
	}
	return text.Bytes(), nil
}

// belongTogether reports whether these are one order, or the parts of one long list. The ledger takes each
// order alone, so with any other mixture, a refusal of one could hide that another had moved money.
func (orders Orders) belongTogether() bool {
	all := func(kind protocol.ActionKind) bool {
		return !slices.ContainsFunc(orders, func(o *protocol.Order) bool { return o.Action.Kind != kind })
	}
	return len(orders) == 1 || all(protocol.OpenAccounts) || all(protocol.MoveIn) || all(protocol.MoveInMore) || all(protocol.SetLimits) || all(protocol.UndoMove)
}

// Check refuses orders that no node would read, that have a bad signature or reference, or that do not belong together.
func (orders Orders) Check(ledger protocol.Hash) error {
	if !orders.belongTogether() {
		return protocol.Errorf("mixed_orders", "only the parts of an import, of its undoing, or of a list of limits, go together; put each other order in a file of its own")
	}
	for _, order := range orders {
		if err := order.Check(ledger); err != nil {
			return err
		}
	}
	return cmp.Or(orders.checkRefs(), orders.checkBooks(), orders.checkAmounts())
}

// Sign adds the signatures of keys to every order.
func (orders Orders) Sign(ledger protocol.Hash, keys ...ed25519.PrivateKey) {
	for _, order := range orders {
		for _, key := range keys {
			order.Sign(ledger, key)
		}
	}
}

// Merge takes over the signatures that only other has, so that stewards can
// sign copies side by side. If other is not a copy, it does nothing and returns false.
func (orders Orders) Merge(ledger protocol.Hash, other Orders) bool {
	if !slices.EqualFunc(orders, other, func(a, b *protocol.Order) bool { return a.ID(ledger) == b.ID(ledger) }) {
		return false
	}
	for i, order := range orders {
		for _, signature := range other[i].Signatures {
			if !order.SignedBy(signature.Key) {
				order.Signatures = append(order.Signatures, signature)
			}
		}
	}
	return true
}

// SignedBy reports whether key has signed every order.
func (orders Orders) SignedBy(key protocol.PublicKey) bool {
	return !slices.ContainsFunc(orders, func(o *protocol.Order) bool { return !o.SignedBy(key) })
}

// Signatures says who has signed orders, and who still must.
type Signatures struct {
	SignedBy []string `json:"signed_by"`
	// CountersignedBy has the new stewards who have signed. They do not count towards the threshold.
	CountersignedBy []string `json:"countersigned_by,omitempty"`
	// Missing counts the signatures that the orders lack, with those of the new stewards who are Awaited.
	Missing int      `json:"signatures_missing"`
	Awaited []string `json:"countersignatures_missing,omitempty"`
}

// Bylaws returns those by which the orders are judged: the newest, or for a handover those of the epoch that it ends.
func (orders Orders) Bylaws(roster *protocol.Roster) *protocol.Bylaws {
	if next := orders[0].Action.Committee; next != nil {
		roster = roster.Until(next.Epoch - 1)
	}
	return &roster.Committee().Bylaws
}

// Newcomers returns those whom the orders would make stewards.
func (orders Orders) Newcomers(roster *protocol.Roster) (newcomers []protocol.Steward) {
	for _, order := range orders {
		newcomers = append(newcomers, orders.Bylaws(roster).Newcomers(&order.Action)...)
	}
	return newcomers
}

// Signatures judges the orders' signatures.
func (orders Orders) Signatures(roster *protocol.Roster) Signatures {
	bylaws, s := orders.Bylaws(roster), Signatures{SignedBy: []string{}}
	for _, steward := range bylaws.Stewards {
		if orders.SignedBy(steward.Key) {
			s.SignedBy = append(s.SignedBy, steward.Name)
		}
	}
	for _, newcomer := range orders.Newcomers(roster) {
		if orders.SignedBy(newcomer.Key) {
			s.CountersignedBy = append(s.CountersignedBy, newcomer.Name)
		} else {
			s.Awaited = append(s.Awaited, newcomer.Name)
		}
	}
	s.Missing = max(0, bylaws.Threshold-len(s.SignedBy)) + len(s.Awaited)
	return s
}

// Expires is when the last of the orders does.
func (orders Orders) Expires() (last protocol.Time) {
	for _, order := range orders {
		last = max(last, order.Expires)
	}
	return last
}

// Seen has the latest place, and the latest time, that any of the orders names. A drafter can put them in different orders.
func (orders Orders) Seen() (newest protocol.Point) {
	for _, order := range orders {
		seen := order.Seen
		if seen.Time = newest.Time; seen.After(newest) {
			newest = seen
		}
		newest.Time = max(newest.Time, order.Seen.Time)
	}
	return newest
}

// Lost reports whether any of the orders was drafted before an accepted loss, or in an epoch that was lost. Its numbers may be other members' now.
func (orders Orders) Lost(roster *protocol.Roster) bool {
	return slices.ContainsFunc(orders, func(o *protocol.Order) bool { return roster.Disowns(o.Seen) || roster.LossAcceptedSince(o.Seen.Epoch) })
}

// NumbersAsOf returns the time until which a number that is given out can be one that the orders mean, or 0 if they
// are bound to a block's roll. Their drafter chooses that, so a signer must be shown it.
func (orders Orders) NumbersAsOf() (last protocol.Time) {
	for _, o := range orders {
		switch {
		case !o.Action.HasNumber():
		case o.Seen.Roll == protocol.Roll{} && (!o.Offline || o.Seen.Height > 0): // Any history can reach that height, at any time.
			last = max(last, o.Expires)
		case o.Offline:
			last = max(last, o.Expires.Add(-protocol.DraftLife))
		}
	}
	return last
}

// checkSeen refuses orders that name a block which there has not been. The ledger would too, but only once a node had seen
// their signatures. Those could not be withdrawn, and would be good when that block came, whatever was decided meanwhile.
func (orders Orders) checkSeen(ctx context.Context, c *client.Client) error {
	if !orders.Seen().After(newestPoint(c)) {
		return nil
	}
	_, err := c.Recent(ctx)
	if err == nil && orders.Seen().After(newestPoint(c)) {
		err = protocol.Errorf("postdated", "the order claims to follow a block that there has not been, so it could undo later orders; "+
			"your signature was not sent; have it drafted again")
	}
	return err
}
