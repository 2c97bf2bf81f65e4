package api

import (
	"cmp"
	"encoding/json"
	"slices"
	"strings"
	"time"

	"github.com/tidwall/gjson"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// The paths of LangGraph's store, as its stock clients call them.
const (
	PathOK             = "/ok"
	PathItems          = "/store/items"
	PathItemSearch     = "/store/items/search"
	PathItemNamespaces = "/store/namespaces"
)

// An ItemName is LangGraph's name of a memory. One of its labels is the owner.
type ItemName struct {
	Namespace []string `json:"namespace"`
	Key       string   `json:"key"`
}

// An Item is a memory as LangGraph knows it.
type Item struct {
	ItemName
	Value     json.RawMessage `json:"value"`
	CreatedAt time.Time       `json:"created_at"`
	UpdatedAt time.Time       `json:"updated_at"`
	Score     *float64        `json:"score,omitzero"`
}

// Items answers a SearchItems.
type Items struct {
	Items []Item `json:"items"`
}

// A PutItem saves an item.
type PutItem struct {
	ItemName
	Value json.RawMessage `json:"value"`
	Index json.RawMessage `json:"index,omitzero"` // false, or the fields to embed
	TTL   json.RawMessage `json:"ttl,omitzero"`   // in minutes, or null for no expiry
}

// Lifetime is what TTL says, or else the given default.
func (p *PutItem) Lifetime(otherwise Lifetime) Lifetime {
	switch ttl := gjson.ParseBytes(p.TTL); {
	case p.TTL == nil:
		return otherwise
	case ttl.Type == gjson.Null:
		return Lifetime{KeepUntilErased: true}
	default:
		return Lifetime{TTLSeconds: new(ttl.Num * 60)}
	}
}

// Indexed reports whether a search by query is to find the item.
func (p *PutItem) Indexed() bool {
	index := gjson.ParseBytes(p.Index)
	return index.Type != gjson.False && (!index.IsArray() || len(index.Array()) > 0)
}

// leftOut returns a field that may hold text, and that a list of fields to index does not name whole.
func (p *PutItem) leftOut() (field string, found bool) {
	index := gjson.ParseBytes(p.Index)
	names := func(field string) bool {
		return slices.ContainsFunc(index.Array(), func(path gjson.Result) bool { return path.Str == field })
	}
	if !index.IsArray() || !p.Indexed() || names("$") {
		return "", false
	}
	for key, value := range gjson.ParseBytes(p.Value).ForEach {
		if (value.Type == gjson.String || value.Type == gjson.JSON) && !names(key.Str) {
			return key.Str, true
		}
	}
	return "", false
}

func (p *PutItem) check() *memory.Error {
	index, ttl := gjson.ParseBytes(p.Index), gjson.ParseBytes(p.TTL)
	switch {
	case slices.ContainsFunc(p.Namespace, func(label string) bool { return label == "" || strings.Contains(label, ".") }):
		return invalid("a namespace label may not be empty or hold a period, which joins labels in a GET")
	case len(p.Namespace) > 0 && p.Namespace[0] == "langgraph":
		return invalid(`the first label of a namespace may not be "langgraph"`)
	case !gjson.ParseBytes(p.Value).IsObject():
		return invalid("value must be a JSON object")
	case index.Type != gjson.Null && !index.IsBool() && !index.IsArray():
		return invalid("index must be false or a list of fields")
	case ttl.Type != gjson.Null && !(ttl.Num > 0 && ttl.Num <= MaxTTLSeconds/60):
		return invalid("ttl is in minutes, and must be a number above 0 and at most 100 years, or null for no expiry")
	}
	if field, found := p.leftOut(); found {
		return invalid(`index leaves out the field %.100q, but these routes index all of an item's text or none; `+
			`give ["$"] or false, or save that field as an item of its own`, field)
	}
	return nil
}

// A GetItem reads one item. It travels in the URL.
type GetItem struct {
	ItemName
	RefreshTTL bool
}

// A SearchItems reads items, best first if it has a query and otherwise last written first.
type SearchItems struct {
	Prefix     []string        `json:"namespace_prefix"`
	Filter     json.RawMessage `json:"filter,omitzero"`
	Limit      *int            `json:"limit,omitzero"`
	Offset     int             `json:"offset,omitzero"`
	Query      string          `json:"query,omitzero"`
	RefreshTTL bool            `json:"refresh_ttl,omitzero"`
}

func (s *SearchItems) check() *memory.Error { return checkItemLimit(s.Limit) }

// checkItemLimit has no upper bound, since a large limit is how LangGraph's callers ask for everything.
func checkItemLimit(limit *int) *memory.Error {
	if limit != nil && *limit < 1 {
		return invalid("limit must be at least 1")
	}
	return nil
}

// ListItemNamespaces is ListNamespaces with the owner inside the prefix.
type ListItemNamespaces struct {
	Prefix   []string `json:"prefix,omitzero"`
	Suffix   []string `json:"suffix,omitzero"`
	MaxDepth *int     `json:"max_depth,omitzero"`
	Limit    *int     `json:"limit,omitzero"`
	Offset   int      `json:"offset,omitzero"`
}

func (l *ListItemNamespaces) check() *memory.Error {
	if l.Offset < 0 {
		return invalid("offset may not be negative")
	}
	return cmp.Or(checkItemLimit(l.Limit), (&ListNamespaces{MaxDepth: l.MaxDepth}).check())
}

// ItemNamespaces answers a ListItemNamespaces.
type ItemNamespaces struct {
	Namespaces [][]string `json:"namespaces"`
}

// QueryWithinLimit is for callers that search by a whole conversation, and cannot shorten it when told.
func QueryWithinLimit(query string) string {
	return strings.ToValidUTF8(query[:min(len(query), wire.MaxQueryBytes)], "")
}
