package api

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/client/wire"
	"ferrowmere.coop/tallyline/internal/platform/door"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

// A held Service answers a query only once it is let.
type held struct {
	echo
	let     chan struct{}
	crowded bool
}

func (h held) Crowded() bool { return h.crowded }

func (h held) Read(_ context.Context, query []byte) ([]byte, error) {
	<-h.let
	return query, nil
}

func confirmation(rush bool) []byte {
	return (&protocol.Confirmation{Result: protocol.Result{Rush: rush, Standing: new(protocol.Standing)}}).Encode()
}

func TestAVisitsConfirmationDoesNotWaitForItsAnswer(t *testing.T) {
	for _, version := range []string{"1.1", "1.0"} {
		service, query := held{let: make(chan struct{})}, bytes.Repeat([]byte("q"), 40_000)
		c, caller := piped(service, door.ForDevices())
		go c.serve()
		body := wire.Request{Method: wire.Visit, Body: wire.EncodeVisit(confirmation(false), query)}.Encode()
		fmt.Fprintf(caller, "POST %s HTTP/%s\r\nHost: x\r\nContent-Length: %d\r\n\r\n%s", wire.Path, version, len(body), body)
		reply := fixture.Must(http.ReadResponse(bufio.NewReader(caller), nil)).Body
		require.Equal(t, wire.Reply{Result: confirmation(false), Follows: true}, fixture.Must(wire.ReadReply(reply)))
		close(service.let)
		require.Equal(t, query, fixture.Must(wire.ReadReply(reply)).Result)
		require.Empty(t, fixture.Must(io.ReadAll(reply)))
		caller.Close()
	}
}

func TestANodePassesOverAVisitsQueryOnlyIfItIsCrowdedInARush(t *testing.T) {
	for i := range 4 {
		rush, service := i&1 > 0, held{let: make(chan struct{}), crowded: i&2 > 0}
		close(service.let)
		c, caller := piped(service, door.ForDevices())
		go c.serve()
		sendCall(caller, wire.Request{Method: wire.Visit, Body: wire.EncodeVisit(confirmation(rush), []byte("a query"))}.Encode())
		reply := fixture.Must(http.ReadResponse(bufio.NewReader(caller), nil)).Body
		answers := !rush || !service.crowded
		want := wire.Reply{Result: confirmation(rush), Crowded: service.crowded, Follows: answers}.Encode()
		if answers {
			want = append(want, wire.Reply{Result: []byte("a query")}.Encode()...)
		}
		require.Equal(t, want, fixture.Must(io.ReadAll(reply)))
		caller.Close()
	}
}

// An offering Service says what room it has with every answer.
type offering struct {
	echo
	room client.Room
}

func (o offering) Read(ctx context.Context, query []byte) ([]byte, error) {
	Offer(ctx, o.room)
	return query, nil
}

func TestTheRoomComesWithTheAnswerToAVisitAndToARead(t *testing.T) {
	service, query := offering{room: client.Room{PassedOver: 2, ComeBack: time.Second}}, []byte("a query")
	answer := wire.Reply{Room: &service.room, Result: query}.Encode()
	for method, body := range map[wire.Method][]byte{wire.Read: query, wire.Visit: wire.EncodeVisit(confirmation(true), query)} {
		c, caller := piped(service, door.ForDevices())
		go c.serve()
		sendCall(caller, wire.Request{Method: method, Body: body}.Encode())
		reply := fixture.Must(http.ReadResponse(bufio.NewReader(caller), nil)).Body
		require.True(t, bytes.HasSuffix(fixture.Must(io.ReadAll(reply)), answer))
		caller.Close()
	}
}

func TestATransferLastsForAsLongAsItsBytesMove(t *testing.T) {
	body := wire.Request{Method: wire.Read, Body: make([]byte, 250_000)}.Encode()
	for perKB, served := range map[time.Duration]bool{1500 * time.Millisecond: true, 10 * time.Second: false} {
		for _, slowUp := range []bool{true, false} {
			synctest.Test(t, func(t *testing.T) {
				c, caller := piped(echo{}, door.ForDevices())
				defer c.server.Close()
				defer caller.Close()
				go c.serve()
				crawl := func(to io.Writer, from io.Reader, slow bool) (moved int64) {
					for err, n := error(nil), int64(0); err == nil && moved < int64(len(body)); moved += n {
						if n, err = io.CopyN(to, from, min(1000, int64(len(body))-moved)); slow {
							time.Sleep(perKB)
						}
					}
					return moved
				}
				began := time.Now()
				fmt.Fprintf(caller, "POST %s HTTP/1.1\r\nHost: x\r\nContent-Length: %d\r\n\r\n", wire.Path, len(body))
				crawl(caller, bytes.NewReader(body), slowUp)
				require.Equal(t, served, crawl(io.Discard, caller, !slowUp) == int64(len(body)))
				require.Equal(t, served, time.Since(began) > 5*time.Minute)
			})
		}
	}
}
