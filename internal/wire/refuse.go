package wire

import (
	"encoding/json"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/memory"
)

// KindBytes is how much of a frame tells its kind, whether or not it has a key.
const KindBytes = 2 + len(Credential{})

// RefusalFrame returns the answer that refuses a frame, of which only the first
// KindBytes are needed.
func RefusalFrame(frame []byte, err *memory.Error) []byte {
	if _, inner := Unkeyed(frame); len(inner) > 0 {
		if kind, _, _ := Open(inner); kind == DataFrame {
			return codec.Append(nil, Refusal(err))
		}
	}
	return JSON(Reply{Err: err})
}

// OnlyReads reports whether a frame is sure to have changed nothing.
func OnlyReads(frame []byte) bool {
	_, inner := Unkeyed(frame)
	if len(inner) == 0 {
		return true
	}
	switch kind, _, body := Open(inner); kind {
	case DataFrame:
		var request Request
		return codec.Decode(body, &request) == nil && !request.Writes()
	case ControlFrame:
		var call Call
		return json.Unmarshal(body, &call) == nil && call.Verb.Reads()
	default:
		return kind == MapFrame
	}
}
