package toolbox

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"net/http"
	"strconv"
	"sync"
	"time"

	"github.com/modelcontextprotocol/go-sdk/jsonrpc"
	"github.com/modelcontextprotocol/go-sdk/mcp"
	"github.com/tidwall/gjson"

	"github.com/lanternway/lethe/internal/io/arrival"
)

// CountMessages returns how many messages some JSON-RPC holds: one, unless it is a batch.
func CountMessages(data []byte) int {
	if bytes.HasPrefix(bytes.TrimSpace(data), []byte("[")) {
		return int(gjson.GetBytes(data, "#").Int())
	}
	return 1
}

// headerArrived carries a message's time through the SDK, which has no other room for it.
const headerArrived = "Arrived"

// ServeStream serves until the input ends. The context of each call to the Store
// has the time at which its message arrived.
func (t *Toolbox) ServeStream(ctx context.Context, in *arrival.File, out io.WriteCloser) error {
	server := t.Server()
	server.AddReceivingMiddleware(func(next mcp.MethodHandler) mcp.MethodHandler {
		return func(ctx context.Context, method string, request mcp.Request) (mcp.Result, error) {
			if extra := request.GetExtra(); extra != nil {
				arrived, err := strconv.ParseInt(extra.Header.Get(headerArrived), 10, 64)
				if err != nil {
					return nil, err
				}
				ctx = arrival.With(ctx, arrival.Request{Arrived: time.Duration(arrived)})
			}
			return next(ctx, method, request)
		}
	})
	return server.Run(ctx, &stream{in: in, values: json.NewDecoder(in), out: out})
}

// A stream is the SDK's transport, with the time of each message. The SDK reads
// ahead, so the times wait in a queue of their own.
type stream struct {
	mcp.Connection
	in     *arrival.File
	values *json.Decoder
	out    io.WriteCloser

	mu      sync.Mutex
	arrived []time.Duration
}

func (s *stream) Connect(ctx context.Context) (_ mcp.Connection, err error) {
	reader, writer := io.Pipe()
	go func() { writer.CloseWithError(s.copyTo(writer)) }()
	s.Connection, err = (&mcp.IOTransport{Reader: reader, Writer: s.out}).Connect(ctx)
	return s, err
}

func (s *stream) copyTo(sdk io.Writer) error {
	for {
		var value json.RawMessage
		if err := s.values.Decode(&value); err != nil {
			return err
		}
		// The decoder reads only when it must, so the value ended in the latest read.
		s.mu.Lock()
		for range CountMessages(value) {
			s.arrived = append(s.arrived, s.in.Arrived())
		}
		s.mu.Unlock()
		if _, err := sdk.Write(append(value, '\n')); err != nil {
			return err
		}
	}
}

func (s *stream) Read(ctx context.Context) (jsonrpc.Message, error) {
	message, err := s.Connection.Read(ctx)
	if err != nil {
		return nil, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if request, ok := message.(*jsonrpc.Request); ok {
		request.Extra = &mcp.RequestExtra{Header: http.Header{headerArrived: {strconv.FormatInt(int64(s.arrived[0]), 10)}}}
	}
	s.arrived = s.arrived[1:]
	return message, nil
}
