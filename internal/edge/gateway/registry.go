package gateway

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/control/templates"
	"github.com/lanternway/lethe/internal/edge/api"
	"github.com/lanternway/lethe/internal/io/host"
)

const (
	templatesLastFor  = 5 * time.Second // so long a forgotten list still passes at other gateways
	templatesPatience = time.Second     // for one call to the control group
)

var errTemplatesUnknown = memory.Errorf(memory.Unavailable,
	"these owner templates are new to this gateway, and the control group, which must check them once, has not answered; try again")

// A registrar checks owner templates against the cluster's. It keeps a copy of those, so that a
// known list passes with no call to the control group, and also while that is down.
type registrar struct {
	cluster *client.Client // with the gateway's own standing; set before it is connected

	latest   atomic.Pointer[registryCopy] // nil before the first answer
	fetching sync.Mutex
	askedAt  time.Duration // on host.Elapsed; under fetching, as is answered
	answered bool

	ownPassed    atomic.Bool
	ownUnchecked atomic.Bool  // the gateway's own list has served below the floor, and has not been refused since
	ownRetryAt   atomic.Int64 // on host.Elapsed; until then it goes on so
}

type registryCopy struct {
	templates.Registry
	belowFloor bool
}

// follow keeps the copy fresh until ctx ends.
func (r *registrar) follow(ctx context.Context) {
	for {
		rest := templatesLastFor
		if !r.refresh(ctx) {
			rest = templatesPatience
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(rest):
		}
	}
}

// refresh reports whether the copy is as of now. Callers that wait together share one call.
func (r *registrar) refresh(ctx context.Context) bool {
	now := host.Elapsed()
	r.fetching.Lock()
	defer r.fetching.Unlock()
	if r.askedAt > now {
		return r.answered
	}
	r.askedAt = host.Elapsed()
	ctx, cancel := context.WithTimeout(ctx, templatesPatience)
	defer cancel()
	lists, err := r.cluster.Templates(ctx)
	belowFloor := errors.Is(err, memory.NeedsFloor)
	r.answered = err == nil || belowFloor
	if r.answered {
		r.latest.Store(&registryCopy{lists, belowFloor})
	}
	return r.answered
}

// judge refuses a list that has a rival, or that misses something which the reader finds stored.
// It registers any other as the given client, unless that is nil. While the floor rises from below
// the window, the cluster keeps no lists, so only the reader can refuse one.
func (r *registrar) judge(ctx context.Context, list templates.List, reader sampler, as *client.Client) (checked bool, _ error) {
	if known := r.latest.Load(); known != nil && known.Has(list) {
		return true, nil
	}
	isFresh := r.refresh(context.WithoutCancel(ctx))
	known := r.latest.Load()
	switch {
	case known == nil:
		return false, errTemplatesUnknown
	case known.Has(list):
		return true, nil
	}
	if err := templates.Check(list); err != nil {
		return false, err
	}
	rival := known.Rival(list)
	switch {
	case known.belowFloor:
		return false, reader.check(ctx, list)
	case rival == nil && as == nil && !isFresh: // an old copy may lack a rival, so the store must ask again
		return false, nil
	case !isFresh:
		return false, errTemplatesUnknown
	case rival != nil && as == nil:
		return false, templates.Refusal(list, nil)
	case rival != nil:
		return false, templates.Refusal(list, rival)
	}
	if err := reader.check(ctx, list); err != nil || as == nil {
		return err == nil, err
	}
	if _, err := known.With(list); err != nil { // so that no log entry is spent on the refusal
		return false, err
	}
	err := as.RegisterTemplates(ctx, list)
	if errors.Is(err, memory.OutcomeUnknown) { // no item is in doubt, and a repeat is harmless
		return false, errTemplatesUnknown
	}
	if err == nil {
		r.refresh(context.WithoutCancel(ctx))
	}
	return err == nil, err
}

// judgeOwn checks the gateway's own templates, until they have passed once. They are the
// operator's, so it registers them whoever is calling.
func (r *registrar) judgeOwn(ctx context.Context, own Templates, reader sampler) error {
	if r.ownPassed.Load() || host.Elapsed() < time.Duration(r.ownRetryAt.Load()) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, 3*templatesPatience)
	defer cancel()
	checked, err := r.judge(ctx, templates.List{Templates: own.texts()}, reader, r.cluster)
	switch {
	case checked:
		r.ownPassed.Store(true)
	case err == nil:
		r.ownUnchecked.Store(true)
		r.ownRetryAt.Store(int64(host.Elapsed() + templatesLastFor))
	case errors.Is(err, memory.InvalidRequest): // no outage may undo a refusal
		r.ownUnchecked.Store(false)
	case r.ownUnchecked.Load() && errors.Is(err, memory.Unavailable): // a raise must not make it need the control group
		r.ownRetryAt.Store(int64(host.Elapsed() + time.Minute))
		return nil
	}
	return err
}

func (ts Templates) texts() []string {
	list := make([]string, len(ts))
	for i, t := range ts {
		list[i] = t.String()
	}
	return list
}

// homeOf is Templates.homeOf, once the cluster has nothing against those.
func (c *call) homeOf(ctx context.Context, namespace []string) (home, error) {
	h, err := c.doors.Templates.homeOf(namespace)
	if err != nil {
		return home{}, err
	}
	return h, c.judgeOwn(ctx)
}

// homeOfPrefix is the same for a prefix.
func (c *call) homeOfPrefix(ctx context.Context, prefix []string, wildcards bool) (home, error) {
	h, err := c.doors.Templates.homeOfPrefix(prefix, wildcards)
	if err != nil {
		return home{}, err
	}
	return h, c.judgeOwn(ctx)
}

func (c *call) judgeOwn(ctx context.Context) error {
	err := c.registrar.judgeOwn(ctx, c.doors.Templates, c.sampler())
	if err != nil && errors.Is(err, memory.InvalidRequest) && c.caller.Confined() {
		return errOwnTemplatesRefused
	}
	return err
}

var errOwnTemplatesRefused = memory.Errorf(memory.InvalidRequest,
	"the cluster refuses this gateway's owner templates; its operator can see why by a key that is not confined, and by `lethe templates list`")

func (c *call) checkTemplates(ctx context.Context, body *api.Templates) (any, error) {
	if c.caller.Confined() && len(c.doors.Templates) > 0 {
		_ = c.judgeOwn(ctx) // first, or one tenant's list could get the gateway's refused for all tenants
	}
	list := *body
	list.Confinement = c.caller.Confinement()
	var as *client.Client
	if c.caller.MayRegisterTemplates() == nil {
		as = c.client
	}
	checked, err := c.registrar.judge(ctx, list, c.sampler(), as)
	return api.TemplatesChecked{Checked: checked}, err
}

func (c *call) listTemplates(ctx context.Context, _ *struct{}) (any, error) {
	lists, err := c.client.Templates(ctx)
	return api.KnownTemplates{Lists: lists}, err
}

func (c *call) allowTemplates(ctx context.Context, body *api.Templates) (any, error) {
	lists, err := c.client.AllowTemplates(ctx, *body)
	return api.KnownTemplates{Lists: lists}, err
}

func (c *call) forgetTemplates(ctx context.Context, body *api.Templates) (any, error) {
	lists, err := c.client.ForgetTemplates(ctx, *body)
	if err == nil {
		c.registrar.refresh(context.WithoutCancel(ctx))
	}
	return api.KnownTemplates{Lists: lists}, err
}
