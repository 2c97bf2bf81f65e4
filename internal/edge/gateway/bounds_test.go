package gateway

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/cli/dev"
	"github.com/lanternway/lethe/internal/cli/dev/devtest"
	"github.com/lanternway/lethe/internal/control/templates"
	"github.com/lanternway/lethe/internal/edge/api"
	"github.com/lanternway/lethe/internal/edge/embed"
)

func TestAValuePastItsLimitsIsNotEmbedded(t *testing.T) {
	t.Parallel()
	model := embedder(t, func(http.ResponseWriter, *http.Request) { t.Error("the endpoint was asked") })
	c := serve(t, Options{Nodes: devtest.Start(t, dev.Config{Nodes: 1}).Addresses(), Doors: Doors{Embedder: model}})
	deep := strings.Repeat("[", memory.MaxNesting+1) + `"x"` + strings.Repeat("]", memory.MaxNesting+1)
	for _, value := range []string{deep, `"` + strings.Repeat("x", memory.MaxValueBytes) + `"`} {
		c.refused(400, memory.TooLarge, api.PathPut, `{"owner": "ana", "key": "k", "ttl_seconds": 600, "value": `+value+`}`)
	}
}

func TestTheTextOfAValueIsItsStrings(t *testing.T) {
	long := strings.Repeat("x", embed.MaxTextBytes-2)
	for value, want := range map[string]string{
		`1`:                                   "",
		`"a\"\u00e9"`:                         `a"é`,
		`{"a" : "b:", "c\\": [1, "", ["d"]]}`: "b:\n\nd",
		`["` + long + `", "yz", "more"]`:      long + "\ny",
	} {
		if got := textOf([]byte(value)); got != want {
			t.Errorf("%.40s gave %.40q", value, got)
		}
	}
}

func TestABodysNamesAreBoundedAndChargedTogether(t *testing.T) {
	for reads, want := range map[int]memory.Code{260: "", 264: memory.TooLarge} {
		read := `{"ancestors": [{}` + strings.Repeat(",{}", 999) + `]}`
		body := fmt.Appendf(nil, `{"operations": [{"get": {}}], "guard": {"owner_id": "%s", "reads": [%s]}}`,
			memory.Hash{1}, read+strings.Repeat(","+read, reads-1))
		if err := api.Decode(body, new(api.Batch)); (err == nil) != (want == "") || err != nil && err.Code != want {
			t.Errorf("%d reads got %v, want %q", reads, err, want)
		}
		if charged := (&demand{body: body}).decodedBytes(); charged < 260_000*100 {
			t.Errorf("%d reads count for %d bytes", reads, charged)
		}
	}
}

// The labels and the bound are a twentieth of the largest, since a slow machine reads no page of 4 MB within a reply's validity.
func TestAListingOfItemsNamespacesIsBounded(t *testing.T) {
	t.Parallel()
	var template Template
	if err := template.UnmarshalText([]byte("{owner}")); err != nil {
		t.Fatal(err)
	}
	doors := Doors{Templates: Templates{template}}
	doors.namespacesBytes = doors.mostNamespacesBytes() / 20
	c := serve(t, Options{Nodes: devtest.Start(t, dev.Config{Nodes: 1}).Addresses(), Doors: doors})
	c.ok(api.PathItemNamespaces, `{"prefix": ["ana"]}`)
	const batches, size = 13, 500
	for batch := batches - 1; batch >= 0; batch-- { // a scan that meets them in order is quicker
		puts := make([]string, size)
		for i := range puts {
			n := size*(batch+1) - 1 - i
			last := strings.Repeat("x", 4000/20)
			if n%size < 2 {
				last = "ana"
			}
			puts[i] = fmt.Sprintf(`{"put": {"namespace": ["{owner}", "%02d", "%04d", %q], "key": "k", "value": 1, "index": false, "ttl_seconds": 600}}`, batch, n, last)
		}
		c.ok(api.PathBatch, `{"owner": "ana", "operations": [`+strings.Join(puts, ",")+`]}`)
	}
	const patient = api.HeaderTimeout + ": 90000"
	c.refused(400, memory.TooLarge, api.PathItemNamespaces, `{"prefix": ["ana"], "limit": 1000000}`, patient)
	c.ok(api.PathItemNamespaces, `{"prefix": ["ana"], "suffix": ["ana"], "offset": 3, "limit": 2}`, patient).
		has(t, "namespaces", `[["ana","01","0501","ana"],["ana","02","1000","ana"]]`)
	c.ok(api.PathItemNamespaces, `{"prefix": ["ana"], "suffix": ["ana"], "offset": 11, "max_depth": 2}`, patient).
		has(t, "namespaces", `[["ana","11"],["ana","12"]]`)
}

// largeOwners are too large for any listing of their namespaces to end. Each has its newest memory in this one.
type largeOwners []string

func (largeOwners) Owners(_ context.Context, r client.OwnersRequest, _ ...client.CallOption) (page client.OwnersResult, _ error) {
	for i := range r.Limit {
		page.Owners = append(page.Owners, fmt.Sprint("owner", i))
	}
	return page, nil
}

func (largeOwners) Namespaces(ctx context.Context, _ client.NamespacesRequest, _ ...client.CallOption) (client.NamespacesResult, error) {
	<-ctx.Done()
	return client.NamespacesResult{}, memory.Errorf(memory.Unavailable, "the caller stopped waiting")
}

func (newest largeOwners) List(ctx context.Context, _ client.ListRequest, _ ...client.CallOption) (client.ListResult, error) {
	if ctx.Err() != nil {
		return client.ListResult{}, memory.Errorf(memory.Unavailable, "the caller stopped waiting")
	}
	return client.ListResult{Memories: []client.Memory{{Namespace: newest}}}, nil
}

func TestLargeOwnersAreSampledByTheirNewestMemories(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		list := templates.List{Templates: []string{"memories/{owner}"}}
		check := func(stored ...string) error {
			ctx, cancel := context.WithTimeout(t.Context(), templatesPatience)
			defer cancel()
			return sampler{client: largeOwners(stored)}.check(ctx, list)
		}
		if err := check("memories", memory.OwnerLabel); err != nil {
			t.Errorf("the right templates got %v", err)
		}
		if err := check("memories", "notes", memory.OwnerLabel); !errors.Is(err, memory.InvalidRequest) {
			t.Errorf("the wrong templates got %v", err)
		}
	})
}
