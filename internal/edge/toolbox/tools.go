package toolbox

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base32"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/edge/api"
)

// Results are kept short, since each takes room in a model's context.
const (
	defaultLimit    = 10
	maxLimit        = 50
	maxListedBytes  = 2 << 10 // of each value in a list or a search
	maxFetchedBytes = 64 << 10
)

// A shown is a memory as a model sees it.
type shown struct {
	Namespace []string        `json:"namespace,omitzero"`
	Key       string          `json:"key"`
	Value     json.RawMessage `json:"value,omitzero"`
	Beginning string          `json:"value_cut_short,omitzero"`
	SavedAt   time.Time       `json:"saved_at"`
	ExpiresAt *time.Time      `json:"expires_at,omitzero"`
}

type shownPage struct {
	Memories []shown `json:"memories"`
	Cursor   *string `json:"cursor,omitzero"`
}

func show(m *api.Memory, maxBytes int) shown {
	s := shown{Key: m.Key, Value: m.Value, SavedAt: m.UpdatedAt.Truncate(time.Second), ExpiresAt: m.ExpiresAt}
	if len(m.Namespace) > 0 {
		s.Namespace = m.Namespace
	}
	if len(m.Value) > maxBytes {
		s.Value, s.Beginning = nil, strings.ToValidUTF8(string(m.Value[:maxBytes]), "")
	}
	return s
}

func showAll(memories []api.Memory, cursor *string) shownPage {
	page := shownPage{Cursor: cursor}
	for i := range memories {
		page.Memories = append(page.Memories, show(&memories[i], maxListedBytes))
	}
	return page
}

type saveInput struct {
	Text            string      `json:"text" jsonschema:"what to remember"`
	Key             string      `json:"key,omitempty" jsonschema:"a name for it; a memory with the same key and namespace is replaced (default: a new key)"`
	Namespace       []string    `json:"namespace,omitempty" jsonschema:"labels that group memories, like folders"`
	TTLSeconds      *float64    `json:"ttl_seconds,omitempty" jsonschema:"forget it after this many seconds"`
	KeepUntilErased bool        `json:"keep_until_erased,omitempty" jsonschema:"keep it until it is erased"`
	DerivedFrom     []nameInput `json:"derived_from,omitempty" jsonschema:"the memories that it sums up or was drawn from; forgetting any of them forgets it too"`
}

func (t *Toolbox) save(ctx context.Context, in saveInput) (string, error) {
	if insideConversation(in.Namespace) {
		return "", errConversation
	}
	if strings.TrimSpace(in.Text) == "" {
		return "", memory.Errorf(memory.InvalidRequest, "text is empty; give what to remember")
	}
	put := &api.Put{
		Name: api.Name{Owner: t.Owner, Namespace: in.Namespace, Key: cmp.Or(in.Key, t.newKey(in))},
		Value: api.Append(nil, struct {
			Text string `json:"text"`
		}{in.Text}),
		Lifetime: cmp.Or(api.Lifetime{TTLSeconds: in.TTLSeconds, KeepUntilErased: in.KeepUntilErased}, t.DefaultLifetime),
		// A model is never shown a memory's sources, so it cannot name them again.
		KeepSources: in.Key != "",
	}
	for _, source := range in.DerivedFrom {
		put.DerivedFrom = append(put.DerivedFrom, api.Source{Namespace: source.Namespace, Key: source.Key})
	}
	if put.Lifetime == (api.Lifetime{}) {
		return "", memory.Errorf(memory.ExpiryRequired, "every memory needs a lifetime: give ttl_seconds or keep_until_erased")
	}
	return ask(ctx, t, api.PathPut, put, func(w *api.Written) any {
		return struct {
			Key       string     `json:"key"`
			ExpiresAt *time.Time `json:"expires_at"`
		}{put.Key, w.ExpiresAt}
	})
}

// newKey names a memory that was saved without a key. A repeat under an idempotency
// key must come to the same name, or it would be another request.
func (t *Toolbox) newKey(in saveInput) string {
	text := rand.Text()
	if t.IdempotencyKey != "" {
		digest := sha256.Sum256([]byte(t.IdempotencyKey + "\n" + in.Text))
		text = base32.StdEncoding.EncodeToString(digest[:])
	}
	return strings.ToLower(text[:12])
}

func (t *Toolbox) selection(namespace []string, limit int, saved period) api.Selection {
	return api.Selection{Owner: t.Owner, Namespace: namespace, Filter: saved.filter(), Limit: new(min(cmp.Or(limit, defaultLimit), maxLimit))}
}

// A period bounds the saved_at that a model is shown.
type period struct {
	Since  string `json:"saved_since,omitempty" jsonschema:"only what was saved at or after this date or time, such as 2030-01-31 (UTC unless it has a zone)"`
	Before string `json:"saved_before,omitempty" jsonschema:"only what was saved before this date or time"`
}

func (p period) filter() json.RawMessage {
	if p == (period{}) {
		return nil
	}
	bounds := struct {
		Since  string `json:"$gte,omitempty"`
		Before string `json:"$lt,omitempty"`
	}(p)
	filter, _ := json.Marshal(map[string]any{"$updated_at": bounds}) // two strings
	return filter
}

