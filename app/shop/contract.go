package shop

import (
	"bytes"
	_ "embed" // the OpenAPI file
	"encoding/json"
	"errors"
	"fmt"
	"net/url"
	"strings"

	"github.com/santhosh-tekuri/jsonschema/v6"
)

//go:embed openapi.json
var openAPI json.RawMessage

// A contract is the OpenAPI file, which alone says what a call may have. The file is part of the program, so a fault in it is a panic at the start.
type contract struct {
	Paths   map[string]struct{ Get, Post, Delete *description }
	schemas *jsonschema.Compiler
}

type description struct {
	Parameters  []struct{ Name string } // of the query; those of the path are not the operation's own
	RequestBody *struct{}
}

// An operation is what the contract allows in one kind of call.
type operation struct {
	query map[string]*jsonschema.Schema
	body  *jsonschema.Schema // nil if it takes none
}

const contractName = "urn:tallyline:openapi"

func readContract() contract {
	c := contract{schemas: jsonschema.NewCompiler()}
	file, err := jsonschema.UnmarshalJSON(bytes.NewReader(openAPI))
	if err := errors.Join(err, json.Unmarshal(openAPI, &c), c.schemas.AddResource(contractName, file)); err != nil {
		panic(err)
	}
	return c
}

// operations returns those of a path, by method.
func (c contract) operations(path string) map[string]operation {
	all, item := map[string]operation{}, c.Paths[path]
	for method, described := range map[string]*description{"GET": item.Get, "POST": item.Post, "DELETE": item.Delete} {
		if described == nil {
			continue
		}
		place := fmt.Sprintf("%s#/paths/%s/%s", contractName, url.PathEscape(strings.ReplaceAll(path, "/", "~1")), strings.ToLower(method))
		op := operation{query: map[string]*jsonschema.Schema{}}
		for i, parameter := range described.Parameters {
			op.query[parameter.Name] = c.schemas.MustCompile(fmt.Sprintf("%s/parameters/%d/schema", place, i))
		}
		if described.RequestBody != nil {
			op.body = c.schemas.MustCompile(place + "/requestBody/content/application~1json/schema")
		}
		all[method] = op
	}
	return all
}
