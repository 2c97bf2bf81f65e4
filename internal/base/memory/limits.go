package memory

import (
	"bytes"
	"math"
	"unicode/utf8"
	"unsafe"

	"github.com/tidwall/gjson"
)

// Limits on one record.
const (
	MaxNameBytes       = 4 << 10 // each of owner, key, and a namespace's labels together
	MaxLabels          = 32
	MaxValueBytes      = 1 << 20
	MaxNesting         = 200 // arrays and objects inside each other
	MaxDimensions      = 16 << 10
	MaxEmbeddingsBytes = 512 << 10 // of one record
)

// CheckText refuses an owner or key that cannot be part of a name.
func CheckText(field, text string) *Error {
	switch {
	case text == "":
		return Errorf(InvalidRequest, "%s is missing or empty", field)
	case len(text) > MaxNameBytes:
		return Errorf(TooLarge, "%s has %d bytes; the limit is %d", field, len(text), MaxNameBytes)
	case !utf8.ValidString(text):
		return Errorf(InvalidRequest, "%s is not valid UTF-8", field)
	}
	return nil
}

// Check refuses a namespace that cannot be part of a name.
func (ns Namespace) Check() *Error {
	labels, size := 0, 0
	label, rest, ok := firstLabel(ns.packed)
	for ; ok; label, rest, ok = firstLabel(rest) {
		if !utf8.ValidString(label) {
			return Errorf(InvalidRequest, "namespace label %d is not valid UTF-8", labels+1)
		}
		labels, size = labels+1, size+len(label)
	}
	switch {
	case rest != "":
		return Errorf(InvalidRequest, "namespace is not a list of labels")
	case labels > MaxLabels:
		return Errorf(TooLarge, "namespace has %d labels; the limit is %d", labels, MaxLabels)
	case size > MaxNameBytes:
		return Errorf(TooLarge, "namespace has %d bytes; the limit is %d", size, MaxNameBytes)
	}
	return nil
}

// Check refuses a name that no record can have.
func (n Name) Check() *Error {
	if err := CheckText("owner", n.Owner); err != nil {
		return err
	}
	if err := n.Namespace.Check(); err != nil {
		return err
	}
	return CheckText("key", n.Key)
}

// CheckJSON refuses a value or filter that is not JSON within the limits.
func CheckJSON(field string, text []byte) *Error {
	switch {
	case len(text) == 0:
		return Errorf(InvalidRequest, "%s is missing; it may be any JSON", field)
	case len(text) > MaxValueBytes:
		return Errorf(TooLarge, "%s has %d bytes; the limit is %d", field, len(text), MaxValueBytes)
	}
	if err := CheckNesting(field, text); err != nil {
		return err
	}
	if !utf8.Valid(text) || !gjson.ValidBytes(text) {
		return Errorf(InvalidRequest, "%s is not valid JSON in UTF-8", field)
	}
	return nil
}

// CheckNesting refuses JSON that is too deep, before a parser recurses into it.
func CheckNesting(field string, text []byte) *Error {
	if bytes.Count(text, []byte("["))+bytes.Count(text, []byte("{")) > MaxNesting && nesting(text) > MaxNesting {
		return Errorf(TooLarge, "%s is nested more than %d levels deep", field, MaxNesting)
	}
	return nil
}

func nesting(text []byte) (deepest int) {
	depth := 0
	for i := 0; i < len(text); i++ {
		switch text[i] {
		case '\\':
			i++
		case '"':
			i = EndOfString(unsafe.String(unsafe.SliceData(text), len(text)), i) - 1
		case '[', '{':
			depth++
			deepest = max(deepest, depth)
		case ']', '}':
			depth--
		}
	}
	return deepest
}

// Check refuses an embedding that has no direction to compare. An empty Vector
// is no embedding, and passes.
func (v Vector) Check() *Error {
	if len(v)%4 != 0 {
		return Errorf(InvalidRequest, "embedding is not a list of 32-bit floats")
	}
	if v.Dimensions() > MaxDimensions {
		return Errorf(TooLarge, "embedding has %d dimensions; the limit is %d", v.Dimensions(), MaxDimensions)
	}
	var squares float64
	for i := range v.Dimensions() {
		squares += float64(v.At(i)) * float64(v.At(i))
	}
	switch {
	case math.IsNaN(squares) || math.IsInf(squares, 0):
		return Errorf(InvalidRequest, "embedding has a number that is not a finite 32-bit float")
	case len(v) > 0 && squares == 0:
		return Errorf(InvalidRequest, "embedding is all zeros, which is similar to nothing")
	}
	return nil
}

// Check refuses a lifetime that is missing or ambiguous.
func (l Lifetime) Check() *Error {
	const choices = "exactly one of ttl_seconds, expires_at and keep_until_erased"
	switch {
	case l == Lifetime{}:
		return Errorf(ExpiryRequired, "every record needs a lifetime: give %s", choices)
	case l.TTL != 0 && l.Deadline != 0:
		return Errorf(InvalidRequest, "give %s", choices)
	case l.TTL < 0:
		return Errorf(InvalidRequest, "ttl_seconds must be positive")
	case l.Deadline > LastTime && l.Deadline != UntilErased:
		return Errorf(InvalidRequest, "expires_at is after the year 9999; use keep_until_erased")
	}
	return nil
}
