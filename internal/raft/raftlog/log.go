// Package raftlog keeps one group's Raft log and vote in the node's store.
//
// The log and the state share one store, whose commits become durable in order.
// So after any crash the state is a prefix of the log, and a snapshot and the
// log that it replaces change together.
package raftlog

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/wire"
)

// A Length measures a part of a log.
type Length struct{ Entries, Bytes int }

// Exceeds reports whether it passes a limit in either measure.
func (l Length) Exceeds(limit Length) bool { return l.Entries > limit.Entries || l.Bytes > limit.Bytes }

// Header is what a replica must remember besides its entries.
type Header struct {
	Term, Vote uint64
	// Vouched is set while the disk is known to hold all that this replica has
	// ever acknowledged, provided that it is as the last process left it.
	Vouched bool
	// Doubted is the highest index that any log had at one of its rejoins. What
	// the replica did on applying an entry up to there may have been forgotten.
	Doubted uint64
	// Roster is the newest that the replica knows to be committed.
	Roster wire.Roster
	// Settled is the latest that the replica knows of. It is zero below store floor 7.
	Settled wire.Settlement
}

type slot struct {
	term   uint64
	end    int           // bytes in the log up to and including this entry
	cached *raftpb.Entry // until it is applied, if there is room
}

// A Log implements raft.Storage. Its writes go into the caller's batch; if that
// fails to commit, the Log must not be used again.
type Log struct {
	Header  Header
	Cache   *Cache           // set before the first append, if at all
	base    wire.LogPosition // the entry before the first that is kept
	baseEnd int              // and its slot's end
	store   kv.Store
	group   wire.GroupID
	slots   []slot
	applied uint64
	change  *raftpb.Entry // the latest of a roster that was logged

	scratch []byte
}

// maxScratchBytes is the largest buffer that a log keeps between appends.
const maxScratchBytes = 8 << 10

func (l *Log) codeHeader(c *codec.Coder) {
	codec.Uint(c, &l.Header.Term)
	codec.Uint(c, &l.Header.Vote)
	codec.Bool(c, &l.Header.Vouched)
	codec.Uint(c, &l.Header.Doubted)
	l.Header.Roster.CodeHead(c)
	l.base.Code(c)
	if codec.Tail(c, l.Header.Settled != wire.Settlement{} || l.Header.Roster.HasTail()) {
		l.Header.Settled.Code(c)
	}
	l.Header.Roster.CodeTail(c)
}

func (l *Log) codeApplied(c *codec.Coder) { codec.Uint(c, &l.applied) }

// Open loads a group's log, which is empty and has the given roster if the store has none.
func Open(store kv.Store, group wire.GroupID, roster wire.Roster) (*Log, error) {
	l := &Log{store: store, group: group, Header: Header{Roster: roster}}
	snapshot := store.Snapshot()
	if err := errors.Join(l.load(snapshot), snapshot.Close()); err != nil {
		return nil, fmt.Errorf("log of group %d: %w", group, err)
	}
	return l, nil
}

func (l *Log) load(r kv.Reader) error {
	if header := r.Get(layout.LogHeader(l.group)); header != nil {
		l.Header = Header{}
		if err := codec.Decode(header, codec.Func(l.codeHeader)); err != nil {
			return err
		}
	}
	if applied := r.Get(layout.LogApplied(l.group)); applied != nil {
		if err := codec.Decode(applied, codec.Func(l.codeApplied)); err != nil {
			return err
		}
	}
	var entry parsedEntry // a start reads whole logs, and keeps none of their data
	err := l.store.ReadEntries(l.group, 0, math.MaxUint64, func(stored []byte) error {
		if !entry.parse(stored) {
			if err := proto.Unmarshal(stored, &entry.Entry); err != nil {
				return err
			}
		}
		if entry.GetIndex() != l.Last().Index+1 {
			return fmt.Errorf("entry %d is missing", l.Last().Index+1)
		}
		l.push(&entry.Entry)
		return nil
	})
	if err != nil {
		return err
	}
	if l.applied < l.base.Index || l.applied > l.Last().Index {
		return fmt.Errorf("the applied entry %d is not in it", l.applied)
	}
	return nil
}

func (l *Log) at(index uint64) *slot { return &l.slots[index-l.base.Index-1] }

func (l *Log) push(entry *raftpb.Entry) {
	end := l.end(l.base.Index+uint64(len(l.slots))) + len(entry.GetData())
	l.slots = append(l.slots, slot{term: entry.GetTerm(), end: end})
	if entry.GetType() == raftpb.EntryConfChange {
		l.change = proto.CloneOf(entry)
	}
}

// UnappliedChange returns the latest entry that changes the roster, or nil if that has been applied or replaced.
func (l *Log) UnappliedChange() *raftpb.Entry {
	if index := l.change.GetIndex(); index <= l.applied || l.Position(index).Term != l.change.GetTerm() {
		return nil
	}
	return l.change
}

