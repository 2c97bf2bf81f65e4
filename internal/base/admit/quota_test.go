package admit_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/lanternway/lethe/internal/base/admit"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/verify/openbug"
	"github.com/lanternway/lethe/internal/wire"
)

func TestAGreedyPartyLeavesRoomForTheOthers(t *testing.T) {
	const limit, small = 96 << 20, 6 << 10
	type party func(i int) admit.Claim
	owners := func(i int) admit.Claim { return admit.Claim{Class: admit.Write, Owner: fmt.Sprint(i), Cost: small} }
	but := func(change func(c *admit.Claim, i int)) party {
		return func(i int) admit.Claim { c := owners(i); change(&c, i); return c }
	}
	large := func(c *admit.Claim, _ int) { c.Class, c.Cost = admit.Bulk, 1<<20 }
	for name, c := range map[string]struct {
		greedy, quiet party
		scope         memory.Scope
	}{
		"an owner":             {but(func(c *admit.Claim, _ int) { c.Owner = "noisy" }), owners, memory.OwnerShare},
		"with large requests":  {but(func(c *admit.Claim, i int) { large(c, i); c.Owner = "noisy" }), but(func(c *admit.Claim, i int) { large(c, i); c.Shard = wire.GroupID(i % 4) }), memory.OwnerShare},
		"a tenant":             {but(func(c *admit.Claim, _ int) { c.Tenant = "noisy" }), owners, memory.TenantShare},
		"its puts, for erases": {owners, but(func(c *admit.Claim, _ int) { c.Class = admit.Control }), memory.TenantShare},
		"twenty stuck shards":  {but(func(c *admit.Claim, i int) { c.Shard = wire.GroupID(1 + i%20) }), owners, memory.TenantShare},
		"of many tenants":      {but(func(c *admit.Claim, i int) { c.Shard, c.Tenant = wire.GroupID(1+i%20), wire.KeyID(c.Owner) }), owners, memory.ShardShare},
		"bulk work everywhere": {but(func(c *admit.Claim, i int) { c.Class, c.Cost, c.Shard = admit.Bulk, 8<<20, wire.GroupID(i) }), owners, memory.NodeShare},
	} {
		q := admit.NewQuota(limit, 8)
		var claims []*admit.Claim
		take := func(claim admit.Claim) (refusal *admit.Refusal) {
			if !q.TakeIdle(&claim) {
				refusal = q.Take(&claim)
			}
			if refusal == nil {
				claims = append(claims, &claim)
			}
			return refusal
		}
		var last *admit.Refusal
		for i := range 2 * limit / small {
			last = take(c.greedy(i))
		}
		if last == nil || last.Scope != c.scope || q.Held() < limit/4 || q.Held() > limit {
			t.Errorf("%s: it holds %d bytes, and gets %+v", name, q.Held(), last)
		}
		for i := range min(64, 40<<20/int(c.quiet(0).Cost)) {
			if refusal := take(c.quiet(i)); refusal != nil {
				t.Fatalf("%s: another's request %d gets %+v", name, i, refusal)
			}
		}
		for _, claim := range claims {
			q.Release(claim)
		}
		if q.Held() != 0 || q.Take(new(c.greedy(0))) != nil {
			t.Errorf("%s: what was held outlasts its release", name)
		}
	}
}

func TestManyNoisyOwnersOfAShardLeaveRoomForAQuietOne(t *testing.T) {
	for _, crowd := range []struct{ keys, owners int }{{1, 10}, {1, 200}, {5, 200}} {
		q := admit.NewQuota(2048, 8)
		for i := range 4096 {
			owner := i % crowd.owners
			q.Take(&admit.Claim{Class: admit.Write, Tenant: wire.KeyID(fmt.Sprint(owner % crowd.keys)), Owner: fmt.Sprint(owner), Cost: 1})
		}
		for range 2 {
			if refusal := q.Take(&admit.Claim{Class: admit.Write, Tenant: "0", Owner: "quiet", Cost: 1}); refusal != nil {
				t.Fatalf("beside %+v it gets %+v", crowd, refusal)
			}
		}
	}
}

