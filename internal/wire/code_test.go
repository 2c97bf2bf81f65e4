package wire_test

import (
	"bytes"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

var (
	notes     = memory.NewNamespace("notes", "work")
	embedding = memory.VectorOf([]float32{1, -2})
	aDay      = memory.Lifetime{TTL: 24 * time.Hour}
	record    = memory.Record{
		Name: memory.Name{Owner: "ann", Namespace: notes, Key: "k"}, Value: []byte(`{"a":1}`), Revision: 9,
		CreatedAt: 1, UpdatedAt: 2, ExpiresAt: memory.UntilErased, Unindexed: true, Embedding: embedding, Score: -0.5,
	}
)

// validOps has an operation of each kind, with all of its fields set.
func validOps() map[wire.OpKind]wire.Op {
	ops := map[wire.OpKind]wire.Op{
		wire.Get:            {Namespace: notes, Key: "k", WithEmbeddings: true},
		wire.List:           {Namespace: notes, Cursor: []byte{1}, Filter: []byte(`{}`), Limit: 20, WithEmbeddings: true, Only: []uint64{3, 1 << 40}},
		wire.Search:         {Namespace: notes, Query: "q", Embedding: embedding, Limit: wire.MaxLimit, Offset: wire.MaxOffset},
		wire.ListNamespaces: {Prefix: notes, Suffix: memory.NewNamespace("*"), MaxDepth: 2, Limit: 1, Offset: 3},
		wire.ListOwners:     {Cursor: []byte{2}, Limit: 5},
		wire.Locate:         {Row: wire.RowRef{Place: memory.Hash{1, 15: 2}, Revision: 3}},
		wire.ListRevisions:  {Namespace: notes, Row: wire.RowRef{Revision: 3}},
		wire.GetPurge:       {ErasedAt: 9, Row: wire.RowRef{Place: memory.Hash{1}}},
		wire.Put:            {Namespace: notes, Key: "k", Value: []byte(`1`), Embedding: embedding, Unindexed: true, Lifetime: aDay, IfRevision: new(uint64), IfEpoch: new(uint64(4))},
		wire.Touch:          {Key: "k", Lifetime: memory.Lifetime{Deadline: memory.UntilErased}, IfEpoch: new(uint64)},
		wire.EraseKey:       {Namespace: notes, Key: "k"},
		wire.EraseNamespace: {Namespace: notes},
		wire.EraseOwner:     {},
	}
	for kind, op := range ops {
		op.Kind = kind
		ops[kind] = op
	}
	return ops
}

func request(ops ...wire.Op) *wire.Request {
	r := &wire.Request{Lease: wire.Token{ID: 1, Versions: memory.Versions{App: 2, Store: 3}, LastTick: 4}, Shard: 5, Owner: "ann", Validity: wire.DefaultValidity, Ops: ops}
	if r.Writes() {
		r.ID, r.NotAfter, r.Fingerprint = memory.Hash{6, 15: 7}, 8, 9
	}
	return r
}

// messages has every binary message, in a fixed order.
func messages() []codec.Codable {
	result := wire.Result{Cursor: []byte{1}, Ranked: []uint64{2, 3}, Revision: 4, ExpiresAt: memory.UntilErased, Epoch: 5}
	result.Records.Add(&record)
	all := []codec.Codable{
		&wire.Response{Settled: true, Leader: 1, Now: 2, Validity: 3, Place: memory.Hash{4}, Epoch: 5, Results: []wire.Result{result, {}}},
		wire.Refusal(memory.Errorf(wire.NotLeader, "try another")),
		&wire.Entry{Kind: wire.WriteEntry, Time: 1, Proposal: 2, Body: []byte{3}},
		&record,
		&wire.Mail{From: 1, To: 2, Cluster: 3, FromIncarnation: 4, ToIncarnation: 5, Challenge: 6, Echo: 7, Letters: []wire.Letter{{Topic: 200, Group: 8, Body: []byte{9}}}},
		&wire.Beat{SentAt: 1, Claims: []wire.Claim{{Group: 2, Term: 3, InTouch: true, Roster: 4}}},
		&wire.BeatBack{SentAt: 1, Wall: 2, Supports: []wire.Support{{Group: 3, ClaimTerm: 4, Term: 5, Commit: 6, Promised: true}, {CanLead: true}}},
		&wire.Ask{Round: 1},
		&wire.Answer{Round: 1, Term: 2, Last: wire.LogPosition{Term: 3, Index: 4}, Match: wire.LogPosition{Term: 5, Index: 6}},
		&wire.Answer{Roster: wire.Roster{Version: 1, Voters: []wire.NodeID{2, 3}, Learner: 4, JoinedAt: 5}, Steady: true},
		&wire.Chunk{Transfer: 1, Seq: 2, Range: wire.Range{First: 5, Last: 6}, Split: wire.LogPosition{Term: 7, Index: 8}, Pairs: []byte{3}, Message: []byte{4}},
		&wire.Offer{Transfer: 1, Index: 2, Range: wire.Range{First: 3, Last: 4}, Urgent: true},
		&wire.Fetch{Group: 1, Transfer: 2, From: []byte{3}, Bytes: 4},
		&wire.Block{Answer: wire.BlockFollows, Data: []byte{1}, Next: []byte{2}, Label: wire.Label{
			At: wire.LogPosition{Term: 3, Index: 4}, Range: wire.Range{First: 5, Last: 6}, Split: wire.LogPosition{Term: 7, Index: 8},
		}},
		&wire.Copying{Transfer: 1, Stage: wire.CopyWhole, At: wire.LogPosition{Term: 2, Index: 3}, Bytes: 4},
		&wire.Approval{Transfer: 1, Message: []byte{2}},
		&wire.Digest{Index: 1, Sum: memory.Hash{2}},
		&wire.CheckIn{View: 1, Leading: []wire.GroupID{2, 3}, Report: []byte{4}, Loads: []wire.ShardLoad{{Shard: 2, Bytes: 5, Requests: 6, BytesCut: 7, RequestsCut: 8}}},
		&wire.Briefing{Leader: 1, Tick: 2, View: []byte{3}},
	}
	ops := validOps()
	for kind := wire.Get; kind <= wire.EraseOwner; kind++ {
		all = append(all, request(ops[kind]))
	}
	return append(all, request(ops[wire.List], ops[wire.Put], ops[wire.EraseKey]))
}

func blank(like codec.Codable) codec.Codable {
	return reflect.New(reflect.TypeOf(like).Elem()).Interface().(codec.Codable)
}

func TestMessagesRoundTrip(t *testing.T) {
	for _, want := range messages() {
		data, got := codec.Append(nil, want), blank(want)
		if err := codec.Decode(data, got); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("got %+v (%v), want %+v", got, err, want)
		}
		for n := range data {
			if codec.Decode(data[:n], blank(want)) == nil {
				t.Errorf("%T: accepted the first %d of %d bytes", want, n, len(data))
			}
		}
	}
}

