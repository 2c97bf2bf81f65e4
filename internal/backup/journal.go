package backup

import (
	"encoding/json"
	"fmt"
	"path"
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/purge"
	"github.com/lanternway/lethe/internal/wire"
)

// A Note is something that happened in a shard, and that its earlier backups do
// not show. Those about records hold no names and no content, but for a sealed Escort.
type Note struct {
	Time memory.Time `json:"time"`

	// An erase has an Epoch, and a write that brought a deadline forward has that Deadline.
	Place    memory.Hash `json:"place,omitzero"`
	Scope    memory.Hash `json:"scope,omitzero"` // as in erase.Evidence
	Epoch    uint64      `json:"epoch,omitzero"`
	Deadline memory.Time `json:"deadline,omitzero"`
	// Derived marks a write that gave a record more ancestors, and an erase that may
	// have taken derived records with it.
	Derived bool `json:"derived,omitzero"`
	// From store floor 7, Closes marks an erase that has closed its owner. A note that Reopens says nothing else.
	Closes  bool `json:"closes,omitzero"`
	Reopens bool `json:"reopens,omitzero"`
	// OpenNames, beside Reopens, are as in erase.State. They need store floor 8.
	OpenNames []int `json:"open_names,omitempty"`
	// Rekeyed marks the import of a copy whose pedigree shows a re-key. It has no Scope, and needs store floor 4.
	Rekeyed bool `json:"rekeyed,omitzero"`
	// Renames, beside it, counts this cluster's re-keys if none of them gave the copy its name.
	Renames uint64 `json:"renames,omitzero"`
	// Lifetime is the scope of a shared lifetime, from store floor 5. With a Deadline it is the Scope too.
	// Without, a write has made the record of the Scope share it.
	Lifetime memory.Hash `json:"lifetime,omitzero"`
	// Word is the deadline that a line has brought for the Scope, from store floor 6. It bears on later lines, and on no row.
	Word *NotedWord `json:"word,omitzero"`

	// From store floor 6, Until is the deadline that the Scope has from now on, in place of any that was noted before.
	// A record then has the Lifetime beside it, or else its own. It is a number, since UntilErased is no date.
	Until int64 `json:"until,omitzero"`
	// Sources, beside Derived, are the scopes of the new ancestors and their namespaces, or those that the erase covered.
	Sources []memory.Hash `json:"sources,omitempty"`
	// Anew says that the record has no ancestors but those.
	Anew bool `json:"anew,omitzero"`

	// From store floor 8, an erase has what the feed shows of it. At the target it may have an Escort.
	Erasure *wire.ErasureFacts `json:"erasure,omitzero"`
	Escort  *Escort            `json:"escort,omitzero"`
	// Purged, likewise, is the shard's ledger after a node has confirmed a purge. Only a repair reads it.
	Purged *purge.Ledger `json:"purged,omitzero"`

	// Marks are those that an order has brought. Like an Era, they concern the whole shard.
	Marks wire.Marks `json:"marks,omitempty"`

	Era *Era `json:"era,omitzero"`
	// Reach is how far the restore of this cluster has taken a range beyond its backup. It needs store floor 7.
	Reach *wire.Reach `json:"reach,omitzero"`
	Fork  *wire.Fork  `json:"fork,omitzero"` // likewise

	excess   time.Duration // of its time over a ceiling, which keeps the order of the notes there
	restores int           // as its journals count them

	// These share one word, since a restore holds many notes.
	toErase      int32 // the notes from here to the erase that endWithSources has found
	baseOf       int16 // only in a mark of markBases: the restore that began from here
	erasedByHeir bool  // a cluster that was restored with these new ancestors may have erased one
}

// Joins reports whether the note only says that a record has come to share a lifetime.
func (n *Note) Joins() bool { return n.Lifetime != memory.Hash{} && n.Deadline == 0 }

// IsAboutAnOwner is false for a note that concerns a whole range.
func (n *Note) IsAboutAnOwner() bool {
	return n.Era == nil && n.Marks == nil && n.Reach == nil && n.Fork == nil && n.Purged == nil
}

// standsInForAWrite reports whether the note bears on rows only in a restore that lacks the write which left it.
func (n *Note) standsInForAWrite() bool { return n.Epoch == 0 && !n.Reopens }

// An Era is the rules of a range from one note on.
type Era struct {
	Range wire.Range `json:"range"`
	wire.Rules
	Child wire.GroupID `json:"child,omitzero"` // split off at this note, with the rest of the earlier range
}

// A Position is a note of a shard's journal. They count from 1.
type Position struct {
	Shard wire.GroupID `json:"shard"`
	Note  uint64       `json:"note"`
}

// A Journal is a shard's notes, of which it keeps those that the target may lack.
type Journal struct {
	Stream  wire.Stream `json:"stream"`
	Last    Position    `json:"last"`
	Shipped uint64      `json:"shipped"`
	// Parent is where the shard was split off. A restore learns of this journal
	// there, so that note must reach the target first.
	Parent Position `json:"parent,omitzero"`
}

