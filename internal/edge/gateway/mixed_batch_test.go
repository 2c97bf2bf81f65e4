package gateway

import (
	"bytes"
	"fmt"
	"math"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/cli/dev/devtest"
	"github.com/lanternway/lethe/internal/edge/api"
	"github.com/lanternway/lethe/internal/io/ration"
	"github.com/lanternway/lethe/internal/verify/openbug"
	"github.com/lanternway/lethe/internal/wire"
)

func TestABatchTakesNoReplyWithoutRoomThoughItsMemoryGrows(t *testing.T) {
	t.Parallel()
	const rounds, callers = 100, 8
	const put = `{"owner": "few", "key": "grows %d", "value": {"a": %q}, "ttl_seconds": 3600}`
	const batch = `{"owner": "few", "operations": [{"get": {"key": "grows %d"}}, ` + shortPut + `]}`
	g, large := newInner(t), strings.Repeat("x", 100_000)
	g.take(g.gates.replies, smallGatewayBytes/8)
	g.take(g.gates.replies, smallGatewayBytes/8)
	var calls sync.WaitGroup
	defer calls.Wait() // each round's last calls wait seconds for room
	for round := 0; round < rounds && !t.Failed(); round++ {
		var grown atomic.Bool
		for caller := range callers {
			calls.Go(func() {
				for !grown.Load() {
					w, r := httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, api.PathBatch, strings.NewReader(fmt.Sprintf(batch, round, caller)))
					if routes[api.PathBatch][http.MethodPost](g.gateway, w, r) == nil && w.Body.Len() > len(large) {
						t.Errorf("in round %d the gateway took a reply of %d bytes, though it has no room", round, w.Body.Len())
					}
				}
			})
		}
		err := g.post(api.PathPut, fmt.Sprintf(put, round, large))
		grown.Store(true)
		if err != nil {
			t.Fatal(err)
		}
	}
}

func TestABatchIsNotRefusedForTheRateThatItsTrialHasUsed(t *testing.T) {
	t.Parallel()
	g, ctx := newInner(t), devtest.Context(t)
	key, _, err := g.client.CreateKey(ctx, client.KeySpec{Name: "app", Roles: []client.Role{client.AdminRole, client.ReadRole, client.WriteRole}, Rate: 400})
	if err != nil {
		t.Fatal(err)
	}
	body := `{"owner": "few", "operations": [` + strings.Repeat(`{"get": {"key": "none"}}, `, 800) + fmt.Sprintf(shortPut, 0) + `]}`
	r := httptest.NewRequestWithContext(ctx, http.MethodPost, api.PathBatch, strings.NewReader(body))
	r.Header.Set("X-Api-Key", key)
	if err := routes[api.PathBatch][http.MethodPost](g.gateway, httptest.NewRecorder(), r); err != nil {
		t.Error(err)
	}
}

func TestABatchThatHasWrittenKeepsItsReadsThoughLargeRepliesHaveNoRoom(t *testing.T) {
	t.Parallel()
	g := newInner(t)
	swap := fmt.Sprintf(`{"owner": "few", "operations": [{"get": {"key": "k"}}, {"put": {"key": "k", "value": %q, "ttl_seconds": 3600}}]}`, strings.Repeat("x", 70<<10))
	g.serves(api.PathBatch, swap)
	g.replies.Take(smallGatewayBytes, 0, func() {})
	g.serves(api.PathBatch, swap)
	g.take(g.gates.replies, g.gates.replies.Limit())
}

func TestABatchWhoseMemoryHasGrownSinceItsTrialWritesOnceAndGetsItsReads(t *testing.T) {
	t.Parallel()
	g := newInner(t)
	all := g.replies.Take(smallGatewayBytes, 0, nil)
	g.readsGrown(`{"put": {"key": "new", "value": 1, "ttl_seconds": 3600, "if_revision": 0}}`, false, 2, all.Release)
}

func TestABatchThatErasesAMemoryWhichHasGrownShowsItWhileThereIsRoom(t *testing.T) {
	t.Parallel()
	g := newInner(t)
	for _, lean := range []bool{false, true} {
		g.readsGrown(`{"erase": {"scope": "key", "namespace": [], "key": "grown"}}`, lean, 1, func() {})
	}
}

