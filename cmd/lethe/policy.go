package main

import (
	"cmp"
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

// A policyWatch finds a change in the cluster's status, as it stands now.
type policyWatch func(change *wire.PolicyStatus, status *wire.Status) (*wire.PolicyStatus, error)

// change waits by watching the status. To repeat the call for hours would undo what
// another operator has done since.
func (f *PolicyFlags) change(ctx context.Context, out console, path string, body any, watch policyWatch) error {
	policy, err := remote.Call[wire.PolicyStatus](ctx, out.Gateway, path, body)
	if err != nil {
		return err
	}
	var overtaken error
	settled := func(status *wire.Status) bool {
		if status != nil {
			policy, overtaken = watch(policy, status)
		}
		return !f.Wait || overtaken != nil || policy.State != wire.PolicyWaiting
	}
	progress := func(w io.Writer, _ *wire.Status) { show.Policy(w, policy) }
	if _, err = follow(ctx, out, nil, api.PathStatus, struct{}{}, settled, progress); err != nil || overtaken != nil {
		return cmp.Or(err, overtaken)
	}
	return out.print(policy, func(w io.Writer) { show.Policy(w, policy) })
}

func watchSet(set *wire.PolicyStatus, status *wire.Status) (*wire.PolicyStatus, error) {
	if i := slices.IndexFunc(status.Policies, func(p wire.PolicyStatus) bool { return p.Policy == set.Policy }); i >= 0 {
		return &status.Policies[i], nil
	}
	return nil, memory.Errorf(memory.Conflict, "the policy was changed or deleted meanwhile; see `lethe policy list`")
}

func watchDelete(deleted *wire.PolicyStatus, status *wire.Status) (*wire.PolicyStatus, error) {
	same := func(p wire.PolicyStatus) bool { return p.Namespace == deleted.Namespace }
	switch i := slices.IndexFunc(status.Deleting, same); {
	case i >= 0:
		return &status.Deleting[i], nil
	case slices.ContainsFunc(status.Policies, same):
		return nil, memory.Errorf(memory.Conflict, "the policy was deleted, and a new one has been set meanwhile; see `lethe policy list`")
	case status.Deleting == nil:
		return nil, errors.New("the delete goes on, but this gateway or cluster is too old to say when it is done; upgrade it to use --wait")
	}
	return &wire.PolicyStatus{Policy: deleted.Policy, State: wire.PolicyDeleted, WaitingFor: []string{}}, nil
}

// PolicySetCmd is `lethe policy set`.
type PolicySetCmd struct {
	PolicyFlags
	MaxTTL  secondsFlag    `required:"" placeholder:"30d" help:"The longest that a memory lives after its last write."`
	Version memory.Version `required:"" placeholder:"N" help:"The app floor at which the policy switches on."`

	CurrentNames bool `help:"Cover what the namespace shows now, and nothing that earlier re-keys took out of it."`
	Confirm      bool `help:"Keep what a policy in doubt covers, or take a label such as * as plain text."`
}

// Run sets a policy, or reports on it.
func (c *PolicySetCmd) Run(ctx context.Context) error {
	if _, fraction := math.Modf(float64(c.MaxTTL)); fraction != 0 {
		return wrongUsage("--max-ttl must be a whole number of seconds")
	}
	set := &api.SetPolicy{
		Policy: api.Policy{Namespace: c.Namespace.labels}, MaxTTLSeconds: int64(c.MaxTTL), Version: c.Version,
		CurrentNames: c.CurrentNames, Confirm: c.Confirm,
	}
	return c.with(func(out console) error { return c.change(ctx, out, api.PathPolicySet, set, watchSet) })
}

// PolicyDeleteCmd is `lethe policy delete`.
type PolicyDeleteCmd struct{ PolicyFlags }

// Run deletes a policy, or reports on it.
func (c *PolicyDeleteCmd) Run(ctx context.Context) error {
	return c.with(func(out console) error {
		return c.change(ctx, out, api.PathPolicyDelete, &api.Policy{Namespace: c.Namespace.labels}, watchDelete)
	})
}
