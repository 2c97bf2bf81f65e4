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
			var response *http.Response
			devtest.Eventually(t, func() (err error) { // on a busy machine so much may lapse before its first byte
				l := dial(slow).send(raw(http.MethodPost, api.PathBatch, fmt.Sprintf(`{"owner": %q, "operations": [%s]}`, owner, strings.Join(gets, ","))))
				if response, err = http.ReadResponse(l.replies, nil); err == nil && response.StatusCode != http.StatusOK { //nolint:bodyclose // with its line
					return fmt.Errorf("the batch got %s", response.Status)
				}
				return err
			})
			change.make(owner)
			time.Sleep(2 * client.MaxValidity)
			if body, err := io.ReadAll(response.Body); json.Valid(body) != change.whole || (err == nil) != change.whole {
				t.Errorf("when %s, the client gets %d of %d bytes, and %v", owner, len(body), response.ContentLength, err)
			}
		}
	})
}
