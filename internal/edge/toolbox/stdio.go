package toolbox

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"strconv"
	"sync"
	"time"

	"github.com/modelcontextprotocol/go-sdk/jsonrpc"
	"github.com/modelcontextprotocol/go-sdk/mcp"
	"github.com/tidwall/gjson"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/io/arrival"
)

// CountMessages returns how many messages some JSON-RPC holds: one, unless it is a batch.
func CountMessages(data []byte) int {
	if bytes.HasPrefix(bytes.TrimSpace(data), []byte("[")) {
		return int(gjson.GetBytes(data, "#").Int())
	}
	return 1
}

// These carry a message's time and id through the SDK, which has no other room for them.
const headerArrived, headerCall = "Arrived", "Call"

// ServeStream serves until the input has ended and each call has been answered. The
// context of each call to the Store has the time at which its message arrived.
func (t *Toolbox) ServeStream(ctx context.Context, in *arrival.File, out io.WriteCloser) error {
	server, s := t.Server(), &stream{in: in, out: out}
	server.AddReceivingMiddleware(func(next mcp.MethodHandler) mcp.MethodHandler {
		return func(ctx context.Context, method string, request mcp.Request) (mcp.Result, error) {
			if extra := request.GetExtra(); extra != nil {
				arrived, err := strconv.ParseInt(extra.Header.Get(headerArrived), 10, 64)
				if err != nil {
					return nil, err
				}
				ctx = arrival.With(ctx, arrival.Request{Arrived: time.Duration(arrived)})
				if b, ok := s.bases.Load(extra.Header.Get(headerCall)); ok {
					ctx = context.WithValue(ctx, basisKey{}, b)
				}
			}
			return next(ctx, method, request)
		}
	})
	return server.Run(ctx, s)
}

// A stream is a transport of one message or batch to a line. The SDK's own would end
// at the first bad line, and does not know when a message arrived.
type stream struct {
	in       *arrival.File
	incoming chan jsonrpc.Message
	ended    context.Context // its cause is that of the input's end
	end      context.CancelCauseFunc
	bases    sync.Map // from the callKey of each unanswered call to its *basis

	mu         sync.Mutex
	out        io.WriteCloser
	unanswered map[jsonrpc.ID]*batch // nil for a call that came alone
	inputEnd   error
}

// A batch is answered in one line, once all its calls have been.
type batch struct {
	calls   int
	replies []reply
}

func (s *stream) Connect(context.Context) (mcp.Connection, error) {
	s.incoming, s.unanswered = make(chan jsonrpc.Message), map[jsonrpc.ID]*batch{}
	s.ended, s.end = context.WithCancelCause(context.Background())
	go s.readLines()
	return s, nil
}

func (s *stream) readLines() {
	for lines := bufio.NewReader(s.in); s.ended.Err() == nil; {
		line, err := readLine(lines)
		if len(bytes.TrimSpace(line)) > 0 {
			err = cmp.Or(s.take(line), err)
		}
		if err != nil {
			s.mu.Lock()
			defer s.mu.Unlock()
			s.inputEnd = err
			s.endIfDone()
			return
		}
	}
}

// endIfDone holds the input's end back from the SDK, which would cancel the calls under way.
func (s *stream) endIfDone() {
	if s.inputEnd != nil && len(s.unanswered) == 0 {
		s.end(s.inputEnd)
	}
}

const maxLineBytes = 16 << 20

// readLine keeps of a line that is too long only enough to show that.
func readLine(lines *bufio.Reader) (line []byte, err error) {
	for err = bufio.ErrBufferFull; errors.Is(err, bufio.ErrBufferFull); {
		var part []byte
		if part, err = lines.ReadSlice('\n'); len(line) <= maxLineBytes {
			line = append(line, part...)
		}
	}
	return line, err
}

