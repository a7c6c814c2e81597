package query

import (
	"context"

	"ferrowmere.coop/tallyline/internal/store/history"
	"ferrowmere.coop/tallyline/protocol"
)

// While a node builds its whole index, it reads from a recent one, and refuses what may depend on older history.
//
// It cannot simply refuse a query that names an old spend. Anybody may name any spend, and would learn from the refusal how
// many payments a stranger's device had made. So the node guesses that such a spend is none of the account's business, and
// gives that answer only if f+1 peers sign it. It is then refused only to those who have a right to know of the spend.
// A node never co-signs a guess.

// suitsRecentIndex reports whether a query may be tried on an index that does not go back to the first block.
func suitsRecentIndex(q *protocol.Query) bool {
	if q.Alone && len(q.Spends) > 0 { // No peer would check a guess.
		return false
	}
	return q.Kind == protocol.QueryUpdate || q.Kind == protocol.QueryStatement || q.Kind == protocol.QuerySpends
}

// tell fills in the lines of a query's spends, and notes whether it had to guess.
func (d *desk) tell(ctx context.Context, index *history.Index, q *protocol.Query, views []protocol.SpendView) error {
	err := index.TellIn(ctx, q, views, &d.room)
	if d.guessed = err == history.ErrLacking; d.guessed {
		return nil
	}
	return err
}
