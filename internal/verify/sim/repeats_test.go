package sim

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/kv/memkv"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

func TestOnlyWhatWasLoggedAfterTheEraseIsARepeat(t *testing.T) {
	const group, index = 4, 10
	evidence := layout.Evidence(memory.Hash{1}, 1)
	type sender struct {
		applied uint64
		erased  bool
	}
	for name, c := range map[string]struct {
		senders []sender
		want    bool
	}{
		"the erase came by snapshot":         {[]sender{{index - 1, true}}, true},
		"and the entry was applied later":    {[]sender{{index - 1, true}, {index, true}}, true},
		"the erase itself":                   {[]sender{{index - 1, false}, {index, true}}, false},
		"an entry that a purge has missed":   {[]sender{{index, true}}, false},
		"a split's child erased after it":    {[]sender{{index - 1, false}, {index - 1, true}}, false},
		"an entry that nobody has been sent": {nil, false},
	} {
		t.Run(name, func(t *testing.T) {
			req := &wire.Request{Owner: "ana", Ops: []wire.Op{{Kind: wire.EraseOwner}}}
			entry, err := proto.Marshal(&raftpb.Entry{Index: new(uint64(index)), Data: codec.Append(nil, &wire.Entry{Body: codec.Append(nil, req)})})
			if err != nil {
				t.Fatal(err)
			}
			r := repeats{}
			for _, s := range c.senders {
				disk := memkv.New()
				b := disk.Batch()
				b.Set(layout.Entry(group, index), entry)
				b.Set(layout.LogApplied(group), codec.Append(nil, codec.Func(func(c *codec.Coder) { codec.Uint(c, &s.applied) })))
				if s.erased {
					b.Set(evidence, []byte{1})
				}
				if err := b.Commit(); err != nil {
					t.Fatal(err)
				}
				r.note(disk.Snapshot(), []byte(req.Owner))
			}
			if got := r.cameAfter(entry, evidence); got != c.want {
				t.Errorf("counted as a repeat: %v, want %v", got, c.want)
			}
		})
	}
}
