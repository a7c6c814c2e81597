package node

import "context"

// An Accomplice is a node that has every command confirmed, and accuses nobody.
type Accomplice struct{ *Node }

func (a Accomplice) Submit(ctx context.Context, raw []byte) ([]byte, error) {
	t, err := a.serving()
	if err != nil {
		return nil, err
	}
	ticket, isNew, err := t.admit(ctx, raw, nil)
	if err != nil {
		return nil, err
	}
	if err := t.see(ctx, ticket, isNew); err != nil {
		return nil, err
	}
	return ticket.confirmation, nil
}
