package check_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/verify/check"
	"github.com/lanternway/lethe/internal/wire"
)

// A tale is a history of one owner whose calls take a millisecond, one after another.
type tale struct {
	check.History
	now      check.Time
	revision uint64
}

const taleTTL = 10_000 * ms

func (h *tale) call(op check.Op, result check.Result) {
	h.now += 2 * ms
	h.Calls = append(h.Calls, check.Call{Version: 1, Owner: "o", Start: h.now - ms, End: h.now, Ops: []check.Op{op}, Results: []check.Result{result}})
}

func (h *tale) put(key string) check.Row {
	h.revision++
	value, deadline := fmt.Sprint(h.revision), h.now+taleTTL
	h.call(check.Op{Kind: wire.Put, Key: key, Value: value, TTL: time.Duration(taleTTL) * time.Microsecond}, check.Result{Revision: h.revision, ExpiresAt: deadline})
	return check.RowOf(memory.Name{Owner: "o", Key: key}, []byte(value), h.revision, memory.Time(deadline))
}

func (h *tale) page(cursor, next string, after uint64, rows ...check.Row) {
	h.call(check.Op{Kind: wire.List, Limit: 2, Cursor: []byte(cursor), After: after}, check.Result{Rows: rows, Cursor: []byte(next)})
}

func (h *tale) get(at check.Time, renew bool, rows ...check.Row) {
	h.now = at
	h.call(check.Op{Kind: wire.Get, Key: "a", Renew: renew}, check.Result{Rows: rows})
}

func (h *tale) judge() *check.Report {
	return check.Judge(&h.History, check.Options{})
}

// walkTale rewrites a and d after the first page. Last picks the second from a, a again, b, c, d again and a new e.
func walkTale(last ...int) *tale {
	h := new(tale)
	a, b, c, d := h.put("a"), h.put("b"), h.put("c"), h.put("d")
	h.page("", "1", 0, d, c)
	all := []check.Row{a, h.put("a"), b, c, h.put("d"), h.put("e")}
	var rows []check.Row
	for _, i := range last {
		rows = append(rows, all[i])
	}
	h.page("1", "", c.Revision, rows...)
	return h
}

// refusalTale puts the given keys after the first page, which shows d and c, and refuses the second.
func refusalTale(keys ...string) *tale {
	h := new(tale)
	_, _, c, d := h.put("a"), h.put("b"), h.put("c"), h.put("d")
	h.page("", "1", 0, d, c)
	for _, key := range keys {
		h.put(key)
	}
	h.page("1", "", c.Revision)
	refused := &h.Calls[len(h.Calls)-1]
	refused.Err, refused.Results = memory.NeedsFloor, nil
	return h
}

// renewalTale renews a record 8 s into its 10 s, shows the given deadline, and gets it again.
func renewalTale(shown, again check.Time, found bool) *tale {
	h := new(tale)
	row := h.put("a")
	row.ExpiresAt = shown
	if h.get(8000*ms, true, row); found {
		h.get(again, false, row)
	} else {
		h.get(again, false)
	}
	return h
}

func TestWalksAndRenewalsAreJudged(t *testing.T) {
	for name, test := range map[string]struct {
		*tale
		words string
	}{
		"a rewritten record comes last":      {walkTale(2, 1), ""},
		"it is left out":                     {walkTale(2), "live throughout"},
		"it stands in for one in its place":  {walkTale(1, 4), "missing"},
		"one that was not rewritten repeats": {walkTale(2, 3), "repeats"},
		"one that is new comes last":         {walkTale(2, 5), "order"},
		"it is refused":                      {refusalTale("a"), "needs_floor"},
		"renewed":                            {renewalTale(18_000*ms, 16_000*ms, true), ""},
		"renewed, and gone in time":          {renewalTale(18_000*ms, 18_000*ms, false), ""},
		"not renewed":                        {renewalTale(10_000*ms, 9000*ms, true), "a read that renews"},
		"the renewal is lost":                {renewalTale(18_000*ms, 14_000*ms, false), "missing"},
		"renewed for too long":               {renewalTale(60_000*ms, 9000*ms, true), "returned with"},
		"shown after its new deadline":       {renewalTale(18_000*ms, 20_500*ms, true), "after the deadline"},
	} {
		report := test.judge()
		if got := fmt.Sprint(report.Violations); !strings.Contains(got, test.words) || test.words == "" && report.Wrong() != nil {
			t.Errorf("%s: the verdict is %s, want %q", name, got, test.words)
		}
	}
}
