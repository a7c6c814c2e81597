package confirm

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/peer"
	"ferrowmere.coop/tallyline/protocol"
)

// A certificate from the news may be the only one that can end the wait for certificates. Liars can keep the inbox full.
func TestAnOfferedCertificateIsNotCrowdedOutByPeersMessages(t *testing.T) {
	c := newCommittee(t)
	mesh, err := peer.Listen(peer.Config{Key: c.keys[0], Listen: "127.0.0.1:0"})
	require.NoError(t, err)
	defer mesh.Close()
	v := NewVoter(Config{Roster: c.roster, Key: c.keys[0], Mesh: mesh, Lies: func(peer.ID) {}})
	outcome := protocol.Outcome{Height: 1}
	_, _, err = v.tally.cast(outcome)
	require.NoError(t, err)

	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	post, liar := v.postbox(ctx, false), peer.ID(protocol.PublicKeyOf(c.keys[6]))
	for range cap(v.inbox) {
		post(liar, c.signed(outcome, 5, 6).Encode())
	}
	v.Offer(c.signed(outcome, 0, 1, 2, 3, 6))
	err = v.Run(ctx, nil, func(*protocol.Certificate) error { cancel(); return nil })
	require.ErrorIs(t, err, context.Canceled, "the certificate was dropped")
}

func TestALiarHasOnlyAFewForgedCertificatesCheckedAtAHeight(t *testing.T) {
	c, checks := newCommittee(t), 0
	tally, outcome := newTally(c.roster, c.keys[0], 0, func(int) { checks++ }), protocol.Outcome{Height: 1}
	_, _, err := tally.cast(outcome)
	require.NoError(t, err)
	for range 300 {
		_, err := tally.receive(6, c.signed(outcome, 5, 6))
		require.NoError(t, err)
	}
	require.Equal(t, maxForgeries, checks)
	certificate, err := tally.receive(1, c.signed(outcome, 0, 1, 2, 3, 6))
	require.NoError(t, err)
	require.NotNil(t, certificate)
}