func TestRequestBeginsWithItsStoreVersion(t *testing.T) {
	if frame := request(validOps()[wire.Get]).Frame(); !bytes.HasPrefix(frame, []byte{byte(wire.DataFrame), 3}) {
		t.Errorf("got % x", frame)
	}
}

func TestDecoderRefusesWhatNoClientSends(t *testing.T) {
	gets := slices.Repeat([]wire.Op{validOps()[wire.Get]}, wire.MaxOps+1)
	for title, c := range map[string]struct {
		ops []wire.Op
		ok  bool
	}{
		"the longest batch": {gets[1:], true},
		"a longer batch":    {gets, false},
		"no kind":           {[]wire.Op{{}}, false},
		"an unknown kind":   {[]wire.Op{{Kind: wire.GetStats + 1}}, false},
	} {
		if err := codec.Decode(codec.Append(nil, request(c.ops...)), new(wire.Request)); (err == nil) != c.ok {
			t.Errorf("%s: got %v", title, err)
		}
	}
}

func TestRecords(t *testing.T) {
	var records wire.Records
	var got []memory.Record
	want := []memory.Record{record, {Name: memory.Name{Owner: "bob"}}}
	for i := range want {
		records.Add(&want[i])
	}
	if err := records.Each(func(r memory.Record) { got = append(got, r) }); err != nil || records.Len() != 2 || !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v (%v)", got, err)
	}

	for _, count := range []byte{1, 3} {
		var result wire.Result
		data := codec.Append(nil, &wire.Result{Records: records})
		data[0] = 2 * count // the zigzag form
		if codec.Decode(data, &result) == nil && result.Records.Each(func(memory.Record) {}) == nil {
			t.Errorf("two records passed for %d", count)
		}
	}
}

func FuzzDecode(f *testing.F) {
	all := messages()
	for i, message := range all {
		f.Add(uint8(i), codec.Append(nil, message))
	}
	f.Fuzz(func(t *testing.T, kind uint8, data []byte) {
		first := blank(all[int(kind)%len(all)])
		if codec.Decode(data, first) != nil {
			return
		}
		again, second := codec.Append(nil, first), blank(first)
		if err := codec.Decode(again, second); err != nil || !bytes.Equal(codec.Append(nil, second), again) {
			t.Fatalf("%+v came back as %+v (%v)", first, second, err)
		}
		switch message := first.(type) {
		case *wire.Request:
			if message.Check() == nil {
				checkAccepted(t, message)
			}
		case *wire.Response:
			for _, result := range message.Results {
				visited := 0
				if result.Records.Each(func(memory.Record) { visited++ }) == nil && visited != result.Records.Len() {
					t.Fatalf("visited %d of %d records", visited, result.Records.Len())
				}
			}
		}
	})
}
