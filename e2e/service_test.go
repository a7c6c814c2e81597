package e2e

import (
	"bufio"
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/santhosh-tekuri/jsonschema/v6"
	webhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
)

// A service is a running `tallyline serve`. Each of its answers is held to the OpenAPI file that it serves.
type service struct {
	*world
	process    *exec.Cmd
	url, token string
	calls      *http.Client
	mu         sync.Mutex
	api        *jsonschema.Compiler
}

// startReady starts a program that lasts as long as the test, and returns the last word of its first line.
func (w *world) startReady(process *exec.Cmd) string {
	w.Helper()
	out := fixture.Must(process.StdoutPipe())
	process.Stderr = w.Output()
	w.check(process.Start())
	w.Cleanup(func() { _, _ = process.Process.Kill(), process.Wait() })
	line, _ := bufio.NewReader(out).ReadString('\n')
	if !strings.HasPrefix(line, "ready") {
		w.Fatalf("%s said %q", process, line)
	}
	return strings.TrimSpace(line[strings.LastIndex(line, " "):])
}

func (w *world) service(flags string) *service {
	w.Helper()
	s := &service{world: w, process: w.command("serve --device till --listen :0 --token-file token " + flags), calls: http.DefaultClient, api: jsonschema.NewCompiler()}
	s.url = w.startReady(s.process)
	s.token = strings.TrimSpace(w.read("token"))
	_, file := s.raw("GET /v1/openapi.json", "")
	w.check(s.api.AddResource("openapi.json", fixture.Must(jsonschema.UnmarshalJSON(bytes.NewReader(file)))))
	return s
}

func (s *service) kill() { _, _ = s.process.Process.Kill(), s.process.Wait() }

// raw returns a status of 0 if there was no answer.
func (s *service) raw(call, body string) (status int, answer []byte) {
	method, path, _ := strings.Cut(call, " ")
	request := fixture.Must(http.NewRequestWithContext(s.Context(), method, s.url+path, strings.NewReader(body)))
	request.Header.Set("Authorization", "Bearer "+s.token)
	response, err := s.calls.Do(request)
	if err != nil {
		return 0, nil
	}
	defer response.Body.Close()
	if answer, err = io.ReadAll(response.Body); err != nil {
		return 0, nil
	}
	return response.StatusCode, answer
}

// served has the keys of the service's answers, apart from its own types.
type served struct {
	status                                  int
	Error, ID, State, Request, Link, Cursor string
	Outcome, Payment, Receipt, From, Synced string
	SyncError                               string `json:"sync_error"`
	NoteCutTo                               string `json:"note_cut_to"`
	Asked, Paid, Due, Amount, Seq, Saved    int
	Repeated                                any
	Bill                                    *served
	Bills, Payments                         []served
	Events                                  []event
}

type event struct {
	ID, Type string
	Data     served
}

var billInPath = regexp.MustCompile(`bills/[^/]+`)

func (s *service) try(call, format string, args ...any) (r served) {
	s.Helper()
	var body []byte
	if r.status, body = s.raw(call, fmt.Sprintf(format, args...)); r.status == 0 {
		return r
	}
	place := "components/responses/Error"
	if method, path, _ := strings.Cut(strings.Split(call, "?")[0], " "); r.status == 200 {
		path = strings.ReplaceAll(billInPath.ReplaceAllString(path, "bills/{id}"), "/", "~1")
		place = fmt.Sprintf("paths/%s/%s/responses/200", url.PathEscape(path), strings.ToLower(method))
	}
	s.conforms(place, body)
	_ = json.Unmarshal(body, &r) // the key `request` of a verdict is no text
	return r
}

// insist makes a call again after status 503, as the manual says to, since a slow committee can cause that. It lets no quicker 503 pass.
func (s *service) insist(call, format string, args ...any) (r served) {
	s.Helper()
	s.eventually("an answer to "+call, func() bool {
		began := time.Now()
		if r = s.try(call, format, args...); r.status == http.StatusServiceUnavailable && time.Since(began) < client.FetchTimeout {
			s.Errorf("%s gave up on the committee after only %v", call, time.Since(began))
		}
		return r.status != http.StatusServiceUnavailable
	})
	return r
}

func (s *service) conforms(place string, body []byte) {
	s.Helper()
	s.mu.Lock()
	defer s.mu.Unlock()
	schema := s.api.MustCompile("openapi.json#/" + place + "/content/application~1json/schema")
	if err := schema.Validate(fixture.Must(jsonschema.UnmarshalJSON(bytes.NewReader(body)))); err != nil {
		s.Errorf("%s: %v", body, err)
	}
}

func (s *service) ask(call, format string, args ...any) served {
	s.Helper()
	r := s.try(call, format, args...)
	if r.status != 200 {
		s.Fatalf("%s: status %d, %s", call, r.status, r.Error)
	}
	return r
}

// hears follows the events from a cursor until it has so many, and says what they were.
func (s *service) hears(cursor *string, count int) (said []string) {
	s.Helper()
	s.eventually(fmt.Sprint(count, " events"), func() bool {
		page := s.ask("GET /v1/events?wait=5&limit=2&after="+*cursor, "")
		for _, e := range page.Events {
			said = append(said, e.Type+" "+e.Data.ID)
		}
		*cursor = page.Cursor
		return len(said) >= count
	})
	return said
}

// A hook is a shop's end of its webhooks, on loopback. It checks them with the standard's own library.
type hook struct {
	flags   string
	refuses atomic.Value // the bill whose events it does not take, or "all"
	refused atomic.Int64
	mu      sync.Mutex
	taken   []event
}

func (w *world) hook() *hook {
	h := new(hook)
	server := httptest.NewServer(http.HandlerFunc(func(reply http.ResponseWriter, r *http.Request) {
		var e event
		body, err := io.ReadAll(r.Body)
		if err != nil {
			return // the service was killed
		}
		secret := strings.TrimSpace(string(fixture.Must(os.ReadFile(w.path("secret")))))
		if err := fixture.Must(webhooks.NewWebhook(secret)).Verify(body, r.Header); err != nil || json.Unmarshal(body, &e) != nil || e.ID != r.Header.Get("webhook-id") || r.URL.Path != "/hooks" {
			w.Errorf("a bad webhook at %s (%v): %s", r.URL, err, body)
		}
		if refuses := h.refuses.Load(); refuses == "all" || refuses == e.Data.ID {
			h.refused.Add(1)
			http.Redirect(reply, r, "/elsewhere", http.StatusTemporaryRedirect)
			return
		}
		h.mu.Lock()
		defer h.mu.Unlock()
		h.taken = append(h.taken, e)
	}))
	w.Cleanup(server.Close)
	h.flags = "--webhook-secret-file secret --webhook " + server.URL + "/hooks"
	return h
}

// of lists the types of a bill's events, as they came, but for any that came twice running.
func (h *hook) of(bill string) string {
	h.mu.Lock()
	defer h.mu.Unlock()
	var types []string
	its := slices.DeleteFunc(slices.Clone(h.taken), func(e event) bool { return e.Data.ID != bill })
	for _, e := range slices.CompactFunc(its, func(a, b event) bool { return a.ID == b.ID }) {
		types = append(types, e.Type)
	}
	return strings.Join(types, " ")
}