func (j *Journal) key(note uint64) []byte { return layout.JournalNote(j.Last.Shard, note) }

// On reports whether there is a target to keep a journal for.
func (j *Journal) On() bool { return j.Stream.ID != 0 }

// Append adds a note.
func (j *Journal) Append(b kv.Batch, note Note) {
	j.Last.Note++
	b.Set(j.key(j.Last.Note), wire.JSON(note))
}

// Forget deletes the notes up to one that the target has.
func (j *Journal) Forget(b kv.Batch, upTo uint64) {
	if upTo = min(upTo, j.Last.Note); upTo > j.Shipped+maxShipment { // after an outage
		b.DeleteSpan(kv.Span{Start: j.key(j.Shipped + 1), End: j.key(upTo + 1)})
		j.Shipped = upTo
	}
	for j.Shipped < upTo {
		j.Shipped++
		b.Delete(j.key(j.Shipped))
	}
}

// A Shipment is the notes of a journal that go to the target together.
type Shipment struct {
	Watch // of the journal up to its last note
	Notes []json.RawMessage
	// Hurried sends the notes beside the checks of the target, and not after them. They may then reach
	// a wrong one, where they confirm nothing.
	Hurried bool
	Early   bool               // its notes go ahead of increments that its mark waits for
	Light   bool               // it takes no escorts that would make it heavy
	Present func() memory.Time // dates its mark, unless it is nil
	Random  func([]byte)       // for the key of its escorts
	escorts escorts
	found   tail // before it was shipped
}

// maxShipment bounds the notes that are read or deleted one by one, on the node's loop.
const maxShipment = 1024

// Unshipped returns the next notes for the target.
func (j *Journal) Unshipped(r kv.Reader) *Shipment {
	s := &Shipment{Watch: Watch{Journal: *j}}
	s.Last.Note = min(j.Last.Note, j.Shipped+maxShipment)
	for note := j.Shipped + 1; note <= s.Last.Note; note++ {
		s.Notes = append(s.Notes, r.Get(j.key(note)))
	}
	return s
}

// MayOwe reports whether the target may still lack a note of that time.
func (j *Journal) MayOwe(r kv.Reader, at memory.Time) (bool, error) {
	switch {
	case j.Shipped >= j.Last.Note:
		return false, nil
	case j.AwaitsParent():
		return true, nil
	}
	oldest, err := j.Note(r, j.Shipped+1)
	return oldest.Time <= at, err
}

// Note returns one that has not been shipped.
func (j *Journal) Note(r kv.Reader, number uint64) (note Note, err error) {
	err = json.Unmarshal(r.Get(j.key(number)), &note)
	return note, err
}

// AwaitsParent reports whether the target may lack notes from before the shard was
// split off. Its first note stands in for those.
func (j *Journal) AwaitsParent() bool { return j.Shipped == 0 && j.Parent.Shard != 0 }

// Ship returns nil once a restore is sure to find the notes, or to miss them.
// Any replica may ship what its log has committed, as often as it likes.
func (s *Shipment) Ship(b Bucket) error {
	if err := s.Send(b); err != nil {
		return err
	}
	return s.Finish(b)
}

// Send checks the target, and puts the notes there. A restore reads them from then on, though they have no mark yet.
func (s *Shipment) Send(b Bucket) error {
	check := func() (err error) {
		if s.found, err = s.check(b); err == nil && s.found.repairs > s.Repairs {
			return errRepaired
		}
		return err
	}
	put := func() error { return s.putRun(b, !s.Early) }
	identify := func() error { return CheckIdentity(b, s.Identity) }
	children, err := s.children()
	if err != nil {
		return err
	}
	if s.Hurried && !s.AwaitsParent() && len(children) == 0 {
		return together(b, identify, check, put)
	}
	if err = identify(); err == nil && s.AwaitsParent() {
		err = awaitEnd(b, s.Stream.ID, s.Parent)
	}
	if err == nil {
		err = check()
	}
	// A child's journal exists, if empty, before any note sends a restore to it.
	for i := 0; i < len(children) && err == nil; i++ {
		err = s.beginChild(b, children[i])
	}
	if err != nil {
		return err
	}
	return put()
}

// beginChild makes an empty journal. One that begins after its parent has gone on at an adopted copy can lack nothing there.
func (s *Shipment) beginChild(b Bucket, child wire.GroupID) error {
	w := s.Watch
	w.Last = Position{Shard: child}
	err := w.mark(b, w.Last)
	if err == nil && w.Adoptions > 0 && s.found.adopted {
		err = putJSON(b, w.flagName(adoptedFormat), true)
	}
	return err
}

