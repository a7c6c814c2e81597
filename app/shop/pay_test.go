package shop

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/client/clienttest"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/ledger/ledgertest"
	"ferrowmere.coop/tallyline/internal/platform/throttle"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/member"
	"ferrowmere.coop/tallyline/protocol"
)

// A street has a shop with two devices, of which one is served, and a farm. Its time is virtual, so no answer is late because the machine is busy.
type street struct {
	*testing.T
	ledger             *ledgertest.Committee
	till, laptop, farm member.Account
	handler            func(body string) *httptest.ResponseRecorder
}

func inStreet(t *testing.T, story func(*street)) {
	synctest.Test(t, func(t *testing.T) {
		s := &street{T: t, ledger: ledgertest.New(t)}
		s.till, s.laptop = s.open()
		s.farm, _ = s.open()
		story(s)
	})
}

func (s *street) client(nodes clienttest.Nodes) *client.Client {
	nodes.Committee = s.ledger
	return client.New(s.ledger.Founding, nodes, client.Options{})
}

func (s *street) open() (first, second member.Account) {
	one, two := ledgertest.NewKey(), ledgertest.NewKey()
	account, number := s.ledger.Open(10_000_00, one, two)
	start := func(id device.Identity) member.Account {
		d := fixture.Must(device.Create(new(device.Memory), device.Config{Roster: s.ledger.Founding, Now: s.ledger.Now}, id))
		fixture.Must(s.client(clienttest.Nodes{}).Sync(s.Context(), d, 50_00))
		return member.Account{Device: d}
	}
	return start(device.Identity{Key: one, Account: account, Device: number}), start(device.Identity{Key: two, Account: account, Device: number + 1})
}

func (s *street) serve(nodes clienttest.Nodes) {
	service := fixture.Must(New(Config{Device: s.till.Device, Client: s.client(nodes), Token: "secret"}))
	var running sync.WaitGroup
	running.Go(func() { service.Run(s.Context()) })
	s.Cleanup(running.Wait)
	handler := service.Handler()
	s.handler = func(body string) *httptest.ResponseRecorder {
		call, answer := httptest.NewRequest("POST", "/v1/payments", strings.NewReader(body)), httptest.NewRecorder()
		call.Header.Set("Authorization", "Bearer secret")
		handler.ServeHTTP(answer, call)
		return answer
	}
}

// pay returns the answer's status and any code.
func (s *street) pay(format string, args ...any) string {
	answer := s.handler(fmt.Sprintf(format, args...))
	var said struct{ Error string }
	assert.NoError(s, json.Unmarshal(answer.Body.Bytes(), &said))
	return strings.TrimSpace(fmt.Sprint(answer.Code, " ", said.Error))
}

func TestTheServiceAndAnotherDevicePayARequestOnce(t *testing.T) {
	inStreet(t, func(s *street) {
		s.serve(clienttest.Nodes{})
		hay, oats := fixture.Must(s.farm.Issue("hay", 9_00, "")).Request, fixture.Must(s.farm.Issue("oats", 9_00, "")).Request
		byLaptop := func(request string) error {
			_, err := s.laptop.Pay(s.Context(), s.client(clienttest.Nodes{}), device.Name{Text: request}, fixture.Must(s.laptop.Read(request)))
			return err
		}
		require.NoError(s, byLaptop(hay))
		require.Equal(s, "409 already_paid", s.pay(`{"id": "hay", "request": %q, "amount": 900}`, hay))
		for range 2 {
			require.Equal(s, "200", s.pay(`{"id": "oats", "request": %q, "amount": 900}`, oats))
			fixture.WantCode(s, byLaptop(oats), device.AlreadyPaid)
		}
	})
}

func TestTheServicePaysARequestAtOnceWithNoSignal(t *testing.T) {
	inStreet(t, func(s *street) {
		s.serve(clienttest.Nodes{Link: func(context.Context, protocol.Node, []byte, func()) error { return errors.New("no signal") }})
		began := time.Now()
		require.Equal(s, "200", s.pay(`{"id": "hay", "request": %q, "amount": 900}`, fixture.Must(s.farm.Issue("hay", 9_00, "")).Request))
		require.Zero(s, time.Since(began))
	})
}

// The twelve fetches take four times as long as the service waits for one answer.
func TestPaymentsAtOnceNeedNoRetryWhileTheCommitteeAnswers(t *testing.T) {
	inStreet(t, func(s *street) {
		s.serve(clienttest.Nodes{Link: func(ctx context.Context, _ protocol.Node, _ []byte, deliver func()) error {
			if err := throttle.Sleep(ctx, time.Second); err != nil {
				return err
			}
			deliver()
			return throttle.Sleep(ctx, time.Second)
		}})
		var atOnce sync.WaitGroup
		for i := range 12 {
			atOnce.Go(func() {
				assert.Equal(s, "200", s.pay(`{"id": "%d", "to": %q, "amount": 10000}`, i, s.farm.Device.Identity().Account))
			})
		}
		atOnce.Wait()
	})
}

func TestAServiceThatPaysAllDayStaysWithinItsBudgetOfBytes(t *testing.T) {
	const overhead, perSecond, seconds = 128, 128, 400 // as docs/protocol.md has them
	inStreet(t, func(s *street) {
		var used atomic.Int64
		s.serve(clienttest.Nodes{Overhear: func(command []byte) { used.Add(int64(len(command)) + overhead) }})
		for i := range seconds {
			if i == seconds/2 { // A burst is allowed at first.
				used.Store(0)
			}
			require.Equal(s, "200", s.pay(`{"id": "%d", "to": %q, "amount": 1}`, i, s.farm.Device.Identity().Account))
			time.Sleep(2 * time.Second)
		}
		require.Less(s, used.Load(), int64(perSecond*seconds))
		require.Greater(s, fixture.Must(s.till.Device.Status()).Confirmed, uint64(seconds-5))
	})
}

// rationed nodes answer ten reads a second between them, in the order of their coming.
type rationed struct {
	clienttest.Nodes
	turn chan struct{}
}

func (n rationed) Read(ctx context.Context, node protocol.Node, query []byte) ([]byte, error) {
	select {
	case n.turn <- struct{}{}:
		time.Sleep(100 * time.Millisecond)
		<-n.turn
		return n.Nodes.Read(ctx, node, query)
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func TestManyQuestionsAtOnceAreAllAnsweredOrAllGivenUpSoon(t *testing.T) {
	for _, signal := range []bool{true, false} {
		inStreet(t, func(s *street) {
			nodes := rationed{clienttest.Nodes{Committee: s.ledger}, make(chan struct{}, 1)}
			if !signal {
				nodes.Link = func(ctx context.Context, _ protocol.Node, _ []byte, _ func()) error {
					return throttle.Sleep(ctx, time.Hour)
				}
			}
			c, began := client.New(s.ledger.Founding, nodes, client.Options{}), time.Now()
			var atOnce sync.WaitGroup
			for i := range 64 {
				draft := fixture.Must(s.till.Read(fixture.Must(s.farm.Issue(fmt.Sprint(i), 1, "")).Request))
				draft.Patience = requestPatience
				atOnce.Go(func() { assert.Equal(s, signal, s.till.Ask(s.Context(), c, &draft)) })
			}
			if atOnce.Wait(); !signal {
				require.LessOrEqual(s, time.Since(began), 3*requestPatience)
			}
		})
	}
}
