package admission

import (
	"fmt"
	"time"

	"ferrowmere.coop/tallyline/protocol"
)

// The refusals that are about this node rather than about the request. After
// any of them it is safe to send the same request again, here or elsewhere.
var (
	ErrCatchingUp   = Unavailable("this node is catching up with the committee; try another")
	ErrRecovering   = Unavailable("the stewards are recovering the committee; go on paying, and try again later")
	ErrRetired      = Unavailable("this node has left the committee; follow the handovers to the present one")
	ErrHandingOver  = Unavailable("the committee is handing over; try again, or ask another node for the handovers")
	ErrNotConfirmed = Unavailable("the committee has not confirmed this yet; try again")
	ErrBusy         = &protocol.Error{Code: protocol.Busy, Message: "the committee is busy; try again in a moment", RetryAfter: time.Second}
	ErrNoRoom       = error(&protocol.Error{Code: protocol.Busy, Message: "this node has no room for receipts now; try again in a few seconds", RetryAfter: turnPatience})
	errReadsWait    = error(&protocol.Error{Code: protocol.Busy, Message: "this node has too many queries to answer; try again in a few seconds", RetryAfter: turnPatience})
	errNothingNew   = protocol.Errorf(protocol.NothingNew, "handing this in would change nothing now; ask what has become of the spend")
)

// Unavailable tells a caller to try again shortly, or at another node.
func Unavailable(format string, args ...any) error {
	return &protocol.Error{Code: protocol.Unavailable, Message: fmt.Sprintf(format, args...), RetryAfter: 100 * time.Millisecond}
}

// tooOften refuses a sender that must wait, and is nil for one that need not.
func tooOften(wait time.Duration) error {
	if wait == 0 {
		return nil
	}
	wait = wait.Truncate(commandCost) + commandCost
	return &protocol.Error{Code: protocol.Busy, Message: "too many requests for this account; try again after " + wait.String(), RetryAfter: wait}
}