// take hands a line's messages on, or answers that it is a bad one.
func (s *stream) take(line []byte) error {
	messages, refusal := s.parse(line)
	if refusal != nil {
		s.mu.Lock()
		defer s.mu.Unlock()
		return json.NewEncoder(s.out).Encode(map[string]any{"jsonrpc": "2.0", "id": nil, "error": refusal})
	}
	// The reader reads only when it must, so the line ended in the latest read.
	arrived := strconv.FormatInt(int64(s.in.Arrived()), 10)
	for _, message := range messages {
		if request, ok := message.(*jsonrpc.Request); ok {
			request.Extra = &mcp.RequestExtra{Header: http.Header{headerArrived: {arrived}, headerCall: {callKey(request.ID)}}}
			if request.IsCall() {
				s.bases.LoadOrStore(callKey(request.ID), new(basis))
			}
		}
		select {
		case s.incoming <- message:
		case <-s.ended.Done():
		}
	}
	return nil
}

func invalidLine(cause any) *jsonrpc.Error {
	return &jsonrpc.Error{Code: jsonrpc.CodeInvalidRequest, Message: fmt.Sprint(cause)}
}

func (s *stream) parse(line []byte) (messages []jsonrpc.Message, _ *jsonrpc.Error) {
	if len(line) > maxLineBytes {
		return nil, invalidLine(fmt.Sprintf("the line has more than %d bytes", maxLineBytes))
	}
	if err := memory.CheckNesting("the line", line); err != nil {
		return nil, invalidLine(err.Message)
	}
	if !json.Valid(line) {
		return nil, &jsonrpc.Error{Code: jsonrpc.CodeParseError, Message: "the line is not valid JSON"}
	}
	value := gjson.ParseBytes(line)
	for _, part := range value.Array() { // which is the value itself, unless that is a list
		message, err := jsonrpc.DecodeMessage([]byte(part.Raw))
		if err != nil {
			return nil, invalidLine(err)
		}
		messages = append(messages, message)
	}
	switch {
	case len(messages) == 0:
		return nil, invalidLine("the line has no message")
	case !s.expect(messages, value.IsArray()):
		return nil, invalidLine("the line repeats the id of a call that has no answer yet; give each call its own")
	}
	return messages, nil
}

// expect notes a line's calls, unless an id is in use. The SDK would drop such a call in silence.
func (s *stream) expect(messages []jsonrpc.Message, inBatch bool) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	var b *batch
	if inBatch {
		b = new(batch)
	}
	calls := map[jsonrpc.ID]*batch{}
	for _, message := range messages {
		if request, ok := message.(*jsonrpc.Request); ok && request.IsCall() {
			_, twice := calls[request.ID]
			if _, inUse := s.unanswered[request.ID]; twice || inUse {
				return false
			}
			calls[request.ID] = b
		}
	}
	if inBatch {
		b.calls = len(calls)
	}
	maps.Copy(s.unanswered, calls)
	return true
}

func (s *stream) Read(ctx context.Context) (jsonrpc.Message, error) {
	select {
	case message := <-s.incoming:
		return message, nil
	case <-s.ended.Done():
		return nil, context.Cause(s.ended)
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (s *stream) Write(ctx context.Context, message jsonrpc.Message) error {
	line, err := jsonrpc.EncodeMessage(message)
	if err != nil {
		return err
	}
	replies, inBatch := []reply{{line: line}}, false
	s.mu.Lock()
	defer s.mu.Unlock()
	defer s.endIfDone()
	if response, ok := message.(*jsonrpc.Response); ok {
		replies[0].id, replies[0].basis = response.ID, s.takeBasis(response.ID)
		b := s.unanswered[response.ID]
		if delete(s.unanswered, response.ID); b != nil {
			if b.replies = append(b.replies, replies[0]); len(b.replies) < b.calls {
				return nil
			}
			replies, inBatch = b.replies, true
		}
	}
	return s.send(context.WithoutCancel(ctx), replies, inBatch)
}

func (s *stream) Close() error {
	s.end(io.EOF)
	return s.out.Close()
}

func (*stream) SessionID() string { return "" }
