package gateway

import (
	"bytes"
	"fmt"
	"net/http"
	"net/url"
	"sync/atomic"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/edge/api"
	"github.com/lanternway/lethe/internal/io/host"
	"github.com/lanternway/lethe/internal/io/httpserver"
	"github.com/lanternway/lethe/internal/wire"
)

// screenedKinds are the bodies of the routes that floods come by.
var screenedKinds = map[string]any{
	api.PathPut: (*api.Put)(nil), api.PathGet: (*api.Get)(nil), api.PathList: (*api.List)(nil),
	api.PathSearch: (*api.Search)(nil), api.PathTouch: (*api.Touch)(nil), api.PathBatch: (*api.Batch)(nil),
}

// screenFor is how long after a refusal requests are screened.
const screenFor = time.Second

type screening struct {
	until atomic.Int64 // on host.Elapsed; zero once that has passed
	last  atomic.Pointer[cannedRefusal]
}

// A cannedRefusal is good for a second, since it holds the date.
type cannedRefusal struct {
	refusal memory.Error
	second  int64
	reply   []byte
}

// screen refuses only what admit would refuse at once, for a quarter of the cost.
func (g *gateway) screen(request httpserver.Glimpse) []byte {
	until := g.screening.until.Load()
	if until == 0 {
		return nil
	}
	now := host.Elapsed()
	if now > time.Duration(until) {
		g.screening.until.CompareAndSwap(until, 0)
	}
	kind, screened := screenedKinds[string(request.Path)]
	if !screened {
		return nil
	}
	credential := wire.ParseCredential(keyIn(string(request.Authorization), string(request.APIKey)))
	caller, unknown := g.doorman.ring.Load().Identify(g.doorman.standing, &credential)
	if unknown != nil {
		return nil
	}
	refusal := g.doorman.spend(caller, 0, now)
	if refusal == nil {
		d := demand{tenant: caller.Actor().Key, impatient: !request.Timed, body: request.Body, url: new(url.URL)}
		d.glance(kind)
		surplus := g.gates.cpu.gate.Refuses(d.work(d.class, d.cpuCost()))
		if surplus == nil {
			return nil
		}
		refusal = surplus.Err("this gateway")
	}
	g.screening.until.Store(int64(now + screenFor))
	g.metrics.requests.WithLabelValues(string(request.Path), string(refusal.Code)).Inc()
	return g.screening.replyFor(refusal, g.client.Now())
}

func (s *screening) replyFor(refusal *memory.Error, now time.Time) []byte {
	if last := s.last.Load(); last != nil && last.refusal == *refusal && last.second == now.Unix() {
		return last.reply
	}
	body := &heldReply{header: http.Header{}}
	setDate(body, now)
	writeRefusal(body, http.StatusTooManyRequests, refusal)
	reply := bytes.NewBufferString("HTTP/1.1 429 Too Many Requests\r\n")
	_ = body.header.Write(reply) // a buffer takes everything
	fmt.Fprint(reply, "\r\n", body.String())
	s.last.Store(&cannedRefusal{*refusal, now.Unix(), reply.Bytes()})
	return reply.Bytes()
}
