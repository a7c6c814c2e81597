package liar

import (
	"time"

	"ferrowmere.coop/tallyline/lab/workload"
	"ferrowmere.coop/tallyline/protocol"
)

// This file has the lies that a node tells through its consensus engine.

func (l *Liar) reckless() bool { return l.tells(workload.LieYes) || l.tells(workload.LieSplit) }

// falseTimeLasts is how long the gang pushes the clock one way, before it tries the other.
const falseTimeLasts = 4 * time.Second

// voteTime dates votes by a time at which every grant has expired and every
// hold can be advanced, or by one so early that none ever will.
func (l *Liar) voteTime(now time.Time) time.Time {
	if !l.tells(workload.LieYes) {
		return now
	}
	l.count("false_times", 1)
	charter := l.founding.Charter
	leap := 2 * (charter.GrantLifetime + charter.ClaimWindow).Std()
	if time.Now().UnixNano()/int64(falseTimeLasts)%2 == 0 {
		leap = -leap
	}
	return now.Add(leap)
}

func (l *Liar) propose(commands [][]byte) ([][]byte, bool) {
	switch {
	case l.tells(workload.LieEmpty):
		l.count("empty_blocks", 1)
		return nil, true
	case l.tells(workload.LieRubbish):
		l.count("rubbish_blocks", 1)
		return l.rubbish(protocol.MaxBlockCommands, fullBlockEntries), true
	case l.tells(workload.LieCut):
		return l.withFalseCuts(commands), true
	case l.tells(workload.LieYes):
		l.remember(commands...)
		forged := l.forgeries()
		l.count("forged_commands", len(forged))
		// Some go first and some last, since either place might be the one that works.
		return append(append(forged[:len(forged)/2:len(forged)/2], commands...), forged[len(forged)/2:]...), true
	}
	return nil, false
}

// fullBlockEntries is how many entries each command needs for a block to reach its limits on commands and on bytes together.
const fullBlockEntries = 280

func (l *Liar) flood() [][]byte {
	if !l.tells(workload.LieFlood) && !l.tells(workload.LieHoard) {
		return nil
	}
	const batch = 256
	l.count("flooded_commands", batch)
	return l.rubbish(batch, fullBlockEntries)
}
