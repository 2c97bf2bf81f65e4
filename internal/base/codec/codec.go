// Package codec is the binary form of rows and of the messages on the hot path.
//
// A type lists its fields once, in a method that takes a *Coder, and that one
// method both encodes and decodes. Decoding copies nothing: strings and byte
// slices point into the input, which must not change while they are in use.
// Everything off the hot path is JSON.
package codec

import (
	"encoding/binary"
	"errors"
	"iter"
	"math"
	"slices"
	"unsafe"
)

// ErrMalformed reports input that no encoder wrote.
var ErrMalformed = errors.New("malformed encoding")

// A Coder either appends fields to a buffer or consumes them from one. After a
// decoding error it leaves all further fields as they are.
type Coder struct {
	buf      []byte
	read     int // how much of buf has been decoded
	decoding bool
	failed   bool
}

// Encoder returns a Coder that appends to buf.
func Encoder(buf []byte) Coder { return Coder{buf: buf} }

// Decoder returns a Coder that consumes buf.
func Decoder(buf []byte) Coder { return Coder{buf: buf, decoding: true} }

// Codable is a type with a binary form.
type Codable interface{ Code(c *Coder) }

// Func makes a Codable of a function.
type Func func(c *Coder)

// Code calls f.
func (f Func) Code(c *Coder) { f(c) }

// Append appends the binary form of v to buf.
func Append(buf []byte, v Codable) []byte {
	c := Encoder(buf)
	v.Code(&c)
	return c.buf
}

// Decode fills v, which should be zero, from all of buf.
func Decode(buf []byte, v Codable) error {
	c := Decoder(buf)
	v.Code(&c)
	return c.Finish()
}

// Buffer returns what has been encoded, or what is left to decode.
func (c *Coder) Buffer() []byte { return c.buf[c.read:] }

// Decoding reports the Coder's direction.
func (c *Coder) Decoding() bool { return c.decoding }

// Failed reports whether the input has turned out to be malformed.
func (c *Coder) Failed() bool { return c.failed }

// Require marks the input as malformed unless ok.
func (c *Coder) Require(ok bool) {
	if c.decoding && !ok {
		c.failed, c.read = true, len(c.buf)
	}
}

// Finish reports whether the input was well formed and has been used up.
func (c *Coder) Finish() error {
	if c.failed || c.read < len(c.buf) {
		return ErrMalformed
	}
	return nil
}

func (c *Coder) take(n uint64) []byte {
	rest := c.buf[c.read:]
	if n > uint64(len(rest)) {
		c.failed, c.read = true, len(c.buf)
		return nil
	}
	c.read += int(n)
	return rest[:n:n]
}

// takeSized takes a length and as many bytes. Most are short.
func (c *Coder) takeSized() []byte {
	if rest := c.buf[c.read:]; len(rest) > 0 && rest[0] < 0x80 && int(rest[0]) < len(rest) {
		end := 1 + int(rest[0])
		c.read += end
		return rest[1:end:end]
	}
	return c.take(c.takeUint())
}

func (c *Coder) putUint(x uint64) {
	for ; x >= 0x80; x >>= 7 {
		c.buf = append(c.buf, byte(x)|0x80)
	}
	c.buf = append(c.buf, byte(x))
}

// takeUint returns zero once the input is malformed.
func (c *Coder) takeUint() uint64 {
	rest := c.buf[c.read:]
	if len(rest) > 0 && rest[0] < 0x80 {
		c.read++
		return uint64(rest[0])
	}
	x, n := binary.Uvarint(rest)
	c.read += max(n, 0)
	c.Require(n > 0)
	return x
}

// Uint codes an unsigned number in one to ten bytes.
func Uint[T ~uint8 | ~uint32 | ~uint64](c *Coder, v *T) {
	if !c.decoding {
		c.putUint(uint64(*v))
		return
	}
	x := c.takeUint()
	if c.Require(uint64(T(x)) == x); !c.failed {
		*v = T(x)
	}
}

