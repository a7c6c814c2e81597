package shop

import (
	"bytes"
	"context"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"ferrowmere.coop/tallyline/device/sales"
	"ferrowmere.coop/tallyline/member"
	"ferrowmere.coop/tallyline/protocol"
)

const (
	secretPrefix = "whsec_"
	leastSecret  = 24 // bytes, as the standard asks

	// A backlog is posted in a few lanes, so as not to swamp the shop. A slow post goes on outside its lane, and so holds up no other bill's.
	postsAtOnce, longestInLane = 8, 50 * time.Millisecond
	postTimeout                = 15 * time.Second
	// mostInHand is how many events may be waiting for another try before later ones must wait for them.
	mostInHand               = 1000
	firstRetry, longestRetry = 500 * time.Millisecond, time.Minute
)

// A Webhook is where a shop takes its events. They are signed as Standard Webhooks are.
type Webhook struct {
	url    string
	key    []byte
	client *http.Client
	lanes  chan struct{}
	warn   rate.Sometimes
}

// NewSecret draws a secret for a Webhook.
func NewSecret() string {
	key := make([]byte, 32)
	rand.Read(key)
	return secretPrefix + base64.StdEncoding.EncodeToString(key)
}

// NewWebhook checks an address and a secret.
func NewWebhook(address, secret string) (*Webhook, error) {
	if u, err := url.Parse(address); err != nil || u.Scheme != "http" && u.Scheme != "https" || u.Host == "" {
		return nil, protocol.Errorf(protocol.Malformed, "a webhook's address must look like https://shop.example/hooks/tallyline")
	}
	key, err := base64.StdEncoding.DecodeString(strings.TrimPrefix(secret, secretPrefix))
	if err != nil || len(key) < leastSecret {
		return nil, protocol.Errorf(protocol.Malformed, "a webhook's secret is %s and at least %d bytes in base64; name a new file, and one is made", secretPrefix, leastSecret)
	}
	client := &http.Client{
		Transport: &http.Transport{MaxIdleConnsPerHost: postsAtOnce, IdleConnTimeout: time.Minute}, Timeout: postTimeout,
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }, // events go only where the shop said
	}
	return &Webhook{address, key, client, make(chan struct{}, postsAtOnce), rate.Sometimes{Interval: time.Minute}}, nil
}

// deliver posts each event in the outbox until it is taken. One that the shop refuses holds up only the later events of its own bill or payment.
func (s *Service) deliver(ctx context.Context) {
	var posting sync.WaitGroup
	defer posting.Wait()
	var last sales.Place
	queues, taken, inHand := map[string][]member.Event{}, make(chan member.Event, mostInHand), 0
	start := func(e member.Event) {
		posting.Go(func() {
			if s.Webhook.insist(ctx, e) && s.noteDelivered(ctx, e) {
				taken <- e
			}
		})
	}
	var news <-chan struct{}
	look := time.NewTicker(lookEvery)
	for more := true; ; {
		if room := mostInHand - inHand; more && room > 0 && len(taken) == 0 {
			news = s.news.listen()
			list, _ := inTurn(s.turns, func(a member.Account) ([]member.Event, error) { return a.Outbox(last, room) }) // the next look tries again
			for _, e := range list {
				if queues[e.Subject], last = append(queues[e.Subject], e), e.Place; len(queues[e.Subject]) == 1 {
					start(e)
				}
			}
			more, inHand = len(list) == room, inHand+len(list)
		}
		select {
		case e := <-taken:
			if queues[e.Subject], inHand = queues[e.Subject][1:], inHand-1; len(queues[e.Subject]) > 0 {
				start(queues[e.Subject][0])
			} else {
				delete(queues, e.Subject)
			}
		case <-news:
			more, news = true, nil
		case <-look.C:
			more = true
		case <-ctx.Done():
			return
		}
	}
}

// noteDelivered tries until it succeeds or ctx ends. A bill's next event waits for it, or a restart could send them out of order.
func (s *Service) noteDelivered(ctx context.Context, e member.Event) (noted bool) {
	for pause := firstRetry; ; pause = min(2*pause, longestRetry) {
		var err error
		outcome := make(chan error, 1)
		s.turns.later(func(a member.Account) { err = a.Delivered(e) }, func() { outcome <- err })
		select {
		case <-ctx.Done():
			return false
		case failure := <-outcome:
			if failure == nil {
				return true
			}
		}
		select {
		case <-ctx.Done():
		case <-time.After(pause):
		}
	}
}

// insist returns false only if ctx ends first.
func (h *Webhook) insist(ctx context.Context, e member.Event) (taken bool) {
	for pause := firstRetry; ; pause = min(2*pause, longestRetry) {
		err := h.post(ctx, e)
		if err == nil || ctx.Err() != nil {
			return err == nil
		}
		h.warn.Do(func() {
			slog.Warn("the shop did not take a webhook, which will be sent again", "event", e.ID, "error", err)
		})
		select {
		case <-ctx.Done():
		case <-time.After(pause):
		}
	}
}

func (h *Webhook) post(ctx context.Context, e member.Event) error {
	h.lanes <- struct{}{}
	leaveLane := sync.OnceFunc(func() { <-h.lanes })
	defer leaveLane()
	defer time.AfterFunc(longestInLane, leaveLane).Stop()
	body, now, mac := encode(e), strconv.FormatInt(time.Now().Unix(), 10), hmac.New(sha256.New, h.key)
	fmt.Fprintf(mac, "%s.%s.%s", e.ID, now, body)
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, h.url, bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header = http.Header{
		"Content-Type": {"application/json"}, "Webhook-Id": {e.ID}, "Webhook-Timestamp": {now},
		"Webhook-Signature": {"v1," + base64.StdEncoding.EncodeToString(mac.Sum(nil))},
	}
	response, err := h.client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	_, _ = io.CopyN(io.Discard, response.Body, maxBody) // so that the connection can be used again
	if response.StatusCode/100 != 2 {
		return fmt.Errorf("it answered with status %d", response.StatusCode)
	}
	return nil
}
