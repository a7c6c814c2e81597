package client

import (
	"context"
	"errors"

	"ferrowmere.coop/tallyline/protocol"
)

// Prove returns the text of a proof that a payment to or from an account is confirmed. It tells nothing else of the account.
func (r Reader) Prove(ctx context.Context, account protocol.AccountID, id protocol.SpendID) (string, error) {
	proof, spend, err := r.askForProof(ctx, account, id, nil)
	if err == nil && spend.Line != nil && spend.Barred != protocol.OK {
		// A query with the entry's hash is told of no bar but the asker's own.
		proof, spend, err = r.askForProof(ctx, account, id, []protocol.ShortHash{new(spend.Line.Entry()).ShortHash()})
	}
	switch {
	case err != nil:
		return "", err
	case spend.Bounced:
		return "", protocol.Errorf(protocol.NotProvable, "payment %d:%d came back to its payer, since it named no open account; there is nothing to prove", id.Device, id.Seq)
	case spend.Line == nil:
		return "", protocol.Errorf(protocol.NotProvable, "this key's statement has no confirmed payment %d:%d; check the number, and sync first if the payment is new", id.Device, id.Seq)
	case spend.Barred != protocol.OK:
		return "", protocol.Errorf(protocol.NotProvable, "a proof made with this key would also tell that the payer's device is barred; make it on another of the account's devices, or with the recovery key")
	}
	return proof, nil
}

var errCommitteeChanged = errors.New("the committee changed while it was asked")

// askForProof asks again if the committee changes meanwhile, since the query names its epoch.
func (r Reader) askForProof(ctx context.Context, account protocol.AccountID, id protocol.SpendID, hashes []protocol.ShortHash) (proof string, spend protocol.SpendView, err error) {
	type signed struct {
		query  protocol.Query
		answer *protocol.Answer
	}
	try := func(r Reader, ctx context.Context, at protocol.Query) (*protocol.View, error) {
		roster := r.client.Roster()
		q := roster.ProofQuery(account, id)
		q.Height, q.ShortHashes = at.Height, hashes
		got, err := read(ctx, r, q, func(roster *protocol.Roster, q *protocol.Query, raw []byte) (signed, error) {
			answer, err := roster.VerifyAnswer(q, raw)
			return signed{*q, answer}, err
		})
		if err != nil {
			return nil, err
		} else if r.client.Roster().Epoch() != roster.Epoch() {
			return nil, errCommitteeChanged
		}
		proof = roster.NewProof(&got.query, got.answer)
		return got.answer.View()
	}
	r.node, r.free = nil, true // One node's word proves nothing.
	var view *protocol.View
	for err = errCommitteeChanged; err == errCommitteeChanged; {
		var at protocol.Query
		if at.Height, err = r.recent(ctx); err == nil {
			view, err = r.moveOn(ctx, &at, try)
		}
	}
	if err != nil {
		return "", spend, err
	} else if len(view.Spends) != 1 {
		return "", spend, errMisfit
	}
	return proof, view.Spends[0], nil
}
