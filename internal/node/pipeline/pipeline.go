// Package pipeline takes a command from a device's request to its confirmation.
//
// sync.go has the stages, from first to last, and is the place to start. session.go starts and stops the stages.
package pipeline

import (
	"context"
	"errors"
	"log/slog"
	"sync/atomic"
	"time"

	"ferrowmere.coop/tallyline/internal/consensus"
	"ferrowmere.coop/tallyline/internal/ledger"
	"ferrowmere.coop/tallyline/internal/node/admission"
	"ferrowmere.coop/tallyline/internal/node/catchup"
	"ferrowmere.coop/tallyline/internal/node/confirm"
	"ferrowmere.coop/tallyline/internal/node/home"
	"ferrowmere.coop/tallyline/internal/node/membership"
	"ferrowmere.coop/tallyline/internal/node/metrics"
	"ferrowmere.coop/tallyline/internal/node/recovery"
	"ferrowmere.coop/tallyline/internal/node/replica"
	"ferrowmere.coop/tallyline/internal/peer"
	"ferrowmere.coop/tallyline/internal/platform/throttle"
	"ferrowmere.coop/tallyline/internal/tempo"
	"ferrowmere.coop/tallyline/protocol"
)

// A Pipeline takes commands, and passes them to the present session if there is one.
type Pipeline struct {
	Home        *home.Home
	Mesh        *peer.Mesh
	Replica     *replica.Replica
	Members     *membership.Membership
	Prober      *membership.Prober
	Gate        *admission.Gate
	Recovery    *recovery.Recovery
	EngineParts consensus.Parts
	Credulous   bool // see node.Parts
	NoIdleGrace bool // likewise
	Metrics     *metrics.Metrics
	Lies        *metrics.Lies
	Log         *slog.Logger

	session atomic.Pointer[Session] // nil between sessions
	tempo   tempo.Meter
}

// RunSession takes part in the committee until the node must catch up again, when it returns
// nil or consensus.ErrBehind, or until something fails. It answers no client below floor.
func (p *Pipeline) RunSession(ctx context.Context, floor uint64) error {
	roster := p.Members.Roster()
	verifier, err := p.Members.Verifier(roster.Epoch())
	if err != nil {
		return err
	}
	s := p.newSession(roster, verifier, floor)
	p.Log.Info("taking part", "epoch", s.roster.Epoch(), "height", p.Replica.Height())
	p.session.Store(s)
	defer s.pending.Close()
	defer p.session.Store(nil)
	if err := s.run(ctx); !errors.Is(err, errSessionOver) {
		return err
	}
	return nil
}

func (p *Pipeline) newSession(roster *protocol.Roster, verifier protocol.Verifier, floor uint64) *Session {
	s := &Session{
		mesh: p.Mesh, replica: p.Replica, members: p.Members, gate: p.Gate, recovery: p.Recovery, metrics: p.Metrics, lies: p.Lies, log: p.Log,
		roster: roster, verifier: verifier, credulous: p.Credulous, floor: floor, tempo: &p.tempo,
		pending: admission.NewPending(p.Metrics, p.Gate),
		clearer: membership.NewClearer(p.Prober, roster, verifier),
	}
	if !p.NoIdleGrace {
		s.idleGrace = ledger.IdleGrace
	}
	p.Replica.Look(s.notePause)
	engine := p.engineConfig(roster)
	engine.Pause = func() time.Duration { return time.Duration(s.pause.Load()) }
	engine.Inspect = s.inspect
	s.engine = consensus.New(engine)
	s.admitter = &admission.Admitter{
		Gate: p.Gate, Pending: s.pending, Replica: p.Replica, Verifier: verifier, Accuse: s.accuse, Clear: s.clearer.WithClearances,
	}
	s.release()
	s.news.Store(new(catchup.News))
	s.voter = confirm.NewVoter(confirm.Config{
		Roster: roster, Key: p.Home.Key, Mesh: p.Mesh, Tempo: &p.tempo, Height: p.Replica.Height(), Lies: p.Lies.Reporter("vote"),
	})
	return s
}

// engineConfig configures consensus for a roster's newest committee.
func (p *Pipeline) engineConfig(roster *protocol.Roster) consensus.Config {
	return consensus.Config{
		Dir: p.Home.EngineDir(), Key: p.Home.Key, Chain: membership.ChainOf(roster), Mesh: p.Mesh, Log: p.Log, Parts: p.EngineParts,
		Heartbeat:     Heartbeat(roster.Committee()),
		Tempo:         &p.tempo,
		BeforePruning: p.Replica.Store.SaveTip,
		Misled:        p.Lies.Reporter("gossip"),
		Equivocated:   p.Lies.Reporter("equivocation"),
		Caught:        p.Lies.Lately,
	}
}

// Heartbeat is how often an idle committee makes a block. Commands go only into blocks that follow within
// about two heartbeats, so one that is quicker than a block would shut them all out.
func Heartbeat(committee *protocol.Committee) time.Duration {
	return min(30*time.Second, max(100*time.Millisecond, committee.GrantLifetime.Std()/20))
}

// TakingPart reports whether there is a session.
func (p *Pipeline) TakingPart() bool { return p.session.Load() != nil }

// HasVoted reports whether the node has a session, and votes in it.
func (p *Pipeline) HasVoted() bool {
	s := p.session.Load()
	return s != nil && s.HasVoted()
}

// Serving returns the present session if the node may answer clients, or else why not.
func (p *Pipeline) Serving() (*Session, error) {
	if err := p.Recovery.RolledBack(); err != nil {
		return nil, err
	}
	if p.Recovery.Frozen() {
		return nil, admission.ErrRecovering
	}
	if s := p.session.Load(); s != nil && s.hasCaughtUp() {
		return s, nil
	}
	if p.Members.Retired() {
		return nil, admission.ErrRetired
	}
	return nil, admission.ErrCatchingUp
}

// Gap is how far apart new callers are let in.
func (p *Pipeline) Gap() time.Duration { return p.Gate.Load.Gap() }

// Refusing reports whether the node can confirm nothing.
func (p *Pipeline) Refusing() bool {
	s, err := p.Serving()
	return err != nil || s.QuorumInReach() != nil
}

// weigh answers a client that shows a certificate as proof of a rollback.
func (p *Pipeline) weigh(ctx context.Context, evidence *protocol.Certificate) (verdict error) {
	if gone := p.Gate.Check(ctx, throttle.Ordinary, func() { verdict = p.Recovery.Judge(evidence) }); gone != nil {
		return gone
	}
	ctx, cancel := context.WithTimeout(ctx, p.tempo.Limits().Submit)
	defer cancel()
	if verdict == recovery.ErrUnjudged {
		verdict = p.Recovery.AwaitVerdict(ctx, evidence)
	}
	if verdict == recovery.ErrUnjudged {
		return admission.ErrCatchingUp
	}
	return verdict
}

// AnswerClearance serves membership.TopicClearance.
func (p *Pipeline) AnswerClearance(ctx context.Context, _ peer.ID, request []byte) ([]byte, error) {
	s, err := p.Serving()
	if err != nil {
		return nil, err
	}
	command, err := s.admitter.VerifyCommand(ctx, request)
	if err != nil {
		return nil, err
	}
	return s.clearer.Answer(ctx, command)
}
