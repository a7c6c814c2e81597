package sim

import (
	"math/rand/v2"
	"slices"
	"time"

	"ferrowmere.coop/tallyline/internal/consensus"
	"ferrowmere.coop/tallyline/internal/node/catchup"
	"ferrowmere.coop/tallyline/internal/peer"
	"ferrowmere.coop/tallyline/lab/liar"
	"ferrowmere.coop/tallyline/protocol"
)

// A gang is up to f nodes that run the real code, and act as one on what they send.
type gang struct {
	*world
	random *rand.Rand
	size   int
	forges bool // it lays sieges (siege.go)
	hoards bool // see bundles.go
	floods bool // it has blocks of rubbish decided, and helps nobody to a certificate
	cuts   bool // it hears of each sync at once, and sends that out cut beyond the tip

	falseCuts [][]byte // yet to be sent

	lying bool
	// subtle has the gang help to decide blocks, and lie only about their certificates, which lets the committee get deeper into trouble.
	subtle     bool
	helping    bool // it tells the truth for now
	silent     bool // on every topic, to every honest node
	relented   bool
	starves    bool                   // its next siege is that plot (plots.go)
	spins      bool                   // likewise
	faultsOver bool                   // it then refuses clients, and no longer has the network's help
	tactics    map[peer.Topic]*tactic // drawn as each topic comes up, so that a new one is lied on too
	first      map[conversation][]byte

	links   []link
	sending bool // a message of its own making, which needs no further lie
	watches map[peer.Topic]*watch
	baits   []*bait

	falsehoods map[protocol.Hash][]byte // in place of each true manifest and piece; see snapshots.go

	certified   uint64 // by any honest node
	certifiedAt time.Time
}

// A link is one end of a liar's connection.
type link struct {
	*peer.Link
	from    *machine
	topic   peer.Topic
	inbound bool
}

type conversation struct {
	from  *machine
	to    peer.ID
	topic peer.Topic
}

// A tactic is how the gang treats one topic.
type tactic struct {
	lie     lie
	friends map[peer.ID]bool // who are told the truth
}

// outcomeVotes stands for all the topics that carry those.
const outcomeVotes peer.Topic = "outcome votes"

type lie string

const (
	truth    lie = "truth"
	withhold lie = "withhold"
	dawdle   lie = "dawdle"
	flicker  lie = "flicker" // withhold every other message
	garble   lie = "garble"  // change a byte in one message of four
	stale    lie = "stale"   // at once, the first thing that it ever said
	bare     lie = "bare"    // a certificate without the handovers
	disown   lie = "disown"  // that it holds no bundle
)

func (w *world) drawGang(r *rand.Rand) *gang {
	g := &gang{world: w, random: r, first: map[conversation][]byte{}, watches: map[peer.Topic]*watch{}, falsehoods: map[protocol.Hash][]byte{}}
	f := w.founding.Committee().F()
	liars := shuffled(r, w.machines)[:oneOf(r, 0, f-1, f, f, f)]
	g.size = len(liars)
	if g.size > 0 {
		g.forges, g.hoards = w.seed%2 == 0, oneIn(r, 6)   // so that any few seeds have both kinds
		g.floods = !g.forges && !g.hoards && !oneIn(r, 3) // A siege would stop the blocks that a flood needs.
		g.cuts = !g.hoards && !g.floods
	}
	w.drew("f-liars", g.size == f)
	w.drew("fewer-liars", g.size < f)
	w.drew("forgers", g.forges)
	w.drew("hoarders", g.hoards)
	w.drew("flood", g.floods)
	for _, m := range liars {
		m.liar, *m.host = true, host{delay: time.Millisecond / 2, rate: 1 << 30, liar: true}
		w.done["liars"]++
		m.log.Info("LIAR", "forges", g.forges, "hoards", g.hoards, "floods", g.floods)
	}
	return g
}

func (g *gang) isLying() bool { return g.lying && !g.helping }

func (g *gang) includes(key protocol.PublicKey) bool {
	return slices.ContainsFunc(g.machines, func(m *machine) bool { return m.liar && m.card.Key == key })
}

// begin has the gang start to lie before the first moment, and perhaps change its tactics near the second.
func (g *gang) begin(moments []time.Duration) {
	change := func() {
		if g.ambushed == nil { // An ambush has tactics of its own.
			g.lying, g.subtle, g.tactics = true, oneIn(g.random, 2) || g.floods, map[peer.Topic]*tactic{}
		}
	}
	time.AfterFunc(between(g.random, 0, moments[0]), change)
	if oneIn(g.random, 3) {
		time.AfterFunc(moments[1]+between(g.random, -time.Second, 3*time.Second), change)
	}
}

// relent ends every lie, except that the gang serves no archives.
func (g *gang) relent() {
	g.log.Info("the liars vote again")
	g.lying, g.silent, g.relented = false, false, true
	for _, m := range those(g.machines, func(m *machine) bool { return m.liar }) {
		m.powerOff(g.random, killed)
		m.start() // Its lies have left its links in a muddle.
	}
}