// children returns the shards that were split off in these notes.
func (s *Shipment) children() (children []wire.GroupID, _ error) {
	for _, raw := range s.Notes {
		var note Note
		if err := json.Unmarshal(raw, &note); err != nil {
			return nil, err
		}
		if note.Era != nil && note.Era.Child != 0 {
			children = append(children, note.Era.Child)
		}
	}
	return children, nil
}

// Finish follows Send. The mark cannot go with the notes: if the cluster were lost with only the mark written, a restore would find a gap.
func (s *Shipment) Finish(b Bucket) error {
	end := datedMark{Position: s.Last}
	if s.Present != nil {
		end.Shipped = s.Present()
	}
	var puts []func() error
	if s.Early {
		puts = append(puts, func() error { return s.putRun(b, true) })
	}
	err := together(b, append(puts, func() error { return putOnReserve(b, s.markName(s.Last), end) })...)
	if err == nil && !s.found.adopted {
		err = putJSON(b, s.flagName(adoptedFormat), true)
	}
	if err != nil {
		return err
	}
	return s.checkUnclaimed(b)
}

func (j *Journal) runName(first, last uint64) string {
	return journalPrefix(j.Stream.ID, j.Last.Shard) + fmt.Sprintf(runFormat, first, last)
}

// mark says how far a journal goes. Without it, one whose last run was lost
// would look complete.
func (j *Journal) mark(b Bucket, end Position) error {
	return putOnReserve(b, j.markName(end), end)
}

func (j *Journal) markName(end Position) string {
	return journalPrefix(j.Stream.ID, end.Shard) + fmt.Sprintf(markFormat, end.Note)
}

// A datedMark is that of a shipment. The first release of store version 7 leaves the time out, and reads only names.
type datedMark struct {
	Position
	Shipped memory.Time `json:"shipped,omitzero"`
}

// Tidy deletes the marks that the shipment's own has replaced. Marks are never
// overwritten, so that a former leader cannot move one back.
func (s *Shipment) Tidy(b Bucket) error {
	marks, err := listMarks(b, s.Stream.ID, s.Last.Shard)
	if err != nil {
		return err
	}
	marks = slices.DeleteFunc(marks, func(mark run) bool { return mark.last >= s.Last.Note })
	if len(marks) > 0 && s.found.mark < s.Last.Note && !reaches(marks, s.found.mark) {
		// Another leader has tidied and an old mark has come late, or else the target was put back during the shipment.
		runs, err := listRuns(b, s.Stream.ID, s.Last.Shard)
		if err != nil {
			return err
		}
		if !slices.ContainsFunc(runs, func(r run) bool { return r.last == s.found.mark }) {
			return s.flagBehind(b, tail{mark: s.Last.Note})
		}
	}
	return deleteRuns(b, marks, s.Last.Note-1)
}

const (
	markFormat = "end/%020d"
	runFormat  = "notes/%020d-%020d"
)

func journalPrefix(stream uint64, shard wire.GroupID) string {
	return fmt.Sprintf("%s%d/", streamPrefix(stream), shard)
}

// A run is an object that holds notes or, without a first one, a mark.
type run struct {
	name        string
	first, last uint64
}

// listRuns returns them by their first note, and then by their last.
func listRuns(b Bucket, stream uint64, shard wire.GroupID) ([]run, error) {
	return list(b, journalPrefix(stream, shard), runFormat, func(r *run) []any { return []any{&r.first, &r.last} })
}

// listMarks returns the highest last.
func listMarks(b Bucket, stream uint64, shard wire.GroupID) ([]run, error) {
	return list(b, journalPrefix(stream, shard), markFormat, markNumbers)
}

func markNumbers(r *run) []any { return []any{&r.last} }

func list(b Bucket, prefix, format string, numbers func(*run) []any) ([]run, error) {
	names, err := b.List(prefix + path.Dir(format) + "/")
	return parseRuns(names, prefix+format, numbers), err
}

func parseRuns(names []string, format string, numbers func(*run) []any) (runs []run) {
	for _, name := range names {
		r := run{name: name}
		if _, err := fmt.Sscanf(name, format, numbers(&r)...); err == nil {
			runs = append(runs, r)
		}
	}
	return runs
}

func deleteRuns(b Bucket, runs []run, upTo uint64) error {
	var names []string
	for _, r := range runs {
		if r.last <= upTo {
			names = append(names, r.name)
		}
	}
	return b.Delete(names...)
}

// reaches reports whether there is a mark at or beyond a note.
func reaches(marks []run, note uint64) bool {
	return len(marks) > 0 && marks[len(marks)-1].last >= note
}

func awaitEnd(b Bucket, stream uint64, at Position) error {
	marks, err := listMarks(b, stream, at.Shard)
	if err == nil && !reaches(marks, at.Note) {
		return fmt.Errorf("shard %d has yet to send the evidence of its split", at.Shard)
	}
	return err
}
