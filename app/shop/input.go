package shop

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"unicode/utf8"

	"github.com/santhosh-tekuri/jsonschema/v6"
	"github.com/santhosh-tekuri/jsonschema/v6/kind"

	"ferrowmere.coop/tallyline/protocol"
)

// Whatever a call has beyond its contract is refused, and never passed over, since it may have been meant to change what is paid.

var errAmount = protocol.Errorf(protocol.BadAmount, `"amount" must be a whole number of minor units from 1 to %d, such as 1250 for 12.50`, int64(protocol.MaxAmount))

func malformed(format string, args ...any) error {
	return protocol.Errorf(protocol.Malformed, format+"; /v1/openapi.json says what this call takes", args...)
}

// check holds a call's query to its contract, and refuses a body where that has none.
func (c *call) check() error {
	query, err := url.ParseQuery(c.URL.RawQuery)
	if err != nil {
		return malformed("the query is garbled: %.200v", err)
	}
	for name, values := range query {
		schema := c.allowed.query[name]
		if schema == nil || len(values) > 1 {
			return malformed("the query has %.100q, which is unknown or comes twice", name)
		}
		var value any = values[0]
		if n, err := strconv.Atoi(values[0]); err == nil && slices.Contains(schema.Types.ToStrings(), "integer") {
			value = n
		}
		if err := schema.Validate(value); err != nil {
			return malformed("the query's %q is not allowed (%.200v)", name, firstFault(err))
		}
	}
	if c.allowed.body == nil {
		if n, _ := io.CopyN(io.Discard, c.Body, 1); n > 0 {
			return malformed("this call takes no body")
		}
	}
	return nil
}

// number returns a parameter of the query that check has passed, or else its default.
func (c *call) number(name string) int {
	text := fmt.Sprint(*c.allowed.query[name].Default)
	if query := c.URL.Query(); query.Has(name) {
		text = query.Get(name)
	}
	n, _ := strconv.Atoi(text)
	return n
}

// read holds a call's body to its contract, and only then decodes it.
func (c *call) read(most int64, into any) error {
	body, err := io.ReadAll(http.MaxBytesReader(nil, c.Body, most))
	if _, long := errors.AsType[*http.MaxBytesError](err); long {
		return protocol.Errorf(protocol.TooLarge, "this body may have at most %d bytes", most)
	} else if err != nil || !utf8.Valid(body) || !json.Valid(body) {
		return malformed("the body must be one JSON object, in UTF-8")
	}
	object, err := flatObject(body)
	if err != nil {
		return err
	} else if err := c.allowed.body.Validate(object); err != nil {
		return refusalOf(firstFault(err))
	}
	return json.Unmarshal(body, into)
}

// mostKeys is more than any call takes, so that a body with very many costs little to refuse.
const mostKeys = 16

// flatObject reads valid JSON. It refuses what a schema cannot see: a key that comes twice, of which parsers keep
// different ones, and a number such as 9.00, which is whole but was hardly meant as minor units.
func flatObject(body []byte) (map[string]any, error) {
	object, decoder := map[string]any{}, json.NewDecoder(bytes.NewReader(body))
	decoder.UseNumber()
	if start, _ := decoder.Token(); start != json.Delim('{') {
		return nil, malformed("the body must be a JSON object")
	}
	for decoder.More() {
		token, _ := decoder.Token()
		key, _ := token.(string)
		if _, twice := object[key]; twice || len(object) == mostKeys {
			return nil, malformed("the body has %.100q twice, or has too many keys", key)
		}
		object[key], _ = decoder.Token()
		_, nested := object[key].(json.Delim)
		number, isNumber := object[key].(json.Number)
		if _, err := number.Int64(); nested || isNumber && err != nil {
			if key == "amount" {
				return nil, errAmount
			}
			return nil, malformed("%.100q cannot have such a value", key)
		}
	}
	return object, nil
}

// firstFault picks one of a value's faults, and always the same one. A key that is unknown or missing comes before a bad value.
func firstFault(err error) *jsonschema.ValidationError {
	fault, _ := errors.AsType[*jsonschema.ValidationError](err) // Validate gives no other kind
	for len(fault.Causes) > 0 {
		if _, choice := fault.ErrorKind.(*kind.OneOf); choice {
			break
		}
		fault = slices.MinFunc(fault.Causes, func(a, b *jsonschema.ValidationError) int {
			return slices.Compare(a.InstanceLocation, b.InstanceLocation)
		})
	}
	return fault
}

// refusalOf gives a fault the code that the command line has for the same mistake.
func refusalOf(fault *jsonschema.ValidationError) error {
	at := func(key string) bool { return slices.Contains(fault.InstanceLocation, key) }
	switch broken := fault.ErrorKind.(type) {
	case *kind.Required:
		if slices.Equal(broken.Missing, []string{"amount"}) {
			return errAmount
		}
	case *kind.OneOf:
		return malformed(`give either "to", perhaps with a "ref", or a "request"`)
	case *kind.Pattern:
		if at("to") {
			return protocol.Errorf(protocol.BadAccountNumber, `"to" must be an account's number, in digits alone`)
		}
	case *kind.MaxLength:
		if at("note") {
			return protocol.Errorf(protocol.TooLarge, "the note is too long; there is room for %d letters", broken.Want)
		}
	}
	if at("amount") {
		return errAmount
	}
	return malformed("the body is not allowed (%.200v)", fault)
}