// readsGrown makes a batch of a get and a write, which has room only for a small reply.
func (g inner) readsGrown(write string, lean bool, sends int, afterSend func()) {
	ctx, large := devtest.Context(g.t), strings.Repeat("x", 900_000)
	g.serves(api.PathPut, fmt.Sprintf(`{"owner": "few", "key": "grown", "value": %q, "ttl_seconds": 3600}`, large))
	var body api.Batch
	if err := api.Decode([]byte(`{"owner": "few", "operations": [{"get": {"key": "grown"}}, `+write+`]}`), &body); err != nil {
		g.t.Fatal(err)
	}
	// A call that has written makes no trial, which stands in for one that came before the growth.
	c := &call{desk: desks.Get().(*desk), doors: &g.Doors, gates: g.gates, client: g.client, wrote: true}
	c.demand = demand{deadline: math.MaxInt64, owner: memory.Hash{1}}
	c.room.unsized, c.room.lean = true, lean
	defer c.room.release()
	sent := 0
	reply, err := g.inRoom(ctx, httptest.NewRecorder(), c, func() (any, error) {
		sent++
		defer afterSend()
		return c.batch(ctx, &body)
	})
	if err != nil || sent != sends || c.room.share == nil || c.room.bytes < len(large) {
		g.t.Fatalf("it was sent %d times, has room for %d bytes, and got %v", sent, c.room.bytes, err)
	}
	var encoded bytes.Buffer
	if c.desk.encode(&encoded, reply); !strings.Contains(encoded.String(), large) {
		g.t.Errorf("the reply is %.300s", &encoded)
	}
}

// A batch that erases may wait for the backup target for as long as its caller does.
func TestBatchesThatEraseLeaveRoomForOthersLargeReads(t *testing.T) {
	t.Parallel()
	g := newInner(t)
	g.serves(api.PathPut, fmt.Sprintf(`{"owner": "few", "key": "large", "value": %q, "ttl_seconds": 3600}`, strings.Repeat("x", 900_000)))
	g.fillWithWaitingBatches(1)
	g.fillWithWaitingBatches(0)
	g.serves(api.PathGet, `{"owner": "few", "key": "large"}`)
}

// fillWithWaitingBatches has batches that erase take room for one of replySizes, until they are refused.
func (g inner) fillWithWaitingBatches(step int) {
	batch := &api.Batch{Operations: []api.Operation{{List: new(api.List)}, {Erase: new(api.Erase)}}}
	for i := 0; ; i++ {
		c := &call{gates: g.gates, demand: demand{deadline: math.MaxInt64, tenant: wire.KeyID(fmt.Sprint(i)), owner: memory.Hash{1}}}
		if !c.expectWorst(batch, usualLimit) {
			c.expect(usualLimit)
		}
		_, err := g.inRoom(g.t.Context(), httptest.NewRecorder(), c, func() (any, error) {
			if c.maxReplyBytes() < replySizes[step] {
				return nil, client.ErrReplyTooLarge
			}
			return noContent{}, nil
		})
		if err != nil {
			c.room.release()
			return
		}
	}
}

func TestTheLargestBatchThatErasesLeavesASmallGatewayRoomForOthers(t *testing.T) {
	t.Parallel()
	if openbug.Reproduces(t, "too many large replies") {
		return
	}
	g := newInner(t)
	g.serves(api.PathPut, fmt.Sprintf(`{"owner": "few", "key": "large", "value": %q, "ttl_seconds": 3600}`, strings.Repeat("x", 900_000)))
	g.fillWithWaitingBatches(len(replySizes) - 1)
	g.serves(api.PathGet, `{"owner": "few", "key": "large"}`)
}

func TestBatchesThatWaitForTheirPartHoldNoRoomBesideIt(t *testing.T) {
	t.Parallel()
	g := inner{&gateway{replies: ration.NewRoom(smallGatewayBytes / 16), gates: newGates(smallGatewayBytes)}, t}
	var batches sync.WaitGroup
	defer batches.Wait()
	var running atomic.Int32
	for range 16 {
		running.Add(1)
		batches.Go(func() {
			defer running.Add(-1)
			g.fillWithWaitingBatches(2)
		})
	}
	for ; running.Load() > 0; time.Sleep(10 * time.Millisecond) {
		half := g.replies.Take(smallGatewayBytes/32, 0, nil)
		if half == nil {
			t.Fatal("they hold over half of the room")
		}
		half.Release()
	}
}
