package shop

import (
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/device/ordered"
	"ferrowmere.coop/tallyline/device/sales"
	"ferrowmere.coop/tallyline/member"
	"ferrowmere.coop/tallyline/protocol"
)

// The refusals that only the service gives.
const (
	Unauthorized protocol.Code = "unauthorized"
	NotFound     protocol.Code = "not_found"
	WrongMethod  protocol.Code = "wrong_method"
)

// maxBody bounds a request, and maxReceiptBody one with a receipt, which has all that its payer has paid since it last synced.
const maxBody, maxReceiptBody = 64 << 10, 16 << 20

// statuses has those of the codes that are not 409 Conflict.
var statuses = map[protocol.Code]int{
	protocol.Malformed: 400, protocol.BadAmount: 400, protocol.BadAccountNumber: 400, protocol.BadReceipt: 400, protocol.TooLarge: 400,
	device.BadInvoice: 400, device.Unreadable: 400, sales.BadCursor: 400,
	Unauthorized: 401, NotFound: 404, member.UnknownBill: 404, WrongMethod: 405,
	"failed": 500, ordered.MaybeSaved: 500, device.CorruptLog: 500, protocol.Unavailable: 503,
}

// unanswered is a payment that did not fit, and whose credit the committee has neither given nor refused. The same call may yet succeed.
type unanswered struct{ error }

func (u unanswered) Unwrap() error { return u.error }

// A call is one request.
type call struct {
	*http.Request
	allowed operation
	// afterwards, if a handler sets it, is told whether the answer left.
	afterwards func(sent bool)
}

type methods map[string]func(*call) (any, error)

// Handler returns the service's API, which openapi.json describes.
func (s *Service) Handler() http.Handler {
	mux := http.NewServeMux()
	api := readContract()
	for path, m := range s.routes() {
		handler := m.handler(api.operations(path))
		mux.Handle(path, handler)
		if before, after, hasID := strings.Cut(path, "{id}"); hasID { // a wildcard matches every ID but this one
			mux.HandleFunc(before+"%2F"+after, func(w http.ResponseWriter, r *http.Request) {
				if r.URL.Path != before+"/"+after { // the mux takes a final slash for the same
					notFound(w, r)
					return
				}
				r.SetPathValue("id", "/")
				handler(w, r)
			})
		}
	}
	mux.HandleFunc("/", notFound)
	token := sha256.Sum256([]byte(s.Token))
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		// Comparing hashes tells a caller with a stopwatch nothing of the token.
		if scheme, given, _ := strings.Cut(r.Header.Get("Authorization"), " "); !strings.EqualFold(scheme, "Bearer") || given == "" || sha256.Sum256([]byte(given)) != token {
			w.Header().Set("WWW-Authenticate", "Bearer")
			answer(w, nil, protocol.Errorf(Unauthorized, "send the header Authorization: Bearer TOKEN, with the text of the service's token file"))
			return
		}
		mux.ServeHTTP(w, r)
	})
}

func notFound(w http.ResponseWriter, _ *http.Request) {
	answer(w, nil, protocol.Errorf(NotFound, "there is no such path; /v1/openapi.json lists them"))
}

func (s *Service) routes() map[string]methods {
	return map[string]methods{
		"/v1/bills":              {"POST": s.issue, "GET": s.unpaid},
		"/v1/bills/{id}":         {"GET": s.bill, "DELETE": s.cancel},
		"/v1/bills/{id}/picture": {"GET": s.picture},
		"/v1/receipts":           {"POST": s.receive},
		"/v1/payments":           {"POST": s.pay},
		"/v1/refunds":            {"POST": s.refund},
		"/v1/events":             {"GET": s.events},
		"/v1/status":             {"GET": s.status},
		"/v1/openapi.json":       {"GET": func(*call) (any, error) { return openAPI, nil }},
	}
}

func (m methods) handler(operations map[string]operation) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		handle, c := m[r.Method], &call{Request: r, allowed: operations[r.Method]}
		if handle == nil {
			allowed := strings.Join(slices.Sorted(maps.Keys(m)), ", ")
			w.Header().Set("Allow", allowed)
			answer(w, nil, protocol.Errorf(WrongMethod, "this path takes only %s", allowed))
			return
		} else if err := c.check(); err != nil {
			answer(w, nil, err)
			return
		}
		result, err := handle(c)
		waiting := r.Context().Err() == nil
		if sent := answer(w, result, err); c.afterwards != nil {
			c.afterwards(waiting && sent)
		}
	}
}

type pngFile []byte

func answer(w http.ResponseWriter, result any, err error) (sent bool) {
	status, kind := http.StatusOK, "image/png"
	if code := protocol.CodeOf(err); err != nil {
		status, result = cmp.Or(statuses[code], http.StatusConflict), protocol.Error{Code: code, Message: err.Error()}
	}
	if errors.As(err, new(unanswered)) {
		status = http.StatusServiceUnavailable
	}
	body, isPicture := result.(pngFile)
	if !isPicture {
		body, kind = encode(result), "application/json"
	}
	for name, value := range map[string]string{"Content-Type": kind, "Content-Length": strconv.Itoa(len(body)), "Cache-Control": "no-store", "X-Content-Type-Options": "nosniff"} {
		w.Header().Set(name, value)
	}
	w.WriteHeader(status)
	_, err = w.Write(body)
	return err == nil && http.NewResponseController(w).Flush() == nil
}

// encode leaves each & of a link as it is, so that the link can be copied from a terminal.
func encode(v any) []byte {
	var text strings.Builder
	encoder := json.NewEncoder(&text)
	encoder.SetEscapeHTML(false)
	_ = encoder.Encode(v) // no answer has anything that JSON cannot hold
	return []byte(text.String())
}
