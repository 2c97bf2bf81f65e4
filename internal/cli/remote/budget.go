package remote

import (
	"context"
	"encoding/json"
	"errors"
	"math/rand/v2"
	"net/http"
	"reflect"
	"strconv"
	"time"

	"github.com/lanternway/lethe/internal/base/admit"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/edge/api"
	"github.com/lanternway/lethe/internal/io/host"
)

const (
	overloadPatience = 10 * time.Second
	firstRest        = 25 * time.Millisecond
	longestRest      = time.Second
)

// exchangeInBudget asks again while it is refused for overload, by the rule in journal/retry-budgets.md.
func (g *Gateway) exchangeInBudget(ctx context.Context, req Request) (reply, error) {
	budget, accounts, end := &g.retries, req.accounts(), host.Elapsed()+timeLeft(ctx, overloadPatience)
	if req.InDoubt || req.erases() || req.administers() {
		budget = new(admit.Budget) // its own, which it cannot spend in that time
	}
	for rest := firstRest; ; rest = min(2*rest, longestRest) {
		wait, refusal := budget.Take(host.Elapsed(), end-host.Elapsed(), accounts...)
		if refusal != nil {
			return reply{}, refusal
		}
		if wait > 0 && host.Sleep(ctx, wait) != nil {
			return reply{}, ctx.Err()
		}
		answer, err := g.exchangeAboveFloor(ctx, req)
		if refusal, _ = errors.AsType[*memory.Error](err); refusal == nil || refusal.Code != memory.Overloaded && !answer.proxyBusy {
			budget.Served(host.Elapsed(), accounts...)
			return answer, err
		}
		budget.Refused(host.Elapsed(), refusal.Scope, accounts...)
		wait = max(rest/2+rand.N(rest/2), refusal.RetryAfter+rand.N(refusal.RetryAfter/2+1))
		if host.Elapsed()+wait >= end || host.Sleep(ctx, wait) != nil {
			return reply{}, err
		}
	}
}

func timeLeft(ctx context.Context, most time.Duration) time.Duration {
	if deadline, ok := ctx.Deadline(); ok {
		return min(time.Until(deadline), most)
	}
	return most
}

func (r Request) accounts() []admit.Account {
	class, owner := admit.Read, ""
	if r.writes() {
		class = admit.Write
	} else if r.Path == api.PathSearch {
		class = admit.Bulk
	}
	if body := reflect.Indirect(reflect.ValueOf(r.Body)); body.Kind() == reflect.Struct {
		if field := body.FieldByName("Owner"); field.Kind() == reflect.String {
			owner = field.String()
		}
	}
	return []admit.Account{{Scope: memory.OwnerShare, Name: owner, Class: class}, {Scope: memory.ServerShare, Class: class}}
}

// retryAfter returns how long a refusal asks its caller to stay away. The header has only whole seconds.
func retryAfter(header http.Header, body []byte) time.Duration {
	var failure struct {
		Error struct {
			Ms *uint32 `json:"retry_after_ms"`
		} `json:"error"`
	}
	if json.Unmarshal(body, &failure) == nil && failure.Error.Ms != nil {
		return time.Duration(*failure.Error.Ms) * time.Millisecond
	}
	seconds, _ := strconv.ParseUint(header.Get("Retry-After"), 10, 16)
	return time.Duration(seconds) * time.Second
}
