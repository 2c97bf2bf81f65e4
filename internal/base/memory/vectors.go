package memory

import (
	"bytes"
	"encoding/binary"
	"iter"
)

// A record may have several embeddings of one length, such as one for each field.
// They are kept as one Vector, with a float that is no number between them.
var between = binary.LittleEndian.AppendUint32(nil, betweenBits)

const betweenBits = 0x7fff_ffff

// MaxEmbeddings is how many of one dimension fit in a record.
const MaxEmbeddings = MaxEmbeddingsBytes / 8

// VectorsOf packs a record's embeddings.
func VectorsOf(first []float32, more [][]float32) Vector {
	v := VectorOf(first)
	for _, floats := range more {
		v = append(append(v, between...), VectorOf(floats)...)
	}
	return v
}

// Parts yields the embeddings in a Vector that has passed CheckParts.
func (v Vector) Parts() iter.Seq[Vector] { return v.PartsOf(v.Floats().firstDimensions()) }

// PartsOf is Parts if they have these dimensions, and otherwise yields nothing.
func (v Vector) PartsOf(dimensions int) iter.Seq[Vector] {
	v = v.Floats()
	return func(yield func(Vector) bool) {
		size := 4 * dimensions
		if len(v) == 0 || (len(v)+4)%(size+4) != 0 || len(v) > size && !bytes.HasPrefix(v[size:], between) {
			return
		}
		for at := 0; at < len(v) && yield(v[at:at+size]); {
			at += size + 4
		}
	}
}

func (v Vector) firstDimensions() (count int) {
	for count < v.Dimensions() && binary.LittleEndian.Uint32(v[4*count:]) != betweenBits {
		count++
	}
	return count
}

// CheckParts is Check for a record's embeddings.
func (v Vector) CheckParts() *Error {
	v = v.Floats()
	size := 4 * v.firstDimensions()
	switch {
	case size == len(v) || len(v)%4 != 0:
		return v.Check()
	case len(v) > MaxEmbeddingsBytes:
		return Errorf(TooLarge, "the embeddings have %d bytes together; the limit is %d", len(v), MaxEmbeddingsBytes)
	case size == 0:
		return Errorf(InvalidRequest, "more_embeddings needs an embedding")
	}
	for rest, more := v, true; more; {
		if len(rest) < size {
			return errUnequalParts
		}
		if err := rest[:size].Check(); err != nil {
			return err
		}
		if rest, more = bytes.CutPrefix(rest[size:], between); !more && len(rest) > 0 {
			return errUnequalParts
		}
	}
	return nil
}

var errUnequalParts = Errorf(InvalidRequest, "more_embeddings must all have the dimensions of embedding")
