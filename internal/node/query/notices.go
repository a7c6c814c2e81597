package query

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/internal/peer"
	"ferrowmere.coop/tallyline/protocol"
)

const (
	// TopicNotice carries a node's own protocol.Notice, for as long as it keeps readers waiting.
	TopicNotice peer.Topic = "load"
	// TopicPlainNotice carries the same as version 2 had it, for the devices that can read no other.
	TopicPlainNotice peer.Topic = "notice"

	noticeEvery = 250 * time.Millisecond
	// noticeLasts is how far from this node's time a peer's notice may be, to be passed on.
	noticeLasts = 3 * time.Second
)

// A noticeBoard has the latest notice of each peer, and picks those that the node shows to devices.
type noticeBoard struct {
	service *Service
	topic   peer.Topic
	since   int // the version of the rules whose nodes all know the topic

	// Only post uses these.
	posted time.Time
	began  protocol.Time
	shown  []byte

	mu    sync.Mutex
	heard map[peer.ID]*heardNotice
}

// A heardNotice is checked when it is first of use, so a liar that sends thousands costs no more.
type heardNotice struct {
	protocol.Notice
	signed func() bool
}

func (s *Service) openNoticeBoard(topic peer.Topic, since int) *noticeBoard {
	b := &noticeBoard{service: s, topic: topic, since: since, heard: map[peer.ID]*heardNotice{}}
	s.Mesh.Handle(topic, b.hear)
	return b
}

func (b *noticeBoard) hear(from peer.ID, message []byte) {
	notices, err := protocol.DecodeNotices(message)
	if err != nil || len(notices) != 1 || notices[0].Key != protocol.PublicKey(from) {
		return
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.heard[from] = &heardNotice{notices[0], sync.OnceValue(func() bool { return notices[0].Signed(b.service.Ledger) })}
}

// post signs this node's notice and sends it to its peers, if that is due. It returns what to show to devices, or nil if too few nodes have given notice.
func (b *noticeBoard) post(own protocol.Notice) []byte {
	s := b.service
	session, err := s.Serving()
	if err != nil || session.Committee().Rules < b.since {
		return nil
	}
	if time.Since(b.posted) >= noticeEvery {
		if time.Since(b.posted) > noticeLasts {
			b.began = own.Time
		}
		own.Began = b.began
		own = own.Sign(s.Ledger, s.Home.Key)
		message := protocol.Notices{own}.Encode()
		for _, id := range others(session.Committee(), own.Key) {
			s.Mesh.Send(id, b.topic, message)
		}
		b.posted, b.shown = time.Now(), b.pick(session.Committee(), own)
	}
	return b.shown
}

// pick returns the f+1 notices that say the most. A device goes by the least that they have in common, so a liar
// that was let in with an old time, a late beginning, no Busy or a stop that never happened would send this node's devices away.
func (b *noticeBoard) pick(committee *protocol.Committee, own protocol.Notice) []byte {
	b.mu.Lock()
	defer b.mu.Unlock()
	var fit []*heardNotice
	for _, id := range others(committee, own.Key) {
		if n := b.heard[id]; n != nil && n.Time > own.Time.Add(-protocol.PeriodOf(noticeLasts)) && n.Stopped <= own.Stopped {
			fit = append(fit, n)
		}
	}
	worth := func(n *heardNotice) protocol.Time {
		trusted := min(n.Time, own.Time).Add(protocol.PeriodOf(client.TermOf(protocol.Notice{Time: own.Time, Began: max(n.Began, own.Began), Full: n.Full && own.Full})))
		if n.Laden && own.Laden {
			trusted = trusted.Add(protocol.PeriodOf(noticeLasts))
		}
		if n.Busy && own.Busy {
			return trusted.Add(protocol.PeriodOf(time.Hour))
		}
		return trusted
	}
	slices.SortFunc(fit, func(x, y *heardNotice) int { return cmp.Compare(worth(y), worth(x)) })
	picked := protocol.Notices{own}
	for _, n := range fit {
		if len(picked) <= committee.F() && n.signed() {
			picked = append(picked, n.Notice)
		}
	}
	if len(picked) <= committee.F() {
		return nil
	}
	return picked.Encode()
}
