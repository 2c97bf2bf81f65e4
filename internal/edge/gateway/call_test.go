package gateway

import (
	"bytes"
	"errors"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/tidwall/gjson"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/cli/dev"
	"github.com/lanternway/lethe/internal/cli/dev/devtest"
	"github.com/lanternway/lethe/internal/edge/api"
	"github.com/lanternway/lethe/internal/io/host"
)

func TestAReplyHeldAcrossAnEraseIsReadAgain(t *testing.T) {
	t.Parallel()
	ctx, cluster := devtest.Context(t), devtest.Dial(t, devtest.Start(t, dev.Config{}), client.Options{})

	// run saves a secret and sends a batch that reads it and writes another key.
	// The secret is erased while the gateway holds its first reply.
	run := func(owner string, secondTry error) (string, error) {
		if _, err := cluster.Put(ctx, client.PutRequest{Owner: owner, Key: "secret", Value: []byte("1"), Lifetime: client.Lifetime{UntilErased: true}}); err != nil {
			t.Fatal(err)
		}
		batch := &api.Batch{Owner: owner, Operations: []api.Operation{
			{Get: &api.Get{Name: api.Name{Key: "secret"}}},
			{Put: &api.Put{Name: api.Name{Key: "other"}, Value: []byte("2"), Lifetime: api.Lifetime{KeepUntilErased: true}}},
		}}
		g, c, w := &gateway{metrics: newMetrics()}, &call{doors: new(Doors), client: cluster, arrived: host.Elapsed()}, httptest.NewRecorder()
		held := false
		err := g.respond(ctx, w, c, new(bytes.Buffer), func() (any, error) {
			if held && secondTry != nil {
				return nil, secondTry
			}
			reply, err := c.batch(ctx, batch)
			if err == nil && !held {
				held = true
				_, err = cluster.EraseKey(ctx, client.EraseKeyRequest{Owner: owner, Key: "secret"})
			}
			return reply, err
		})
		return w.Body.String(), err
	}

	body, err := run("ana", nil)
	if err != nil || gjson.Get(body, "[results.0.memory,results.1.revision]").Raw != "[null,2]" {
		t.Errorf("got %s, %v; want no secret, and one write", body, err)
	}
	if body, err = run("bo", memory.Errorf(memory.BelowFloor, "the floor has risen")); body != "" || !errors.Is(err, memory.OutcomeUnknown) {
		t.Errorf("got %s, %v; the batch was applied, so it must not pass for refused", body, err)
	}
}

func TestValidFor(t *testing.T) {
	for _, test := range []struct{ granted, taken, left, want time.Duration }{
		{50, 3, 49, 50},      // prompt: the grant
		{50, 3, 40, 43},      // never past the true end
		{50, 2000, 45, 2045}, // after an election: still of use to the caller
	} {
		if got := validFor(test.granted, test.taken, test.left); got != test.want {
			t.Errorf("%+v: got %d", test, got)
		}
	}
}
