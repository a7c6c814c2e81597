package node_test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"ferrowmere.coop/tallyline/internal/testkit/timing"
)

// patience is how long a test may take. The race detector makes that depend on the processor and its neighbours,
// so under it each step has that long.
const patience = 2 * time.Minute

// A watchdog ends a committee's context when the test stops taking steps. Work in the background does not count as one.
type watchdog struct {
	timer  *time.Timer
	latest atomic.Pointer[testStep]
}

type testStep struct {
	what string
	end  func()
}

// watch gives the committee its context, and returns the function that ends it.
func (c *committee) watch() (stop func()) {
	ctx, cancel := context.WithCancelCause(c.t.Context())
	c.ctx = ctx
	c.watchdog.latest.Store(c.newStep("starting the nodes"))
	c.watchdog.timer = time.AfterFunc(patience, func() {
		cancel(fmt.Errorf("the test's %v ran out after %s", patience, c.watchdog.latest.Load().what))
	})
	return func() {
		c.watchdog.timer.Stop()
		c.watchdog.latest.Load().end()
		cancel(nil)
		if why := context.Cause(ctx); c.t.Failed() && why != context.Canceled {
			c.t.Logf("%v; %s", why, c.describe())
		}
	}
}

// step notes what the test has done, and under the race detector renews its patience. A loop that might never end must not call it.
func (c *committee) step(what string) {
	c.watchdog.latest.Swap(c.newStep(what)).end()
	if underRaceDetector() {
		c.watchdog.timer.Reset(patience)
	}
}

func (c *committee) newStep(what string) *testStep {
	return &testStep{what, timing.Wait(c.t, "the step after "+what, patience)}
}

// describe says how far the traders have come, and how each node is.
func (c *committee) describe() string {
	lines := []string{fmt.Sprintf("the traders have made %d syncs", c.syncs.Load())}
	impatient := http.Client{Timeout: 2 * time.Second} // a node may be paused
	for i, n := range c.Nodes {
		var health []byte
		response, err := impatient.Get(n.AdminURL() + "/healthz")
		if err == nil {
			health, err = io.ReadAll(response.Body)
			response.Body.Close()
		}
		if err != nil {
			health = []byte(err.Error())
		}
		lines = append(lines, fmt.Sprintf("node %d: %s", i, strings.TrimSpace(string(health))))
	}
	return strings.Join(lines, "\n")
}

func (c *committee) await(what string, done func() bool) {
	c.t.Helper()
	c.step("it began to wait for " + what)
	for !done() {
		if c.ctx.Err() != nil {
			c.t.Fatalf("waited in vain for %s", what)
		}
		time.Sleep(10 * time.Millisecond)
	}
	c.step("it had waited for " + what)
}

func (c *committee) awaitSyncs(more int64) {
	c.t.Helper()
	target := c.syncs.Load() + more
	c.await(fmt.Sprintf("%d syncs in all", target), func() bool { return c.syncs.Load() >= target })
}

// awaitHeight waits for hundreds of blocks, whose pace the processor sets. Every fifty are one step, so a committee that crawls still fails.
func (c *committee) awaitHeight(what string, target uint64, height func() uint64) {
	c.t.Helper()
	for next := height(); next < target; {
		next = min(next+50, target)
		c.await(fmt.Sprintf("%s: height %d of %d", what, next, target), func() bool { return height() >= next })
	}
}
