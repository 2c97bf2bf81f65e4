package api

import (
	"fmt"
	"reflect"
	"strconv"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// Append appends a body's JSON to dst. Unlike encoding/json, it copies a
// json.RawMessage byte for byte, which must therefore be valid; it does not
// mend broken UTF-8, which would change a name; and a nil list is [].
func Append(dst []byte, body any) []byte { return encode(dst, reflect.ValueOf(body)) }

var (
	timeType      = reflect.TypeFor[time.Time]()
	instantType   = reflect.TypeFor[memory.Time]()
	namespaceType = reflect.TypeFor[memory.Namespace]()
	errorType     = reflect.TypeFor[memory.Error]()
)

// errorBody is a memory.Error as callers over HTTP get it.
type errorBody struct {
	Code         memory.Code  `json:"code"`
	Message      string       `json:"message"`
	Scope        memory.Scope `json:"scope,omitzero"`
	RetryAfterMs int64        `json:"retry_after_ms,omitzero"`
}

func encode(dst []byte, v reflect.Value) []byte {
	switch v.Type() {
	case rawType:
		return append(dst, v.Bytes()...)
	case timeType:
		t, _ := reflect.TypeAssert[time.Time](v)
		return append(t.AppendFormat(append(dst, '"'), time.RFC3339Nano), '"')
	case errorType:
		e, _ := reflect.TypeAssert[memory.Error](v)
		return Append(dst, errorBody{e.Code, e.Message, e.Scope, e.RetryAfter.Milliseconds()})
	case instantType, namespaceType:
		return append(dst, wire.JSON(v.Interface())...)
	}
	switch kind := v.Kind(); {
	case kind == reflect.Pointer || kind == reflect.Interface:
		if v.IsNil() {
			return append(dst, "null"...)
		}
		return encode(dst, v.Elem())
	case kind == reflect.Struct:
		return encodeStruct(dst, v)
	case kind == reflect.Slice:
		return encodeSlice(dst, v)
	case kind == reflect.String:
		return appendString(dst, v.String())
	case kind == reflect.Bool:
		return strconv.AppendBool(dst, v.Bool())
	case kind == reflect.Float32:
		return strconv.AppendFloat(dst, v.Float(), 'g', -1, 32)
	case v.CanInt():
		return strconv.AppendInt(dst, v.Int(), 10)
	case v.CanUint():
		return strconv.AppendUint(dst, v.Uint(), 10)
	}
	return append(dst, wire.JSON(v.Interface())...)
}

func encodeStruct(dst []byte, v reflect.Value) []byte {
	dst = append(dst, '{')
	start := len(dst)
	for _, f := range fieldsOf(v.Type()) {
		member := v.FieldByIndex(f.index)
		if f.optional && member.IsZero() {
			continue
		}
		if len(dst) > start {
			dst = append(dst, ',')
		}
		dst = append(append(append(dst, '"'), f.name...), '"', ':')
		dst = encode(dst, member)
	}
	return append(dst, '}')
}

func encodeSlice(dst []byte, v reflect.Value) []byte {
	dst = append(dst, '[')
	for i := range v.Len() {
		if i > 0 {
			dst = append(dst, ',')
		}
		dst = encode(dst, v.Index(i))
	}
	return append(dst, ']')
}

func appendString(dst []byte, text string) []byte {
	dst = append(dst, '"')
	for _, b := range []byte(text) {
		switch {
		case b == '"' || b == '\\':
			dst = append(dst, '\\', b)
		case b < ' ':
			dst = fmt.Appendf(dst, `\u%04x`, b)
		default:
			dst = append(dst, b)
		}
	}
	return append(dst, '"')
}
