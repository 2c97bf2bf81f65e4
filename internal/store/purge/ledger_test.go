package purge_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/lanternway/lethe/internal/base/kv/memkv"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/purge"
	"github.com/lanternway/lethe/internal/wire"
)

const second = memory.Time(1_000_000)

// A shard's times are in seconds.
type shard struct {
	*testing.T
	store  *memkv.Store
	ledger purge.Ledger
}

func newShard(t *testing.T) *shard {
	s := &shard{T: t, store: memkv.New()}
	s.replicas(1, 1, 2, 3)
	return s
}

func (s *shard) replicas(at memory.Time, ids ...wire.NodeID) {
	s.ledger = s.ledger.With(ids, at*second)
}

func (s *shard) claim(at memory.Time, claim wire.PurgeClaim) {
	claim.Through, claim.Absent = claim.Through*second, claim.Absent*second
	if b := s.store.Batch(); s.ledger.IsNews(&claim, at*second) {
		s.ledger = s.ledger.Confirm(b, 1, &claim, at*second)
		_ = b.Commit()
	}
}

func (s *shard) expect(erased memory.Time, want string) {
	s.Helper()
	report, err := s.ledger.Report(s.store.Snapshot(), 1, erased*second)
	if err != nil {
		s.Fatal(err)
	}
	var got strings.Builder
	for _, r := range report.Replicas {
		fmt.Fprintf(&got, "%d%s:%d ", r.Node, map[bool]string{true: "f"}[r.Former]+map[bool]string{true: "v"}[r.Vouched], r.At/second)
	}
	if fmt.Fprintf(&got, "all:%d", report.At/second); got.String() != want {
		s.Errorf("an erase at %d: got %q, want %q", erased, &got, want)
	}
}

func TestAReceiptKeepsEachFirstConfirmation(t *testing.T) {
	s := newShard(t)
	s.expect(10, "1:0 2:0 3:0 all:0")
	s.claim(20, wire.PurgeClaim{Node: 1, Through: 15})
	s.claim(21, wire.PurgeClaim{Node: 2, Through: 9})
	s.claim(22, wire.PurgeClaim{Node: 3, Absent: 21}) // it may have been given the shard since
	s.claim(23, wire.PurgeClaim{Node: 4, Through: 22})
	s.expect(10, "1:20 2:0 3:0 all:0")
	for id := range wire.NodeID(3) {
		s.claim(40+memory.Time(id), wire.PurgeClaim{Node: id + 1, Through: 30})
	}
	s.replicas(50, 1, 2, 4)
	s.expect(10, "1:20 2:41 3:42 all:42")
	s.expect(30, "1:40 2:41 3:42 all:42")
	s.expect(31, "1:0 2:0 3f:0 4:0 all:0")
}

func TestFormerAndNewReplicasAreWaitedFor(t *testing.T) {
	s := newShard(t)
	s.claim(20, wire.PurgeClaim{Node: 1, Through: 15})
	s.replicas(30, 1, 4, 5)
	s.claim(32, wire.PurgeClaim{Node: 2, Absent: 31}) // too soon after it left
	s.expect(10, "1:20 2f:0 3f:0 4:0 5:0 all:0")
	s.claim(40, wire.PurgeClaim{Node: 2, Absent: 39})
	s.claim(41, wire.PurgeClaim{Node: 4, Through: 35})
	s.claim(42, wire.PurgeClaim{Node: 5, Through: 35})
	s.expect(10, "1:20 2f:40 3f:0 4:41 5:42 all:0")
	s.claim(50, wire.PurgeClaim{Node: 3, Destroyed: true})
	s.expect(10, "1:20 2f:40 3fv:50 4:41 5:42 all:50")
	s.claim(55, wire.PurgeClaim{Node: 5, Destroyed: true}) // with no node to take its place
	s.expect(60, "1:0 4:0 5v:55 all:0")
}

func TestAReplicaThatComesBackConfirmsAnew(t *testing.T) {
	s := newShard(t)
	s.replicas(5, 1, 2, 4)
	s.claim(12, wire.PurgeClaim{Node: 3, Absent: 11})
	s.expect(10, "1:0 2:0 3f:12 4:0 all:0")
	s.replicas(13, 1, 2, 3, 4)
	s.expect(10, "1:0 2:0 3:0 4:0 all:0")
	s.claim(20, wire.PurgeClaim{Node: 3, Through: 15})
	s.expect(10, "1:0 2:0 3:20 4:0 all:0")
}
