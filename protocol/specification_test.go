package protocol_test

import (
	"fmt"
	"os"
	"reflect"
	"strings"
	"testing"

	"ferrowmere.coop/tallyline/internal/api"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	. "ferrowmere.coop/tallyline/protocol"
)

// Others write clients from the specification alone, so nothing may be added here and left out there.
func TestTheSpecificationNamesEveryVerdictOrderKeyAndVector(t *testing.T) {
	page := string(fixture.Must(os.ReadFile("../docs/protocol.md")))
	mentions := func(format string, args ...any) {
		if text := fmt.Sprintf(format, args...); !strings.Contains(page, text) {
			t.Errorf("docs/protocol.md lacks %s", text)
		}
	}
	for i, code := range NumberedCodes()[1:] {
		mentions("%d `%s`", i+1, code)
	}
	for _, spec := range ActionSpecs {
		mentions("`%s`", spec.Kind)
	}
	for _, key := range append(jsonKeys(reflect.TypeFor[View]()), jsonKeys(reflect.TypeFor[api.Health]())...) {
		mentions("`%s`", key)
	}
	for name := range goldenVectors(t) {
		mentions("`%s`", name)
	}
}

// jsonKeys lists those of a type, at any depth.
func jsonKeys(of reflect.Type) (keys []string) {
	switch of.Kind() {
	case reflect.Pointer, reflect.Slice:
		return jsonKeys(of.Elem())
	case reflect.Struct:
		for field := range of.Fields() {
			if key, _, _ := strings.Cut(field.Tag.Get("json"), ","); key != "" && key != "-" {
				keys = append(append(keys, key), jsonKeys(field.Type)...)
			}
		}
	}
	return keys
}
