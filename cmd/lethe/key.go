package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/cli/remote"
	"github.com/lanternway/lethe/internal/cli/show"
	"github.com/lanternway/lethe/internal/edge/api"
	"github.com/lanternway/lethe/internal/wire"
)

// KeyCmd is `lethe key`.
type KeyCmd struct {
	List   KeyListCmd   `cmd:"" default:"withargs" help:"List the live keys."`
	Create KeyCreateCmd `cmd:"" help:"Make a key and print it, this once. The first must be an admin's, and closes the cluster."`
	Revoke KeyRevokeCmd `cmd:"" help:"End a key, and return once no shard serves it."`
}

// KeyListCmd is `lethe key list`.
type KeyListCmd struct{ RemoteFlags }

// Run lists the keys.
func (c *KeyListCmd) Run(ctx context.Context) error {
	return askOnce(ctx, &c.RemoteFlags, api.PathKeyList, struct{}{}, show.Keys)
}

// KeyCreateCmd is `lethe key create`.
type KeyCreateCmd struct {
	Name           string      `arg:"" help:"Who or what it is for. The audit trail shows it."`
	Roles          []wire.Role `required:"" enum:"read,write,erase,admin" help:"What it may do: any of ${enum}. None implies another."`
	Owner          *string     `xor:"owners" help:"Confine it to this owner."`
	OwnerPrefix    *string     `xor:"owners" placeholder:"TEXT" help:"Confine it to the owners whose names start so. It ends with a separator, as acme: does."`
	Rate           int         `placeholder:"N" help:"Operations a second that each node takes from it (default: 200000, or 2000 if it is confined)."`
	BytesPerSecond int64       `placeholder:"N" help:"Bytes a second that it may save on each node (default: 8 KiB for each operation of its rate, and at least 4 MiB)."`
	Nodes          []string    `placeholder:"HOST:PORT" help:"Ask these storage nodes, not a gateway. With the nodes' own --tls directory, that takes no key."`
	ClusterFlag
	RemoteFlags
}

// Run prints only the key on standard output, so that a script can take it.
func (c *KeyCreateCmd) Run(ctx context.Context) error {
	body := &api.CreateKey{Name: c.Name, Roles: c.Roles, Owner: c.Owner, OwnerPrefix: c.OwnerPrefix, Rate: c.Rate, BytesPerSecond: c.BytesPerSecond}
	if err := body.Check(); err != nil {
		return err
	}
	return c.with(func(out console) error {
		created, err := c.create(ctx, out, body)
		if err != nil {
			return err
		}
		return out.print(created, func(w io.Writer) {
			show.Key(os.Stderr, &created.KeyStatus)
			fmt.Fprintln(w, created.Secret)
		})
	})
}

func (c *KeyCreateCmd) create(ctx context.Context, out console, body *api.CreateKey) (*api.NewKey, error) {
	if len(c.Nodes) == 0 && c.Cluster == "" {
		return remote.Call[api.NewKey](ctx, out.Gateway, api.PathKeyCreate, body)
	}
	options := c.options(c.wayBy(c.Nodes, c.Endpoint))
	key, err := createAtNodes(ctx, options, body)
	if errors.Is(err, client.ErrUnauthenticated) && c.APIKey != "" && c.isNode() { // the key may be a lost cluster's
		options.APIKey = ""
		return createAtNodes(ctx, options, body)
	}
	return key, err
}

func createAtNodes(ctx context.Context, options client.Options, body *api.CreateKey) (*api.NewKey, error) {
	cluster, err := client.Dial(ctx, options)
	if err != nil {
		return nil, err
	}
	defer cluster.Close()
	secret, status, err := cluster.CreateKey(ctx, body.Spec())
	if err != nil {
		if secret != "" {
			fmt.Fprintln(os.Stderr, "If the key was made, it is", secret)
		}
		return nil, err
	}
	return &api.NewKey{KeyStatus: *status, Secret: secret}, nil
}

// KeyRevokeCmd is `lethe key revoke`.
type KeyRevokeCmd struct {
	ID wire.KeyID `arg:"" help:"The key's id, which is also the middle part of the key."`
	RemoteFlags
}

// Run revokes a key.
func (c *KeyRevokeCmd) Run(ctx context.Context) error {
	return c.with(func(out console) error {
		body := &api.Key{ID: c.ID}
		key, err := remote.Call[wire.KeyStatus](ctx, out.Gateway, api.PathKeyRevoke, body)
		if err == nil {
			key, err = follow(ctx, out, key, api.PathKeyGet, body, func(k *wire.KeyStatus) bool { return k.State != wire.KeyWaiting }, show.Key)
		}
		if err != nil {
			return err
		}
		return out.print(key, func(w io.Writer) { show.Key(w, key) })
	})
}

// AuditCmd is `lethe audit`.
type AuditCmd struct {
	After uint64 `placeholder:"SEQ" help:"Only the actions after this one."`
	RemoteFlags
}

// Run prints the trail.
func (c *AuditCmd) Run(ctx context.Context) error {
	return c.with(func(out console) error {
		all := &api.Audit{Entries: []wire.AuditEntry{}}
		for after := c.After; ; after = all.Entries[len(all.Entries)-1].Seq {
			page, err := remote.Call[api.Audit](ctx, out.Gateway, api.PathAudit, &api.ListAudit{After: after})
			if err != nil {
				return err
			}
			if len(page.Entries) == 0 {
				return out.print(all, func(w io.Writer) { show.Audit(w, all) })
			}
			all.Entries = append(all.Entries, page.Entries...)
		}
	})
}
