package gateway

import (
	"errors"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/cli/dev"
	"github.com/lanternway/lethe/internal/cli/dev/devtest"
	"github.com/lanternway/lethe/internal/edge/api"
)

// The client reads nothing until the gateway is done with its connection. By then most
// of its answers wait in the gateway's socket, and so do most of its requests.
func TestClosingAPipelinedConnectionLosesNoAnswer(t *testing.T) {
	t.Parallel()
	const answered = 10
	get := raw(http.MethodPost, api.PathGet, `{"owner": "ana", "key": "k"}`)
	endings := map[string]func(*caller, *slowClock){
		"it is too old":     func(_ *caller, clock *slowClock) { clock.pause()() },
		"the gateway stops": func(c *caller, _ *slowClock) { go c.stop(); awaitRefusedDial(c) },
	}
	for name, end := range endings {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			overBothSchemes(t, func(t *testing.T, options Options, dial func(*caller) line) {
				model, asked, letGo := heldModel(t)
				clock, text := newSlowClock(time.Minute), strings.Repeat("x", 30_000)
				options.Nodes, options.Embedder = devtest.Start(t, dev.Config{Nodes: 1}).Addresses(), model
				c := serveOn(t, clock.read, options)
				serve(t, Options{Nodes: options.Nodes}).ok(api.PathPut, `{"owner": "ana", "key": "k", "ttl_seconds": 600, "value": "`+text+`"}`)

				l := dial(c).warm()
				l.send(slices.Repeat([]string{get}, answered)...).send(raw(http.MethodPost, api.PathSearch, `{"owner": "bob", "query": "tea"}`))
				<-asked
				l.send(slices.Repeat([]string{get}, 200)...)
				end(c, clock)
				close(letGo)
				time.Sleep(time.Second) // a slow reader

				for range answered {
					if r := l.reply(); r.Get("memory.value").Str != text {
						t.Fatalf("a get got %d", r.status)
					}
				}
				l.reply().has(t, "memories", `[]`)
				if rest, err := io.ReadAll(l.replies); len(rest) > 0 || err != nil {
					t.Errorf("the connection ended with %d more bytes, and %v", len(rest), err)
				}
			})
		})
	}
}

func awaitRefusedDial(c *caller) {
	devtest.Eventually(c.t, func() error {
		conn, err := net.Dial("tcp", strings.TrimPrefix(c.url, "http://"))
		if err != nil {
			return nil
		}
		return errors.Join(io.ErrNoProgress, conn.Close())
	})
}
