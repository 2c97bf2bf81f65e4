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
	"math"
	"unsafe"
)

// ErrMalformed reports input that no encoder wrote.
var ErrMalformed = errors.New("malformed encoding")

// A Coder either appends fields to a buffer or consumes them from one. After a
// decoding error it leaves all further fields as they are.
type Coder struct {
	buf      []byte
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
func (c *Coder) Buffer() []byte { return c.buf }

// Decoding reports the Coder's direction.
func (c *Coder) Decoding() bool { return c.decoding }

// Failed reports whether the input has turned out to be malformed.
func (c *Coder) Failed() bool { return c.failed }

// Require marks the input as malformed unless ok.
func (c *Coder) Require(ok bool) {
	if c.decoding && !ok {
		c.failed, c.buf = true, nil
	}
}

// Finish reports whether the input was well formed and has been used up.
func (c *Coder) Finish() error {
	if c.failed || len(c.buf) > 0 {
		return ErrMalformed
	}
	return nil
}

func (c *Coder) take(n uint64) []byte {
	if c.Require(n <= uint64(len(c.buf))); c.failed {
		return nil
	}
	taken := c.buf[:n:n]
	c.buf = c.buf[n:]
	return taken
}

// Uint codes an unsigned number in one to ten bytes.
func Uint[T ~uint8 | ~uint32 | ~uint64](c *Coder, v *T) {
	if !c.decoding {
		c.buf = binary.AppendUvarint(c.buf, uint64(*v))
		return
	}
	x, n := binary.Uvarint(c.buf)
	if c.Require(n > 0 && uint64(T(x)) == x); !c.failed {
		*v, c.buf = T(x), c.buf[n:]
	}
}

// Int codes a signed number in one to ten bytes.
func Int[T ~int | ~int64](c *Coder, v *T) {
	if !c.decoding {
		c.buf = binary.AppendVarint(c.buf, int64(*v))
		return
	}
	x, n := binary.Varint(c.buf)
	if c.Require(n > 0); !c.failed {
		*v, c.buf = T(x), c.buf[n:]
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

// Bool codes a boolean.
func Bool(c *Coder, v *bool) {
	var b uint8
	if *v {
		b = 1
	}
	if Uint(c, &b); c.decoding {
		*v = b != 0
	}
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
	n := uint64(len(*v))
	Uint(c, &n)
	if !c.decoding {
		c.buf = append(c.buf, *v...)
	} else if *v = nil; n > 0 {
		*v = c.take(n)
	}
}

// String codes a string.
func String[T ~string](c *Coder, v *T) {
	n := uint64(len(*v))
	Uint(c, &n)
	if !c.decoding {
		c.buf = append(c.buf, *v...)
		return
	}
	b := c.take(n)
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

// Each codes a slice, with code for each element. A decoded slice grows as its
// elements arrive, so a false length allocates nothing.
func Each[T any](c *Coder, v *[]T, code func(*T, *Coder)) {
	n := uint64(len(*v))
	Uint(c, &n)
	for i := uint64(0); i < n && !c.failed; i++ {
		if c.decoding {
			*v = append(*v, *new(T))
		}
		code(&(*v)[i], c)
	}
}
