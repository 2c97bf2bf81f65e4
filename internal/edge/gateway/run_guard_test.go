package gateway

import (
	"fmt"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/cli/dev"
	"github.com/lanternway/lethe/internal/cli/dev/devtest"
	"github.com/lanternway/lethe/internal/edge/api"
)

func TestAGuardHoldsABatchToItsReads(t *testing.T) {
	t.Parallel()
	c := serve(t, Options{Nodes: devtest.Start(t, dev.Config{Nodes: 1}).Addresses()})
	c.ok(api.PathPut, `{"owner": "ana", "key": "turn", "value": 1, "ttl_seconds": 600}`)
	c.ok(api.PathPut, `{"owner": "ana", "key": "fact", "value": 1, "ttl_seconds": 600, "derived_from": [{"key": "turn"}]}`)
	found := c.ok(api.PathGet, `{"owner": "ana", "key": "fact"}`)
	guarded := func(more string) string {
		return fmt.Sprintf(`{"owner": "ana", "guard": {"owner_id": %s, "epoch": 0, %s}, "operations": [{"put": {"key": "fact", "value": 2, "ttl_seconds": 600}}]}`,
			found.Get("owner_id").Raw, more)
	}
	const read = `"reads": [{"key": "fact", "epoch": 0, "revision": 2, "derived": true, "ancestors": [{"key": "turn"}]}]`
	c.ok(api.PathBatch, guarded(read))
	c.ok(api.PathErase, `{"owner": "ana", "scope": "key", "namespace": [], "key": "turn"}`)
	c.refused(409, memory.StaleEpoch, api.PathBatch, guarded(read))
	c.ok(api.PathErase, `{"owner": "ana", "scope": "key", "namespace": [], "key": "fact"}`)
	c.refused(409, memory.StaleEpoch, api.PathBatch, guarded(read+`, "deletes": [{"key": "fact", "epoch": 2}]`)) // another has erased its source
	c.ok(api.PathBatch, guarded(read+`, "deletes": [{"key": "turn", "epoch": 1}, {"key": "fact", "epoch": 2}]`))

	for _, bad := range []string{
		guarded(`"reads": [{"key": "", "epoch": 0, "revision": 1}]`),
		guarded(`"reads": [{"key": "fact", "epoch": 0, "revision": 1, "ancestors": [{"key": "turn"}]}]`),
		`{"owner": "ana", "guard": {"epoch": 0}, "operations": [{"put": {"key": "k", "value": 2, "ttl_seconds": 600}}]}`,
	} {
		c.refused(400, memory.InvalidRequest, api.PathBatch, bad)
	}
}

func TestAGetTellsHowLongAgoItsNamespaceWasErased(t *testing.T) {
	t.Parallel()
	c := serve(t, Options{Nodes: devtest.Start(t, dev.Config{Nodes: 1}).Addresses()})
	before := time.Now()
	c.ok(api.PathErase, `{"owner": "ana", "scope": "namespace", "namespace": ["chat"]}`)
	last := c.ok(api.PathGet, `{"owner": "ana", "namespace": ["chat"], "key": "k", "erased_within_seconds": 600}`).Get("last_erase")
	if ago := last.Get("seconds_ago").Float(); last.Get("epoch").Int() != 1 || ago < eraseMargin.Seconds()/2 || ago > time.Since(before).Seconds() {
		t.Errorf("a get says %s", last.Raw)
	}
	if other := c.ok(api.PathGet, `{"owner": "ana", "key": "k", "erased_within_seconds": 3e9}`); other.Get("last_erase").Exists() {
		t.Errorf("a get says of another name: %s", other.Raw)
	}
	c.refused(400, memory.InvalidRequest, api.PathGet, `{"owner": "ana", "key": "k", "erased_within_seconds": -1}`)
	c.refused(400, memory.InvalidRequest, api.PathBatch, `{"owner": "ana", "operations": [{"get": {"key": "k", "erased_within_seconds": 1}}, {"get": {"key": "k"}}]}`)
}

func TestAGetTellsOfTheEraseBeforeAnother(t *testing.T) {
	t.Parallel()
	c := serve(t, Options{Nodes: devtest.Start(t, dev.Config{Nodes: 1}).Addresses()})
	for _, label := range []string{"chat", "other", "chat"} {
		c.ok(api.PathErase, `{"owner": "ana", "scope": "namespace", "namespace": ["`+label+`"]}`)
	}
	const get = `{"owner": "ana", "namespace": ["chat"], "key": "k", "erased_before_epoch": `
	for before, want := range map[string]int64{"1": 0, "2": 1, "3": 1, "4": 3, "99": 3} {
		if got := c.ok(api.PathGet, get+before+`, "erased_within_seconds": 600}`).Get("last_erase.epoch").Int(); got != want {
			t.Errorf("the last erase before epoch %s is %d, want %d", before, got, want)
		}
	}
	c.refused(400, memory.InvalidRequest, api.PathGet, get+`1}`)
}

func TestEveryReadTellsHowLongAgoItsOwnerWasErased(t *testing.T) {
	t.Parallel()
	c := serve(t, Options{Nodes: devtest.Start(t, dev.Config{Nodes: 1}).Addresses()})
	before := time.Now()
	c.ok(api.PathErase, `{"owner": "ana", "scope": "owner", "close": false}`)
	for path, body := range map[string]string{
		api.PathGet: `{"owner": %q, "key": "k"}`, api.PathSearch: `{"owner": %q, "query": "tea"}`,
		api.PathList: `{"owner": %q}`, api.PathNamespaces: `{"owner": %q}`,
	} {
		ago := c.ok(path, fmt.Sprintf(body, "ana")).Get("owner_erased_seconds_ago").Float()
		if ago < eraseMargin.Seconds()/2 || ago > time.Since(before).Seconds() {
			t.Errorf("%s says %f s", path, ago)
		}
		if never := c.ok(path, fmt.Sprintf(body, "bea")); never.Get("owner_erased_seconds_ago").Exists() {
			t.Errorf("%s says of another owner: %s", path, never.Raw)
		}
	}
}
