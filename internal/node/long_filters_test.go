package node_test

import (
	"fmt"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/search"
	"github.com/lanternway/lethe/internal/wire"
)

// listAmong has a filter with so many values, the first of which is given.
func listAmong(first, values int) wire.Op {
	all := make([]string, values)
	for i := range all {
		all[i] = fmt.Sprint(first + i)
	}
	return wire.Op{Kind: wire.List, Limit: 1, Filter: []byte(`{"a":{"$in":[` + strings.Join(all, ",") + `]}}`)}
}

func allocatedBy(f func()) uint64 {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	f()
	runtime.ReadMemStats(&after)
	return after.TotalAlloc - before.TotalAlloc
}

func TestALongFilterIsParsedOnceAndOffItsConnection(t *testing.T) {
	c := newCluster(t, 3)
	c.do(put("k", time.Hour))
	list := listAmong(0, 20_000)
	oneParse := allocatedBy(func() { _, _ = search.ParseFilter(list.Filter) })
	for _, ops := range [][]wire.Op{{list, list}, {list, put("k", time.Hour)}} {
		leader := c.leader()
		for _, m := range c.members {
			var await func() memory.Code
			frame, want, most := c.request(ops...), wire.NotLeader, oneParse/2
			if m == leader {
				want, most = "", 2*oneParse
			}
			onArrival := allocatedBy(func() { await = m.begin(frame) })
			var code memory.Code
			inAll := onArrival + allocatedBy(func() { code = await() })
			isLogged := m == leader && ops[1].Kind == wire.Put // and so is copied to each replica
			if code != want || onArrival > oneParse/10 || inAll > most && !isLogged {
				t.Errorf("node %d answered %q, and took %d bytes on arrival and %d in all; one parse takes %d", m.id, code, onArrival, inAll, oneParse)
			}
		}
	}
}

func TestALongFilterIsCheckedBeforeItsBatchIsLogged(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	c.do(put("other", time.Hour))
	list := wire.Op{Kind: wire.List, Limit: 1, Filter: fmt.Appendf(nil, `{"a":{"$unknown":%q}}`, strings.Repeat("x", 10_000))}
	if got := c.leader().begin(c.request(list, put("k", time.Hour)))(); got != memory.InvalidRequest {
		t.Errorf("it got %q", got)
	}
	c.expect("k", 0)
}

func TestARequestsItemsAreCountedTogether(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1)
	c.do(put("k", time.Hour))
	var lists []wire.Op
	for i := range 14 {
		lists = append(lists, listAmong(i, 20_000))
	}
	names := slices.Repeat([]memory.Source{{Key: "s"}}, 1000)
	guarded := c.newRequest(put("k", time.Hour))
	guarded.Guard = &wire.Guard{Reads: slices.Repeat([]wire.Read{{Basis: wire.Basis{Source: names[0]}, Derived: true, Ancestors: names}}, 300)}
	for name, test := range map[string]struct {
		frame []byte
		want  memory.Code
	}{
		"13 filters": {c.request(lists[:13]...), ""},
		"14 filters": {c.request(lists...), memory.TooLarge},
		"a guard":    {guarded.Frame(), memory.TooLarge},
	} {
		if got := c.leader().begin(test.frame)(); got != test.want {
			t.Errorf("%s got %q, want %q", name, got, test.want)
		}
	}
}
