package confirm

import (
	"context"
	"crypto/ed25519"
	"time"

	"ferrowmere.coop/tallyline/internal/peer"
	"ferrowmere.coop/tallyline/internal/tempo"
	"ferrowmere.coop/tallyline/protocol"
)

// Every message is an encoded protocol.Certificate: a vote if it has one signature.
const (
	// TopicVote carries votes, and the replies to reminders.
	TopicVote peer.Topic = "vote"
	// TopicReminder carries a vote that its sender has no certificate for yet.
	// Each peer replies with the certificate, or failing that its own vote.
	TopicReminder peer.Topic = "vote-reminder"
)

// Links lose messages, and a node that restarts has lost those it had.
const maxReminders = 32

// Config is what a Voter needs.
type Config struct {
	// Roster's newest committee is the one that votes, and includes Key.
	Roster *protocol.Roster
	Key    ed25519.PrivateKey
	Mesh   *peer.Mesh
	Tempo  *tempo.Meter
	// Height is the last that the node has applied.
	Height uint64
	// Lies is told who sent each vote or certificate that is found false.
	Lies func(peer.ID)
}

// A Voter is one node's part in confirming the outcomes of one epoch.
type Voter struct {
	config Config
	tally  *tally
	inbox  chan letter
	offers chan letter // apart from the inbox, which liars can keep full
}

type letter struct {
	from      int
	message   *protocol.Certificate
	wantReply bool
}

// NewVoter makes a voter, which does nothing until Run.
func NewVoter(config Config) *Voter {
	lies := func(node int) { config.Lies(peer.ID(config.Roster.Committee().Nodes[node].Key)) }
	return &Voter{
		config: config,
		tally:  newTally(config.Roster, config.Key, config.Height, lies),
		inbox:  make(chan letter, 16),
		offers: make(chan letter, 1),
	}
}

// Run votes for each outcome, whose block must already be durable, and passes
// each one's certificate to certified. Certificates may come out of order, and
// a later one may stand in for some that never come.
//
// It returns when ctx ends, when certified fails, or with a *DivergedError.
func (v *Voter) Run(ctx context.Context, outcomes <-chan protocol.Outcome, certified func(*protocol.Certificate) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	v.config.Mesh.Handle(TopicVote, v.postbox(ctx, false))
	v.config.Mesh.Handle(TopicReminder, v.postbox(ctx, true))
	ticker := time.NewTicker(v.config.Tempo.Limits().Remind)
	defer ticker.Stop()

	overdue := v.tally.height
	for {
		var certificate *protocol.Certificate
		var err error
		select {
		case outcome := <-outcomes:
			certificate, err = v.vote(outcome)
		case l := <-v.inbox:
			certificate, err = v.read(l)
		case l := <-v.offers:
			certificate, err = v.read(l)
		case <-ticker.C:
			v.remind(overdue)
			overdue = v.tally.height
			ticker.Reset(v.config.Tempo.Limits().Remind)
		case <-ctx.Done():
			return ctx.Err()
		}
		if certificate != nil {
			err = certified(certificate)
		}
		if err != nil {
			return err
		}
	}
}

// Offer gives the voter a certificate that came some other way, or nil. It is dropped only if the last is still waiting.
func (v *Voter) Offer(certificate *protocol.Certificate) {
	if certificate != nil {
		select {
		case v.offers <- letter{from: v.tally.self, message: certificate}:
		default:
		}
	}
}

// postbox returns a handler that queues a node's messages. A peer that floods
// waits its turn with the others.
func (v *Voter) postbox(ctx context.Context, wantReply bool) func(peer.ID, []byte) {
	return func(from peer.ID, raw []byte) {
		place := v.config.Roster.Committee().Index(protocol.PublicKey(from))
		message, err := protocol.DecodeCertificate(raw)
		if err != nil && protocol.CodeOf(err) != protocol.NewerVersion {
			v.config.Lies(from)
		} else if err == nil && place >= 0 {
			select {
			case v.inbox <- letter{place, message, wantReply}:
			case <-ctx.Done():
			}
		}
	}
}

func (v *Voter) vote(outcome protocol.Outcome) (*protocol.Certificate, error) {
	vote, certificate, err := v.tally.cast(outcome)
	if err == nil {
		v.config.Mesh.Broadcast(TopicVote, vote.Encode())
	}
	return certificate, err
}

func (v *Voter) read(l letter) (*protocol.Certificate, error) {
	certificate, err := v.tally.receive(l.from, l.message)
	if best := v.tally.best(l.message.Outcome.Height); l.wantReply && best != nil {
		v.config.Mesh.Send(peer.ID(v.config.Roster.Committee().Nodes[l.from].Key), TopicVote, best.Encode())
	}
	return certificate, err
}

func (v *Voter) remind(upTo uint64) {
	for _, vote := range v.tally.unanswered(upTo, maxReminders) {
		v.config.Mesh.Broadcast(TopicReminder, vote.Encode())
	}
}
