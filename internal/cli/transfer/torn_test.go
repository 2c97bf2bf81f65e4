package transfer

import (
	"bytes"
	"errors"
	"strconv"
	"testing"
	"time"

	"github.com/tidwall/gjson"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/cli/dev"
	"github.com/lanternway/lethe/internal/cli/dev/devtest"
)

// A chat is a thread whose state is in its latest record alone.
type chat struct {
	*site
	turns int
}

func (c *chat) record(turn int, value string) client.Operation {
	thread := []string{"chat"}
	return client.PutRequest{Namespace: thread, ExpiresWith: thread, Key: strconv.Itoa(turn), Value: []byte(value), Lifetime: client.Lifetime{TTL: time.Hour}}
}

// prune rewrites more than a page of notes, saves the state anew and empties its former record.
func (c *chat) prune() {
	var writes []client.Operation
	for i := range exportPageSize + 50 {
		writes = append(writes, client.PutRequest{Key: "note " + strconv.Itoa(i), Value: []byte("{}"), Lifetime: client.Lifetime{UntilErased: true}})
	}
	c.turns++
	writes = append(writes, c.record(c.turns, `"state"`), c.record(c.turns-1, `"empty"`))
	c.must(c.Batch(c.t.Context(), "ana", writes))
}

// export calls meanwhile as each page is written, and reports whether an import would have the state.
func (c *chat) export(meanwhile func()) (hasState bool, _ error) {
	values := map[string]string{}
	e := Exporter{Gateway: c.gateway, Out: writerFunc(func(page []byte) (int, error) {
		for text := range bytes.Lines(page) {
			values[gjson.GetBytes(text, "key").Str] = gjson.GetBytes(text, "value").Str
		}
		meanwhile()
		return len(page), nil
	})}
	err := e.Owner(devtest.Context(c.t), "ana")
	for _, value := range values {
		hasState = hasState || value == "state"
	}
	return hasState, err
}

func TestAnExportThatPrunesOutrunHasTheThread(t *testing.T) {
	t.Parallel()
	c := &chat{site: newSiteWith(t, dev.Config{Nodes: 1, Shards: 1})}
	c.prune()
	if hasState, err := c.export(c.prune); err != nil || !hasState {
		t.Fatalf("it has the state: %v, and ended with %v", hasState, err)
	}
}

// After an erase, no line may show a value that has since been replaced.
func TestAnExportFailsIfPrunesAndErasesAlwaysOutrunIt(t *testing.T) {
	t.Parallel()
	c := &chat{site: newSiteWith(t, dev.Config{Nodes: 1, Shards: 1})}
	c.prune()
	hasState, err := c.export(func() {
		c.prune()
		c.must(c.EraseKey(t.Context(), client.EraseKeyRequest{Owner: "ana", Key: "other"}))
	})
	if !errors.Is(err, errTorn) {
		t.Fatalf("it has the state: %v, and ended with %v", hasState, err)
	}
}
