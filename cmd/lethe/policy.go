package main

import (
	"context"
	"errors"
	"io"
	"math"
	"slices"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/cli/remote"
	"github.com/lanternway/lethe/internal/cli/show"
	"github.com/lanternway/lethe/internal/edge/api"
	"github.com/lanternway/lethe/internal/wire"
)

// PolicyCmd is `lethe policy`.
type PolicyCmd struct {
	List   PolicyListCmd   `cmd:"" default:"withargs" help:"List the policies."`
	Set    PolicySetCmd    `cmd:"" help:"Cap the lifetime of every owner's memories in a namespace, existing ones too."`
	Delete PolicyDeleteCmd `cmd:"" help:"Remove a cap. What it has hidden stays hidden."`
}

// policies is the part of the cluster's status that is about them.
type policies struct {
	Policies []wire.PolicyStatus `json:"policies"`
}

// PolicyListCmd is `lethe policy list`.
type PolicyListCmd struct{ RemoteFlags }

// Run lists the policies.
func (c *PolicyListCmd) Run(ctx context.Context) error {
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
			policy, err = awaitPolicy(ctx, out, policy, path, body)
		}
		if err != nil {
			return err
		}
		return out.print(policy, func(w io.Writer) { show.Policy(w, policy) })
	})
}

// awaitPolicy watches the status while the wait may be long. Repeating a set
// for hours would bring back a policy that another operator has deleted.
func awaitPolicy(ctx context.Context, out console, policy *wire.PolicyStatus, path string, body any) (*wire.PolicyStatus, error) {
	if path == api.PathPolicyDelete {
		return follow(ctx, out, policy, path, body, func(p *wire.PolicyStatus) bool { return p.State != wire.PolicyWaiting }, show.Policy)
	}
	settled := func(all *policies) bool {
		i := slices.IndexFunc(all.Policies, func(p wire.PolicyStatus) bool { return p.Policy == policy.Policy })
		if i >= 0 {
			policy = &all.Policies[i]
		}
		return i < 0 || policy.State != wire.PolicyWaiting
	}
	progress := func(w io.Writer, _ *policies) { show.Policy(w, policy) }
	if _, err := follow(ctx, out, &policies{[]wire.PolicyStatus{*policy}}, api.PathStatus, struct{}{}, settled, progress); err != nil {
		return nil, err
	}
	if policy.State == wire.PolicyWaiting {
		return nil, memory.Errorf(memory.Conflict, "the policy was changed or deleted meanwhile; see `lethe policy list`")
	}
	return policy, nil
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
