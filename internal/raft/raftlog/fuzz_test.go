package raftlog_test

import (
	"bytes"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/kv/memkv"
	"github.com/lanternway/lethe/internal/raft/raftlog"
	"github.com/lanternway/lethe/internal/wire"
)

// Whatever a stored value decays into, a log that opens has its applied entry.
func FuzzStoredValue(f *testing.F) {
	store, roster := memkv.New(), wire.Roster{Voters: []wire.NodeID{1}}
	l, err := raftlog.Open(store, 1, roster)
	if err != nil {
		f.Fatal(err)
	}
	b := store.Batch()
	l.SaveHeader(b)
	for index := uint64(1); index <= 2; index++ {
		l.Append(b, []*raftpb.Entry{{Term: new(uint64(1)), Index: new(index), Data: []byte("x")}})
	}
	if l.MarkApplied(b, 1); b.Commit() != nil {
		f.Fatal("the commit failed")
	}
	var keys [][]byte
	for key, value := range store.Snapshot().Scan(kv.Under(kv.In(layout.LogSpace))) {
		f.Add(uint(len(keys)), bytes.Clone(value))
		keys = append(keys, bytes.Clone(key))
	}
	f.Fuzz(func(t *testing.T, i uint, value []byte) {
		damaged := store.Copy()
		b := damaged.Batch()
		if b.Set(keys[i%uint(len(keys))], value); b.Commit() != nil {
			t.Fatal("the commit failed")
		}
		if l, err := raftlog.Open(damaged, 1, roster); err == nil {
			if _, err := l.Term(l.Applied()); err != nil {
				t.Fatal(err)
			}
		}
	})
}
