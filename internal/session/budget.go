package session

import (
	"slices"

	"github.com/lanternway/lethe/internal/base/admit"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// A debt is where a call stands with the retry budget, which counts only a first attempt and
// one that follows a refusal for overload. Redirects, failovers, re-reads and a sequel's first attempt are free.
type debt uint8

const (
	owing debt = iota
	paid
	settledUp
)

// affords reports whether the call's next attempt may leave now. If not, the call has its place in line, or has ended.
func (c *Call) affords(address string) bool {
	j, data := c.job.(*dataJob)
	if !data || j.debt != owing {
		return true
	}
	if c.attempts == 0 && c.claimSequel(address) {
		j.debt = settledUp
		return true
	}
	if j.debt = paid; c.session.retries.Calm(c.now) || j.insists(c) {
		return true
	}
	accounts := j.accounts(c, address)
	wait, err := c.session.retries.Take(c.now, c.budget, accounts[:]...)
	if c.next = c.now + wait; err != nil {
		c.fail(err)
	}
	return wait == 0 && err == nil
}

// account tells the budget of an answer.
func (j *dataJob) account(c *Call, f flight, err *memory.Error) {
	budget, was := &c.session.retries, j.debt
	refused := err != nil && err.Code == memory.Overloaded
	if j.debt = settledUp; !refused && budget.Calm(c.now) || j.relay.relayed || j.insists(c) {
		return
	}
	if accounts := j.accounts(c, f.address); refused {
		j.debt = owing
		budget.Refused(c.now, err.Scope, accounts[:]...)
	} else if was == paid {
		budget.Served(c.now, accounts[:]...)
	}
}

func (j *dataJob) accounts(c *Call, address string) [3]admit.Account {
	class, key := admit.Read, string(c.tenant())
	if c.writes {
		class = admit.Write
	} else if j.scans {
		class = admit.Bulk
	}
	return [...]admit.Account{
		{Scope: memory.OwnerShare, Name: j.Owner, Key: key, Class: class},
		{Scope: memory.ShardShare, Shard: uint64(j.attempt.Shard), Key: key, Class: class},
		{Scope: memory.ServerShare, Name: address, Key: key, Class: class},
	}
}

// insists reports whether the call is tried until its time is up, whatever the load.
func (j *dataJob) insists(c *Call) bool {
	return c.inDoubt() || slices.ContainsFunc(j.Ops, func(op wire.Op) bool { return op.Kind.Erases() })
}

// yields reports whether a refusal for overload ends the call. One that is made for another
// process leaves the retries to that, or each layer would multiply them.
func (j *dataJob) yields(c *Call, err *memory.Error) bool {
	switch {
	case len(c.flights) > 0:
		return false
	case err.RetryAfter >= c.budget:
		return true
	case j.insists(c):
		return false
	case j.relay.relayed && (c.writes || c.attempts == 1):
		return true
	}
	return !c.writes && c.now > j.overloadedUntil
}
