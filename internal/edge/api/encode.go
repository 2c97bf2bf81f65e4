package api

import (
	"encoding/hex"
	"fmt"
	"reflect"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// Append appends a body's JSON to dst. Unlike encoding/json, it copies a
// json.RawMessage byte for byte, which must therefore be valid; it does not
// mend broken UTF-8, which would change a name; and a nil list is [].
func Append(dst []byte, body any) []byte { return encode(dst, reflect.ValueOf(body)) }

// errorBody is a memory.Error as callers over HTTP get it.
type errorBody struct {
	Code         memory.Code  `json:"code"`
	Message      string       `json:"message"`
	Scope        memory.Scope `json:"scope,omitzero"`
	RetryAfterMs int64        `json:"retry_after_ms,omitzero"`
}

// An encoder is made once for its type, so that a reply looks little up.
type encoder func(dst []byte, v reflect.Value) []byte

var encoders sync.Map // reflect.Type to encoder

func encode(dst []byte, v reflect.Value) []byte { return encoderOf(v.Type())(dst, v) }

func encoderOf(t reflect.Type) encoder {
	cached, ok := encoders.Load(t)
	if !ok {
		cached, _ = encoders.LoadOrStore(t, newEncoder(t))
	}
	return cached.(encoder)
}

func newEncoder(t reflect.Type) encoder {
	switch t {
	case rawType:
		return func(dst []byte, v reflect.Value) []byte { return append(dst, v.Bytes()...) }
	case reflect.TypeFor[time.Time]():
		return as(appendTime)
	case reflect.TypeFor[Records]():
		return as(func(dst []byte, r Records) []byte { return r.appendTo(dst) })
	case reflect.TypeFor[ScoredRecords]():
		return as(func(dst []byte, r ScoredRecords) []byte { return r.appendTo(dst) })
	case reflect.TypeFor[OneRecord]():
		return as(func(dst []byte, r OneRecord) []byte { return r.appendTo(dst) })
	case reflect.TypeFor[memory.Hash]():
		return as(func(dst []byte, h memory.Hash) []byte { return append(hex.AppendEncode(append(dst, '"'), h[:]), '"') })
	case reflect.TypeFor[memory.Error]():
		return as(func(dst []byte, e memory.Error) []byte {
			return Append(dst, errorBody{e.Code, e.Message, e.Scope, e.RetryAfter.Milliseconds()})
		})
	case reflect.TypeFor[memory.Time](), reflect.TypeFor[memory.Namespace]():
		return marshal
	}
	switch kind, zero := t.Kind(), reflect.Zero(t); {
	case kind == reflect.Pointer:
		return orNull(encoderOf(t.Elem()))
	case kind == reflect.Interface:
		return orNull(encode)
	case kind == reflect.Struct:
		return structEncoder(t)
	case kind == reflect.Slice:
		return sliceEncoder(encoderOf(t.Elem()))
	case kind == reflect.String:
		return func(dst []byte, v reflect.Value) []byte { return appendString(dst, v.String()) }
	case kind == reflect.Bool:
		return func(dst []byte, v reflect.Value) []byte { return strconv.AppendBool(dst, v.Bool()) }
	case kind == reflect.Float32:
		return func(dst []byte, v reflect.Value) []byte { return appendFloat32(dst, float32(v.Float())) }
	case zero.CanInt():
		return func(dst []byte, v reflect.Value) []byte { return strconv.AppendInt(dst, v.Int(), 10) }
	case zero.CanUint():
		return func(dst []byte, v reflect.Value) []byte { return strconv.AppendUint(dst, v.Uint(), 10) }
	}
	return marshal
}

func marshal(dst []byte, v reflect.Value) []byte { return append(dst, wire.JSON(v.Interface())...) }

func as[T any](appendValue func([]byte, T) []byte) encoder {
	return func(dst []byte, v reflect.Value) []byte {
		value, _ := reflect.TypeAssert[T](v)
		return appendValue(dst, value)
	}
}

func orNull(target encoder) encoder {
	return func(dst []byte, v reflect.Value) []byte {
		if v.IsNil() {
			return append(dst, "null"...)
		}
		return target(dst, v.Elem())
	}
}

func structEncoder(t reflect.Type) encoder {
	fields := fieldsOf(t)
	ofFields := sync.OnceValue(func() (all []encoder) { // not yet, since a type may contain itself
		for _, f := range fields {
			all = append(all, encoderOf(t.FieldByIndex(f.index).Type))
		}
		return all
	})
	return func(dst []byte, v reflect.Value) []byte {
		dst = append(dst, '{')
		start := len(dst)
		for i, encode := range ofFields() {
			f := &fields[i]
			member := v.FieldByIndex(f.index)
			if f.optional && member.IsZero() {
				continue
			}
			if len(dst) > start {
				dst = append(dst, ',')
			}
			dst = encode(append(append(append(dst, '"'), f.name...), '"', ':'), member)
		}
		return append(dst, '}')
	}
}

func sliceEncoder(item encoder) encoder {
	return func(dst []byte, v reflect.Value) []byte {
		dst = append(dst, '[')
		for i := range v.Len() {
			if i > 0 {
				dst = append(dst, ',')
			}
			before := len(dst)
			if dst = item(dst, v.Index(i)); cap(dst)-len(dst) < len(dst)-before && i+1 < v.Len() {
				dst = slices.Grow(dst, len(dst)) // append would grow a large one by only a quarter
			}
		}
		return append(dst, ']')
	}
}

func appendFloat32(dst []byte, f float32) []byte {
	return strconv.AppendFloat(dst, float64(f), 'g', -1, 32)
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
