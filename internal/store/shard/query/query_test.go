package query_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/shard/query"
	"github.com/lanternway/lethe/internal/store/shard/rules/rulestest"
	"github.com/lanternway/lethe/internal/wire"
)

func TestAListPagesThroughWhatIsLiveInItsNamespace(t *testing.T) {
	o := rulestest.New(t, 1)
	for i, ttl := range []time.Duration{time.Hour, time.Second, time.Hour, time.Hour} {
		o.Add(rulestest.Name("notes", fmt.Sprint(i)), ttl)
		o.Add(rulestest.Name("facts", fmt.Sprint("f", i)), ttl)
	}
	s, keys := query.Shard{Rules: o.Rules, Time: rulestest.Now.Add(time.Minute)}, ""
	req := rulestest.Request(wire.Op{Kind: wire.List, Namespace: memory.NewNamespace("notes"), Limit: 2})
	for more := true; more; more = req.Ops[0].Cursor != nil {
		page := s.Read(o.Batch, req, o.Place(), query.Options{Most: wire.MaxRecordsBytes}).Response.Results[0]
		if err := page.Records.Each(func(r memory.Record) { keys += r.Key }); err != nil {
			t.Fatal(err)
		}
		req.Ops[0].Cursor, keys = page.Cursor, keys+"|"
	}
	if keys != "32|0|" {
		t.Errorf("the pages hold %s", keys)
	}
}

func TestAGetNeedsTheLogToPassADeadlineAndRoomForItsReply(t *testing.T) {
	o, name := rulestest.New(t, 1), rulestest.Name("notes", "k")
	o.Add(name, time.Second)
	get := func(options query.Options) query.Found {
		req := rulestest.Request(wire.Op{Kind: wire.Get, Namespace: name.Namespace, Key: name.Key})
		return query.Shard{Rules: o.Rules, Time: rulestest.Now}.Read(o.Batch, req, o.Place(), options)
	}
	if found := get(query.Options{Most: 1000, Present: rulestest.Now}); found.Response.Results[0].Records.Len() != 1 {
		t.Errorf("in time, it finds %+v", found)
	}
	if found := get(query.Options{Most: 1000, Present: rulestest.Now.Add(time.Second)}); found != (query.Found{NeedsTime: true}) {
		t.Errorf("past the deadline, it finds %+v", found)
	}
	if found := get(query.Options{Most: 1}); found.Response.Err != query.ErrBulky {
		t.Errorf("without room, it finds %+v", found.Response)
	}
}
