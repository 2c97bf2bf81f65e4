package toolbox

import (
	"bytes"
	"encoding/json"
	"fmt"
	"reflect"
	"slices"
	"sync"

	"github.com/google/jsonschema-go/jsonschema"
	"github.com/tidwall/gjson"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/edge/api"
)

var inputs sync.Map // from a type to its schema, since a gateway makes a server for each request

func inputOf[In any]() *jsonschema.Schema {
	if known, ok := inputs.Load(reflect.TypeFor[In]()); ok {
		return known.(*jsonschema.Schema)
	}
	schema, err := jsonschema.For[In](nil)
	if err != nil {
		panic(err) // the type is one of this package's
	}
	dropNull(schema)
	inputs.Store(reflect.TypeFor[In](), schema)
	return schema
}

// dropNull leaves one name for each type. Some models' interfaces refuse a list.
func dropNull(schema *jsonschema.Schema) {
	if schema == nil {
		return
	}
	if i := slices.IndexFunc(schema.Types, func(name string) bool { return name != "null" }); i >= 0 {
		schema.Type, schema.Types = schema.Types[i], nil
	}
	dropNull(schema.Items)
	for _, property := range schema.Properties {
		dropNull(property)
	}
}

// readArguments holds arguments to the checks of an HTTP body. The SDK's own reading would mend
// broken text and keep the last of two keys, which would make it another name.
func readArguments(arguments []byte, schema *jsonschema.Schema, in any) error {
	arguments = asMeant(gjson.ParseBytes(arguments), schema)
	if arguments == nil {
		arguments = []byte("{}")
	}
	if err := api.DecodeAs("the input", arguments, in); err != nil {
		return err
	}
	for _, name := range schema.Required {
		if !gjson.GetBytes(arguments, name).Exists() {
			return memory.Errorf(memory.InvalidRequest, "%s is missing or empty; give %s", name, schema.Properties[name].Description)
		}
	}
	return nil
}

// asMeant undoes what hosts do to arguments. Some quote whatever is no string, and some fill in
// each argument that the model left out with an empty value. It returns nil for such a value.
func asMeant(value gjson.Result, schema *jsonschema.Schema) []byte {
	if value.Type == gjson.String && schema.Type != "string" && api.DecodeAs("", []byte(value.Raw), new(string)) == nil && json.Valid([]byte(value.Str)) {
		value = gjson.Parse(value.Str)
	}
	var parts [][]byte
	switch {
	case value.Type == gjson.Null, value.Raw == `""`, value.Type == gjson.Number && value.Num == 0 && (schema.Type == "number" || schema.Type == "integer"):
		return nil
	case value.IsObject():
		for name, member := range value.ForEach {
			meant := []byte(member.Raw)
			if property := schema.Properties[name.Str]; property != nil {
				meant = asMeant(member, property)
			}
			if meant != nil {
				parts = append(parts, fmt.Appendf(nil, "%s:%s", name.Raw, meant))
			}
		}
		return fmt.Appendf(nil, "{%s}", bytes.Join(parts, []byte(",")))
	case value.IsArray() && schema.Items != nil:
		for _, item := range value.ForEach {
			meant := asMeant(item, schema.Items)
			if meant == nil { // to drop a label or a source would change what is meant
				meant = []byte(item.Raw)
			}
			parts = append(parts, meant)
		}
		return fmt.Appendf(nil, "[%s]", bytes.Join(parts, []byte(",")))
	}
	return []byte(value.Raw)
}