func (g *gang) tacticOn(topic peer.Topic) *tactic {
	if isOutcomeVote(topic) {
		topic = outcomeVotes
	}
	if g.tactics[topic] == nil {
		r := g.random
		t := &tactic{lie: oneOf(r, truth, truth, withhold, withhold, dawdle, stale, flicker, garble), friends: map[peer.ID]bool{}}
		friends := oneOf(r, 0, 0, 1, 1, 2)
		switch {
		case g.floods && topic == outcomeVotes:
			t.lie, friends = withhold, oneOf(r, 0, 0, 0, friends)
		case g.floods && topic == catchup.TopicNews:
			t.lie, friends = stale, 0
		case topic == catchup.TopicNews:
			t.lie = oneOf(r, t.lie, stale, bare)
		case topic == outcomeVotes:
			t.lie = oneOf(r, t.lie, withhold, withhold)
		case g.subtle:
			t.lie = truth
		case topic == bundleTopic:
			t.lie = oneOf(r, t.lie, t.lie, disown)
		case isGossip(topic) && (t.lie == stale || g.forges && !oneIn(r, 8)):
			t.lie = truth
		}
		story := ""
		for range friends {
			m := g.singleOut(r, those(g.machines, honest))
			t.friends[peer.ID(m.card.Key)] = true
			story += m.name + " "
		}
		g.log.Info("LIE", "topic", topic, "lie", t.lie, "except_to", story)
		g.tactics[topic] = t
	}
	return g.tactics[topic]
}

// distort is what a liar does to each message that it sends.
func (g *gang) distort(from *machine, to peer.ID, topic peer.Topic, message []byte) ([]byte, time.Duration) {
	// The gang's own questions, which are a number or two, are left alone, so that it stays well informed.
	// A reply to a fetch can be as short, and is no question.
	question := (len(message) == 8 || len(message) == 16) && topic != fetchTopic
	if question || g.sending || g.includes(protocol.PublicKey(to)) {
		return message, 0
	}
	talk := conversation{from, to, topic}
	if g.first[talk] == nil {
		g.first[talk] = message
	}
	switch {
	case g.relented && (topic == catchup.TopicSpan || topic == catchup.TopicRun || topic == catchup.TopicBlock):
		return nil, 0
	case g.silent:
		return nil, 0
	case isAboutSnapshots(topic) && (g.relented || g.isLying() && g.subtle):
		return g.poison(from, topic, message), 0
	case !g.isLying():
		return message, 0
	case g.hoards && topic == bundleTopic && len(message) > hoardSize:
		return g.hoard(to, message), 0
	case topic == fetchTopic:
		if reply := g.serveBait(to, message); reply != nil && g.starves {
			return reply, 0 // That plot needs the holders to get it.
		} else if reply != nil {
			message = reply
		}
	}
	if message = g.forge(topic, message); message == nil {
		return nil, 0
	}
	if t := g.tacticOn(topic); !t.friends[to] {
		return g.tell(t.lie, talk, message)
	}
	return message, 0
}

func (g *gang) tell(l lie, talk conversation, message []byte) ([]byte, time.Duration) {
	switch l {
	case withhold:
		return nil, 0
	case dawdle:
		return message, between(g.random, 0, 600*time.Millisecond)
	case flicker:
		return oneOf(g.random, message, nil), 0
	case garble:
		if len(message) > 0 && oneIn(g.random, 4) {
			message = slices.Clone(message)
			message[g.random.IntN(len(message))] += byte(oneOf(g.random, 1, 255, g.random.IntN(256)))
		}
	case stale:
		return g.first[talk], 0
	case disown:
		if !isBundle(message) {
			return []byte{}, 0
		}
	case bare:
		if parts, err := catchup.Unpack(message[1:]); err == nil && len(parts) > 1 {
			return append([]byte{0}, catchup.Pack(parts[:1])...), 0
		}
	}
	return message, 0
}

// forge keeps a liar's own engine from spoiling a siege.
func (g *gang) forge(topic peer.Topic, message []byte) []byte {
	for _, w := range g.watches {
		if topic == w.topic {
			return w.muffle(message)
		}
		// The engine counts its own votes, so it may hold a decision that no honest node has.
		if topic == reportTopic && w.underSiege() && epochOf(w.topic) == g.judge.roster.Epoch() {
			return nil
		}
	}
	return message
}

// overhear sees every message that any node sends.
func (g *gang) overhear(from *machine, topic peer.Topic, message []byte) {
	switch {
	case !g.forges || g.sending:
	case topic == fetchTopic:
		g.overhearFetch(from, message)
	case isGossip(topic):
		if w := g.watchOf(topic); w != nil {
			for _, envelope := range envelopesIn(message) {
				w.overhear(from, unseal(envelope))
			}
		}
	}
}

func (g *gang) opened(l link) {
	g.links = append(those(g.links, func(l link) bool { return l.Err() == nil }), l)
	if announcements := g.falseAnnouncements(); l.topic == bundleTopic && l.inbound && len(announcements) > 0 {
		g.sendOn(l, announcements)
	}
}

// send puts a message of the gang's own making on each of its links to a node that suits.
func (g *gang) send(to *machine, message []byte, suits func(link) bool) {
	for _, l := range g.links {
		if l.Peer == peer.ID(to.card.Key) && suits(l) {
			g.sendOn(l, message)
		}
	}
}

func (g *gang) sendOn(l link, message []byte) {
	if g.isLying() && !g.silent {
		g.sending = true
		l.Send(message)
		g.sending = false
	}
}

func (g *gang) engine() consensus.Parts {
	// After a restart, an engine would otherwise take the forged votes for a former self's, and sit out.
	parts := consensus.Parts{Reckless: func() bool { return g.forges }}
	if g.hoards || g.floods {
		parts.Flood = g.rubbish()
	} else if g.cuts {
		parts.Flood = func() (commands [][]byte) {
			commands, g.falseCuts = g.falseCuts, nil
			g.done["false cuts"] += len(commands)
			return commands
		}
	}
	return parts
}

func (g *gang) cutShort(command []byte) {
	if cut := liar.CutShort(g.founding.Ledger, command); cut != nil && g.cuts && g.isLying() {
		g.falseCuts = append(g.falseCuts, cut)
	}
}
