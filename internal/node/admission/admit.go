package admission

import (
	"cmp"
	"context"
	"time"

	"ferrowmere.coop/tallyline/internal/api"
	"ferrowmere.coop/tallyline/internal/ledger"
	"ferrowmere.coop/tallyline/internal/node/replica"
	"ferrowmere.coop/tallyline/internal/platform/throttle"
	"ferrowmere.coop/tallyline/protocol"
)

// A sender is whom a command is charged to. Anyone can replay a command, and a cheat can sign any number of them, so
// an account has a separate allowance for each kind of effect. A command that changes the ledger, or proves an
// offence, then gets in whatever else is sent in the account's name. Each key that gives orders has its own allowance
// too, so that a stolen key cannot hold up the order that reports the theft.
type sender struct {
	holder ledger.Holder // of the device
	signer ledger.Signer // of an order
	effect ledger.Effect
	handIn bool
	futile bool
	// untaken marks a sync that changes nothing, though the ledger has yet to take its request, as when a later payment has
	// overtaken it. So replays of the syncs that the ledger has taken cannot keep it out.
	untaken bool
}

// share names the sum that an order's weight counts towards while it is under way. The stewards' new orders have none,
// and all that are sent again have one between them.
func (s sender) share() sender {
	if s.idle() {
		return sender{effect: ledger.Repeats}
	}
	return sender{signer: s.signer}
}

// idle reports whether the command can change nothing.
func (s sender) idle() bool { return s.effect == ledger.Repeats || s.effect == ledger.Retries }

// A Payee is who has brought hand-ins with a query.
type Payee struct {
	ledger.Holder
	Leaves time.Time // when it stops waiting for room
	Few    bool      // it has brought no more than FewHandIns
}

// An Admitter admits one session's commands.
type Admitter struct {
	Gate     *Gate
	Pending  *Pending
	Replica  *replica.Replica
	Verifier protocol.Verifier
	// Accuse has a device barred if its command is a fork, and reports whether it did.
	Accuse func(context.Context, *protocol.Verified) (bool, error)
	// Clear adds the clearances that a change of committee needs. It returns other commands as they are.
	Clear func(context.Context, *protocol.Verified) (*protocol.Verified, error)
}

// Admit refuses a command that is not worth sequencing, the cheapest reason first,
// or returns its request and whether the request is new. payee is who brought a hand-in with a query, which is taken only if it
// lies beyond its payer's tip. That is looked at after the signature, or the time that a forgery takes would tell where the tip is.
func (a *Admitter) Admit(ctx context.Context, raw []byte, payee *Payee) (r *Request, isNew bool, err error) {
	arrived := time.Now()
	if r := a.Pending.find(protocol.CommandName(raw)); r != nil {
		return r, false, nil
	}
	command, err := a.VerifyCommand(ctx, raw)
	if err != nil {
		return nil, false, err
	}
	var from sender
	var tip uint64
	var head protocol.Hash
	cuts := false
	look := func(l *ledger.Ledger) {
		if payee != nil && !l.Lacks(command.HandIn) {
			err = errNothingNew
		} else {
			from, err = senderOf(l, command)
		}
		// A hand-in that comes by itself is owed a verdict on its own bytes.
		if cuts = err == nil && from.effect == ledger.Changes && (command.Sync != nil || payee != nil && l.Confirms(command)); cuts {
			tip, head = l.EndOf(command.Device)
		}
	}
	waited := false
	if a.Replica.Look(look); err == nil {
		waited, err = awaitPace(ctx, from)
	}
	if waited { // Another node may have had it confirmed meanwhile.
		arrived = time.Now()
		a.Replica.Look(look)
	}
	if err != nil {
		return nil, false, err
	}
	if cuts {
		command = cmp.Or(a.Verifier.After(command, tip, head), command)
	}
	if from.effect == ledger.Retries {
		if r := a.Pending.latest.answered(command); r != nil {
			return r, false, nil
		}
	}
	busy := a.charge(command, from)
	if busy != nil && payee != nil { // Otherwise a payer could keep its receipts out by using up its own allowance.
		from.holder = payee.Holder
		busy = a.charge(command, from)
	}
	// A flood of replayed commands may last for ever, so an honest sender of one needs a better answer than to wait.
	switch {
	case busy == nil:
	case from.idle() && from.handIn:
		if accused, err := a.Accuse(ctx, command); !accused {
			return nil, false, cmp.Or(err, errNothingNew)
		}
	case from.idle() && command.Order != nil:
		return a.recall(ctx, command, busy)
	case from.effect == ledger.Retries:
		if r := a.Pending.kept(command); r != nil {
			return r, false, nil
		}
		fallthrough
	default:
		return nil, false, busy
	}
	if command, err = a.Clear(ctx, command); err != nil {
		return nil, false, err
	}
	if from.handIn && from.effect == ledger.Changes {
		return a.addHandIn(ctx, command, from, payee)
	}
	if r, isNew, err = a.Pending.add(command, arrived, from, nil); err == nil && from.effect == ledger.Retries {
		a.Pending.keep(r)
	}
	return r, isNew, err
}