// Int codes a signed number in one to ten bytes.
func Int[T ~int | ~int64](c *Coder, v *T) {
	if !c.decoding {
		c.putUint(uint64(int64(*v)<<1 ^ int64(*v)>>63))
	} else if x := c.takeUint(); !c.failed {
		*v = T(int64(x>>1) ^ -int64(x&1))
	}
}

// Word codes a number in eight bytes, which is quicker than Int for large ones.
func Word[T ~int64 | ~uint64](c *Coder, v *T) {
	if !c.decoding {
		c.buf = binary.LittleEndian.AppendUint64(c.buf, uint64(*v))
	} else if b := c.take(8); b != nil {
		*v = T(binary.LittleEndian.Uint64(b))
	}
}

// Float codes a float64.
func Float(c *Coder, v *float64) {
	bits := math.Float64bits(*v)
	if Word(c, &bits); c.decoding {
		*v = math.Float64frombits(bits)
	}
}

// Bool codes a boolean. Its other bits are left to later store versions.
func Bool(c *Coder, v *bool) {
	var b uint8
	if *v {
		b = 1
	}
	if Uint(c, &b); c.decoding {
		c.Require(b <= 1)
		*v = b == 1
	}
}

// Bools codes up to seven booleans in a byte. While the later ones are false that is
// the form without them, so a later store version can use them to announce more fields.
func Bools(c *Coder, flags ...*bool) {
	var b uint8
	for i, flag := range flags {
		if *flag {
			b |= 1 << i
		}
	}
	if Uint(c, &b); c.decoding {
		c.Require(b>>len(flags) == 0)
		for i, flag := range flags {
			*flag = b&(1<<i) != 0
		}
	}
}

// Tail reports whether there are more fields at the very end of the input or, when
// encoding, whether they are needed. Without them the form is an earlier version's.
func Tail(c *Coder, needed bool) bool {
	if c.decoding {
		return len(c.Buffer()) > 0
	}
	return needed
}

// Fixed codes exactly len(v) bytes.
func Fixed(c *Coder, v []byte) {
	if c.decoding {
		copy(v, c.take(uint64(len(v))))
	} else {
		c.buf = append(c.buf, v...)
	}
}

// Bytes codes a byte slice. An empty one decodes as nil.
func Bytes[T ~[]byte](c *Coder, v *T) {
	if !c.decoding {
		c.putUint(uint64(len(*v)))
		c.buf = append(c.buf, *v...)
	} else if *v = c.takeSized(); len(*v) == 0 {
		*v = nil
	}
}

// String codes a string.
func String[T ~string](c *Coder, v *T) {
	if !c.decoding {
		c.putUint(uint64(len(*v)))
		c.buf = append(c.buf, *v...)
		return
	}
	b := c.takeSized()
	*v = T(unsafe.String(unsafe.SliceData(b), len(b)))
}

// Optional codes a number that may be absent.
func Optional(c *Coder, v **uint64) {
	present := *v != nil
	if Bool(c, &present); !present {
		return
	}
	if c.decoding {
		*v = new(uint64)
	}
	Uint(c, *v)
}

const trustedLength = 16

// All codes a slice's length, and yields its elements for the caller to code. A decoded
// slice grows as they arrive, so a false length allocates little.
func All[T any](c *Coder, v *[]T) iter.Seq[*T] {
	return func(yield func(*T) bool) {
		n := uint64(len(*v))
		if Uint(c, &n); c.decoding {
			*v = slices.Grow(*v, int(min(n, trustedLength)))
		}
		for i := uint64(0); i < n && !c.failed; i++ {
			if c.decoding {
				*v = append(*v, *new(T))
			}
			if !yield(&(*v)[i]) {
				return
			}
		}
	}
}

// Each is a loop over All. It moves the Coder to the heap, which the loop itself does not.
func Each[T any](c *Coder, v *[]T, code func(*T, *Coder)) {
	for element := range All(c, v) {
		code(element, c)
	}
}
