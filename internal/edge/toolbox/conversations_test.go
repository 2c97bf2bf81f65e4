package toolbox

import (
	"context"
	"errors"
	"slices"
	"strconv"
	"testing"

	"github.com/tidwall/gjson"

	"github.com/lanternway/lethe/internal/edge/api"
)

var heads = []string{"checkpoints", "{owner}/trip", "heads", ""}

func TestAListShowsEachMemoryAndNoConversation(t *testing.T) {
	for _, every := range []int{1, 2, 8, 150, 2500} {
		var all []api.Memory
		var want, got []string
		for i := 1; i <= 25*every; i++ {
			m := api.Memory{Name: api.Name{Namespace: heads, Key: strconv.Itoa(i)}, Value: []byte("1"), Index: new(false)}
			if i%every == 0 {
				m.Namespace, want = nil, append(want, m.Key)
			}
			all = append(all, m)
		}
		tools := &Toolbox{Store: func(_ context.Context, _ string, body any, prepare func([]byte) error) error {
			list := body.(*api.List)
			from, _ := strconv.Atoi(list.Cursor)
			to := min(from+*list.Limit, len(all))
			page := &api.Page{Memories: all[from:to]}
			if to < len(all) {
				page.Cursor = new(strconv.Itoa(to))
			}
			return prepare(api.Append(nil, page))
		}}
		for in, more := (listInput{}), true; more; more = in.Cursor != "" {
			text, err := tools.list(t.Context(), in)
			keys := gjson.Get(text, "memories.#.key").Array()
			if err != nil || len(keys) == 0 || len(keys) > defaultLimit {
				t.Fatalf("with a memory in every %d records, a page has %d: %v", every, len(keys), err)
			}
			for _, key := range keys {
				got = append(got, key.String())
			}
			in.Cursor = gjson.Get(text, "cursor").String()
		}
		if !slices.Equal(got, want) {
			t.Errorf("with a memory in every %d records, the pages have %v", every, got)
		}
	}
}

func TestNoToolTouchesAConversation(t *testing.T) {
	record := &api.Memory{Name: api.Name{Namespace: heads, Key: "1"}, Value: []byte("1"), Index: new(false)}
	tools := &Toolbox{Store: func(_ context.Context, path string, _ any, prepare func([]byte) error) error {
		if path != api.PathGet {
			t.Errorf("a tool calls %s", path)
		}
		return prepare(api.Append(nil, &api.Found{Memory: record}))
	}}
	name := nameInput{Namespace: heads, Key: "1"}
	_, forgot := tools.forget(t.Context(), name)
	_, got := tools.get(t.Context(), name)
	_, saved := tools.save(t.Context(), saveInput{Text: "tea", Namespace: heads, Key: "1", KeepUntilErased: true})
	for _, err := range []error{forgot, got, saved} {
		if err == nil || !errors.Is(err, errConversation) {
			t.Errorf("a tool gives %v", err)
		}
	}
}