func TestAQuotaTakesOneClaimOfAnySize(t *testing.T) {
	q := admit.NewQuota(100, 8)
	if q.Take(&admit.Claim{Class: admit.Bulk, Cost: 1000}) != nil || q.Take(&admit.Claim{Class: admit.Bulk, Shard: 1, Cost: 50}) == nil {
		t.Errorf("it holds %d", q.Held())
	}
	if q.Take(&admit.Claim{Owner: "other", Cost: 1}) != nil {
		t.Error("a small claim is refused beside it")
	}
	if q.Take(&admit.Claim{Owner: "last", Cost: 1000}) != nil || q.Take(&admit.Claim{Class: admit.Read, Cost: 1}) == nil {
		t.Errorf("past its limit it holds %d", q.Held())
	}
}

func TestAnIdleQuotaAllocatesNothing(t *testing.T) {
	q := admit.NewQuota(100, 8)
	if allocations := testing.AllocsPerRun(10, func() {
		if claim := (admit.Claim{Cost: 1}); q.TakeIdle(&claim) {
			q.Release(&claim)
		} else {
			t.Error("it is refused")
		}
	}); allocations > 0 {
		t.Errorf("%v allocations", allocations)
	}
}

func TestNoisyOwnersLargeBatchesLeaveRoomForAQuietOne(t *testing.T) {
	q := admit.NewQuota(6<<20, 8)
	for i := range 64 {
		q.Take(&admit.Claim{Class: admit.Bulk, Owner: fmt.Sprint(i % 7), Cost: 512 << 10})
	}
	if refusal := q.Take(&admit.Claim{Class: admit.Bulk, Owner: "quiet", Cost: 1 << 10}); refusal != nil {
		t.Errorf("the quiet owner is refused: %+v", refusal)
	}
}

func TestOneBatchOfEachOwnerLeavesRoomForAnotherOwners(t *testing.T) {
	if openbug.Reproduces(t, "is refused while") {
		return
	}
	const limit = 6 << 20
	q := admit.NewQuota(limit, 8)
	for i := range 8 {
		if refusal := q.Take(&admit.Claim{Class: admit.Bulk, Owner: fmt.Sprint(i), Cost: 512 << 10}); refusal != nil {
			t.Fatalf("owner %d is refused while %d of %d bytes are held: %+v", i, q.Held(), limit, refusal)
		}
	}
}

func TestNoOrderOfAFewOwnersBatchesUsesUpTheirKeysShare(t *testing.T) {
	for seed := range uint64(2000) {
		q, dice := admit.NewQuota(6<<20, 8), rand.New(rand.NewPCG(seed, 0))
		takes := func(owner string) bool {
			claim := &admit.Claim{Class: admit.Bulk, Owner: owner, Cost: 256 << 10}
			return q.TakeIdle(claim) || q.Take(claim) == nil
		}
		for range 64 {
			takes(fmt.Sprint(dice.IntN(7)))
		}
		if !takes("quiet") {
			t.Fatalf("in order %d the quiet owner is refused", seed)
		}
	}
}

func TestTheReserveIsBoundedAndTakesNothingFromOtherKeys(t *testing.T) {
	const limit, small = 24 << 20, 8 << 10
	q := admit.NewQuota(limit, 8)
	var claims []*admit.Claim
	crowd := func(class admit.Class, key wire.KeyID) (took int64) {
		for ; ; took += small {
			claim := &admit.Claim{Class: class, Tenant: key, Owner: fmt.Sprint(took), Cost: small}
			if q.Take(claim) != nil {
				return took
			}
			claims = append(claims, claim)
		}
	}
	for _, class := range []admit.Class{admit.Write, admit.Bulk, admit.Bulk} {
		reserve := crowd(class, "noisy") - limit/2
		if (reserve > 0) != (class == admit.Bulk) || reserve > limit/16 {
			t.Errorf("%v work of one key takes %d bytes beyond its share", class, reserve)
		}
		if took := crowd(class, "other"); took != limit/8 {
			t.Errorf("%v work of another key gets %d bytes", class, took)
		}
		for _, claim := range claims {
			q.Release(claim)
		}
		claims = nil
	}
}
