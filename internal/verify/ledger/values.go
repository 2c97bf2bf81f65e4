package ledger

import (
	"bytes"
	"math/rand/v2"
	"slices"
)

// MinValueBytes leaves a value enough text to tell it from others.
const MinValueBytes = 32

const (
	windows   = 1 << 20
	valueTail = `"}`
)

// Values makes a run's values, and recognizes them. A value's text is a window on
// one long random string, so checking it is a comparison and takes no memory, and
// yet a block of values does not compress by repeats.
type Values struct {
	head, text []byte
	length     int // of a value's text
}

// NewValues returns values of one field, which have a given size if that is "text".
func NewValues(seed uint64, field string, size int) *Values {
	const letters = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789 ."
	v := &Values{[]byte(`{"` + field + `":"`), make([]byte, windows+size), size - len(`{"text":""}`)}
	random := rand.NewPCG(seed, 0)
	for i := range v.text {
		v.text[i] = letters[random.Uint64()%uint64(len(letters))]
	}
	return v
}

func (v *Values) textOf(ledger int, id ID) []byte {
	return v.text[rand.NewPCG(uint64(ledger), uint64(id)).Uint64()%windows:][:v.length]
}

// Of returns the value of a record in a ledger with this number.
func (v *Values) Of(ledger int, id ID) []byte { return v.Append(nil, ledger, id) }

// Append appends that value to b.
func (v *Values) Append(b []byte, ledger int, id ID) []byte {
	b = slices.Grow(b, len(v.head)+v.length+len(valueTail))
	return append(append(append(b, v.head...), v.textOf(ledger, id)...), valueTail...)
}

// Is reports whether value is that record's.
func (v *Values) Is(value []byte, ledger int, id ID) bool {
	text, head := bytes.CutPrefix(value, v.head)
	text, tail := bytes.CutSuffix(text, []byte(valueTail))
	return head && tail && bytes.Equal(text, v.textOf(ledger, id))
}
