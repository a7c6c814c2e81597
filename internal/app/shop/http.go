package shop

import (
	"cmp"
	"crypto/sha256"
	_ "embed" // the OpenAPI file
	"encoding/json"
	"errors"
	"io"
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

//go:embed openapi.json
var openAPI json.RawMessage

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

// A call is one request.
type call struct {
	*http.Request
	// afterwards, if a handler sets it, is told whether the answer left.
	afterwards func(sent bool)
}

type methods map[string]func(*call) (any, error)

// Handler returns the service's API, which openapi.json describes.
func (s *Service) Handler() http.Handler {
	mux := http.NewServeMux()
	for path, m := range s.routes() {
		mux.Handle(path, m)
	}
	mux.HandleFunc("/", func(w http.ResponseWriter, _ *http.Request) {
		answer(w, nil, protocol.Errorf(NotFound, "there is no such path; /v1/openapi.json lists them"))
	})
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

func (m methods) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	handle, c := m[r.Method], &call{Request: r}
	if handle == nil {
		allowed := strings.Join(slices.Sorted(maps.Keys(m)), ", ")
		w.Header().Set("Allow", allowed)
		answer(w, nil, protocol.Errorf(WrongMethod, "this path takes only %s", allowed))
		return
	}
	result, err := handle(c)
	waiting := r.Context().Err() == nil
	if sent := answer(w, result, err); c.afterwards != nil {
		c.afterwards(waiting && sent)
	}
}

type pngFile []byte

func answer(w http.ResponseWriter, result any, err error) (sent bool) {
	status, kind := http.StatusOK, "image/png"
	if code := protocol.CodeOf(err); err != nil {
		status, result = cmp.Or(statuses[code], http.StatusConflict), protocol.Error{Code: code, Message: err.Error()}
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

// read refuses a key that it does not know, since a misspelt one could change what is paid.
func (c *call) read(most int64, into any) error {
	decoder := json.NewDecoder(http.MaxBytesReader(nil, c.Body, most))
	decoder.DisallowUnknownFields()
	err := decoder.Decode(into)
	if err == nil {
		if _, err = decoder.Token(); err == io.EOF {
			return nil
		}
		err = cmp.Or(err, errors.New("there is more after it"))
	}
	if _, long := errors.AsType[*http.MaxBytesError](err); long {
		return protocol.Errorf(protocol.TooLarge, "this body may have at most %d bytes", most)
	} else if _, named := errors.AsType[*protocol.Error](err); named {
		return err
	} else if wrong, is := errors.AsType[*json.UnmarshalTypeError](err); is && wrong.Field == "amount" {
		return errAmount
	} else if is && wrong.Field != "" {
		return protocol.Errorf(protocol.Malformed, "%q must be a string", wrong.Field)
	} else if is {
		return protocol.Errorf(protocol.Malformed, "the body must be a JSON object")
	}
	return protocol.Errorf(protocol.Malformed, "the body must be one JSON object, with the keys that /v1/openapi.json lists: %.200v", err)
}

var errAmount = protocol.Errorf(protocol.BadAmount, `"amount" must be a whole number of minor units above 0, such as 1250 for 12.50`)

// number reads a parameter of the query.
func (c *call) number(name string, usual, least, most int) (int, error) {
	n, err := strconv.Atoi(cmp.Or(c.URL.Query().Get(name), strconv.Itoa(usual)))
	if err != nil || n < least || n > most {
		return 0, protocol.Errorf(protocol.Malformed, "%s must be a whole number from %d to %d", name, least, most)
	}
	return n, nil
}

func (c *call) limit() (int, error) { return c.number("limit", 100, 1, 1000) }
