package webcert

import (
	"bytes"
	"encoding/json"
	"io"
	"net/http"
	"sync"
)

// orderFinder makes up for a habit of the acme package: it looks for an order's URL in the reply to
// finalizing it, where RFC 8555 does not require an authority to repeat it.
type orderFinder struct {
	byFinalizeURL sync.Map
}

func (f *orderFinder) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := http.DefaultTransport.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	if order, ok := f.byFinalizeURL.Load(request.URL.String()); ok && response.Header.Get("Location") == "" {
		response.Header.Set("Location", order.(string))
	}
	if response.StatusCode != http.StatusCreated {
		return response, nil
	}
	defer response.Body.Close()
	body, err := io.ReadAll(io.LimitReader(response.Body, 1<<20))
	if err != nil {
		return nil, err
	}
	var order struct{ Finalize string }
	if json.Unmarshal(body, &order) == nil && order.Finalize != "" {
		f.byFinalizeURL.Store(order.Finalize, response.Header.Get("Location"))
	}
	response.Body = io.NopCloser(bytes.NewReader(body))
	return response, nil
}
