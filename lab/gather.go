package lab

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"time"

	"ferrowmere.coop/tallyline/internal/platform/disk"
	"ferrowmere.coop/tallyline/internal/platform/throttle"
	"ferrowmere.coop/tallyline/lab/fleet"
)

const (
	// gatherLead is the time from the word to start until time 0, for it to reach every machine.
	gatherLead = 5 * time.Second
	// recordsWithin is how long shards have to send their records, once the committee's time is up.
	recordsWithin = 30 * time.Second
	// shardPatience is how long a shard goes on trying to reach the gathering.
	shardPatience = 5 * time.Minute
)

// A Gathering gives the shards of a run on many machines their enrolment and their time 0, and takes in their records.
// It asks for no key, so it belongs on a private network.
//
// It calls the roll twice. The first time is before payees draw their receipts, and a shard that is absent
// then is left out: its devices may have no grants, and nobody would have taken their receipts.
type Gathering struct {
	Enrolment *fleet.Enrolment
	Shards    int
	// Stragglers is how long it waits for one more shard, once most have come.
	Stragglers time.Duration
	Folder     string
	Log        *slog.Logger

	saving                sync.Mutex
	paid, ready, recorded roll
	// Each of these may be read once the channel beside it is closed.
	leftOut  []int
	mustered chan struct{}
	zero     time.Time
	started  chan struct{}
}

// A roll is the shards that have got somewhere.
type roll struct {
	mu      sync.Mutex
	present map[int]bool
	grown   chan struct{}
}

func newRoll() roll { return roll{present: map[int]bool{}, grown: make(chan struct{}, 1)} }

func (r *roll) add(shard int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.present[shard] && len(r.grown) == 0 {
		r.grown <- struct{}{}
	}
	r.present[shard] = true
}

// await returns those of the shards that are absent when none is, or when ctx ends or the time
// comes that deadline gives. That is asked again whenever one more is present.
func (r *roll) await(ctx context.Context, shards []int, deadline func(absent int) <-chan time.Time) []int {
	for over := false; ; {
		absent := []int{}
		r.mu.Lock()
		for _, shard := range shards {
			if !r.present[shard] {
				absent = append(absent, shard)
			}
		}
		r.mu.Unlock()
		if over || len(absent) == 0 {
			return absent
		}
		select {
		case <-r.grown:
		case <-deadline(len(absent)):
			over = true
		case <-ctx.Done():
			over = true
		}
	}
}

// Gathered says how a gathering ended.
type Gathered struct {
	Folder  string `json:"folder"`
	LeftOut []int  `json:"shards_left_out"`
	Missing []int  `json:"missing_shards"`
}

// Text writes the result for a person.
func (g Gathered) Text(w io.Writer) {
	fmt.Fprintf(w, "The records are in %s. Shards that were left out: %v. Others that sent no record: %v.\n", g.Folder, g.LeftOut, g.Missing)
}

// Serve returns when every shard has sent its record, or is too late to.
func (g *Gathering) Serve(ctx context.Context, listener net.Listener) (*Gathered, error) {
	plan, _, err := g.Enrolment.Open()
	if err = errors.Join(err, os.MkdirAll(g.Folder, 0o755)); err != nil {
		return nil, err
	}
	g.paid, g.ready, g.recorded = newRoll(), newRoll(), newRoll()
	g.mustered, g.started = make(chan struct{}), make(chan struct{})
	server := &http.Server{Handler: g.routes()}
	go server.Serve(listener)
	defer func() { // the last shard is still to be told that its record came
		soon, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		_ = server.Shutdown(soon)
	}()

	shards := make([]int, g.Shards)
	for i := range shards {
		shards[i] = i
	}
	g.leftOut = g.call(ctx, "paid", &g.paid, shards)
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	close(g.mustered)
	shards = slices.DeleteFunc(shards, func(shard int) bool { return slices.Contains(g.leftOut, shard) })
	late := g.call(ctx, "ready", &g.ready, shards)
	g.zero = time.Now().Add(gatherLead)
	close(g.started)
	g.Log.Info("time 0", "unix", g.zero.Unix(), "left_out", g.leftOut, "late", late)

	deadline := time.After(time.Until(g.zero.Add(plan.End() + fleet.Patience + recordsWithin)))
	missing := g.recorded.await(ctx, shards, func(int) <-chan time.Time { return deadline })
	return &Gathered{g.Folder, g.leftOut, missing}, ctx.Err()
}

