package client_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/cli/dev"
	"github.com/lanternway/lethe/internal/cli/dev/devtest"
)

// reaches repeats a call until state finds the wanted value in its result.
func reaches[T any, S comparable](t *testing.T, want S, state func(T) S, call func() (T, error)) (result T) {
	t.Helper()
	devtest.Eventually(t, func() error {
		if result = must(call())(t); state(result) != want {
			return fmt.Errorf("%+v has not reached %v", result, want)
		}
		return nil
	})
	return result
}

func TestLeasesAndTheFloor(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, dev.Config{Lease: 5 * time.Second})
	admin := newUser(t, cluster, client.Options{Version: 3, Process: "gateway"})
	raise := func(version client.Version, evict bool) *client.FloorStatus {
		return reaches(t, version, func(f *client.FloorStatus) client.Version { return f.Floor },
			func() (*client.FloorStatus, error) {
				return admin.RaiseFloor(admin.ctx, client.AppFleet, version, evict)
			})
	}
	same(t, len(must(admin.Status(admin.ctx))(t).Leases), 0)

	old := newUser(t, cluster, client.Options{Process: "old"})
	old.put("k", "1")
	floor := must(admin.RaiseFloor(admin.ctx, client.AppFleet, 2, false))(t)
	same(t, fmt.Sprint(floor.State, " ", floor.Holdouts[0].Process), "draining old")
	old.put("k", "2")
	refused(t, client.ErrBelowFloor, errOf(admin.As(1, "late").Get(admin.ctx, old.getRequest("k"))))

	same(t, must(admin.WithdrawRaise(admin.ctx, client.AppFleet))(t).Target, 1)
	must(admin.As(1, "late").Get(admin.ctx, old.getRequest("k")))(t)
	same(t, must(admin.Status(admin.ctx))(t).Leases[1].Callers, []string{"late"})

	same(t, old.Close(), nil) // one lease ends by Close, the other by falling idle
	ends := raise(2, false).Proof.Leases
	for _, end := range ends {
		same(t, end.Ended, "released")
	}

	straggler := newUser(t, cluster, client.Options{Version: 2})
	straggler.put("k", "3")
	same(t, raise(3, true).Proof.Leases[0].Ended, "evicted")
	refused(t, client.ErrBelowFloor, errOf(straggler.Get(straggler.ctx, straggler.getRequest("k"))))
	refused(t, client.ErrConflict, errOf(admin.WithdrawRaise(admin.ctx, client.AppFleet)))
	same(t, string(admin.get("k").Value), "3")
	same(t, must(admin.Floor(admin.ctx, client.AppFleet))(t).Floor, 3)
	same(t, len(must(admin.Proofs(admin.ctx))(t)), 2)
}

func TestMigrationsAndPolicies(t *testing.T) {
	t.Parallel()
	u := newUser(t, devtest.Start(t, dev.Config{}), client.Options{})
	await := func(name string, call func() (*client.MigrationStatus, error)) *client.MigrationStatus {
		t.Helper()
		return reaches(t, name, func(m *client.MigrationStatus) string { return string(m.State) }, call)
	}
	start := func(m client.Migration, options client.MigrationOptions) func() (*client.MigrationStatus, error) {
		return func() (*client.MigrationStatus, error) { return u.StartMigration(u.ctx, m, options) }
	}
	u.put("notes/a", "1")
	u.put("facts/b", "2")

	rows := client.Migration{Name: "rows", Version: 2, From: client.Pattern{Namespace: &[]string{"notes"}}, To: client.Pattern{Namespace: &[]string{"facts"}}}
	must(start(rows, client.MigrationOptions{DryRun: true})())(t)
	collision := await("refused", func() (*client.MigrationStatus, error) { return u.Migration(u.ctx, "rows") }).Collision
	same(t, must(u.Locate(u.ctx, collision.Row))(t).Memory.Key, "b")

	rows.Name, rows.To.Namespace = "again", &[]string{"episodic"}
	await("moved", start(rows, client.MigrationOptions{RowsPerSecond: client.Unthrottled}))
	same(t, string(u.get("episodic/a").Value), "1")
	same(t, must(u.PaceMigration(u.ctx, "again", client.Pace{RowsPerSecond: new(500)}))(t).RowsPerSecond, 500)
	await("rolled_back", func() (*client.MigrationStatus, error) { return u.RollBackMigration(u.ctx, "again", false) })
	refused(t, client.ErrNameRetired, errOf(u.Get(u.ctx, u.getRequest("episodic/a"))))
	refused(t, client.ErrConflict, errOf(u.StartMigration(u.ctx, rows, client.MigrationOptions{})))

	// The client learns of the owners' new names from a node's refusal alone.
	await("moved", start(client.Migration{Name: "owners", Version: 2, From: client.Pattern{Owner: new("{id}")}, To: client.Pattern{Owner: new("acme:{id}")}}, client.MigrationOptions{}))
	u.owner = "acme:" + u.owner
	same(t, u.has(), "facts/b notes/a")
	same(t, len(must(u.CommitMigration(u.ctx, "owners"))(t).WaitingFor) > 0, true)

	policyState := func(p *client.PolicyStatus) string { return string(p.State) }
	reaches(t, "active", policyState, func() (*client.PolicyStatus, error) {
		return u.SetPolicy(u.ctx, client.Policy{Namespace: []string{"facts"}, MaxTTLSeconds: 600, Version: 1})
	})
	capped := u.get("facts/b")
	same(t, capped.ExpiresAt.Sub(capped.UpdatedAt), 10*time.Minute)
	reaches(t, "deleted", policyState, func() (*client.PolicyStatus, error) { return u.DeletePolicy(u.ctx, []string{"facts"}) })
	refused(t, client.ErrInvalidRequest, errOf(u.DeletePolicy(u.ctx, []string{"\xff"})))
}
