package liar

import (
	"slices"
	"strings"
	"time"

	"ferrowmere.coop/tallyline/internal/consensus"
	"ferrowmere.coop/tallyline/internal/consensus/comet"
	"ferrowmere.coop/tallyline/internal/consensus/mempool"
	"ferrowmere.coop/tallyline/internal/node/catchup"
	"ferrowmere.coop/tallyline/internal/node/confirm"
	"ferrowmere.coop/tallyline/internal/node/query"
	"ferrowmere.coop/tallyline/internal/peer"
	"ferrowmere.coop/tallyline/internal/platform/codec"
	"ferrowmere.coop/tallyline/lab/workload"
	"ferrowmere.coop/tallyline/protocol"
)

// This file has the lies that a node tells by rewriting what it sends its peers.

const (
	reportTopic = consensus.ReportTopic
	bundleTopic = mempool.BundleTopic
	fetchTopic  = mempool.FetchTopic

	// The engine passes over a node whose proposal is 300 ms late, or whose votes
	// are 150 ms late. Nothing else that a node sends is given up on within longHold.
	proposalHold = 250 * time.Millisecond
	voteHold     = 120 * time.Millisecond
	longHold     = 2 * time.Second

	proposalChannel = 0x21 // the first byte of an envelope that carries a proposal or its block
)

func isBulk(topic peer.Topic) bool { return topic == bundleTopic || topic == fetchTopic }

// isGossip reports whether a topic carries the engine's proposals and votes.
func isGossip(topic peer.Topic) bool {
	return strings.HasPrefix(string(topic), "order/") && topic != reportTopic && !isBulk(topic)
}

func isVote(topic peer.Topic) bool {
	return topic == confirm.TopicVote || topic == confirm.TopicReminder
}

// carriesProposal looks through gossip, which is envelopes, each after its length.
func carriesProposal(gossip []byte) bool {
	envelopes, _ := codec.Unpack(gossip, len(gossip))
	return slices.ContainsFunc(envelopes, func(e []byte) bool { return len(e) > 0 && e[0] == proposalChannel })
}

func (l *Liar) intercept(to peer.ID, topic peer.Topic, message []byte) (_ []byte, hold time.Duration) {
	if l.tells(workload.LieSlow) {
		l.count("held_messages", 1)
		hold = longestHold(topic, message)
	}
	if l.tells(workload.LieSplit) && l.deceived(protocol.PublicKey(to)) {
		if isGossip(topic) {
			return nil, 0 // the twin speaks to this peer
		}
		if isVote(topic) {
			return l.rivalVote(message), hold
		}
	}
	if l.tells(workload.LieWithhold) && l.withholds(to, topic) {
		l.count("withheld_messages", 1)
		return nil, 0
	}
	if l.tells(workload.LieHoard) && topic == bundleTopic {
		message = l.hoard(to, message)
	}
	if l.tells(workload.LieJunk) {
		message = l.junk(topic, message)
	}
	return message, hold
}

func longestHold(topic peer.Topic, message []byte) time.Duration {
	switch {
	case !isGossip(topic) && !isBulk(topic):
		return longHold
	case isGossip(topic) && carriesProposal(message):
		return proposalHold
	}
	return voteHold
}

// rivalVote turns a vote or a certificate into the gang's, for another outcome at that height.
func (l *Liar) rivalVote(message []byte) []byte {
	honest, err := protocol.DecodeCertificate(message)
	if err != nil {
		return message
	}
	l.count("rival_votes", 1)
	outcome := honest.Outcome
	outcome.Results = protocol.HashOf(outcome.Results[:])
	rival := l.certify(outcome)
	if len(honest.Votes) == 1 {
		rival.Votes = []protocol.Vote{{Node: honest.Votes[0].Node, Signature: outcome.Sign(l.roster().EpochID(outcome.Epoch), l.home.Key)}}
	}
	return rival.Encode()
}

func (l *Liar) junk(topic peer.Topic, message []byte) []byte {
	// A call's request is two numbers at most, or a list of digests. A reply starts with a zero.
	isReply := len(message) > 16 && message[0] == 0
	switch {
	case isVote(topic):
		l.count("forged_votes", 1)
		return garble(message)
	case topic == query.TopicCosigned:
		l.count("false_signatures", 1)
		return garble(message)
	case isGossip(topic) && l.turn(50) == 0: // more often, and its peers would never listen at all
		l.count("garbled_gossip", 1)
		return garble(message)
	case isReply && topic == fetchTopic:
		l.count("false_bundles", 1)
		return garble(message)
	case isReply && (topic == catchup.TopicOffer || topic == catchup.TopicPiece || topic == catchup.TopicHistory),
		isReply && (topic == catchup.TopicExcerpt || topic == catchup.TopicExcerptDigest):
		l.count("false_history", 1)
		return garble(message)
	case isReply && topic == reportTopic:
		l.count("false_reports", 1)
		return append([]byte{0}, l.falseReport(message[1:])...)
	case isReply && (topic == catchup.TopicNews || topic == catchup.TopicSpan || topic == catchup.TopicRun || topic == catchup.TopicBlock):
		l.count("false_history", 1)
		return append([]byte{0}, l.falseHistory(topic, message[1:])...)
	}
	return message
}

// falseReport tells a peer that its engine is hopelessly behind, or serves it spoilt blocks.
func (l *Liar) falseReport(reply []byte) []byte {
	report, _ := comet.DecodeReport(reply) // the node has just encoded it
	report.YourVote = nil                  // so that a peer that has lost its disk might sign again
	switch l.turn(3) {
	case 0:
		report.Epoch = 1 << 20
	case 1:
		report.Oldest, report.Latest = 1<<40, nil
	default:
		report.Blocks = [][]byte{garble(reply[:min(len(reply), 1000)])}
	}
	return report.Encode()
}

// falseHistory rewrites news or archived blocks: they are out of date, or they
// end in a block that lacks a command, or only the gang has certified them.
func (l *Liar) falseHistory(topic peer.Topic, reply []byte) []byte {
	parts, err := catchup.Unpack(reply)
	if err != nil || len(parts) == 0 {
		return reply
	}
	last := len(parts) - 1
	if block, err := protocol.DecodeBlock(parts[last]); topic != catchup.TopicNews && err == nil {
		block.Time++
		block.Commands = block.Commands[min(1, len(block.Commands)):]
		parts[last] = block.Encode()
	}
	if certificate, err := protocol.DecodeCertificate(parts[0]); topic != catchup.TopicBlock && err == nil {
		switch l.turn(3) {
		case 0:
			parts[0] = nil
		case 1:
			certificate.Outcome.Height += 1 << 20
			parts[0] = new(l.certify(certificate.Outcome)).Encode()
		}
	}
	return catchup.Pack(parts)
}
