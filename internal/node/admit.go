package node

import (
	"cmp"
	"context"
	"time"

	"ferrowmere.coop/tallyline/internal/ledger"
	"ferrowmere.coop/tallyline/internal/platform/throttle"
	"ferrowmere.coop/tallyline/protocol"
)

// A sender is whom a command is charged to. Anyone can replay a command, and a cheat can sign any number,
// so each effect has an allowance of its own: what changes the ledger gets in whatever else is sent in its
// account's name, and so does the proof of an offence. So has each key that gives orders: a thief's must
// not hold up the one that reports the theft.
type sender struct {
	holder ledger.Holder // of the device
	signer ledger.Signer // of an order
	effect ledger.Effect
	handIn bool
	futile bool
}

// idle reports whether the command can change nothing.
func (s sender) idle() bool { return s.effect == ledger.Repeats || s.effect == ledger.Retries }

// admit refuses a command that is not worth ordering, the cheapest reason first,
// or returns its ticket and whether the ticket is new. payee is who brought a hand-in, if that is known.
func (t *term) admit(ctx context.Context, raw []byte, payee *ledger.Holder) (k *ticket, isNew bool, err error) {
	arrived := time.Now()
	if k := t.desk.find(protocol.HashOf(raw)); k != nil {
		return k, false, nil
	}
	command, err := t.verifyCommand(ctx, raw)
	if err != nil {
		return nil, false, err
	}
	var from sender
	t.books.look(func(l *ledger.Ledger) { from, err = senderOf(l, command) })
	if err != nil {
		return nil, false, err
	}
	busy := t.charge(command, from)
	if busy != nil && payee != nil { // or a payer could keep its receipts out by using up its own allowance
		from.holder = *payee
		busy = t.charge(command, from)
	}
	// A flood of what changes nothing may last for ever, so its honest senders cannot just be told to wait.
	switch {
	case busy == nil:
	case from.idle() && from.handIn:
		if accused, err := t.accuse(ctx, command); !accused {
			return nil, false, cmp.Or(err, errNothingNew)
		}
	case from.effect == ledger.Retries:
		if k := t.desk.kept(command); k != nil {
			return k, false, nil
		}
		fallthrough
	default:
		return nil, false, busy
	}
	if command, err = t.withClearances(ctx, command); err != nil {
		return nil, false, err
	}
	if k, isNew, err = t.desk.issue(command, arrived, from.idle()); err == nil && from.effect == ledger.Retries {
		t.desk.keep(k)
	}
	return k, isNew, err
}

// verifyCommand verifies a command from outside.
func (t *term) verifyCommand(ctx context.Context, raw []byte) (command *protocol.Verified, err error) {
	decoded, err := protocol.DecodeCommand(t.verifier.Ledger, raw)
	if err != nil {
		return nil, err
	}
	priority := throttle.Ordinary
	if decoded.Sync != nil {
		priority = throttle.Urgent
	}
	gone := t.check(ctx, priority, func() { command, err = t.verifier.Verify(raw) })
	return command, cmp.Or(gone, err)
}

// senderOf refuses a command whose keys do not count, or says whom to charge for it.
func senderOf(l *ledger.Ledger, command *protocol.Verified) (sender, error) {
	if err := l.Admit(command); err != nil {
		return sender{}, err
	}
	from := sender{holder: l.HolderOf(command.Device), handIn: command.HandIn != nil, effect: l.EffectOf(command)}
	from.futile = from.effect == ledger.Changes && l.Futile(command)
	if order := command.Order; order != nil && from.idle() {
		from.signer.Account = order.Action.Account
	} else if order != nil {
		from.signer, _ = l.SignerOf(order)
	}
	return from, nil
}

// charge refuses a command whose sender has had its share. The stewards' new
// orders are free: they enrol whole regions at a time.
func (t *term) charge(command *protocol.Verified, from sender) error {
	if from == (sender{}) {
		return nil
	}
	// Half of the places are kept for syncs whose devices may still be waiting for the answer.
	if repeats := t.desk.repeats.Load(); from.effect == ledger.Repeats && repeats >= maxRepeats/2 || from.idle() && repeats >= maxRepeats {
		return errBusy
	}
	byteCost := commandByteCost
	if from.futile {
		byteCost = futileByteCost
	} else if from.idle() {
		byteCost = repeatByteCost
	}
	cost := commandCost + byteCost*time.Duration(len(command.Raw))
	return tooOften(t.gate.senders.Take(from, cost, time.Now()))
}
