package gateway

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"time"
	"unicode/utf8"

	"github.com/modelcontextprotocol/go-sdk/mcp"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/base/admit"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/control/access"
	"github.com/lanternway/lethe/internal/edge/api"
	"github.com/lanternway/lethe/internal/edge/toolbox"
	"github.com/lanternway/lethe/internal/io/arrival"
	"github.com/lanternway/lethe/internal/io/host"
	"github.com/lanternway/lethe/internal/io/httpserver"
)

const (
	pathMCP     = "/mcp"
	headerOwner = "Lethe-Owner"

	maxMCPBytes    = 2 << 20
	maxMCPMessages = 16 // in a batch, which the SDK runs side by side
)

// The tools call the other routes, so this one cannot be in their literal.
func init() { routes[pathMCP] = route{http.MethodPost: (*gateway).serveMCP} }

// serveMCP keeps no session, so that any gateway can take any request, and no
// events, which would be replies kept for replay.
func (g *gateway) serveMCP(w http.ResponseWriter, r *http.Request) error {
	caller, _, err := g.identify(w, r)
	if err != nil {
		return err
	}
	var body bytes.Buffer
	if err := httpserver.ReadAll(w, r, &body, maxMCPBytes); err != nil {
		return err
	}
	turn, err := g.gates.cpu.enter(r.Context(), demandOfMCP(caller, r, body.Bytes()))
	if err != nil {
		return err
	}
	defer turn.Leave()
	if err := checkMessages(r, &body); err != nil {
		return err
	}
	shown := &toolReplies{client: w}
	defer shown.release()
	tools := &toolbox.Toolbox{DefaultLifetime: g.DefaultLifetime, ForgetAll: g.MCPForgetAll, Store: g.storeFor(r, shown)}
	tools.IdempotencyKey = r.Header.Get(api.HeaderIdempotencyKey)
	named := r.Header.Values(headerOwner)
	switch tools.Owner = cmp.Or(g.MCPOwner, caller.Owner(), r.Header.Get(headerOwner)); {
	case len(named) > 1 || len(named) == 1 && named[0] != tools.Owner:
		return memory.Errorf(memory.Forbidden, "the header %s is repeated, or is not the owner of the key or of this gateway's --mcp-owner", headerOwner)
	case !utf8.ValidString(tools.Owner):
		return memory.Errorf(memory.InvalidRequest, "the header %s must be UTF-8, not %+.40q; some clients send Latin-1 unless they are given bytes", headerOwner, tools.Owner)
	case tools.Owner == "":
		// Clients show a tool's error, where they would hide that of an HTTP request.
		tools.Store = func(context.Context, string, any, func([]byte) error) error {
			return memory.Errorf(memory.InvalidRequest,
				"no owner is set up: give the MCP client a key that is confined to one, or have it send the header %s, or start the gateway with --mcp-owner", headerOwner)
		}
	}
	handler := mcp.NewStreamableHTTPHandler(func(*http.Request) *mcp.Server { return tools.Server() }, &mcp.StreamableHTTPOptions{
		Stateless: true, JSONResponse: true, PropagateRequestCancellation: true,
		DisableLocalhostProtection: true, // the guard has seen to it, and knows --allow-host
	})
	w.(*httpserver.Exchange).SendWhile(shown.mayShow, func() { handler.ServeHTTP(w, r) })
	return nil
}

// demandOfMCP is for the SDK's own work. Each tool's call then passes the gates by itself.
func demandOfMCP(caller access.Caller, r *http.Request, body []byte) *demand {
	d := &demand{class: admit.Read, tenant: caller.Actor().Key, impatient: true, operations: 32, body: body, owner: hashOfOwner(r.Header.Get(headerOwner))}
	if bytes.Contains(body, []byte(`"forget`)) {
		d.class = admit.Control
	}
	return d
}

