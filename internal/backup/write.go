package backup

import (
	"errors"
	"fmt"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/barrier"
	"github.com/lanternway/lethe/internal/store/erase"
	"github.com/lanternway/lethe/internal/store/packed"
	"github.com/lanternway/lethe/internal/wire"
)

// chunkBytes is the size of a chunk before it is compressed.
const chunkBytes = 2 << 20

// An index describes a part.
type index struct {
	After  Position      `json:"after"` // the last note that the snapshot reflects
	Rules  wire.Rules    `json:"rules"`
	Chunks []memory.Hash `json:"chunks"`          // the last place in each
	Wanted bool          `json:"wanted,omitzero"` // from store floor 6: no seal holds without the object wantedName beside it
}

// A Writer copies one snapshot of a shard. Rows pass the barrier, so no backup
// holds what was erased before it began.
type Writer struct {
	Part wire.Part

	fence    fence
	reader   kv.Reader
	view     *barrier.View
	index    index
	at       barrier.Cursor
	imported *memory.Hash // the scope at which that evidence goes on, if the owner has any left
	chunk    []byte
	last     memory.Hash
	began    bool
}

// NewWriter returns the Writer of a snapshot that has these rules, and has
// reached this logged time and the end of this journal. The nonce is random.
func NewWriter(backup memory.Time, r packed.Reader, compiled *barrier.Rules, rules wire.Rules, logged memory.Time, j *Journal, nonce uint64) *Writer {
	return &Writer{
		fence:  fence{j.Stream.ID, backup, nonce},
		Part:   wire.Part{Backup: backup, Shard: compiled.Shard, Time: logged, Range: compiled.Range},
		reader: r, view: barrier.Read(r, compiled, logged, logged), index: index{After: j.Last, Rules: rules},
	}
}

// A Stride bounds a step, which has at least one chunk. It takes no further one that would likely pass the bytes.
type Stride struct {
	Chunks int
	Bytes  uint64 // as they are sent
}

// Step writes some chunks, and reports whether they were the last. Each takes several requests in a row,
// so they go side by side. After an error the Writer is of no more use. The part counts only if the snapshot closes well.
func (w *Writer) Step(b Bucket, most Stride) (done bool, err error) {
	if len(w.index.Chunks) == 0 { // or each try of a cluster that has lost the target would leave a placeholder
		if err := w.fence.check(b); err != nil {
			return false, err
		}
	}
	w.began = true
	var creations []func() error
	for limit, full := w.Part.Bytes+most.Bytes, false; !done && !full; {
		w.chunk = w.chunk[:0]
		if done = w.fill(); w.view.Err() != nil {
			return false, w.view.Err()
		}
		if len(w.chunk) > 0 {
			name := chunkName(w.Part, len(w.index.Chunks))
			object := pack(name, w.chunk)
			w.Part.Bytes += uint64(len(object))
			w.index.Chunks = append(w.index.Chunks, w.last)
			creations = append(creations, func() error { return w.fence.create(b, name, object) })
			full = len(creations) >= most.Chunks || w.Part.Bytes+uint64(len(object)) > limit
		}
	}
	err = together(b, creations...)
	if w.index.Wanted = w.index.Rules.Fences.Store >= memory.WholeVersion; err == nil && done && w.index.Wanted {
		name := partPrefix(w.Part) + wantedName
		err = w.fence.create(b, name, pack(name, wire.JSON(true)))
	}
	if err == nil && done {
		name := partPrefix(w.Part) + indexName
		err = w.fence.create(b, name, pack(name, wire.JSON(w.index)))
	}
	return done, err
}

// Began reports whether the target may hold anything of the part.
func (w *Writer) Began() bool { return w.began }

// Discard deletes a part that has failed, and whose name no other try can use any more. It may have failed for
// the room that a former leader's part takes. That counts no more if its shard has begun a later one before it was finished.
func (w *Writer) Discard(b Bucket) error {
	names, listErr := b.List(backupPrefix(w.Part.Backup))
	var tries []wire.Part
	latest := map[wire.GroupID]memory.Time{w.Part.Shard: w.Part.Time}
	for _, name := range names {
		part := wire.Part{Backup: w.Part.Backup}
		if _, err := fmt.Sscanf(name, backupPrefix(part.Backup)+partFormat, &part.Shard, &part.Time); err == nil {
			tries, latest[part.Shard] = append(tries, part), max(latest[part.Shard], part.Time)
		}
	}
	err := deleteFolder(b, partPrefix(w.Part))
	for _, part := range tries {
		if err == nil && part.Time < latest[part.Shard] {
			if _, err = getOne[index](b, partPrefix(part)+indexName); unusable(err) {
				err = deleteFolder(b, partPrefix(part))
			}
		}
	}
	return errors.Join(err, listErr)
}

func (w *Writer) fill() (done bool) {
	for o := range w.view.Owners(w.at.Place) {
		if o.Place() != w.at.Place || w.at.Revision == 0 {
			if w.at = (barrier.Cursor{Place: o.Place()}); len(w.chunk) >= chunkBytes {
				return false
			}
			w.at.Revision = barrier.Newest
			w.add(item{kind: ownerItem, epoch: o.Epoch(), revision: o.LastRevision()})
			if o.Closed() {
				w.add(item{kind: closedItem})
			}
			for _, givenBy := range o.OpenNames() {
				w.add(item{kind: openNameItem, givenBy: givenBy})
			}
			for epoch, evidence := range erase.AllEvidence(w.reader, o.Place()) {
				w.add(evidenceItemOf(o.Place(), epoch, evidence))
			}
			if imports := (item{kind: importsItem}); codec.Decode(w.reader.Get(layout.Imports(o.Place())), &imports.imports) == nil {
				w.add(imports)
				w.imported = new(memory.Hash)
				if sealed := w.reader.Get(layout.FormerOwners(o.Place())); sealed != nil {
					w.add(item{kind: formerOwnersItem, sealed: sealed})
				}
			}
		}
		if w.imported != nil && !w.fillImported() {
			return false
		}
		for row := range o.Rows(barrier.Anywhere, w.at.Revision) {
			if w.at.Revision = row.Revision(); len(w.chunk) >= chunkBytes {
				return false
			}
			if live, fate := o.Judge(row); fate == barrier.Alive {
				w.add(itemOf(live.Carry()))
				w.Part.Rows++
			}
		}
	}
	return true
}

func (w *Writer) fillImported() (done bool) {
	for scope, imported := range erase.AllImported(w.reader, w.at.Place, *w.imported) {
		if *w.imported = scope; len(w.chunk) >= chunkBytes {
			return false
		}
		w.add(importedItemOf(scope, imported))
	}
	w.imported = nil
	return true
}

func (w *Writer) add(it item) {
	it.place, w.last = w.at.Place, w.at.Place
	w.chunk = codec.Append(w.chunk, &it)
}
