package gateway

import (
	"net/http"
	"regexp"
	"strings"
	"testing"

	"github.com/lanternway/lethe/internal/cli/dev"
	"github.com/lanternway/lethe/internal/cli/dev/devtest"
	"github.com/lanternway/lethe/internal/edge/api"
)

func TestAReplyTellsOfItsOwnRequest(t *testing.T) {
	t.Parallel()
	c := serve(t, Options{Nodes: devtest.Start(t, dev.Config{Nodes: 1, Shards: 1}).Addresses()})
	const ada, idHeader, ofPackage = `{"owner": "ada"}`, "X-Request-Id", api.HeaderStoreVersion + ": 99"

	// One connection takes them all, so an id that stayed behind would show.
	longest := strings.Repeat("a", 200)
	for _, test := range []struct{ sent, echoed string }{
		{"first", "first"}, {"second", "second"}, {longest, longest}, {longest + "a", ""}, {"", ""},
		{`<b>%0d%0a "x"; y=1`, `<b>%0d%0a "x"; y=1`}, {"caf\xe9", ""}, {"a\tb", ""},
	} {
		if got := c.ok(api.PathList, ada, idHeader+": "+test.sent).header.Get(idHeader); got != test.echoed {
			t.Errorf("the id %q came back as %q", test.sent, got)
		}
	}

	duration := regexp.MustCompile(`;dur=\d+\.\d\d`)
	mcp := []string{headerOwner + ": ada", "Content-Type: application/json", "Accept: application/json, text/event-stream"}
	for _, test := range []struct {
		path, body string
		headers    []string
		times      string
	}{
		{api.PathList, ada, nil, "total, admit, work"},
		{api.PathList, ada, []string{ofPackage}, "total, admit, work"},
		{api.PathList, `{"owner": ""}`, nil, "total, admit, work"},
		{api.PathErase, `{"owner": "bo", "scope": "owner"}`, nil, "total, admit, work, horizon"},
		{"/nowhere", ada, nil, "total"},
		{pathMCP, toolCall("list_memories", `{}`), mcp, "total"},
	} {
		header := c.do(http.MethodPost, test.path, test.body, append(test.headers, idHeader+": 7")...).header
		if times := header.Get("Server-Timing"); duration.ReplaceAllString(times, "") != test.times || header.Get(idHeader) != "7" {
			t.Errorf("%s %s: got the times %q and the id %q", test.path, test.body, times, header.Get(idHeader))
		}
	}
	if header := c.ok(api.PathList, ada).header; header.Get("Server-Timing") == "" || header[idHeader] != nil {
		t.Errorf("without an id, a caller got %v", header)
	}
	if header := c.ok(api.PathList, ada, ofPackage).header; header["Server-Timing"] != nil {
		t.Errorf("without an id, a package got %v", header)
	}
}