func (l *Log) end(index uint64) int {
	if index == l.base.Index {
		return l.baseEnd
	}
	return l.at(index).end
}

// Size measures the entries that the log has after one index, up to another.
func (l *Log) Size(after, through uint64) (entries, bytes int) {
	after, through = max(after, l.base.Index), min(through, l.Last().Index)
	if after >= through {
		return 0, 0
	}
	return int(through - after), l.end(through) - l.end(after)
}

// Position returns the entry at an index, with term zero if the log lacks it.
func (l *Log) Position(index uint64) wire.LogPosition {
	term, _ := l.Term(index)
	return wire.LogPosition{Term: term, Index: index}
}

// Last returns the end of the log.
func (l *Log) Last() wire.LogPosition { return l.Position(l.base.Index + uint64(len(l.slots))) }

// Applied returns the index of the last entry that is in the state.
func (l *Log) Applied() uint64 { return l.applied }

// Base returns the index of the last entry that has been trimmed.
func (l *Log) Base() uint64 { return l.base.Index }

// Len returns the number of entries kept.
func (l *Log) Len() int { return len(l.slots) }

// SaveHeader writes the Header.
func (l *Log) SaveHeader(b kv.Batch) {
	b.Set(layout.LogHeader(l.group), codec.Append(nil, codec.Func(l.codeHeader)))
}

// Append writes entries, and drops those that they replace.
func (l *Log) Append(b kv.Batch, entries []*raftpb.Entry) {
	if len(entries) == 0 {
		return
	}
	first := entries[0].GetIndex()
	l.drop(b, first+uint64(len(entries)), l.Last().Index)
	l.Cache.release(l.slots[first-l.base.Index-1:])
	l.slots = l.slots[:first-l.base.Index-1]
	for _, entry := range entries {
		l.scratch = append(appendEntryHead(l.scratch[:0], entry), entry.GetData()...)
		b.AppendEntry(l.group, entry.GetIndex(), l.scratch)
		l.push(entry)
	}
	l.Cache.keep(l.slots[len(l.slots)-len(entries):], entries)
	if cap(l.scratch) > maxScratchBytes {
		l.scratch = nil
	}
}

func (l *Log) drop(b kv.Batch, first, last uint64) {
	if first <= last {
		b.DropEntries(l.group, first, last+1)
	}
}

// MarkApplied goes into the batch that holds the entry's effects.
func (l *Log) MarkApplied(b kv.Batch, index uint64) {
	NewMark(l.group).Set(b, index)
	l.NoteApplied(index)
}

// NoteApplied follows a batch in which a Mark was set.
func (l *Log) NoteApplied(index uint64) {
	if from := max(l.applied, l.base.Index); index > from {
		l.Cache.release(l.slots[from-l.base.Index : index-l.base.Index])
	}
	l.applied = index
}

// A Mark stores how far a group has applied. It needs no Log, and so can be used off the loop.
type Mark struct{ key []byte }

// NewMark returns a group's Mark.
func NewMark(group wire.GroupID) Mark { return Mark{layout.LogApplied(group)} }

// Set goes into the batch that holds the effects of the entries up to an index.
func (m Mark) Set(b kv.Batch, index uint64) {
	c := codec.Encoder(nil)
	codec.Uint(&c, &index)
	b.Set(m.key, c.Buffer())
}

// Restart empties the log, in the batch that installs the state as of a position.
func (l *Log) Restart(b kv.Batch, at wire.LogPosition) {
	l.drop(b, l.base.Index+1, l.Last().Index)
	l.Cache.release(l.slots)
	l.base, l.slots = at, nil
	l.SaveHeader(b)
	l.MarkApplied(b, at.Index)
}

// Delete removes the log from the store. It must not be written to again.
func (l *Log) Delete(b kv.Batch) {
	l.drop(b, l.base.Index+1, l.Last().Index)
	l.Cache.release(l.slots)
	b.Delete(layout.LogHeader(l.group))
	b.Delete(layout.LogApplied(l.group))
}

// DropFirst drops entry 1, which must be applied, so that Raft sends a snapshot
// to any follower whose log is empty.
func (l *Log) DropFirst() error {
	if l.base.Index > 0 {
		return nil
	}
	return l.cut(1)
}

// Trim cuts the applied entries to half of the limits once they pass them.
// Those after the index atMost stay, and do not count.
func (l *Log) Trim(limit Length, atMost uint64) error {
	applied := l.slots[:max(min(l.applied, atMost), l.base.Index)-l.base.Index]
	over := func(kept []slot, share int) bool {
		return len(kept) > limit.Entries/share || len(kept) > 0 && kept[len(kept)-1].end-kept[0].end > limit.Bytes/share
	}
	if !over(applied, 1) {
		return nil
	}
	cut := 0
	for over(applied[cut:], 2) {
		cut++
	}
	return l.cut(cut)
}

