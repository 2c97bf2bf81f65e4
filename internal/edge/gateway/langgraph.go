package gateway

import (
	"cmp"
	"context"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/edge/api"
	"github.com/lanternway/lethe/internal/store/search"
)

// LangGraph's store routes. Each is a translation onto the calls in memories.go.

// tryTimeout ends each try at a write soon enough that all of a stock client's
// retries fall into the minute in which the store knows a put by its content.
const tryTimeout = 5 * time.Second

var itemRoute = route{
	http.MethodGet:    door(decodeItemQuery, (*call).getItem),
	http.MethodPut:    door(decodeBody[api.PutItem], (*call).putItem),
	http.MethodDelete: door(decodeBody[api.ItemName], (*call).deleteItem),
}

func (h home) name(key string) api.Name {
	return api.Name{Owner: h.owner, Namespace: h.namespace, Key: key}
}

func (h home) item(m *memory.Record) api.Item {
	return api.Item{
		ItemName: api.ItemName{Namespace: h.outside(m.Namespace.Labels()), Key: m.Key},
		Value:    m.Value, CreatedAt: m.CreatedAt.UTC(), UpdatedAt: m.UpdatedAt.UTC(),
	}
}

func (c *call) putItem(ctx context.Context, body *api.PutItem) (noContent, error) {
	h, err := c.homeOf(ctx, body.Namespace)
	if err != nil {
		return noContent{}, err
	}
	// An item has no place for its sources, so a caller that changes one cannot name them again.
	put := &api.Put{Name: h.name(body.Key), Value: body.Value, Index: new(body.Indexed()), Lifetime: body.Lifetime(c.doors.DefaultLifetime), KeepSources: true}
	if put.Lifetime == (api.Lifetime{}) {
		return noContent{}, memory.Errorf(memory.ExpiryRequired, "every item needs a lifetime: give ttl, in minutes, or start the gateway with --default-ttl")
	}
	ctx, cancel := c.exchange.EndWithin(ctx, tryTimeout)
	defer cancel()
	c.mayBeResent = c.idempotencyKey == ""
	_, err = c.put(ctx, put)
	return noContent{}, err
}

func (c *call) deleteItem(ctx context.Context, body *api.ItemName) (noContent, error) {
	h, err := c.homeOf(ctx, body.Namespace)
	if err != nil {
		return noContent{}, err
	}
	ctx, cancel := c.exchange.EndWithin(ctx, tryTimeout)
	defer cancel()
	_, err = c.erase(ctx, &api.Erase{Owner: h.owner, Scope: api.KeyScope, Namespace: h.namespace, Key: &body.Key})
	return noContent{}, err
}

func decodeItemQuery(r *http.Request, _ []byte, body *api.GetItem) error {
	query, err := url.ParseQuery(r.URL.RawQuery)
	if err == nil {
		body.RefreshTTL, err = strconv.ParseBool(cmp.Or(query.Get("refresh_ttl"), "false"))
	}
	if err != nil || len(query["namespace"]) != 1 || len(query["key"]) != 1 {
		return memory.Errorf(memory.InvalidRequest, "the query must be namespace=A.B&key=K, URL-encoded, and may add refresh_ttl=true")
	}
	body.Namespace, body.Key = strings.Split(query.Get("namespace"), "."), query.Get("key")
	return nil
}

func (c *call) getItem(ctx context.Context, body *api.GetItem) (*api.Item, error) {
	h, err := c.homeOf(ctx, body.Namespace)
	if err != nil {
		return nil, err
	}
	found, err := c.get(ctx, &api.Get{Name: h.name(body.Key), RefreshTTL: body.RefreshTTL})
	if err != nil || found.Memory.Len() == 0 {
		return nil, err
	}
	return new(h.item(&unpack(found.Memory.Records)[0])), nil
}

func (c *call) searchItems(ctx context.Context, body *api.SearchItems) (*api.Items, error) {
	h, err := c.homeOfPrefix(ctx, body.Prefix, false)
	if err != nil {
		return nil, err
	}
	selection := api.Selection{Owner: h.owner, Namespace: h.namespace, Filter: body.Filter, Limit: cmp.Or(body.Limit, new(10)), RefreshTTL: body.RefreshTTL}
	query := api.QueryWithinLimit(body.Query)
	found, err := c.allPages(ctx, api.Search{Selection: selection, Query: query, Offset: body.Offset})
	reply := new(api.Items)
	for i := range found {
		reply.Items = append(reply.Items, h.item(&found[i]))
		if query != "" {
			reply.Items[i].Score = &found[i].Score
		}
	}
	return reply, err
}

func (c *call) itemNamespaces(ctx context.Context, body *api.ListItemNamespaces) (*api.ItemNamespaces, error) {
	h, err := c.homeOfPrefix(ctx, body.Prefix, true)
	if err != nil {
		return nil, err
	}
	if slices.Contains(body.Suffix, h.owner) || slices.Contains(body.Suffix, ownerLabel) {
		return c.namespacesEndingInOwner(ctx, h, body)
	}
	list := api.ListNamespaces{Owner: h.owner, Prefix: h.namespace, Suffix: body.Suffix, MaxDepth: body.MaxDepth, Offset: body.Offset}
	stored, err := c.allNamespaces(ctx, list, cmp.Or(orZero(body.Limit), usualLimit), nil)
	reply := new(api.ItemNamespaces)
	for _, namespace := range stored {
		reply.Namespaces = append(reply.Namespaces, h.outside(namespace))
	}
	return reply, err
}

// namespacesEndingInOwner matches here a suffix that may reach back to the owner's label, which the
// store does not hold. All namespaces under the prefix have that label in one place, so they keep their order.
func (c *call) namespacesEndingInOwner(ctx context.Context, h home, body *api.ListItemNamespaces) (*api.ItemNamespaces, error) {
	query := search.NamespaceQuery{MaxDepth: orZero(body.MaxDepth)}
	shown := func(stored []string) []string { return query.CutLabels(h.outside(stored)) }
	var last []string
	found := 0
	isOnPage := func(stored []string) bool {
		if !search.EndsIn(h.outside(stored), body.Suffix) || slices.Equal(shown(stored), last) {
			return false
		}
		last, found = shown(stored), found+1
		return found > body.Offset
	}
	list := api.ListNamespaces{Owner: h.owner, Prefix: h.namespace}
	stored, err := c.allNamespaces(ctx, list, cmp.Or(orZero(body.Limit), usualLimit), isOnPage)
	reply := new(api.ItemNamespaces)
	for _, namespace := range stored {
		reply.Namespaces = append(reply.Namespaces, shown(namespace))
	}
	return reply, err
}
