package toolbox

import (
	"bytes"
	"context"
	"fmt"

	"github.com/modelcontextprotocol/go-sdk/jsonrpc"

	"github.com/lanternway/lethe/internal/io/outlet"
)

// A basis is what a tool's result rests on. A tool may look before it acts, so only its latest call counts.
type basis struct{ check func(context.Context) error }

type basisKey struct{}

// Rely is for the Store of a stream, with the context of its call. Each part of the
// tool's result is written only if check has just returned nil.
func Rely(ctx context.Context, check func(context.Context) error) {
	if b, ok := ctx.Value(basisKey{}).(*basis); ok {
		b.check = check
	}
}

func callKey(id jsonrpc.ID) string { return fmt.Sprintf("%#v", id.Raw()) }

func (s *stream) takeBasis(id jsonrpc.ID) basis {
	if b, ok := s.bases.LoadAndDelete(callKey(id)); ok {
		return *b.(*basis)
	}
	return basis{}
}

// A reply is a message on its way out.
type reply struct {
	id   jsonrpc.ID
	line []byte
	basis
}

// send writes replies as one line. If one may no longer be shown, it breaks that line
// off, and writes it anew with an error in that one's place.
func (s *stream) send(ctx context.Context, replies []reply, inBatch bool) error {
	for brokenOff := false; ; {
		var lines [][]byte
		for _, r := range replies {
			lines = append(lines, r.line)
		}
		text := bytes.Join(lines, []byte(","))
		if inBatch {
			text = fmt.Appendf(nil, "[%s]", text)
		}
		if brokenOff {
			text = append([]byte("\n"), text...)
		}
		var withdrawn *reply
		sent, cause := outlet.Write(ctx, s.out, append(text, '\n'), func(sent int) error {
			for i := 0; i < len(replies) && sent < len(text); i++ {
				if r := &replies[i]; r.check != nil {
					if err := r.check(ctx); err != nil {
						withdrawn = r
						return err
					}
				}
			}
			return nil
		})
		if withdrawn == nil {
			return cause
		}
		line, err := jsonrpc.EncodeMessage(&jsonrpc.Response{ID: withdrawn.id, Error: &jsonrpc.Error{Code: jsonrpc.CodeInternalError, Message: cause.Error()}})
		if err != nil {
			return err
		}
		if *withdrawn = (reply{line: line}); sent > 0 {
			brokenOff = text[sent-1] != '\n'
		}
	}
}