// checkMessages holds a body to the limits before the SDK sees it.
func checkMessages(r *http.Request, body *bytes.Buffer) error {
	if err := memory.CheckNesting("the body", body.Bytes()); err != nil {
		return err
	}
	switch messages := toolbox.CountMessages(body.Bytes()); {
	case messages > maxMCPMessages:
		return memory.Errorf(memory.TooLarge, "the batch has more than %d messages; send them one at a time", maxMCPMessages)
	case messages > 1 && r.Header.Get(api.HeaderIdempotencyKey) != "":
		return memory.Errorf(memory.InvalidRequest, "an %s stands for one message; send them one at a time", api.HeaderIdempotencyKey)
	}
	r.Body = io.NopCloser(body)
	return nil
}

// storeFor has the tools call this gateway's own routes, with the headers of the
// request that they serve, and its time. They can do nothing that its sender could not.
func (g *gateway) storeFor(outer *http.Request, shown *toolReplies) toolbox.Store {
	request, _ := arrival.From(outer.Context())
	return func(ctx context.Context, path string, body any, prepare func([]byte) error) error {
		r := outer.Clone(arrival.With(ctx, request))
		r.URL.Path = path
		for range maxLapses {
			r.Body = io.NopCloser(bytes.NewReader(api.Append(nil, body)))
			reply, sent := &heldReply{header: http.Header{}, client: shown.client}, host.Elapsed()
			shown.expect(ctx, reply)
			if err := routes[path][http.MethodPost](g, reply, r); err != nil {
				return err
			}
			shown.hold(&reply.call.Load().room)
			if err := prepare(reply.Bytes()); err != nil {
				return err
			}
			ms, err := strconv.Atoi(reply.header.Get(api.HeaderValidFor))
			if lapses := err == nil; !lapses || host.Elapsed() < sent+time.Duration(ms)*time.Millisecond {
				return nil
			}
			g.metrics.lapses.Inc()
			r.Header.Set(api.HeaderValidFor, strconv.FormatInt(client.MaxValidity.Milliseconds(), 10))
		}
		return errLapsed
	}
}

// toolReplies are what the results of one MCP request are made of. A tool may look before
// it acts, so only its latest reply counts.
type toolReplies struct {
	latest sync.Map // from a tool's context to its *heldReply
	client http.ResponseWriter

	mu             sync.Mutex
	rooms          []*replyRoom // which count until the results are sent
	sending, ended bool
}

// expect comes before a tool's next reply is made.
func (t *toolReplies) expect(tool context.Context, reply *heldReply) {
	if earlier, ok := t.latest.Swap(tool, reply); ok {
		if c := earlier.(*heldReply).call.Load(); c != nil {
			t.mu.Lock()
			defer t.mu.Unlock()
			c.room.release()
		}
	}
}

func (t *toolReplies) hold(room *replyRoom) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.rooms = append(t.rooms, room); t.ended { // a tool may outlive a request that was cancelled
		room.release()
	}
}

func (t *toolReplies) awaitClient() {
	t.mu.Lock()
	defer t.mu.Unlock()
	if !t.sending {
		t.sending = true
		for _, room := range t.rooms {
			room.awaitClient()
		}
	}
}

func (t *toolReplies) release() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.ended = true
	for _, room := range t.rooms {
		room.release()
	}
}

// mayShow looks again after any recheck, during which another reply may have lapsed.
func (t *toolReplies) mayShow() bool {
	t.awaitClient()
	for range maxLapses {
		rechecked := false
		for ctx, reply := range t.latest.Range {
			if c := reply.(*heldReply).call.Load(); c != nil && c.lapsed() {
				if rechecked = true; !c.mayShow(ctx.(context.Context)) {
					return false
				}
			}
		}
		if !rechecked {
			return true
		}
	}
	return false
}

// A heldReply takes what a route writes, which is always a success.
type heldReply struct {
	bytes.Buffer
	header http.Header
	client http.ResponseWriter  // of the MCP request
	call   atomic.Pointer[call] // that has made it
}

func (h *heldReply) Header() http.Header { return h.header }

func (h *heldReply) CutOff() { cutOff(h.client) }

func (*heldReply) WriteHeader(int) {}
