package steward

import (
	"context"
	"crypto/ed25519"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/protocol"
)

// VoidInvitations returns the rows of an import whose invitations can no longer be accepted, as after a steward has left.
// key is a steward's or the clerk's. It calls progressed for each answer.
func (m Import) VoidInvitations(ctx context.Context, c *client.Client, key ed25519.PrivateKey, opened []protocol.AccountID, progressed func()) (map[int]bool, error) {
	void, row := map[int]bool{}, 0
	for members := range m.parts() {
		var rows []int
		for _, member := range members {
			if m.Invite && row < len(opened) && opened[row] != protocol.Reserve && member.Recovery == (protocol.PublicKey{}) {
				rows = append(rows, row)
			}
			row++
		}
		// One order's invitations end together, so the first that has not been accepted speaks for all.
		ended := false
		for _, row := range rows {
			state, err := invitationState(ctx, c, key, m.keyOf(row, opened[row]))
			if progressed(); err != nil {
				return nil, err
			} else if ended = state.isVoid() && state != replaced; state == stillOpen || state == lapsed {
				break
			}
		}
		for _, row := range rows {
			if ended {
				void[row] = true
			}
		}
		if !ended && len(rows) > 0 {
			if err := m.markReplaced(ctx, c.Reader(key), opened, rows, void, progressed); err != nil {
				return nil, err
			}
		}
	}
	return void, nil
}

// markReplaced adds to void those of one order's rows whose members have been invited again. The clerk cannot see that.
func (m Import) markReplaced(ctx context.Context, reader client.Reader, opened []protocol.AccountID, rows []int, void map[int]bool, progressed func()) error {
	rowOf := map[protocol.AccountID]int{}
	for _, row := range rows {
		rowOf[opened[row]] = row
	}
	for next := opened[rows[0]]; next != 0 && next <= opened[rows[len(rows)-1]]; progressed() {
		view, err := reader.Read(ctx, protocol.Query{Kind: protocol.QueryAccounts, Account: next, Limit: protocol.MaxOpenings})
		if protocol.CodeOf(err) == protocol.NotAllowed {
			return nil
		} else if err != nil {
			return err
		}
		for _, account := range view.Accounts.Accounts {
			if row, found := rowOf[account.Account]; found && isReplaced(&account, m.keyOf(row, account.Account)) {
				void[row] = true
			}
		}
		next = view.Accounts.Next
	}
	return nil
}

func isReplaced(account *protocol.AccountView, invited protocol.RecoveryKey) bool {
	return account.Invited && account.Recovery != invited.Public()
}

type invitation int

const (
	stillOpen invitation = iota
	used
	replaced // by a newer invitation
	lapsed
	lapsedOrUsed // the clerk may not read accounts, and so cannot tell
)

func (i invitation) isVoid() bool { return i != stillOpen && i != used }

// invitationState tries to read the account with its invitation. Nodes always refuse that, but in another way if it is still open.
func invitationState(ctx context.Context, c *client.Client, key ed25519.PrivateKey, invited protocol.RecoveryKey) (invitation, error) {
	if _, err := c.Reader(invited.Private()).Account(ctx, invited.Account); protocol.CodeOf(err) == protocol.BadRecoveryKey {
		return stillOpen, nil
	} else if protocol.CodeOf(err) != protocol.NotAllowed {
		return stillOpen, err
	}
	account, err := c.Reader(key).Account(ctx, invited.Account)
	switch {
	case protocol.CodeOf(err) == protocol.NotAllowed:
		return lapsedOrUsed, nil
	case protocol.CodeOf(err) == protocol.UnknownAccount, err == nil && (account.Vacant || account.Invited && account.Recovery == invited.Public()):
		return lapsed, nil
	case err == nil && isReplaced(account, invited):
		return replaced, nil
	}
	return used, err
}

// InvitationIsVoid is VoidInvitations for one invitation.
func InvitationIsVoid(ctx context.Context, c *client.Client, key ed25519.PrivateKey, invited protocol.RecoveryKey) (bool, error) {
	state, err := invitationState(ctx, c, key, invited)
	return state.isVoid(), err
}
