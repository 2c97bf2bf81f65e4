package gateway

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/cli/dev"
	"github.com/lanternway/lethe/internal/cli/dev/devtest"
	"github.com/lanternway/lethe/internal/edge/api"
)

// The reply is far more than sockets hold. Its client takes the head, and the rest only after a change.
func TestASlowClientGetsOnlyWhatMayStillBeShown(t *testing.T) {
	t.Parallel()
	const memories = 10
	erase := func(c *caller, owner, key string) {
		c.ok(api.PathErase, fmt.Sprintf(`{"owner": %q, "scope": "key", "namespace": [], "key": %q}`, owner, key))
	}
	put := func(c *caller, owner, key, text string) {
		c.ok(api.PathPut, fmt.Sprintf(`{"owner": %q, "key": %q, "value": %q, "ttl_seconds": 600}`, owner, key, text))
	}
	overBothSchemes(t, func(t *testing.T, options Options, dial func(*caller) line) {
		options.Nodes = devtest.Start(t, dev.Config{Nodes: 1}).Addresses()
		slow, c := serve(t, options), serve(t, Options{Nodes: options.Nodes})
		for owner, change := range map[string]struct {
			make  func(owner string)
			whole bool
		}{
			"another memory is erased": {func(owner string) { erase(c, owner, "another") }, true},
			"one is replaced":          {func(owner string) { put(c, owner, "0", "new") }, true},
			"one is erased":            {func(owner string) { erase(c, owner, "0") }, false},
			"one is erased and saved":  {func(owner string) { erase(c, owner, "0"); put(c, owner, "0", "new") }, false},
			"one expires": {func(owner string) {
				c.ok(api.PathTouch, fmt.Sprintf(`{"owner": %q, "key": "0", "ttl_seconds": 0.2}`, owner))
			}, false},
		} {
			var gets []string
			for i := range memories {
				put(c, owner, fmt.Sprint(i), strings.Repeat("x", 900_000))
				gets = append(gets, fmt.Sprintf(`{"get": {"key": "%d"}}`, i))
			}
			response := headOf(t, func() line { return dial(slow) }, api.PathBatch, fmt.Sprintf(`{"owner": %q, "operations": [%s]}`, owner, strings.Join(gets, ","))) //nolint:bodyclose // with its line
			change.make(owner)
			time.Sleep(2 * client.MaxValidity)
			if body, err := io.ReadAll(response.Body); json.Valid(body) != change.whole || (err == nil) != change.whole {
				t.Errorf("when %s, the client gets %d of %d bytes, and %v", owner, len(body), response.ContentLength, err)
			}
		}
	})
}

// headOf sends a request on a new line, and reads only the head of its reply.
func headOf(t *testing.T, dial func() line, path, body string) (response *http.Response) {
	t.Helper()
	devtest.Eventually(t, func() (err error) { // on a busy machine so much may lapse before its first byte
		l := dial().send(raw(http.MethodPost, path, body))
		if response, err = http.ReadResponse(l.replies, nil); err == nil && response.StatusCode != http.StatusOK { //nolint:bodyclose // with its line
			return fmt.Errorf("the request got %s", response.Status)
		}
		return err
	})
	return response
}

func TestASlowClientGetsAPageOfNamesUnlessOneHasGone(t *testing.T) {
	t.Parallel()
	checkSlowPageOfNames(t, serve(t, Options{Nodes: devtest.Start(t, dev.Config{Nodes: 1}).Addresses()}))
}

func checkSlowPageOfNames(t *testing.T, c *caller) {
	long := func(i int) string { return fmt.Sprintf("%q", fmt.Sprint("n", i, strings.Repeat(`"`, 4000))) } // twice as long in JSON
	for first := 0; first < client.MaxLimit; first += 100 {
		var puts []string
		for i := range 100 {
			puts = append(puts, fmt.Sprintf(`{"put": {"namespace": [%s], "key": "k", "value": 1, "ttl_seconds": 600}}`, long(first+i)))
		}
		c.ok(api.PathBatch, fmt.Sprintf(`{"owner": "many", "operations": [%s]}`, strings.Join(puts, ",")))
	}
	for _, change := range []struct {
		path, body string
		whole      bool
	}{
		{api.PathPut, `{"owner": "many", "namespace": ["a new first one"], "key": "k", "value": 1, "ttl_seconds": 600}`, true},
		{api.PathErase, fmt.Sprintf(`{"owner": "many", "scope": "namespace", "namespace": [%s]}`, long(0)), false},
	} {
		response := headOf(t, func() line { return c.dial(nil) }, api.PathNamespaces, `{"owner": "many", "limit": 1000}`) //nolint:bodyclose // with its line
		c.ok(change.path, change.body)
		time.Sleep(2 * client.MaxValidity)
		if body, err := io.ReadAll(response.Body); (err == nil) != change.whole {
			t.Errorf("after %s, the client gets %d of %d bytes, and %v", change.path, len(body), response.ContentLength, err)
		}
	}
}
