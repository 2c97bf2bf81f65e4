package shard_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/rekey"
	"github.com/lanternway/lethe/internal/store/shard"
	"github.com/lanternway/lethe/internal/wire"
)

// A site is a cluster of one shard, which exchanges files with others.
type site struct {
	*bench
	hasher memory.Hasher
	owner  string

	ownerRenames []wire.Rename
}

func newSite(t testing.TB, id byte, floor memory.Version) *site {
	s := &site{&bench{replica: &replica{TB: t, store: newStore(), id: 1}, now: dawn, version: 1, storeVersion: memory.StoreVersion}, memory.Hasher{Key: memory.Hash{id}}, "ana", nil}
	s.reload()
	s.apply(dawn, wire.JSONEntry(wire.FoundEntry, wire.Founding{Range: wire.Everywhere, Hasher: s.hasher, Fences: memory.Versions{App: 1, Store: floor}}))
	s.wait(time.Hour)
	return s
}

func (s *site) raiseFloor() {
	s.orders.Fences.Store = memory.MendedVersion
	s.obey()
}

func (s *site) all() []memory.Record {
	op := list("", wire.MaxLimit)
	op.WithEmbeddings = true
	return records(s.ok(s.owner, op))
}

// file is an export of its owner's records.
func (s *site) file() (lines []wire.Op) {
	for _, r := range slices.Backward(s.all()) {
		f := r.ForExport
		lines = append(lines, wire.Op{
			Kind: wire.Put, Namespace: r.Namespace, Key: r.Key, Value: r.Value, Ancestors: r.Ancestors, Lifetime: memory.Lifetime{Deadline: f.OwnDeadline},
			Line: &wire.Line{
				Record: wire.RecordID(wire.ClusterID(s.hasher), r.Name), Revision: r.Revision, Trail: f.Trail, Renewal: f.Renewal,
				CreatedAt: r.CreatedAt, UpdatedAt: r.UpdatedAt, RenewedAt: f.RenewedAt, ExportedAt: f.ReadAt,
			},
		})
	}
	return lines
}

// offer sends a line as a client and a leader would, and returns its verdict or the code of its refusal.
func (s *site) offer(line wire.Op) string {
	names := must(rekey.NewHistory(s.ownerRenames))
	for former, notices := range wire.Notices(s.hasher, s.owner, names.Root(s.owner), names.OtherNames(s.owner), []wire.Op{line}) {
		if resp := s.send(s.request(former, notices...)); resp.Err != nil {
			return string(resp.Err.Code)
		}
	}
	line.Line = new(*line.Line)
	line.Line.FormerPlaces = len(names.FormerRoots(s.owner)) // where no story leaves traces
	if s.state.StoreFence() < memory.MendedVersion {
		line.Line = line.Line.InVersion3()
	}
	req := s.request(s.owner, line)
	if refusal := s.prove(req); refusal != nil {
		return string(refusal.Code)
	}
	if refusal := s.trial(req); refusal != nil {
		return string(refusal.Err.Code)
	}
	resp := s.send(req)
	if resp.Err != nil {
		return string(resp.Err.Code)
	}
	return string(resp.Results[0].Report)
}

// trial returns the refusal that a leader would give before it logs a request, or nil.
func (s *site) trial(req *wire.Request) *wire.Response {
	if !s.state.NeedsTrial(req) {
		return nil
	}
	e, batch := writeEntry(req), s.store.Batch()
	e.Time = s.now
	refusal := must(s.state.Try(batch, e)).Refusal
	batch.Reset()
	return must(refusal, batch.Commit())
}

// takes imports a file, once the clocks are alike, and checks what becomes of each line.
func (s *site) takes(file []wire.Op, want ...string) {
	s.Helper()
	var got []string
	for _, line := range file {
		s.now = max(s.now, line.Line.ExportedAt)
		got = append(got, s.offer(line))
	}
	if !slices.Equal(got, want) {
		s.Fatalf("the lines got %q, want %q", got, want)
	}
}

func (s *site) has(want ...string) {
	s.Helper()
	var got []string
	for _, r := range s.all() {
		got = append(got, string(r.Value))
	}
	if !slices.Equal(got, want) {
		s.Fatalf("the values are %q, want %q", got, want)
	}
}

func (s *site) renew(path string) {
	get := on(wire.Get, path)
	get.Renew = true
	req := s.request(s.owner, get)
	if entry := shard.NewRenewal(req, s.send(req)).Next(); entry != nil {
		s.apply(s.tick(), entry)
	}
}

func (s *site) rekey(from, to string, fields map[string]string) {
	m := renaming(from, to)
	m.Name, m.Fields = fmt.Sprint(s.index), fields
	s.run(m, wire.Check, wire.Move, wire.Commit)
}

func touchFor(path string, lifetime memory.Lifetime) wire.Op {
	op := touch(path)
	op.Lifetime = lifetime
	return op
}

// edited returns a file with another value in each line.
func edited(file []wire.Op, value string) []wire.Op {
	file = slices.Clone(file)
	for i := range file {
		file[i].Value = []byte(value)
	}
	return file
}

// pass lets time go by at all the sites.
func pass(d time.Duration, sites ...*site) {
	var now memory.Time
	for _, s := range sites {
		now = max(now, s.now)
	}
	for _, s := range sites {
		s.now = now.Add(d)
	}
}
