package client

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

// pollOf returns a poll of seven nodes, with a letter for each reply.
func pollOf(replies string, thorough bool) poll[rune] {
	p := newPoll[rune](fixture.Committee(0, 7), false, thorough)
	for i, letter := range replies {
		r := reply[rune]{node: i, err: map[rune]error{
			'd': errors.New("down"), 'b': protocol.Busy.Err(), 'u': protocol.Unavailable.Err(), 't': context.DeadlineExceeded,
			'n': protocol.Errorf(protocol.NotAllowed, "no"), 'l': protocol.Errorf(protocol.NotAllowed, "send me your key"),
			'k': protocol.Errorf(protocol.NotAllowed, "I cannot"), 'm': protocol.Malformed.Err(), 'o': protocol.Errorf(protocol.OK, "yes"),
		}[letter]}
		if r.answer = letter; letter == 'B' {
			r.digest = "B"
		}
		p.add(r)
	}
	return p
}

func TestOnlyWhatAnHonestNodeHasSaidIsBelieved(t *testing.T) {
	for replies, want := range map[string]string{
		"AABB": "", "AABBA": "A", "AAoo": "", "uuuuuuu": "", "mmnn": "", "nnnn": "",
		"mmm": protocol.Malformed.Err().Error(), "lnnnl": "no", "nnnll": "no", "nnllk": protocol.NotAllowed.Err().Error(),
	} {
		p := pollOf(replies, false)
		got := ""
		if r, ok := p.verdict(false); ok && r.err != nil {
			got = r.err.Error()
		} else if ok {
			got = string(r.answer)
		}
		require.Equal(t, want, got, replies)
	}
}

func TestARefusalIsQuotedInItsCommonestWords(t *testing.T) {
	p := pollOf("lnnkA", false)
	require.EqualError(t, p.commonest(protocol.NotAllowed).err, "no")
}

func TestAThoroughPollWaitsForAQuorumUntilPatienceRunsOut(t *testing.T) {
	for replies, missing := range map[string]int{"": 5, "AAAB": 2, "AAmmmd": 3, "AAAAAA": 1} {
		p := pollOf(replies, true)
		require.Equal(t, missing, p.missing(), replies)
	}
	p := pollOf("AAAA", true)
	for _, impatient := range []bool{false, true} {
		_, ok := p.verdict(impatient)
		require.Equal(t, impatient, ok)
	}
}

func TestATimeOutBlamesOnlyWhatMoreThanFNodesShow(t *testing.T) {
	for replies, want := range map[string]string{
		"ddddddd": "no node", "dddA": "3 of the", "bbb": "too busy", "ddbbAut": "did not answer",
	} {
		p := pollOf(replies, false)
		require.ErrorContains(t, p.undecided(context.DeadlineExceeded, NotAnswering), want)
	}
}