// call waits for most of the shards, and then for as long as more keep coming. It returns the rest.
func (g *Gathering) call(ctx context.Context, name string, r *roll, shards []int) []int {
	var logged time.Time
	return r.await(ctx, shards, func(absent int) <-chan time.Time {
		if time.Since(logged) > 10*time.Second {
			logged = time.Now()
			g.Log.Info("waiting for shards", name, len(shards)-absent, "of", len(shards))
		}
		if 2*absent >= len(shards) {
			return nil
		}
		return time.After(g.Stragglers)
	})
}

func (g *Gathering) routes() http.Handler {
	mux := http.NewServeMux()
	route := func(method, name string, handle func(shard int, r *http.Request) (answer any, err error)) {
		mux.HandleFunc(method+" /{shard}/of/{shards}/"+name, func(w http.ResponseWriter, r *http.Request) {
			shard, err := strconv.Atoi(r.PathValue("shard"))
			if err != nil || shard < 0 || shard >= g.Shards || r.PathValue("shards") != strconv.Itoa(g.Shards) {
				http.Error(w, fmt.Sprintf("this run has %d shards, numbered from 0", g.Shards), http.StatusBadRequest)
			} else if answer, err := handle(shard, r); err != nil {
				http.Error(w, err.Error(), http.StatusInternalServerError)
			} else {
				_ = json.NewEncoder(w).Encode(answer) // a shard that does not hear asks again
			}
		})
	}
	route(http.MethodGet, "enrolment", func(int, *http.Request) (any, error) { return g.Enrolment, nil })
	route(http.MethodPost, "paid", func(shard int, r *http.Request) (any, error) {
		g.paid.add(shard)
		return &g.leftOut, until(r.Context(), g.mustered)
	})
	route(http.MethodPost, "ready", func(shard int, r *http.Request) (any, error) {
		g.ready.add(shard)
		return &g.zero, until(r.Context(), g.started)
	})
	route(http.MethodPut, "record", func(shard int, r *http.Request) (any, error) {
		record, err := io.ReadAll(r.Body) // first, so that a slow shard holds up no other
		if err != nil {
			return nil, err
		}
		g.saving.Lock()
		defer g.saving.Unlock()
		err = disk.Replace(disk.OS, filepath.Join(g.Folder, fmt.Sprint(shard, ".record")), func(w io.Writer) error {
			_, err := w.Write(record)
			return err
		})
		if err == nil {
			g.recorded.add(shard)
		}
		return nil, err
	})
	return mux
}

func until(ctx context.Context, closed <-chan struct{}) error {
	select {
	case <-closed:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// A Gatherer is one shard's way to a Gathering.
type Gatherer struct {
	URL           string
	Shard, Shards int
}

// Enrolment fetches the enrolment. The gathering need not have begun yet.
func (g Gatherer) Enrolment(ctx context.Context) (e *fleet.Enrolment, err error) {
	err = g.call(ctx, http.MethodGet, "enrolment", nil, &e)
	return e, err
}

// Paid says that the shard's devices have paid, and waits to be told which shards are left out.
func (g Gatherer) Paid(ctx context.Context) (leftOut []int, err error) {
	if err = g.call(ctx, http.MethodPost, "paid", nil, &leftOut); slices.Contains(leftOut, g.Shard) {
		return nil, errors.New("this shard was too late, and the others have gone on without it")
	}
	return leftOut, err
}

// Ready says that the shard has finished its set-up, and waits to be told time 0.
func (g Gatherer) Ready(ctx context.Context) (zero time.Time, err error) {
	err = g.call(ctx, http.MethodPost, "ready", nil, &zero)
	return zero, err
}

// Send hands over the shard's record, from its file.
func (g Gatherer) Send(ctx context.Context, path string) error {
	record, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	return g.call(ctx, http.MethodPut, "record", record, new(any))
}

// call tries again until it is answered or refused, or has failed for too long.
func (g Gatherer) call(ctx context.Context, method, name string, body []byte, answer any) error {
	url := fmt.Sprintf("%s/%d/of/%d/%s", g.URL, g.Shard, g.Shards, name)
	for failing := time.Duration(0); ; failing += time.Second {
		refused, err := callOnce(ctx, method, url, body, answer)
		if err == nil || refused || failing >= shardPatience || throttle.Sleep(ctx, time.Second) != nil {
			return err
		}
	}
}

func callOnce(ctx context.Context, method, url string, body []byte, answer any) (refused bool, err error) {
	request, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(body))
	if err != nil {
		return true, err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return false, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		why, _ := io.ReadAll(io.LimitReader(response.Body, 200))
		return response.StatusCode < http.StatusInternalServerError, fmt.Errorf("%s: %s", url, bytes.TrimSpace(why))
	}
	return false, json.NewDecoder(response.Body).Decode(answer)
}
