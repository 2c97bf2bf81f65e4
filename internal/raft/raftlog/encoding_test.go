package raftlog_test

import (
	"bytes"
	"math"
	"testing"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/lanternway/lethe/internal/raft/raftlog"
)

func anAppend() *raftpb.Message {
	n := func(value uint64) *uint64 { return &value }
	return &raftpb.Message{
		Type: raftpb.MsgApp.Enum(), To: n(2), From: n(1), Term: n(300), LogTerm: n(0), Index: n(math.MaxUint64), Commit: n(7),
		Entries: []*raftpb.Entry{
			{Term: n(3), Index: n(8), Data: bytes.Repeat([]byte("x"), 400)},
			{Type: raftpb.EntryConfChange.Enum(), Term: n(4), Index: n(9), Data: []byte{}},
			{},
		},
	}
}

func FuzzMessagesAreProtobuf(f *testing.F) {
	for _, m := range []*raftpb.Message{
		anAppend(), {}, {Type: raftpb.MsgAppResp.Enum(), Index: new(uint64(5))}, {Reject: new(false)}, {RejectHint: new(uint64(1))},
		{Context: []byte{}}, {Vote: new(uint64(1))}, {Snapshot: &raftpb.Snapshot{}}, {Responses: []*raftpb.Message{{}}},
	} {
		b, err := proto.Marshal(m)
		if err != nil {
			f.Fatal(err)
		}
		for end := range len(b) + 1 {
			f.Add(b[:end])
		}
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		want := new(raftpb.Message)
		wantErr := proto.Unmarshal(b, want)
		got, err := raftlog.ParseMessage(b)
		if (err == nil) != (wantErr == nil) || err == nil && !proto.Equal(got, want) {
			t.Fatalf("parsed %v, %v; want %v, %v", got, err, want, wantErr)
		}
		if (proto.UnmarshalOptions{DiscardUnknown: true}).Unmarshal(b, want) != nil {
			return
		}
		wantBytes, _ := proto.Marshal(want)
		if gotBytes, err := raftlog.AppendMessage(nil, want); err != nil || !bytes.Equal(gotBytes, wantBytes) {
			t.Fatalf("coded %x, %v; want %x", gotBytes, err, wantBytes)
		}
	})
}

// A newer Raft library could bring a field that AppendMessage would leave out.
func TestEveryFieldIsKnown(t *testing.T) {
	count := func(m proto.Message) int { return m.ProtoReflect().Descriptor().Fields().Len() }
	if messages, entries := count(&raftpb.Message{}), count(&raftpb.Entry{}); messages != 14 || entries != 4 {
		t.Errorf("a message has %d fields, and an entry %d", messages, entries)
	}
}

func TestAnAppendTakesThreeAllocations(t *testing.T) {
	m, b := anAppend(), make([]byte, 0, 1000)
	if count := testing.AllocsPerRun(10, func() {
		b, _ = raftlog.AppendMessage(b[:0], m)
		_, _ = raftlog.ParseMessage(b)
	}); count > 3 {
		t.Errorf("%v allocations", count)
	}
}
