package raftlog

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
)

// Entries and messages are stored and sent as protobuf. The library allocates each field
// of each, and copies the data. So appends and their answers are coded here, to the same
// bytes, and a message with any other field is left to it.

// The numbers of the fields.
const (
	entryType, entryTerm, entryIndex, entryData = 1, 2, 3, 4

	messageType, messageTo, messageFrom, messageTerm            = 1, 2, 3, 4
	messageLogTerm, messageIndex, messageEntries, messageCommit = 5, 6, 7, 8
)

func appendNumber[T ~int32 | ~uint64](b []byte, field protowire.Number, value *T) []byte {
	if value == nil {
		return b
	}
	return protowire.AppendVarint(protowire.AppendTag(b, field, protowire.VarintType), uint64(*value))
}

// appendEntryHead appends all of an entry but the bytes of its data.
func appendEntryHead(b []byte, e *raftpb.Entry) []byte {
	b = appendNumber(appendNumber(appendNumber(b, entryType, e.Type), entryTerm, e.Term), entryIndex, e.Index)
	if e.Data == nil {
		return b
	}
	return protowire.AppendVarint(protowire.AppendTag(b, entryData, protowire.BytesType), uint64(len(e.Data)))
}

// AppendMessage appends what proto.Marshal would return.
func AppendMessage(b []byte, m *raftpb.Message) ([]byte, error) {
	if m.Snapshot != nil || m.Reject != nil || m.RejectHint != nil || m.Context != nil || m.Vote != nil || m.Responses != nil {
		return proto.MarshalOptions{}.MarshalAppend(b, m)
	}
	b = appendNumber(appendNumber(appendNumber(b, messageType, m.Type), messageTo, m.To), messageFrom, m.From)
	b = appendNumber(appendNumber(appendNumber(b, messageTerm, m.Term), messageLogTerm, m.LogTerm), messageIndex, m.Index)
	var room [48]byte
	for _, e := range m.Entries {
		head := appendEntryHead(room[:0], e)
		b = protowire.AppendVarint(protowire.AppendTag(b, messageEntries, protowire.BytesType), uint64(len(head)+len(e.Data)))
		b = append(append(b, head...), e.Data...)
	}
	return appendNumber(b, messageCommit, m.Commit), nil
}

// ParseMessage is proto.Unmarshal, except that the entries' data may point into b.
func ParseMessage(b []byte) (*raftpb.Message, error) {
	if m, ok := parseAppend(b); ok {
		return m, nil
	}
	m := new(raftpb.Message)
	return m, proto.Unmarshal(b, m)
}

// A fieldReader takes fields in the order in which they are written. At any other
// it stops, and so leaves something unread.
type fieldReader []byte

func (r *fieldReader) has(field protowire.Number, kind protowire.Type) bool {
	return len(*r) > 0 && uint64((*r)[0]) == protowire.EncodeTag(field, kind)
}

// readNumber returns room, filled, or nil if the field is not next.
func readNumber[T ~int32 | ~uint64](r *fieldReader, field protowire.Number, room *T) *T {
	if !r.has(field, protowire.VarintType) {
		return nil
	}
	value, n := protowire.ConsumeVarint((*r)[1:])
	if n < 0 {
		return nil
	}
	*r, *room = (*r)[1+n:], T(value)
	return room
}

// bytes returns nil if the field is not next.
func (r *fieldReader) bytes(field protowire.Number) []byte {
	if !r.has(field, protowire.BytesType) {
		return nil
	}
	value, n := protowire.ConsumeBytes((*r)[1:])
	if n < 0 {
		return nil
	}
	*r = (*r)[1+n:]
	return slices.Clip(value)
}

// A parsedEntry has room for its own numbers, and its data points into what was parsed.
type parsedEntry struct {
	raftpb.Entry
	kind        raftpb.EntryType
	term, index uint64
}

func (e *parsedEntry) parse(r fieldReader) (ok bool) {
	e.Type, e.Term, e.Index = readNumber(&r, entryType, &e.kind), readNumber(&r, entryTerm, &e.term), readNumber(&r, entryIndex, &e.index)
	e.Data = r.bytes(entryData)
	return len(r) == 0
}

func parseAppend(r fieldReader) (_ *raftpb.Message, ok bool) {
	m := new(struct {
		raftpb.Message
		kind                                   raftpb.MessageType
		to, from, term, logTerm, index, commit uint64
	})
	m.Type, m.To, m.From = readNumber(&r, messageType, &m.kind), readNumber(&r, messageTo, &m.to), readNumber(&r, messageFrom, &m.from)
	m.Term, m.LogTerm, m.Index = readNumber(&r, messageTerm, &m.term), readNumber(&r, messageLogTerm, &m.logTerm), readNumber(&r, messageIndex, &m.index)
	count := 0
	for ahead := r; ahead.bytes(messageEntries) != nil; {
		count++
	}
	entries := make([]parsedEntry, count)
	m.Entries = make([]*raftpb.Entry, count)
	for i := range entries {
		if m.Entries[i] = &entries[i].Entry; !entries[i].parse(r.bytes(messageEntries)) {
			return nil, false
		}
	}
	m.Commit = readNumber(&r, messageCommit, &m.commit)
	return &m.Message, len(r) == 0
}
