package check_test

import (
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/verify/check"
	"github.com/lanternway/lethe/internal/wire"
)

func TestEdgesOfTheExpiryWindow(t *testing.T) {
	const start, end, ttl = 1000 * ms, 1100 * ms, 10_000 * ms
	put := func(value string, ttl, start check.Time, revision uint64) check.Call {
		call := check.Call{
			Version: 1, Owner: "o", Start: start, End: start + 100*ms, Results: []check.Result{{Revision: revision, ExpiresAt: start + ttl}},
			Ops: []check.Op{{Kind: wire.Put, Key: "k", Value: value, TTL: time.Duration(ttl) * time.Microsecond}},
		}
		if revision == 0 {
			call.Results, call.Err = nil, memory.OutcomeUnknown
		}
		return call
	}
	touch := func(start check.Time, revision uint64) check.Call {
		call := put("", ttl, start, revision)
		call.Ops[0].Kind = wire.Touch
		return call
	}
	get := func(at check.Time, rows ...check.Row) check.Call {
		return check.Call{Version: 1, Owner: "o", Start: at - ms, End: at, Ops: []check.Op{{Kind: wire.Get, Key: "k"}}, Results: []check.Result{{Rows: rows}}}
	}
	slowGet := get(5000 * ms)
	slowGet.Start = 1500 * ms
	first, row := put("1", ttl, start, 1), check.RowOf(memory.Name{Owner: "o", Key: "k"}, []byte("1"), 1, memory.Time(start+ttl))
	opens, closes := start+ttl-1000*ms, end+ttl+2000*ms
	for name, test := range map[string]struct {
		calls   []check.Call
		promise check.Promise
		words   string
	}{
		"gone as it opens":         {[]check.Call{first, get(opens)}, "", ""},
		"gone before":              {[]check.Call{first, get(opens - 1)}, check.Saved, "missing"},
		"live as it closes":        {[]check.Call{first, get(closes, row)}, "", ""},
		"live after":               {[]check.Call{first, get(closes+1, row)}, check.Gone, "expired"},
		"back again":               {[]check.Call{first, get(opens), get(closes, row)}, check.Gone, "came back"},
		"touched too late":         {[]check.Call{first, touch(closes+1, 3)}, check.Gone, "expired"},
		"kept by an unseen touch":  {[]check.Call{first, touch(opens, 0), touch(closes+1, 3)}, "", ""},
		"an unseen touch too late": {[]check.Call{first, touch(closes+1, 0), touch(closes+2, 3)}, check.Gone, "expired"},
		"beyond an unseen touch":   {[]check.Call{first, touch(opens, 0), touch(closes+2*ttl, 3)}, check.Gone, "expired"},
		"kept by two of them":      {[]check.Call{first, touch(opens, 0), touch(closes, 0), touch(closes+2*ttl, 4)}, "", ""},
		"replaced unseen":          {[]check.Call{first, put("2", ms, 2000*ms, 0), get(3000 * ms)}, "", ""},
		"replaced unseen, and missed by a read from before": {
			[]check.Call{first, slowGet, put("2", ttl, 2000*ms, 2), put("3", ms, 3000*ms, 0), get(6000 * ms)}, "", "",
		},
		"replaced unseen twice by one put": {
			[]check.Call{first, put("2", ms, 2000*ms, 0), get(3000 * ms), put("3", ttl, 4000*ms, 3), get(5000 * ms)}, check.Saved, "missing",
		},
	} {
		t.Run(name, func(t *testing.T) {
			faults := []check.Fault{{Kind: "lost replies", End: check.Never}}
			expect(t, check.History{Calls: test.calls, Faults: faults}, test.promise, test.words)
		})
	}
}
