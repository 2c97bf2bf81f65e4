package backup

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"github.com/lanternway/lethe/internal/kv"
	"github.com/lanternway/lethe/internal/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// A Note is something that happened in a shard, and that its earlier backups do
// not show. Those about records hold no names and no content.
type Note struct {
	Time memory.Time `json:"time"`

	// An erase has an Epoch, and a write that brought a deadline forward has that Deadline.
	Place    memory.Hash `json:"place,omitzero"`
	Scope    memory.Hash `json:"scope,omitzero"` // as in erase.Evidence
	Epoch    uint64      `json:"epoch,omitzero"`
	Deadline memory.Time `json:"deadline,omitzero"`

	Era *Era `json:"era,omitzero"`
}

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

const journalPart = 'j' // under kv.ShardSpace and the shard's id

func (j *Journal) key(note uint64) kv.Key {
	return kv.In(kv.ShardSpace).Uint64(uint64(j.Last.Shard)).Byte(journalPart).Uint64(note)
}

// On reports whether there is a target to keep a journal for.
func (j *Journal) On() bool { return j.Stream.ID != 0 }

// Append adds a note.
func (j *Journal) Append(b kv.Batch, note Note) {
	j.Last.Note++
	b.Set(j.key(j.Last.Note), wire.JSON(note))
}

// Forget deletes the notes up to one that the target has.
func (j *Journal) Forget(b kv.Batch, upTo uint64) {
	for j.Shipped < min(upTo, j.Last.Note) {
		j.Shipped++
		b.Delete(j.key(j.Shipped))
	}
}

// A Shipment is the notes of a journal that go to the target together.
type Shipment struct {
	Journal  // up to its last note
	Notes    []json.RawMessage
	Unserved bool // the shard confirms nothing yet, and its stream need not own the target
}

const maxShipment = 10_000

// Unshipped returns the next notes for the target.
func (j *Journal) Unshipped(r kv.Reader) *Shipment {
	s := &Shipment{Journal: *j}
	s.Last.Note = min(j.Last.Note, j.Shipped+maxShipment)
	for note := j.Shipped + 1; note <= s.Last.Note; note++ {
		s.Notes = append(s.Notes, r.Get(j.key(note)))
	}
	return s
}

// Ship returns nil once a restore is sure to find the notes, or to miss them.
// Any replica may ship what its log has committed, as often as it likes.
func (s *Shipment) Ship(b Bucket) error {
	if s.Shipped == 0 && s.Parent.Shard != 0 {
		if err := awaitEnd(b, s.Stream.ID, s.Parent); err != nil {
			return err
		}
	}
	// A child's journal exists, if empty, before any note sends a restore to it.
	for _, raw := range s.Notes {
		var note Note
		err := json.Unmarshal(raw, &note)
		if err == nil && note.Era != nil && note.Era.Child != 0 {
			err = s.mark(b, Position{Shard: note.Era.Child})
		}
		if err != nil {
			return err
		}
	}
	if err := putJSON(b, journalPrefix(s.Stream.ID, s.Last.Shard)+fmt.Sprintf(runFormat, s.Shipped+1, s.Last.Note), s.Notes); err != nil {
		return err
	}
	if err := s.mark(b, s.Last); err != nil || s.Unserved {
		return err
	}
	return checkOwner(b, s.Stream.ID)
}

// mark says how far a journal goes. Without it, one whose last run was lost
// would look complete.
func (s *Shipment) mark(b Bucket, end Position) error { return putJSON(b, s.markName(end), end) }

func (s *Shipment) markName(end Position) string {
	return journalPrefix(s.Stream.ID, end.Shard) + fmt.Sprintf(endFormat, end.Note)
}

// Tidy deletes the marks that the shipment's own has replaced. Marks are never
// overwritten, so that a former leader cannot move one back.
func (s *Shipment) Tidy(b Bucket) error {
	own := s.markName(s.Last)
	return deleteUnder(b, journalPrefix(s.Stream.ID, s.Last.Shard)+endPrefix, func(name string) bool { return name < own })
}

// Marks sort before runs, so a listing that has a mark also has the runs behind it.
const (
	endPrefix = "end/"
	endFormat = endPrefix + "%020d"
	runFormat = "notes/%020d-%020d"
)

func journalPrefix(stream uint64, shard wire.GroupID) string {
	return fmt.Sprintf("%s%d/", streamPrefix(stream), shard)
}

// A run is an object that holds notes.
type run struct {
	name        string
	first, last uint64
}

// listJournal returns the runs and the marks whose names begin with within, in order.
func listJournal(b Bucket, stream uint64, shard wire.GroupID, within string) (runs []run, marks []uint64, _ error) {
	prefix := journalPrefix(stream, shard)
	names, err := b.List(prefix + within)
	for _, name := range names {
		r, base := run{name: name}, strings.TrimPrefix(name, prefix)
		if _, err := fmt.Sscanf(base, runFormat, &r.first, &r.last); err == nil {
			runs = append(runs, r)
		} else if _, err := fmt.Sscanf(base, endFormat, &r.last); err == nil {
			marks = append(marks, r.last)
		}
	}
	return runs, marks, err
}

func awaitEnd(b Bucket, stream uint64, at Position) error {
	_, marks, err := listJournal(b, stream, at.Shard, endPrefix)
	if err == nil && (len(marks) == 0 || slices.Max(marks) < at.Note) {
		return fmt.Errorf("shard %d has yet to send the evidence of its split", at.Shard)
	}
	return err
}
