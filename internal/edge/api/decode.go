package api

import (
	"bytes"
	"cmp"
	"encoding"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"reflect"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/tidwall/gjson"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// Decode reads a request into the struct that body points to, and checks it.
//
// encoding/json would match "Key" to key, keep the last of two owners, and turn
// a broken character or a null label into a different name. Each of those could
// aim a write or an erase at the wrong record, so each is refused here. A null
// field counts as absent, except that a json.RawMessage takes any JSON as it is.
func Decode(data []byte, body any) *memory.Error { return DecodeAs("the body", data, body) }

// DecodeAs is Decode for JSON that its errors should call by another name.
func DecodeAs(subject string, data []byte, body any) *memory.Error {
	return (&decoder{bounded: true}).decodeAll(subject, data, body)
}

// DecodeReport is DecodeAs for what a cluster has printed, whose lists grow with the cluster.
func DecodeReport(subject string, data []byte, report any) *memory.Error {
	return new(decoder).decodeAll(subject, data, report)
}

type decoder struct {
	bounded bool // lists are held to mostItems, and all of them together to MaxObjects
	objects int  // in lists so far
}

func (d *decoder) decodeAll(subject string, data []byte, body any) *memory.Error {
	data = bytes.TrimPrefix(data, []byte("\uFEFF"))
	if err := checkSyntax(subject, data); err != nil {
		return err
	}
	if fault := d.decode(gjson.ParseBytes(data), reflect.ValueOf(body).Elem()); fault != nil {
		path, inField := strings.CutPrefix(fault.path, ".")
		if !inField {
			path = subject + path
		}
		return memory.Errorf(cmp.Or(fault.code, memory.InvalidRequest), "%s %s", path, fault.problem)
	}
	if body, ok := body.(interface{ check() *memory.Error }); ok {
		return body.check()
	}
	return nil
}

func checkSyntax(subject string, data []byte) *memory.Error {
	switch {
	case !utf8.Valid(data):
		return invalid("%s is not valid UTF-8; convert it from the encoding that it is in", subject)
	case memory.CheckNesting(subject, data) == nil && gjson.ValidBytes(data), json.Valid(data): // the first is quicker, but recurses
		return nil
	case len(bytes.TrimSpace(data)) == 0:
		return invalid("%s is empty; it must be JSON", subject)
	}
	if err := memory.CheckNesting(subject, data); err != nil {
		return err // the parser gives up at some depth too, and calls that bad syntax
	}
	var syntax *json.SyntaxError
	errors.As(json.Unmarshal(data, new(json.RawMessage)), &syntax)
	return invalid("%s is not valid JSON, at byte %d: %v", subject, syntax.Offset, syntax)
}

// A fault is what is wrong, and where. The path grows as the decoder unwinds.
type fault struct {
	path, problem string
	code          memory.Code // invalid_request if empty
}

func mismatch(want string, got gjson.Result) *fault {
	return &fault{problem: fmt.Sprintf("must be %s, not %s", want, excerpt(got.Raw))}
}

func excerpt(text string) string {
	const most = 40
	text = strings.TrimSpace(text)
	if len(text) > most {
		return strings.ToValidUTF8(text[:most], "") + "..."
	}
	return text
}

var rawType, stringType = reflect.TypeFor[json.RawMessage](), reflect.TypeFor[string]()

func (d *decoder) decode(in gjson.Result, out reflect.Value) *fault {
	if out.Type() == stringType { // most are, and are spared the search for a method
		return decodeString(in, out)
	}
	switch target := out.Addr().Interface().(type) {
	case *json.RawMessage:
		*target = json.RawMessage(in.Raw)
		return nil
	case *time.Time:
		var ok bool
		if *target, ok = memory.ParseInstant(in.Str); !ok {
			return mismatch(memory.InstantForm, in)
		}
		return nil
	case *[]float32:
		if in.Type == gjson.String {
			return decodePacked(in, target)
		}
	case encoding.TextUnmarshaler:
		if err := target.UnmarshalText([]byte(in.Str)); err != nil {
			return &fault{problem: "is malformed: " + err.Error()}
		}
		return nil
	}
	switch out.Kind() {
	case reflect.Pointer:
		out.Set(reflect.New(out.Type().Elem()))
		return d.decode(in, out.Elem())
	case reflect.Struct:
		return d.decodeStruct(in, out)
	case reflect.Map:
		return d.decodeMap(in, out)
	case reflect.Slice:
		return d.decodeSlice(in, out)
	case reflect.String:
		return decodeString(in, out)
	case reflect.Bool:
		if !in.IsBool() {
			return mismatch("true or false", in)
		}
		out.SetBool(in.Bool())
		return nil
	default:
		return decodeNumber(in, out)
	}
}

func decodeString(in gjson.Result, out reflect.Value) *fault {
	out.SetString(in.Str)
	return checkString(in)
}

// eachMember calls visit for each member of an object.
func eachMember(in gjson.Result, visit func(name string, member gjson.Result) *fault) (err *fault) {
	if !in.IsObject() {
		return mismatch("a JSON object", in)
	}
	in.ForEach(func(name, member gjson.Result) bool {
		if err = checkString(name); err == nil {
			err = visit(name.Str, member)
		}
		return err == nil
	})
	return err
}

func repeated(name string) *fault {
	return &fault{problem: fmt.Sprintf("has the field %q twice", excerpt(name))}
}

func (d *decoder) decodeStruct(in gjson.Result, out reflect.Value) *fault {
	fields := fieldsOf(out.Type())
	seen := make([]bool, len(fields))
	return eachMember(in, func(name string, member gjson.Result) *fault {
		i := slices.IndexFunc(fields, func(f field) bool { return f.name == name })
		if i < 0 {
			return unknownField(name, fields)
		}
		if seen[i] {
			return repeated(name)
		}
		seen[i] = true
		target := out.FieldByIndex(fields[i].index)
		if member.Type == gjson.Null && target.Type() != rawType {
			return nil
		}
		return d.decode(member, target).under(name)
	})
}

func unknownField(name string, fields []field) *fault {
	problem := fmt.Sprintf("has an unknown field %q; ", excerpt(name))
	if len(fields) == 0 {
		return &fault{problem: problem + "it takes none"}
	}
	var known []string
	for _, f := range fields {
		if strings.EqualFold(f.name, strings.TrimSpace(name)) {
			return &fault{problem: fmt.Sprintf("%swrite it as %q", problem, f.name)}
		}
		known = append(known, f.name)
	}
	return &fault{problem: problem + "its fields are " + strings.Join(known, ", ")}
}

func (d *decoder) decodeMap(in gjson.Result, out reflect.Value) *fault {
	out.Set(reflect.MakeMap(out.Type()))
	return eachMember(in, func(name string, member gjson.Result) *fault {
		if out.MapIndex(reflect.ValueOf(name)).IsValid() {
			return repeated(name)
		}
		value := reflect.New(out.Type().Elem()).Elem()
		err := d.decode(member, value)
		out.SetMapIndex(reflect.ValueOf(name), value)
		return err.under(name)
	})
}

// MaxObjects is how many the lists of one request may hold together.
const MaxObjects = wire.MaxOps + wire.MaxItems

// mostItems is as many as any list of a type may hold. It keeps a small body of
// empty items from becoming a large structure.
func mostItems(list reflect.Type) int {
	switch list {
	case reflect.TypeFor[[]float32]():
		return memory.MaxDimensions
	case reflect.TypeFor[[][]float32]():
		return memory.MaxEmbeddings
	case reflect.TypeFor[[]Source]():
		return memory.MaxAncestors
	case reflect.TypeFor[[]Basis]():
		return wire.MaxBases
	case reflect.TypeFor[[]Read](), reflect.TypeFor[[]Deleted]():
		return wire.MaxGuarded
	}
	return wire.MaxOps
}

func (d *decoder) decodeSlice(in gjson.Result, out reflect.Value) (err *fault) {
	if !in.IsArray() {
		return mismatch("a list", in)
	}
	out.SetZero()
	out.Grow(2) // so an empty list is not nil
	most := mostItems(out.Type())
	in.ForEach(func(_, item gjson.Result) bool {
		i := out.Len()
		if d.bounded && i == most {
			err = &fault{problem: fmt.Sprintf("has more than %d items, which is past the limit; send fewer", most), code: memory.TooLarge}
			return false
		}
		if item.IsObject() {
			d.objects++
		}
		if d.bounded && d.objects > MaxObjects {
			err = &fault{problem: fmt.Sprintf("takes the request past its limit of %d names in all; send fewer at a time", wire.MaxItems), code: memory.TooLarge}
			return false
		}
		out.Grow(1)
		out.SetLen(i + 1)
		if err = d.decode(item, out.Index(i)); err != nil {
			err.path = fmt.Sprintf("[%d]%s", i, err.path)
		}
		return err == nil
	})
	return err
}

// decodePacked reads an embedding in base64, which spares both sides the printing
// and parsing of its numbers.
func decodePacked(in gjson.Result, out *[]float32) *fault {
	packed, err := base64.StdEncoding.DecodeString(in.Str)
	floats := memory.Vector(packed).AppendTo(make([]float32, 0, len(packed)/4))
	notFinite := func(f float32) bool { return !(math.Abs(float64(f)) <= math.MaxFloat32) }
	if err != nil || len(packed)%4 != 0 || slices.ContainsFunc(floats, notFinite) {
		return mismatch("a list of numbers, or finite little-endian 32-bit floats in base64", in)
	}
	*out = floats
	return nil
}

func (f *fault) under(name string) *fault {
	if f != nil {
		f.path = "." + excerpt(name) + f.path
	}
	return f
}

var (
	wholeEscape = regexp.MustCompile(`(?i)\\ud[89ab]..\\ud[c-f]..|\\\\`)
	surrogate   = regexp.MustCompile(`(?i)\\ud[89a-f]..`)
)

func checkString(in gjson.Result) *fault {
	if in.Type != gjson.String {
		return mismatch("a string", in)
	}
	if strings.ContainsRune(in.Str, utf8.RuneError) {
		if lone := surrogate.FindString(wholeEscape.ReplaceAllString(in.Raw, "")); lone != "" {
			return &fault{problem: "has " + lone + ", which is half of a surrogate pair and not a character"}
		}
	}
	return nil
}

func decodeNumber(in gjson.Result, out reflect.Value) *fault {
	if in.Type != gjson.Number {
		return mismatch("a number", in)
	}
	if out.CanFloat() {
		f, err := strconv.ParseFloat(in.Raw, out.Type().Bits())
		if err != nil {
			return mismatch(fmt.Sprintf("within the range of a %d-bit float", out.Type().Bits()), in)
		}
		out.SetFloat(f)
		return nil
	}
	digits := in.Raw
	if in.Num == math.Trunc(in.Num) && math.Abs(in.Num) < 1<<53 { // 20.0 and 1e3 are whole numbers too
		digits = strconv.FormatInt(int64(in.Num), 10)
	}
	if out.CanInt() {
		n, err := strconv.ParseInt(digits, 10, out.Type().Bits())
		if err != nil {
			return mismatch("a whole number of ordinary size", in)
		}
		out.SetInt(n)
		return nil
	}
	n, err := strconv.ParseUint(digits, 10, out.Type().Bits())
	if err != nil {
		return mismatch(fmt.Sprintf("a whole number from 0 to %d", uint64(math.MaxUint64)>>(64-out.Type().Bits())), in)
	}
	out.SetUint(n)
	return nil
}