// TrimThrough drops the entries up to an index that has been applied.
func (l *Log) TrimThrough(index uint64) error {
	if index <= l.base.Index {
		return nil
	}
	return l.cut(int(index - l.base.Index))
}

func (l *Log) cut(count int) error {
	b := l.store.Batch()
	base := l.Position(l.base.Index + uint64(count))
	l.drop(b, l.base.Index+1, base.Index)
	l.base, l.baseEnd, l.slots = base, l.end(base.Index), l.slots[count:]
	l.SaveHeader(b)
	return b.Commit()
}

// InitialState is for Raft. The commit index is not stored: what is applied was
// committed, and the leader tells the rest.
func (l *Log) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	return &raftpb.HardState{Term: new(l.Header.Term), Vote: new(l.Header.Vote), Commit: new(l.applied)}, l.ConfState(), nil
}

// ConfState returns the roster in Raft's form.
func (l *Log) ConfState() *raftpb.ConfState {
	roster := &l.Header.Roster
	state := &raftpb.ConfState{Voters: raftIDs(roster.VotersAfter()), Learners: raftIDs(roster.Learners())}
	if roster.Swapping() {
		state.VotersOutgoing, state.LearnersNext = raftIDs(roster.VotersBefore()), raftIDs(roster.Outgoing)
	}
	return state
}

func raftIDs(nodes []wire.NodeID) (ids []uint64) {
	for _, id := range nodes {
		ids = append(ids, uint64(id))
	}
	return ids
}

// FirstIndex is for Raft.
func (l *Log) FirstIndex() (uint64, error) { return l.base.Index + 1, nil }

// LastIndex is for Raft.
func (l *Log) LastIndex() (uint64, error) { return l.base.Index + uint64(len(l.slots)), nil }

// Term is for Raft.
func (l *Log) Term(index uint64) (uint64, error) {
	switch {
	case index < l.base.Index:
		return 0, raft.ErrCompacted
	case index == l.base.Index:
		return l.base.Term, nil
	case index > l.base.Index+uint64(len(l.slots)):
		return 0, raft.ErrUnavailable
	}
	return l.at(index).term, nil
}

// Snapshot is for Raft. It describes the applied state, which travels apart. Its
// data is the roster.
func (l *Log) Snapshot() (*raftpb.Snapshot, error) {
	at := l.Position(l.applied)
	metadata := &raftpb.SnapshotMetadata{ConfState: l.ConfState(), Index: new(at.Index), Term: new(at.Term)}
	return &raftpb.Snapshot{Metadata: metadata, Data: codec.Append(nil, &l.Header.Roster)}, nil
}

// EndWithin returns the end of as many entries from lo up to hi as fit a size, and of one at least.
func (l *Log) EndWithin(lo, hi, maxSize uint64) (end uint64) {
	end = lo + 1
	for end < hi && uint64(l.at(end).end-l.end(lo-1)) <= maxSize {
		end++
	}
	return end
}

// Cached reports whether Entries would read nothing from the store.
func (l *Log) Cached(lo, hi, maxSize uint64) bool {
	return lo > l.base.Index && !slices.ContainsFunc(l.slots[lo-l.base.Index-1:l.EndWithin(lo, hi, maxSize)-l.base.Index-1], func(s slot) bool { return s.cached == nil })
}

// Entries is for Raft.
func (l *Log) Entries(lo, hi, maxSize uint64) ([]*raftpb.Entry, error) {
	if lo <= l.base.Index {
		return nil, raft.ErrCompacted
	}
	end := l.EndWithin(lo, hi, maxSize)
	entries := make([]*raftpb.Entry, 0, end-lo)
	for index := lo; index < end; index++ {
		entry := l.at(index).cached
		if entry == nil {
			return l.read(lo, end)
		}
		entries = append(entries, entry)
	}
	return entries, nil
}

// ErrUnreadable is the panic that unwinds Raft when the disk fails under it.
var ErrUnreadable = errors.New("the Raft log is unreadable")

func (l *Log) read(lo, hi uint64) (entries []*raftpb.Entry, err error) {
	err = l.store.ReadEntries(l.group, lo, hi, func(stored []byte) error {
		entry := &raftpb.Entry{}
		entries = append(entries, entry)
		return proto.Unmarshal(stored, entry)
	})
	if err == nil && uint64(len(entries)) != hi-lo {
		err = errors.New("entries are missing")
	}
	if err != nil {
		// Raft would panic on the error with no way to tell it from a bug.
		panic(fmt.Errorf("%w in group %d: %w", ErrUnreadable, l.group, err))
	}
	return entries, nil
}
