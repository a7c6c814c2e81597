package catchup

import (
	"context"
	"errors"
	"sync"
	"time"

	"ferrowmere.coop/tallyline/internal/peer"
	"ferrowmere.coop/tallyline/internal/platform/throttle"
	"ferrowmere.coop/tallyline/protocol"
)

// NewsEvery is how many blocks a peer goes on before it says so. It tells of a handover at once.
const NewsEvery = 32

// The pause between two calls to one peer doubles for as long as they fail.
const shortestPause, longestPause = 100 * time.Millisecond, time.Second

// News is what the peers have proved.
type News struct {
	Roster *protocol.Roster
	// Certificate is the highest known, a handover's included, or nil.
	Certificate *protocol.Certificate
	// Enough says that 2f other nodes of the committee asked about have answered.
	Enough bool
}

// Height is the certificate's, or 0.
func (n *News) Height() uint64 {
	if n.Certificate == nil {
		return 0
	}
	return n.Certificate.Outcome.Height
}

// Listen gathers news until it satisfies done, or brings a handover that roster lacks, or ctx
// ends. Every peer answers at once, and after that only when it has something new. No peer is
// given up on, since the slowest may be the only honest one that knows of a handover.
func (p *Peers) Listen(ctx context.Context, roster *protocol.Roster, done func(News) bool) News {
	ctx, cancel := context.WithCancel(ctx)
	var listeners sync.WaitGroup
	defer listeners.Wait()
	defer cancel()
	replies := make(chan reply)
	for _, id := range p.sources() {
		listeners.Go(func() { p.listenTo(ctx, id, roster.Epoch(), replies) })
	}
	committee, heard := roster.Committee(), map[peer.ID]bool{}
	news := News{Roster: roster, Enough: committee.F() == 0}
	if all := roster.HandoversSince(0); len(all) > 0 {
		news.Certificate = &all[len(all)-1].Certificate
	}
	for news.Roster.Epoch() == roster.Epoch() && !done(news) {
		select {
		case r := <-replies:
			if err := news.learn(r.parts); err != nil {
				p.blame(r.from, err)
			} else if committee.Index(protocol.PublicKey(r.from)) >= 0 {
				heard[r.from] = true
			}
		case <-ctx.Done():
			return news
		}
		news.Enough = len(heard) >= 2*committee.F() && news.Roster.Epoch() == roster.Epoch()
	}
	return news
}

// listenTo keeps one call to a peer open, which the peer answers when it has news.
func (p *Peers) listenTo(ctx context.Context, id peer.ID, epoch uint32, replies chan<- reply) {
	var awaited uint64
	for pause := shortestPause; ctx.Err() == nil; throttle.Sleep(ctx, pause) {
		r := p.ask(ctx, id, TopicNews, uint64(epoch), awaited)
		if r.err != nil || len(r.parts) == 0 {
			pause, awaited = min(2*pause, longestPause), 0
			continue
		}
		pause, awaited = p.newsPause, p.newsEvery
		if certificate, err := protocol.DecodeCertificate(r.parts[0]); err == nil {
			awaited += certificate.Outcome.Height // a false height only delays this peer's own news
		}
		select {
		case replies <- r:
		case <-ctx.Done():
		}
	}
}

func (n *News) learn(reply [][]byte) error {
	if len(reply) == 0 {
		return errMalformed
	}
	for i := 1; i < len(reply); i++ { // One that this build cannot read must not hide the change of rules before it.
		roster, err := Follow(n.Roster, reply[i:i+1])
		if err != nil {
			return err
		}
		n.Roster = roster
	}
	if len(reply[0]) == 0 {
		return nil
	}
	certificate, err := protocol.DecodeCertificate(reply[0])
	if err != nil {
		return err
	}
	if certificate.Outcome.Height <= n.Height() { // A peer that has followed other handovers must not count as heard.
		return n.Roster.VerifyVotes(certificate)
	}
	if err := n.Roster.VerifyCertificate(certificate); err != nil {
		return err
	}
	n.Certificate = certificate
	return nil
}

// Follow decodes and verifies handovers, and returns the roster that they lead to. Each must be
// news, or a liar could have a node decode a reply full of old ones.
func Follow(roster *protocol.Roster, handovers [][]byte) (*protocol.Roster, error) {
	for _, raw := range handovers {
		handover, err := protocol.DecodeConfirmation(raw)
		if err == nil && handover.Outcome.Epoch != roster.Epoch() {
			err = errors.New("a handover is out of turn")
		}
		if err == nil {
			roster, err = roster.Follow(*handover)
		}
		if err != nil {
			return nil, err
		}
	}
	return roster, nil
}