// addHandIn adds a hand-in once there is room for it.
func (a *Admitter) addHandIn(ctx context.Context, command *protocol.Verified, from sender, payee *Payee) (r *Request, isNew bool, err error) {
	leaves := time.Now().Add(turnPatience)
	if payee != nil {
		leaves = payee.Leaves
	}
	inLine, cancel := context.WithDeadline(ctx, leaves)
	defer cancel()
	leave, err := a.Gate.Room.enter(inLine, command)
	if err != nil && payee != nil && payee.Few && ctx.Err() == nil {
		leave, err = a.Gate.Room.squeeze(command, a.Gate.counts(payee.Account))
	}
	if err != nil {
		return nil, false, err
	}
	if r, isNew, err = a.Pending.add(command, time.Now(), from, leave); !isNew {
		leave()
	}
	return r, isNew, err
}

// recall returns the request of the recall that stands for an order which can change nothing. All the order's copies share it.
func (a *Admitter) recall(ctx context.Context, order *protocol.Verified, busy error) (r *Request, isNew bool, err error) {
	var recall *protocol.Recall
	var signer ledger.Signer
	a.Replica.Look(func(l *ledger.Ledger) {
		recall = l.RecallOf(order)
		signer = l.GiverOf(order)
	})
	if recall == nil {
		return nil, false, busy
	}
	command, err := a.Verifier.Verify(protocol.Command{Recall: recall}.Encode(a.Verifier.Ledger))
	if err != nil {
		return nil, false, err
	}
	if r = a.Pending.find(command.Hash); r != nil {
		return r, false, nil
	}
	defer api.Hold(ctx, 2*len(order.Raw))() // for the decoded order
	ctx, cancel := context.WithTimeout(ctx, orderPatience)
	defer cancel()
	// Nothing in an order tells those who have lost the answer from whoever replays it, so they cannot have allowances of
	// their own. Signers share the turns evenly, all members as one, and then the networks that each signer's orders come from.
	isMember := signer.Account != 0
	_ = a.Gate.recalls.Do(ctx, throttle.Ordinary, append(api.Caller(ctx), signer, isMember), func() {
		if r = a.Pending.find(command.Hash); r != nil {
			return
		}
		for throttle.Sleep(ctx, recallCost) == nil && a.Pending.recalls.Load() >= maxRecalls {
		}
		if ctx.Err() == nil { // Its time begins now, for others will share it who have not waited.
			r, isNew, err = a.Pending.Add(command, time.Now())
		}
	})
	if r == nil {
		return nil, false, cmp.Or(err, busy)
	}
	return r, isNew, nil
}

// VerifyCommand verifies a command from outside.
func (a *Admitter) VerifyCommand(ctx context.Context, raw []byte) (command *protocol.Verified, err error) {
	priority := throttle.Ordinary
	if protocol.IsSync(raw) { // Decoding one unpacks it, which must wait for its turn.
		priority = throttle.Urgent
	} else if _, err := protocol.DecodeCommand(a.Verifier.Ledger, raw); err != nil {
		return nil, err
	}
	gone := a.Gate.Check(ctx, priority, func() { command, err = a.Verifier.Verify(raw) })
	return command, cmp.Or(gone, err)
}

// senderOf refuses a command whose keys do not count, or says whom to charge for it.
func senderOf(l *ledger.Ledger, command *protocol.Verified) (sender, error) {
	if err := l.Admit(command); err != nil {
		return sender{}, err
	}
	from := sender{holder: l.HolderOf(command.Device), handIn: command.HandIn != nil, effect: l.EffectOf(command)}
	from.futile = from.effect == ledger.Changes && l.Futile(command)
	if sync := command.Sync; sync != nil && from.idle() {
		_, request, _ := l.Position(command.Device, command.Key)
		from.untaken = sync.Request.Number > request
	}
	if order := command.Order; order != nil && from.idle() {
		from.signer.Account = order.Action.Account
	} else if order != nil {
		from.signer, _ = l.SignerOf(order)
	}
	return from, nil
}

// charge refuses a command whose sender has had its share. The stewards' new
// orders are free: they enrol whole regions at a time.
func (a *Admitter) charge(command *protocol.Verified, from sender) error {
	if from == (sender{}) {
		return nil
	}
	// Half of the places are kept for syncs whose devices may still be waiting for the answer.
	if repeats := a.Pending.repeats.Load(); from.effect == ledger.Repeats && repeats >= maxRepeats/2 || from.idle() && repeats >= maxRepeats {
		return ErrBusy
	}
	if command.Order != nil && a.Pending.orders.isFull(from.share()) {
		return ErrBusy
	}
	byteCost := commandByteCost
	if from.futile {
		byteCost = futileByteCost
	} else if from.idle() {
		byteCost = repeatByteCost
	}
	cost := commandCost + byteCost*time.Duration(len(command.Raw))
	return tooOften(a.Gate.senders.Take(from, cost, time.Now()))
}
