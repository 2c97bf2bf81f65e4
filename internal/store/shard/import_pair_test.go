package shard_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/codec"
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
	commits      int
}

func newSite(t testing.TB, id byte, floor memory.Version) *site {
	s := &site{bench: &bench{replica: &replica{TB: t, store: newStore(), id: 1}, now: dawn, version: 1, storeVersion: memory.StoreVersion}, hasher: memory.Hasher{Key: memory.Hash{id}}, owner: "ana"}
	s.reload()
	s.apply(dawn, wire.JSONEntry(wire.FoundEntry, wire.Founding{Range: wire.Everywhere, Hasher: s.hasher, Fences: memory.Versions{App: 1, Store: floor}}))
	s.wait(time.Hour)
	return s
}

func (s *site) raiseFloor(floor memory.Version) {
	s.orders.Fences.Store = floor
	s.obey()
}

func (s *site) upgrade() { s.raiseFloor(memory.StoreVersion) }

// settleMarks plays the control group of a lone shard, and reports whether that wanted any.
func (b *bench) settleMarks() bool {
	wanted, order := b.state.Report().WantedMarks, &b.orders.Marks
	if wanted == nil {
		return false
	}
	*order = wire.MarksOrder{Revision: order.Revision + 1, Settled: order.All().With(wanted...)}
	return b.obey()
}

// restoreFrom puts the site on a restore of its newest backup, which takes the target over.
func (s *site) restoreFrom(k *kept) *kept {
	stream, before := k.orders.Backup.Stream.ID, k.orders
	k = k.restored()
	s.bench, k.storeVersion = k.bench, memory.StoreVersion
	k.orders.Policies.Revision, k.orders.Fences = before.Policies.Revision, before.Fences
	if renames := k.state.Report().Migration; renames.Seq > 0 {
		k.orders.Migration = &wire.MigrationOrder{Seq: renames.Seq, Step: renames.Step}
	}
	k.useTarget(stream+1, stream)
	return k
}

func (s *site) all() []memory.Record {
	op := list("", wire.MaxLimit)
	op.WithEmbeddings = true
	return records(s.ok(s.owner, op))
}

// file is an export of its owner's records, which has a name of its own.
func (s *site) file() (lines []wire.Op) {
	file := s.hasher.Text(fmt.Sprint("file ", s.tick()))
	for _, r := range slices.Backward(s.all()) {
		f := r.ForExport
		lines = append(lines, wire.Op{
			Kind: wire.Put, Namespace: r.Namespace, Key: r.Key, Value: r.Value, Ancestors: r.Ancestors, Lifetime: memory.Lifetime{Deadline: f.OwnDeadline}, ExpiresWith: r.ExpiresWith,
			Line: &wire.Line{
				Record: wire.RecordID(wire.ClusterID(s.hasher), r.Name), Revision: r.Revision, Trail: f.Trail, Renewal: f.Renewal,
				CreatedAt: r.CreatedAt, UpdatedAt: r.UpdatedAt, RenewedAt: f.RenewedAt, ExportedAt: f.ReadAt, File: file,
			},
		})
	}
	return lines
}

// offer sends a line as a client would, and returns its verdict or the code of its refusal.
// Below store floor 5 it is logged as that floor's release did, but untried.
func (s *site) offer(line wire.Op) string {
	line.Line = new(*line.Line)
	for _, place := range must(rekey.NewHistory(s.ownerRenames)).FormerPlaces(s.hasher, s.owner) {
		var traces wire.Traces
		must(0, codec.Decode(s.ok(s.owner, wire.Op{Kind: wire.GetTraces, Row: wire.RowRef{Place: place}}).Report, &traces))
		former := &line.Line.Former
		*former = wire.Traces{Erased: max(former.Erased, traces.Erased), Imported: max(former.Imported, traces.Imported), Revision: max(former.Revision, traces.Revision)}
		line.Line.FormerPlaces++
	}
	if floor := s.state.StoreFence(); floor < memory.PlainVersion {
		if line.Line.File, line.Line.SameNames = (memory.Hash{}), false; floor < memory.MendedVersion {
			line.Line.Pedigree, line.Line.FormerOwners = nil, nil
		}
	}
	resp := s.send(s.request(s.owner, line))
	if resp.Err != nil {
		return string(resp.Err.Code)
	}
	return string(resp.Results[0].Report)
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
	if !s.commitIfAccepted(m) {
		s.Fatal("the shard refused the re-key")
	}
}

func (s *site) renameOwner(to string) {
	if !s.commitIfAccepted(wire.Migration{Name: to, Version: 1, From: wire.Pattern{Owner: new(s.owner)}, To: wire.Pattern{Owner: &to}}) {
		s.Fatal("the shard refused the rename")
	}
	s.owner = to
}

func (s *site) commitIfAccepted(m wire.Migration) bool {
	if s.run(m, wire.Check); !s.begin(m, wire.Move) {
		s.run(m, wire.Abandon)
		return false
	}
	s.finish()
	s.run(m, wire.Commit)
	if s.commits++; m.From.Owner != nil {
		s.ownerRenames = append(s.ownerRenames, wire.Rename{Migration: m, State: wire.NewNames})
	}
	return true
}

// takesAs is takes for the file of an owner with this name.
func (s *site) takesAs(owner string, file []wire.Op, want ...string) {
	s.Helper()
	defer func(before string) { s.owner = before }(s.owner)
	s.owner = owner
	s.takes(file, want...)
}

// vouched returns a file as it goes with --same-names.
func vouched(file []wire.Op) []wire.Op {
	return amended(file, func(line *wire.Line) { line.SameNames = true })
}

// inFileOf returns lines as they go with the --file of others.
func inFileOf(first, file []wire.Op) []wire.Op {
	return amended(file, func(line *wire.Line) { line.File = first[0].Line.File })
}

func amended(file []wire.Op, amend func(*wire.Line)) []wire.Op {
	file = slices.Clone(file)
	for i := range file {
		file[i].Line = new(*file[i].Line)
		amend(file[i].Line)
	}
	return file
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

// oldFile is a file as a source at store floor 4 would export it, for a cluster that cannot read a newer one.
func (s *site) oldFile() []wire.Op {
	return amended(s.file(), func(line *wire.Line) {
		if line.Layout = (memory.Hash{}); line.Pedigree != nil {
			line.Pedigree.Record = line.Record
		}
	})
}
