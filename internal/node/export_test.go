package node

import (
	"context"
)

// An Accomplice is a node that has every command confirmed, and accuses nobody.
type Accomplice struct{ *Node }

func (a Accomplice) Submit(ctx context.Context, raw []byte) ([]byte, error) {
	session, err := a.pipeline.Serving()
	if err != nil {
		return nil, err
	}
	request, err := session.Confirm(ctx, raw)
	if err != nil {
		return nil, err
	}
	return request.Confirmation, nil
}
