package query

import (
	"slices"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/barrier"
	"github.com/lanternway/lethe/internal/wire"
)

// A footprint is where the writes of a batch may show. A repeat cannot say what a
// read there first saw, since no content is remembered. The zero footprint is empty.
type footprint struct {
	names      map[memory.Source]bool
	namespaces map[memory.Namespace]bool // that hold those names, at any depth
	threads    []memory.Namespace        // whose deadlines they have set
	everywhere bool
}

// maxKin bounds the names that one write is followed to.
const maxKin = 64

// footprint works from the remembered results of the request's writes.
func (r *reading) footprint(results []wire.Result) footprint {
	f := footprint{names: map[memory.Source]bool{}, namespaces: map[memory.Namespace]bool{}}
	for i := range r.req.Ops {
		op := &r.req.Ops[i]
		if !op.Kind.Writes() || op.Kind == wire.CheckKey {
			continue
		}
		names := r.kin(r.req.NameOf(op))
		f.everywhere = f.everywhere || len(names) > maxKin
		for _, name := range names {
			f.names[name.Source()], f.namespaces[memory.Namespace{}] = true, true
			for prefix := range name.Namespace.Prefixes() {
				f.namespaces[prefix] = true
			}
		}
		if thread := r.threadMovedBy(op, &results[i]); thread != nil && !slices.Contains(f.threads, *thread) {
			f.threads = append(f.threads, r.view.Names.Reach(*thread, true)...)
		}
		if op.Kind.Erases() {
			derivedCount, final := r.owner.DerivedCount(results[i].Epoch) // derived records may have been anywhere
			f.everywhere = f.everywhere || derivedCount > 0 || !final
		}
	}
	return f
}

// threadMovedBy returns a namespace with all the records whose shared deadline a write may have set, or nil.
// Only its row tells which thread a touch was in. Without that, one that may have ended others counts everywhere.
func (r *reading) threadMovedBy(op *wire.Op, result *wire.Result) *memory.Namespace {
	if op.Kind != wire.Touch {
		return op.ExpiresWith
	}
	if row := r.owner.Row(result.Revision); row != nil {
		if live, fate := r.owner.Judge(row); fate == barrier.Alive {
			if live.ExpiresWith() == nil {
				return nil
			}
			if thread, in := r.view.Threads().Of(live.Name(), *live.ExpiresWith()); in {
				return &thread
			}
		}
	}
	if r.owner.Shortened() < result.Revision {
		return nil
	}
	return new(memory.Namespace)
}

// kin returns every name that a record may have had since it was written under this
// one. When that was is not remembered, so each migration may have come since.
func (r *reading) kin(name memory.Name) []memory.Name {
	current, _ := r.view.Names.Resolve(name)
	names := slices.Compact([]memory.Name{name, current})
	for _, migration := range r.view.Names.Past() {
		for _, known := range names {
			if other, ok := migration.Twin(known); ok && len(names) <= maxKin && !slices.Contains(names, other) {
				names = append(names, other)
			}
		}
	}
	return names
}

// covers reports whether the writes may have changed a read, whatever it finds now.
func (f *footprint) covers(op *wire.Op) bool {
	switch {
	case op.Only != nil: // it asks only whether records that were read before still live
		return false
	case slices.ContainsFunc(f.threads, func(thread memory.Namespace) bool { return thread.Covers(op.Namespace) }):
		return true
	case op.Kind == wire.Get:
		return f.everywhere || f.names[memory.Source{Namespace: op.Namespace, Key: op.Key}]
	}
	return f.everywhere || f.namespaces[op.Namespace]
}
