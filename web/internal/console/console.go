// Package console is what the stewards' console does, apart from how it looks.
//
// Its methods take and return what travels as JSON. The steward's key is kept
// in memory only, and so is gone when the page is closed.
package console

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"sync"
	"time"

	"ferrowmere.coop/tallyline/app/steward"
	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/client/storage"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/platform/keyfile"
	"ferrowmere.coop/tallyline/protocol"
)

// patience is how long a steward is kept waiting for each answer of the committee.
const patience = 20 * time.Second

// None is the argument or result of a method that has none.
type None struct{}

// A Console is one page's. It is safe for concurrent use.
type Console struct {
	client    *client.Client
	transport client.Transport
	now       func() time.Time
	drafts    *storage.Value[drafts]

	mu  sync.Mutex
	key ed25519.PrivateKey // nil until a steward signs in

	pulse pulse
}

// Open makes a console that keeps its drafts, and the means to make their invitations, in list.
func Open(roster *protocol.Roster, transport client.Transport, list device.Storage, now func() time.Time) *Console {
	return &Console{
		client:    client.New(roster, transport, client.Options{}),
		transport: transport, now: now, drafts: storage.NewValue[drafts](list),
	}
}

// A File is one that the steward has chosen.
type File struct {
	Text string `json:"text"`
}

// A Session says who has signed in, and to what.
type Session struct {
	Ledger  string          `json:"ledger"`
	Steward string          `json:"steward"`
	Bylaws  protocol.Bylaws `json:"bylaws"`
	Clerk   *protocol.Clerk `json:"clerk,omitempty"` // if it is the clerk who has signed in
	// Actions is the table of orders, from which a member's page gets its buttons.
	Actions []protocol.ActionSpec `json:"actions"`
	// Books is the account whose bookkeeper has signed in, if one has. Steward is then that account's name.
	Books protocol.AccountID `json:"books,omitzero"`
	// NewestRules is the version to which the stewards should have moved the ledger.
	NewestRules int `json:"newest_rules"`
}

// SignIn takes the key file of a steward, the clerk or a bookkeeper.
func (c *Console) SignIn(ctx context.Context, file File) (Session, error) {
	if b, err := keyfile.ParseBookkeeper("the file", []byte(file.Text)); err == nil {
		return c.signInBookkeeper(ctx, b)
	}
	key, err := keyfile.Parse("the file", []byte(file.Text), keyfile.Steward)
	if err != nil {
		return Session{}, err
	}
	session, err := Steward{c, key}.Session(ctx, None{})
	if err == nil {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.key = key
	}
	return session, err
}

// Session asks the committee for the present bylaws, and refuses a key that is neither a steward's nor the clerk's. With no answer, it goes by the last that it knows.
func (s Steward) Session(ctx context.Context, _ None) (Session, error) {
	steward.Now(ctx, s.client, s.now())
	var in steward.Inbox
	var err error
	if !s.client.Roster().Committee().IsSteward(protocol.PublicKeyOf(s.key)) {
		in, err = s.inbox(ctx) // which may bring the handover that names the key
	}
	roster := s.client.Roster()
	for _, named := range roster.Committee().Stewards {
		if named.Key == protocol.PublicKeyOf(s.key) {
			return Session{roster.Charter.Name, named.Name, roster.Committee().Bylaws, nil, protocol.ActionSpecs, 0, protocol.NewestRules}, nil
		}
	}
	if err == nil && in.Clerk.Is(protocol.PublicKeyOf(s.key)) {
		return Session{roster.Charter.Name, in.Clerk.Name, roster.Committee().Bylaws, &in.Clerk, nil, 0, protocol.NewestRules}, nil
	} else if protocol.CodeOf(err) != protocol.NotAllowed { // A key that may read holds an office, though the answer was too old to show which.
		return Session{}, cmp.Or(err, protocol.Unavailable.Err())
	}
	return Session{}, protocol.Errorf("not_a_steward", "the bylaws do not name this key")
}

// A Steward is the console in the hands of one who has signed in.
type Steward struct {
	*Console
	key ed25519.PrivateKey
}

// SignedIn turns one of Steward's methods into a function that is refused until a steward signs in.
func SignedIn[A, R any](c *Console, method func(Steward, context.Context, A) (R, error)) func(context.Context, A) (R, error) {
	return func(ctx context.Context, args A) (result R, err error) {
		c.mu.Lock()
		key := c.key
		c.mu.Unlock()
		if key == nil {
			return result, protocol.Errorf(protocol.NotAllowed, "no steward has signed in")
		}
		ctx, cancel := client.Patiently(ctx, patience)
		defer cancel()
		return method(Steward{c, key}, ctx, args)
	}
}

func (c *Console) ledger() protocol.Hash { return c.client.Roster().Ledger }
