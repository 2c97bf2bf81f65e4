package main

import (
	"context"
	"errors"
	"io"
	"math"

	"github.com/lanternway/lethe/internal/api"
	"github.com/lanternway/lethe/internal/memory"
	"github.com/lanternway/lethe/internal/remote"
	"github.com/lanternway/lethe/internal/show"
	"github.com/lanternway/lethe/internal/wire"
)

// PolicyCmd is `lethe policy`.
type PolicyCmd struct {
	List   PolicyListCmd   `cmd:"" default:"withargs" help:"List the policies."`
	Set    PolicySetCmd    `cmd:"" help:"Cap the lifetime of every owner's memories in a namespace, existing ones too."`
	Delete PolicyDeleteCmd `cmd:"" help:"Remove a cap. What it has hidden stays hidden."`
}

// PolicyListCmd is `lethe policy list`.
type PolicyListCmd struct{ RemoteFlags }

// Run lists the policies.
func (c *PolicyListCmd) Run(ctx context.Context) error {
	type policies struct {
		Policies []wire.PolicyStatus `json:"policies"`
	}
	return askOnce(ctx, &c.RemoteFlags, api.PathStatus, struct{}{}, func(w io.Writer, all *policies) { show.Policies(w, all.Policies) })
}

// PolicyFlags name a policy.
type PolicyFlags struct {
	Namespace labelsFlag `arg:"" help:"Labels joined by slashes, or a JSON list. It covers the namespaces below it."`
	Wait      bool       `help:"Return once every shard has the change, and show meanwhile what it waits for."`
	RemoteFlags
}

func (f *PolicyFlags) change(ctx context.Context, path string, body any) error {
	return f.with(func(out console) error {
		policy, err := remote.Call[wire.PolicyStatus](ctx, out.Gateway, path, body)
		if err == nil && f.Wait {
			done := func(p *wire.PolicyStatus) bool { return p.State != wire.PolicyWaiting }
			policy, err = follow(ctx, out, policy, path, body, done, show.Policy)
		}
		if err != nil {
			return err
		}
		return out.print(policy, func(w io.Writer) { show.Policy(w, policy) })
	})
}

// PolicySetCmd is `lethe policy set`.
type PolicySetCmd struct {
	PolicyFlags
	MaxTTL  secondsFlag    `required:"" placeholder:"30d" help:"The longest that a memory lives after its last write."`
	Version memory.Version `required:"" placeholder:"N" help:"The app floor at which the policy switches on."`
}

// Run sets a policy, or reports on it.
func (c *PolicySetCmd) Run(ctx context.Context) error {
	if _, fraction := math.Modf(float64(c.MaxTTL)); fraction != 0 {
		return errors.New("--max-ttl must be a whole number of seconds")
	}
	return c.change(ctx, api.PathPolicySet, &api.SetPolicy{
		Policy: api.Policy{Namespace: c.Namespace.labels}, MaxTTLSeconds: int64(c.MaxTTL), Version: c.Version,
	})
}

// PolicyDeleteCmd is `lethe policy delete`.
type PolicyDeleteCmd struct{ PolicyFlags }

// Run deletes a policy, or reports on it.
func (c *PolicyDeleteCmd) Run(ctx context.Context) error {
	return c.change(ctx, api.PathPolicyDelete, &api.Policy{Namespace: c.Namespace.labels})
}
