package drill

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/cli/dev"
	"github.com/lanternway/lethe/internal/wire"
)

// tenants is a scene on a cluster of its own, since the first key closes a cluster. One
// tenant's users are renamed, and then sold to another. At each stage both tenants' keys
// erase by every name that those users have had, while a node is killed.
type tenants struct {
	cluster *dev.Cluster
	root    *client.Client
	keys    map[string]*client.Client // by the prefix that confines each

	live, retired      []string // the prefixes of the users' names
	stages             int
	reached, forbidden atomic.Uint64
}

const (
	tenantUsers = 8
	// The clients are newer than each release that is kept, and older than the one that is not.
	tenantVersion = 10

	firstName, secondName, soldName = "acme:us:", "acme:eu:", "globex:bought:"
	bystanders                      = "globex:us:"
)

// eraseAsTenants returns how many erases reached their records, and how many were forbidden.
func (d *drill) eraseAsTenants(ctx context.Context) (reached, forbidden uint64, err error) {
	t := &tenants{keys: map[string]*client.Client{}}
	t.cluster, err = dev.New(dev.Config{
		Binary: d.Binary, Dir: filepath.Join(d.dir, "tenants"), Nodes: 3, Shards: 2,
		NodeArgs: func(wire.NodeID) []string { return []string{"--memory-mb=256"} },
	})
	if err != nil {
		return 0, 0, err
	}
	defer func() { err = errors.Join(err, t.cluster.Close()) }()
	if err := patiently(ctx, t.cluster.Start); err != nil {
		return 0, 0, err
	}
	if t.root, err = dial(ctx, client.Options{Nodes: t.cluster.Addresses(), Version: tenantVersion}); err != nil {
		return 0, 0, err
	}
	defer t.root.Close()
	err = inOrder(ctx, t.createKeys,
		t.rename("move", 2, firstName, secondName, wire.Committed),
		t.rename("offer", tenantVersion+1, secondName, soldName, wire.RolledBack),
		t.rename("sale", 3, secondName, soldName, wire.Committed))
	return t.reached.Load(), t.forbidden.Load(), err
}

func (t *tenants) createKeys(ctx context.Context) error {
	roles := []client.Role{client.AdminRole, client.ReadRole, client.WriteRole, client.EraseRole}
	secret, _, err := t.root.CreateKey(ctx, client.KeySpec{Name: "root", Roles: roles})
	t.root = t.root.WithKey(secret)
	for _, prefix := range []string{"acme:", "globex:"} {
		if err == nil {
			secret, _, err = t.root.CreateKey(ctx, client.KeySpec{Name: strings.TrimSuffix(prefix, ":"), Roles: roles[1:], OwnerPrefix: prefix})
			t.keys[prefix] = t.root.WithKey(secret)
		}
	}
	return err
}

// rename plays two stages: while the migration is open, and after it.
func (t *tenants) rename(name string, version memory.Version, from, to string, end wire.MigrationState) func(context.Context) error {
	spec := client.Migration{Name: name, Version: version, From: client.Pattern{Owner: new(from + "{id}")}, To: client.Pattern{Owner: new(to + "{id}")}}
	return func(ctx context.Context) error {
		until := func(state wire.MigrationState, ask func() (*client.MigrationStatus, error)) error {
			return await(ctx, fmt.Sprintf("the %s to be %s", name, state), func() error {
				status, err := ask()
				if err == nil && status.State != state {
					return errors.New(string(wire.JSON(status)))
				}
				return err
			})
		}
		if err := until(wire.Moved, func() (*client.MigrationStatus, error) {
			return t.root.StartMigration(ctx, spec, client.MigrationOptions{HandTo: []string{"globex:"}})
		}); err != nil {
			return err
		}
		t.live, t.retired = []string{from, to}, slices.DeleteFunc(t.retired, func(prefix string) bool { return prefix == to })
		if err := t.stage(ctx); err != nil {
			return err
		}
		if err := until(end, func() (*client.MigrationStatus, error) {
			if end == wire.RolledBack {
				return t.root.RollBackMigration(ctx, name, false)
			}
			if _, err := t.root.RaiseFloor(ctx, memory.AppFleet, version, false); err != nil {
				return nil, err
			}
			return t.root.CommitMigration(ctx, name)
		}); err != nil {
			return err
		}
		if t.live, t.retired = []string{to}, append(t.retired, from); end == wire.RolledBack {
			t.live[0], t.retired[len(t.retired)-1] = from, to
		}
		return t.stage(ctx)
	}
}

func (t *tenants) stage(ctx context.Context) error {
	t.stages++
	var users errgroup.Group
	for user := range tenantUsers {
		users.Go(func() error {
			for prefix := range t.keys {
				for _, name := range slices.Concat(t.live, t.retired) {
					if err := t.tryErase(ctx, prefix, name, user); err != nil {
						return err
					}
				}
			}
			return nil
		})
	}
	node := t.cluster.Nodes[t.stages%len(t.cluster.Nodes)]
	return errors.Join(kill(node), users.Wait(), node.Start(), patiently(ctx, t.cluster.Ready))
}

// tryErase saves a record, and has one tenant erase it by one of its owner's names.
func (t *tenants) tryErase(ctx context.Context, prefix, name string, user int) error {
	key, notes, owner := t.keys[prefix], []string{"notes"}, fmt.Sprint(name, user)
	target, bystander := fmt.Sprint(t.live[0], user), fmt.Sprint(bystanders, user)
	for _, each := range []string{target, bystander} {
		put := client.PutRequest{Owner: each, Namespace: notes, Key: "k", Value: []byte("1"), Lifetime: client.Lifetime{UntilErased: true}}
		if _, err := t.root.Put(ctx, put); err != nil {
			return err
		}
	}
	erase := func() (err error) {
		switch (user + t.stages) % 3 {
		case 0:
			_, err = key.ClearOwner(ctx, owner)
		case 1:
			_, err = key.EraseNamespace(ctx, owner, notes)
		default:
			_, err = key.EraseKey(ctx, client.EraseKeyRequest{Owner: owner, Namespace: notes, Key: "k"})
		}
		return err
	}
	mayUse := func(name string) bool { return strings.HasPrefix(name, prefix) }
	allowed := mayUse(name) && slices.ContainsFunc(t.live, mayUse)
	err := erase()
	for again := 0; again < 5 && !allowed && errors.Is(err, memory.OutcomeUnknown); again++ {
		// A refusal cannot speak for an attempt that got no answer. The reads below do.
		err = erase()
	}
	switch {
	case allowed && err == nil:
		t.reached.Add(1)
	case !allowed && errors.Is(err, memory.Forbidden):
		t.forbidden.Add(1)
	case err == nil:
		return fmt.Errorf("a key confined to %q erased %q, whose names are now under %q", prefix, owner, t.live)
	default:
		return fmt.Errorf("a key confined to %q could not erase %q, whose names are now under %q: %w", prefix, owner, t.live, err)
	}
	for each, kept := range map[string]bool{target: !allowed, bystander: true} {
		found, err := t.root.Get(ctx, client.GetRequest{Owner: each, Namespace: notes, Key: "k"})
		if err != nil {
			return err
		}
		if (found.Memory != nil) != kept {
			return fmt.Errorf("after an erase of %q by a key confined to %q (allowed: %t), %q has its record: %t", owner, prefix, allowed, each, !kept)
		}
	}
	return nil
}
