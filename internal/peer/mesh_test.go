package peer

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"io"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"ferrowmere.coop/tallyline/internal/platform/pin"
)

func listen(t *testing.T, config Config) *Mesh {
	t.Helper()
	if config.Key == nil {
		_, config.Key, _ = ed25519.GenerateKey(nil)
		config.Listen = "127.0.0.1:0"
	}
	mesh, err := Listen(config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(mesh.Close)
	mesh.Serve("echo", func(_ context.Context, _ ID, request []byte) ([]byte, error) {
		if len(request) == 0 {
			return nil, errors.New("nothing to echo")
		}
		return request, nil
	})
	return mesh
}

func introduce(meshes ...*Mesh) {
	addresses := map[ID]string{}
	for _, mesh := range meshes {
		addresses[mesh.Self()] = mesh.Address()
	}
	for _, mesh := range meshes {
		mesh.SetPeers(addresses)
	}
}

func pair(t *testing.T) (a, b *Mesh) {
	a, b = listen(t, Config{}), listen(t, Config{})
	introduce(a, b)
	return a, b
}

func echo(t *testing.T, from, to *Mesh, request []byte) error {
	t.Helper()
	reply, err := from.Call(t.Context(), to.Self(), "echo", request)
	if err == nil && !bytes.Equal(reply, request) {
		t.Fatalf("sent %d bytes, and got %d others back", len(request), len(reply))
	}
	return err
}

func TestMessagesArriveInOrderAndNameTheirSender(t *testing.T) {
	a, b := pair(t)
	got := make(chan byte, 200)
	b.Handle("count", func(from ID, message []byte) {
		if from == a.Self() {
			got <- message[0]
		}
	})
	for i := range byte(200) {
		a.Broadcast("count", []byte{i})
	}
	for want := range byte(200) {
		if i := <-got; i != want {
			t.Fatalf("message %d came in place of %d", i, want)
		}
	}
}

func TestACallGetsItsReplyOrAnError(t *testing.T) {
	a, b := pair(t)
	if err := echo(t, a, b, make([]byte, MaxRequest)); err != nil {
		t.Error(err)
	}
	if err := echo(t, a, b, nil); err == nil || !strings.Contains(err.Error(), "nothing to echo") {
		t.Errorf("got %v, want the server's error", err)
	}
	if err := echo(t, a, b, make([]byte, MaxRequest+1)); err == nil {
		t.Error("an oversized request was answered")
	}
	if _, err := a.Call(t.Context(), b.Self(), "unheard of", []byte{1}); err == nil {
		t.Error("a topic that nobody serves was answered")
	}
}

func TestStrangersAndFormerPeersAreRefused(t *testing.T) {
	a, b := pair(t)
	stranger := listen(t, Config{})
	stranger.SetPeers(map[ID]string{b.Self(): b.Address()})
	if echo(t, stranger, b, []byte{1}) == nil {
		t.Error("a stranger was answered")
	}
	if err := echo(t, a, b, []byte{1}); err != nil {
		t.Fatal(err)
	}
	b.SetPeers(nil)
	if echo(t, a, b, []byte{1}) == nil {
		t.Error("a former peer was answered")
	}
}

func TestIdleStrangersCannotKeepAPeerOut(t *testing.T) {
	a, b := pair(t)
	for range maxHandshakes + 10 {
		conn, err := net.Dial("tcp", b.Address())
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
	}
	if err := echo(t, a, b, []byte{1}); err != nil {
		t.Error(err)
	}
}

func TestAnImpostorAtAPeersAddressIsNotSpokenTo(t *testing.T) {
	a, b := pair(t)
	impostor := listen(t, Config{})
	introduce(a, impostor)
	a.SetPeers(map[ID]string{b.Self(): impostor.Address()})
	if err := echo(t, a, b, []byte{1}); !errors.Is(err, pin.ErrWrongKey) {
		t.Errorf("got %v, want %v", err, pin.ErrWrongKey)
	}
}

func TestMessagesReachAPeerThatRestarted(t *testing.T) {
	a, b := pair(t)
	for range 2 {
		got := make(chan struct{}, 1000)
		b.Handle("knock", func(ID, []byte) { got <- struct{}{} })
		for len(got) == 0 {
			a.Send(b.Self(), "knock", []byte{1})
			time.Sleep(20 * time.Millisecond)
		}
		b.Close()
		b = listen(t, Config{Key: b.config.Key, Listen: b.Address()})
		introduce(a, b)
	}
}

func TestAStuckTopicIsBoundedAndHoldsUpNoOther(t *testing.T) {
	a, b := pair(t)
	b.Accept("stuck", func(link *Link) { <-link.ctx.Done() })
	link, message, accepted := a.Dial(b.Self(), "stuck"), make([]byte, 1<<20), 0
	for range 200 {
		if link.Send(message) {
			accepted += len(message)
		}
	}
	if accepted > 2*maxQueuedBytes {
		t.Errorf("%d bytes were queued for a peer that reads nothing", accepted)
	}
	if err := echo(t, a, b, []byte{1}); err != nil {
		t.Error(err)
	}
}

func TestALinkOutlivesAQuietSpellButNotACutCable(t *testing.T) {
	a, b := pair(t)
	b.Handle("quiet", func(ID, []byte) {})
	quiet := a.Dial(b.Self(), "quiet")

	cable, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer cable.Close()
	go func() { // It carries the handshake, and is cut before anyone has pinged.
		near, _ := cable.Accept()
		far, _ := net.Dial("tcp", b.Address())
		far.SetReadDeadline(time.Now().Add(checkEvery / 2))
		go io.Copy(near, far)
		io.Copy(far, near)
	}()
	a.SetPeers(map[ID]string{b.Self(): cable.Addr().String()})
	if _, err := a.Dial(b.Self(), "quiet").Receive(t.Context()); err == nil {
		t.Error("a message came over a cut cable")
	}
	time.Sleep(checkEvery)
	if err := quiet.Err(); err != nil {
		t.Errorf("the quiet link ended: %v", err)
	}
}

func TestInterceptRewritesAndHoldsMessages(t *testing.T) {
	const hold = 100 * time.Millisecond
	a := listen(t, Config{Intercept: func(_ ID, _ Topic, message []byte) ([]byte, time.Duration) {
		return bytes.ToUpper(message), hold
	}})
	b := listen(t, Config{})
	introduce(a, b)
	start := time.Now()
	reply, err := a.Call(t.Context(), b.Self(), "echo", []byte("psst"))
	if took := time.Since(start); err != nil || string(reply) != "PSST" || took < hold {
		t.Errorf("got %q, %v after %v", reply, err, took)
	}
}

func TestAPeerThatKeepsReconnectingCannotPileUpWork(t *testing.T) {
	a, b := pair(t)
	var held atomic.Int32
	b.Accept("slow", func(link *Link) {
		held.Add(1)
		link.Send([]byte{})
		<-b.ctx.Done()
	})
	for range 5 * maxLinksPerPeer {
		link := a.Dial(b.Self(), "slow")
		link.Receive(t.Context())
		link.Close()
	}
	if held.Load() > 2*maxLinksPerPeer {
		t.Errorf("%d handlers are at work for one peer", held.Load())
	}
}

func FuzzWhatArrivesOnALinkIsBounded(f *testing.F) {
	whole := append([]byte{wireVersion}, "\x04echo\x00\x00\x00\x00\x00\x01\x00\x00\x00\x02\x02\x00\x00\x00\x02hi"...)
	f.Add(whole)
	f.Fuzz(func(t *testing.T, stream []byte) {
		r := bytes.NewReader(stream)
		link := &Link{inbound: true, ctx: t.Context(), incoming: make(chan []byte, len(stream)), echoes: make(chan uint32, maxNonces)}
		link.liveness.peer = new(peerLiveness)
		if _, err := readGreeting(r); err == nil && link.read(r) == nil {
			t.Error("the stream ended with no error")
		}
		if bytes.Equal(stream, whole) && len(link.incoming) != 1 {
			t.Error("the seed's message did not arrive")
		}
		for range len(link.incoming) {
			if message := <-link.incoming; len(message) > MaxRequest {
				t.Errorf("a message of %d bytes was taken", len(message))
			}
		}
	})
}

func TestACallOnALinkThatHasEndedSaysWhy(t *testing.T) {
	a, b := pair(t)
	link := a.Dial(b.Self(), "echo")
	link.end(pin.ErrWrongKey)
	if _, err := call(t.Context(), link, []byte{1}); !errors.Is(err, pin.ErrWrongKey) {
		t.Errorf("got %v, want %v", err, pin.ErrWrongKey)
	}
}

func TestAPeerIsFoundAtWhicheverOfItsAddressAndItsSeedIsRight(t *testing.T) {
	a, b := pair(t)
	right, wrong := map[ID]string{b.Self(): b.Address()}, map[ID]string{b.Self(): "127.0.0.1:1"}
	for _, lists := range [][2]map[ID]string{{right, wrong}, {wrong, right}} {
		a.SetPeers(nil)
		a.SetPeersAndSeeds(lists[0], lists[1])
		if echo(t, a, b, []byte("hello")) != nil && echo(t, a, b, []byte("again")) != nil {
			t.Errorf("it was not found with %v", lists)
		}
	}
}

func TestAPeerThatCallsAndCannotBeCalledIsNotInReach(t *testing.T) {
	a, b := pair(t)
	a.SetPeers(map[ID]string{b.Self(): "127.0.0.1:1"})
	if echo(t, b, a, []byte("in")) != nil || echo(t, a, b, []byte("out")) == nil || a.Reaches(b.Self()) {
		t.Error("a link in one direction counts as reach")
	}
	introduce(a, b)
	if echo(t, a, b, []byte("out")) != nil || !a.Reaches(b.Self()) {
		t.Error("it is still out of reach")
	}
}

func TestALinkIsOpenedAheadOfNeedAndAgainWhenItHasEnded(t *testing.T) {
	a, b := pair(t)
	if err := echo(t, a, b, []byte{1}); err != nil {
		t.Fatal(err)
	}
	for range 2 {
		b.Handle("later", func(ID, []byte) { t.Error("a message was sent") }) // which ends the link of the first round
		if b.IsCalledBy(a.Self(), "later") {
			t.Fatal("another link was counted")
		}
		for began := time.Now(); !b.IsCalledBy(a.Self(), "later"); time.Sleep(10 * time.Millisecond) {
			if a.Open(b.Self(), "later"); time.Since(began) > time.Minute {
				t.Fatal("the link was not opened")
			}
		}
	}
}

func TestAGuestsLinkLastsAsLongAsItsLongestInvitation(t *testing.T) {
	host, guest := listen(t, Config{}), listen(t, Config{})
	guest.SetPeers(map[ID]string{host.Self(): host.Address()})
	links := make(chan *Link, 16)
	host.Accept("stay", func(link *Link) { links <- link; <-link.ctx.Done() })
	var link *Link
	for link == nil { // On a busy machine the first invitation may end before it is used.
		host.Invite(guest.Self(), 3*time.Second)
		defer guest.Dial(host.Self(), "stay").Close()
		select {
		case link = <-links:
		case <-time.After(time.Second):
		}
	}
	host.Invite(guest.Self(), time.Hour)
	host.Invite(guest.Self(), 0) // as when a liar shows an earlier submission
	time.Sleep(3 * time.Second)
	if link.Err() != nil || !host.Invited(guest.Self()) {
		t.Errorf("the stay has ended: %v", link.Err())
	}
}

func TestAReplyThatHasNoRoomIsNotMadeAgainAndAgain(t *testing.T) {
	a, b := pair(t)
	var made atomic.Int32
	b.Serve("large", func(context.Context, ID, []byte) ([]byte, error) {
		made.Add(1)
		return make([]byte, MaxRequest+1), nil
	})
	unread := &b.Dial(a.Self(), "echo").liveness.peer.unread
	unread.Add(maxUnread)
	for range 10 {
		if _, err := a.Call(t.Context(), b.Self(), "large", nil); err == nil || made.Load() != 1 {
			t.Fatalf("got %v, with %d replies made", err, made.Load())
		}
	}
	unread.Add(-maxUnread)
	if _, err := a.Call(t.Context(), b.Self(), "large", nil); err != nil {
		t.Fatal(err)
	}
}
