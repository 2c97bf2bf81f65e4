package memory

import (
	"encoding/binary"
	"slices"
)

// Embeddings of two models do not compare, even at one size. So a Vector may end with its model's name:
// the name, a byte with its length, and a float that is no number. No checked float has those bits.
const namedBits = 0x7fff_fffe

const (
	// MaxModelBytes is the longest name of a model.
	MaxModelBytes = 255
	namedSuffix   = 5
)

// CheckModel refuses a name that a Vector cannot carry.
func CheckModel(model string) *Error {
	if len(model) > MaxModelBytes {
		return Errorf(TooLarge, "embedding_model has %d bytes; the limit is %d", len(model), MaxModelBytes)
	}
	return nil
}

// Of returns the embeddings with the name of their model, which has passed CheckModel. Either may be empty.
func (v Vector) Of(model string) Vector {
	if len(v) == 0 || model == "" {
		return v
	}
	named := append(slices.Clip(v), model...)
	return binary.LittleEndian.AppendUint32(append(named, byte(len(model))), namedBits)
}

// Split returns the embeddings alone, and the name of their model if it is known.
func (v Vector) Split() (floats Vector, model []byte) {
	end := len(v) - namedSuffix
	if end < 0 || binary.LittleEndian.Uint32(v[end+1:]) != namedBits {
		return v, nil
	}
	start := end - int(v[end])
	if start <= 0 || start == end {
		return v, nil // which no check passes
	}
	return v[:start:start], v[start:end]
}

// Floats returns the embeddings without the name of their model.
func (v Vector) Floats() Vector {
	floats, _ := v.Split()
	return floats
}

// Model returns the name of the model, or "" if it is unknown.
func (v Vector) Model() string {
	_, model := v.Split()
	return string(model)
}

// NamesModel reports whether the Vector has the name of its model.
func (v Vector) NamesModel() bool { return len(v.Floats()) < len(v) }
