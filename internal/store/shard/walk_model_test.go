package shard_test

import (
	"cmp"
	"maps"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/rekey"
	"github.com/lanternway/lethe/internal/verify/longtest"
	"github.com/lanternway/lethe/internal/wire"
)

func TestWalksAndRenewalsMatchModel(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	matchModel(t, *seeds/2, memory.StrictVersion, "renewed", "renewed under a policy", "walk", "rewritten before its turn", "walk retired", "rollback", "split")
}

// A written is one write of a record, whatever the record is called.
type written struct {
	at       memory.Time
	revision uint64
}

func writtenOf(r memory.Record) written { return written{r.UpdatedAt, r.Revision} }

// A past is what the model knows of a write beside its record.
type past struct {
	first     uint64 // the revision that the record was made with
	ttl       time.Duration
	renewedAt memory.Time
}

func (m *model) notePut(r, old memory.Record) {
	m.pasts[writtenOf(r)] = past{first: cmp.Or(m.pasts[writtenOf(old)].first, r.Revision), ttl: r.ExpiresAt.Sub(r.UpdatedAt)}
}

// renew has a read renew what it finds, and holds the deadlines in its reply to the model's.
func (w *world) renew(name memory.Name) {
	op := w.op(name, w.now)
	for op.Kind != wire.Get && op.Kind != wire.List {
		op = w.op(name, w.now)
	}
	op.Renew, w.bench.now = true, w.tick()
	req, s := w.bench.request(name.Owner, op), w.shardOf(name.Owner)
	resp, _ := s.do(w.now, req, nil)
	if resp.Err != nil {
		return
	}
	want := w.do(req).Results[0].Records
	got := inOrder(records(s.renew(w.tick(), req, resp).Results[0]))
	for i := range want {
		r, live := w.records[w.key(want[i].Name)]
		if !live || want[i].ExpiresAt == memory.UntilErased {
			continue
		}
		p := w.pasts[writtenOf(r)]
		if p.renewedAt = w.now; r.ExpiresAt != memory.UntilErased {
			r.ExpiresAt = w.now.Add(p.ttl)
		}
		w.pasts[writtenOf(r)], w.records[r.Name] = p, r
		want[i].ExpiresAt = w.deadline(r)
		if w.seen["renewed"]++; want[i].ExpiresAt < r.ExpiresAt {
			w.seen["renewed under a policy"]++
		}
	}
	if !reflect.DeepEqual(got, want) {
		w.Fatalf("a read that renews, %+v, got %.2000v, want %.2000v", op, got, want)
	}
}

// checkForExport holds what a read tells an export to the model's records.
func (w *world) checkForExport(req *wire.Request, resp *wire.Response) {
	for i := 0; !req.Writes() && i < len(resp.Results); i++ {
		for _, got := range records(resp.Results[i]) {
			var want *memory.ForExport
			if r, ok := w.records[w.key(got.Name)]; ok && req.Ops[i].WithEmbeddings && w.fence >= memory.StrictVersion {
				p := w.pasts[writtenOf(r)]
				if want = (&memory.ForExport{OwnDeadline: r.ExpiresAt, RenewedAt: p.renewedAt, ReadAt: w.now}); r.ExpiresAt != memory.UntilErased {
					want.Renewal = p.ttl
				}
				if w.fence >= memory.MendedVersion && got.ForExport != nil {
					want.Trail = got.ForExport.Trail // the tests of imports hold the rest of it to account
				}
				want.Trail.Clusters = []memory.Hash{wire.ClusterHash(hasher)}
			}
			if !reflect.DeepEqual(got.ForExport, want) {
				w.Fatalf("revision %d is exported with %+v, want %+v", got.Revision, got.ForExport, want)
			}
		}
	}
}

// A walker is part of the way through a list.
type walker struct {
	owner   string
	op      wire.Op
	retired bool              // the namespace, at the latest page
	names   *rekey.History    // likewise
	due     map[uint64]uint64 // from the first revision of each record that all pages selected, to its revision at the first
	shown   map[uint64]int    // by first revision
}

// turnPage goes on with a walk, or begins one. In between, it often rewrites one of its records.
func (w *world) turnPage() {
	if w.walker == nil {
		name := w.aim()
		w.walker = &walker{owner: name.Owner, op: wire.Op{Kind: wire.List, Limit: 1 + w.IntN(3)}, shown: map[uint64]int{}, retired: true}
		if w.oneIn(2) {
			w.walker.op.Namespace = w.scope(name)
		}
		if w.oneIn(4) {
			w.walker.op.Filter = []byte(`{"n":{"$gt":0}}`)
		}
	}
	k := w.walker
	scope := memory.Name{Owner: k.owner, Namespace: k.op.Namespace}
	for all := w.selected(k.op, scope, 1); len(all) > 0 && w.oneIn(2); {
		r := pick(w.dice, all)
		w.send(r.Owner, wire.Op{Kind: wire.Touch, Namespace: r.Namespace, Key: r.Key, Lifetime: forever})
	}
	w.bench.now, w.bench.version = w.tick(), 1
	resp, _ := w.shardOf(k.owner).do(w.now, w.bench.request(k.owner, k.op), nil)
	_, owner := w.history.ResolveOwner(k.owner)
	_, retired := w.history.RetiredNamespace(k.owner, k.op.Namespace, 1)
	switch code := answerOf(resp).Code; {
	case code == wire.Misrouted && w.closed != nil:
	case code == memory.NameRetired && (owner != rekey.Live || retired || k.op.Cursor != nil && k.names != w.history):
		w.seen["walk retired"] += min(1, len(k.op.Cursor))
		w.walker = nil
	case code == memory.Conflict && k.op.Cursor != nil && k.names.Root(k.owner) != w.history.Root(k.owner): // the name is another's now
		w.walker = nil
	case code != "" || owner != rekey.Live || retired && !k.retired:
		w.Fatalf("a page of %+v got %v, after %s", k.op, resp.Err, wire.JSON(w.renames))
	default:
		k.retired, k.names = retired, w.history
		w.checkPage(k, w.selected(k.op, scope, 1), resp.Results[0])
	}
}

func (w *world) checkPage(k *walker, selected []memory.Record, page wire.Result) {
	now := map[uint64]uint64{}
	for _, r := range selected {
		now[w.pasts[writtenOf(r)].first] = r.Revision
	}
	if k.due == nil {
		k.due = now
	}
	maps.DeleteFunc(k.due, func(first, _ uint64) bool { return now[first] == 0 })
	for _, r := range records(page) {
		first := w.pasts[writtenOf(r)].first
		rewritten := r.Revision != k.due[first]
		if k.shown[first]++; now[first] != r.Revision || k.shown[first] > 2 || k.shown[first] == 2 && !rewritten {
			w.Fatalf("a page of %+v shows revision %d, for the record's %d. time; it is at %d", k.op, r.Revision, k.shown[first], now[first])
		}
		if rewritten && k.shown[first] == 1 {
			w.seen["rewritten before its turn"]++
		}
	}
	if k.op.Cursor = page.Cursor; page.Cursor != nil {
		return
	}
	if missed := slices.DeleteFunc(slices.Sorted(maps.Keys(k.due)), func(first uint64) bool { return k.shown[first] > 0 }); len(missed) > 0 {
		w.Fatalf("a walk of %+v ended without the records made at the revisions %v", k.op, missed)
	}
	w.seen["walk"]++
	w.walker = nil
}
