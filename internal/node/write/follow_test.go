package write_test

import (
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/shard/shardtest"
	"github.com/lanternway/lethe/internal/wire"
)

// sendLine has an idempotency key, as an import has.
func (l *leader) sendLine(id, after byte, ifRevision *uint64) *call {
	op := wire.Op{Kind: wire.Put, Key: "k", Value: []byte("1"), Lifetime: memory.Lifetime{TTL: time.Hour}, IfRevision: ifRevision, Line: new(wire.Line)}
	if after != 0 {
		op.Line.After = shardtest.Request(after, "ada", op).ID
	}
	request := shardtest.Request(id, "ada", op)
	request.Fingerprint = 1
	c := l.callOf(request)
	c.write.Run(l.loop.Now())
	l.loop.Pass(0)
	return c
}

func TestImportsThatOvertakeEachOtherApplyInOrder(t *testing.T) {
	l := newLeader(t)
	third, second, first := l.sendLine(3, 2, nil), l.sendLine(2, 1, nil), l.sendLine(1, 0, nil)
	l.commit()
	fourth := l.sendLine(4, 3, nil)
	l.commit()
	l.expect(fourth, nil) // without a wait
	l.loop.Pass(2 * time.Second)
	for i, c := range []*call{first, second, third, fourth} {
		if got := l.expect(c, nil).Results[0].Revision; got != uint64(i+1) {
			t.Errorf("import %d has revision %d", i+1, got)
		}
	}
}

func TestNoImportAppliesAfterOneThatWasRefusedOrNeverCame(t *testing.T) {
	l := newLeader(t)
	l.sendLine(1, 0, new(uint64(7)))
	calls := []*call{l.sendLine(2, 1, nil), l.sendLine(3, 2, nil), l.sendLine(5, 4, nil)}
	l.loop.Pass(time.Second)
	l.commit()
	for i, c := range calls {
		if len(c.answers) != 1 || c.answers[0].Err == nil || c.answers[0].Err.Code != memory.Conflict {
			t.Errorf("call %d got %+v", i, c.answers)
		}
	}
}