type searchInput struct {
	Query     string   `json:"query" jsonschema:"a question, or words that the memory may hold"`
	Namespace []string `json:"namespace,omitempty" jsonschema:"look only here and below"`
	Limit     int      `json:"limit,omitempty" jsonschema:"how many, up to 50 (default: 10)"`
	HalfLife  *float64 `json:"half_life_seconds,omitempty" jsonschema:"prefer recent memories: one that is this many seconds older must match twice as well"`
	period
}

func (t *Toolbox) search(ctx context.Context, in searchInput) (string, error) {
	search := &api.Search{Selection: t.selection(in.Namespace, in.Limit, in.period), Query: api.QueryWithinLimit(in.Query), HalfLife: in.HalfLife}
	return ask(ctx, t, api.PathSearch, search, func(hits *api.Hits) any { return showAll(hits.Memories, nil) })
}

type listInput struct {
	Namespace []string `json:"namespace,omitempty" jsonschema:"list only here and below"`
	Limit     int      `json:"limit,omitempty" jsonschema:"how many, up to 50 (default: 10)"`
	Cursor    string   `json:"cursor,omitempty" jsonschema:"from the previous page"`
	period
}

func (t *Toolbox) list(ctx context.Context, in listInput) (string, error) {
	list := &api.List{Selection: t.selection(in.Namespace, in.Limit, in.period), Cursor: in.Cursor}
	return t.listMemories(ctx, list)
}

type nameInput struct {
	Key       string   `json:"key" jsonschema:"the memory's key"`
	Namespace []string `json:"namespace,omitempty" jsonschema:"the memory's namespace, if it has one"`
}

var errNoMemory = memory.Errorf(memory.NotFound, "there is no memory with this key in this namespace; a search or a list shows those that there are")

func (t *Toolbox) get(ctx context.Context, in nameInput) (string, error) {
	var missing, inner bool
	text, err := ask(ctx, t, api.PathGet, &api.Get{Name: api.Name{Owner: t.Owner, Namespace: in.Namespace, Key: in.Key}}, func(found *api.Found) any {
		if missing = found.Memory == nil; missing {
			return found
		}
		inner = isInner(found.Memory)
		return show(found.Memory, maxFetchedBytes)
	})
	if err == nil && missing {
		return "", errNoMemory
	}
	if err == nil && inner {
		return "", errConversation
	}
	return text, err
}

// forget looks first. An erase succeeds whatever it is aimed at, and a model
// that got the name wrong would tell the user that the memory is gone.
func (t *Toolbox) forget(ctx context.Context, in nameInput) (string, error) {
	if insideConversation(in.Namespace) {
		return t.forgetBesideConversation(ctx, in)
	}
	_, looked := t.get(ctx, in)
	erase := &api.Erase{Owner: t.Owner, Scope: api.KeyScope, Namespace: append([]string{}, in.Namespace...), Key: &in.Key}
	missing := memory.CodeOf(looked) == memory.NotFound
	text, missed, err := t.eraseNoting(ctx, erase, missing)
	if t.IdempotencyKey != "" && memory.CodeOf(err) == memory.Conflict && !errors.Is(looked, memory.Forbidden) { // the first look may have ended otherwise
		text, missed, err = t.eraseNoting(ctx, erase, !missing)
	}
	switch {
	case err != nil:
		return "", err
	case missed:
		return "", memory.Errorf(memory.NotFound, "%s. If there once was, whatever was derived from it is now erased: %s", errNoMemory.Message, text)
	case looked == nil, errors.Is(looked, memory.NotFound), errors.Is(looked, memory.Forbidden): // a key that only erases can never look
		return text, nil
	}
	return "", fmt.Errorf("%w. So it is not known whether there was such a memory. If there was, it is now erased: %s", looked, text)
}

// eraseNoting looks again in the erase's own batch after a miss, since a save may have come between. That also
// leaves word of the miss for a repeat, whose own look comes too late: a shard remembers which request took an
// idempotency key, and refuses any other.
func (t *Toolbox) eraseNoting(ctx context.Context, erase *api.Erase, missing bool) (text string, missed bool, err error) {
	if !missing {
		text, err = t.erase(ctx, erase)
		return text, false, err
	}
	inBatch := *erase
	inBatch.Owner = ""
	look := &api.Get{Name: api.Name{Namespace: erase.Namespace, Key: *erase.Key}}
	type result struct {
		api.Erased
		Memory *struct{} `json:"memory"`
	}
	both := &api.Batch{Owner: t.Owner, Operations: []api.Operation{{Get: look}, {Erase: &inBatch}}}
	text, err = ask(ctx, t, api.PathBatch, both, func(all *api.Results[result]) any {
		missed = all.Results[0].Memory == nil
		return showErased(&all.Results[1].Erased)
	})
	return text, missed, err
}

func (t *Toolbox) forgetAll(ctx context.Context, _ struct{}) (string, error) {
	return t.erase(ctx, &api.Erase{Owner: t.Owner, Scope: api.OwnerScope, Close: new(false)})
}

func (t *Toolbox) erase(ctx context.Context, erase *api.Erase) (string, error) {
	return ask(ctx, t, api.PathErase, erase, showErased)
}

func showErased(erased *api.Erased) any {
	return struct {
		Erased  bool   `json:"erased"`
		Receipt string `json:"receipt"`
		Found   *bool  `json:"found,omitzero"`
	}{true, erased.Receipt, erased.Found}
}
