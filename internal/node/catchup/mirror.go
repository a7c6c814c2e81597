package catchup

import (
	"context"
	"time"

	"ferrowmere.coop/tallyline/internal/peer"
	"ferrowmere.coop/tallyline/protocol"
)

// MirrorTopics are all that a mirror may ask a node about.
var MirrorTopics = []peer.Topic{TopicNews, TopicHandovers, TopicSpan, TopicRun, TopicBlock, TopicDigest, TopicOffer, TopicPiece}

const (
	// mirrorBytesPerSecond is a third of the narrowest line that a node may have.
	mirrorBytesPerSecond = 2 << 20
	// mirrorCallEvery is the least time from one of a mirror's calls to the next.
	mirrorCallEvery = 50 * time.Millisecond
	// mirrorNewsPause is how long a mirror lets blocks gather, since it pays some fsyncs for each fetch.
	mirrorNewsPause = 500 * time.Millisecond
)

// mirrorCost is how long a reply keeps a mirror's next call waiting. It also holds the work to a quarter of a core.
func mirrorCost(bytes int, took time.Duration) time.Duration {
	return max(time.Duration(bytes)*time.Second/mirrorBytesPerSecond, mirrorCallEvery, 4*took)
}

// ForMirror is NewPeers for a mirror, which wants news of every block.
func ForMirror(mesh *peer.Mesh, lies func(from peer.ID)) *Peers {
	return &Peers{mesh: mesh, lies: lies, newsEvery: 1, newsPause: mirrorNewsPause}
}

// sources lists whom to ask for news and for certified blocks.
func (p *Peers) sources() []peer.ID {
	if p.AskMirrors != nil && p.AskMirrors() {
		return append(p.mesh.Peers(), p.mesh.Mirrors()...)
	}
	return p.mesh.Peers()
}

// NewsOf asks one machine for its highest certificate, and for the handovers that roster lacks.
func (p *Peers) NewsOf(ctx context.Context, id peer.ID, roster *protocol.Roster) (News, error) {
	news := News{Roster: roster}
	parts, err := call(ctx, p.mesh, id, TopicLatest, []uint64{uint64(roster.Epoch())})
	if err == nil {
		err = news.learn(parts)
	}
	return news, err
}
