package admit

import (
	"container/list"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// A party is a whole gate, one of its classes, a tenant in that class, or an owner of that tenant.
//
// Among siblings, the one that would hold least goes next. That alone would starve large
// work, and in a gate for one all but the heaviest class. So a party is also credited with
// its share of what the others have been given since its last turn.
type party struct {
	rank   // among its parent's ready
	name   name
	parent *party
	weight int64
	share  float64 // of the limit; zero for all of it

	held    int64
	waiting int
	queue   list.List // of an owner's or a tenant's *Waiter, oldest first
	stale   bool      // an owner has only old work in a queue that stands
	trend   trend     // of a tenant's queue

	ready       ranking[*party] // the children that wait within their shares
	readyWeight int64
	given       int64  // to each unit of ready weight so far, in grains; it may wrap
	turns       uint64 // that its children have begun
	lastTurn    int64  // its parent's given, then
}

// grains divide a unit of cost, so that a share of it is not rounded away.
const grains = 1 << 16

const behindAll = 1 << 60

type name struct {
	class   Class
	isOwner bool
	owner   memory.Hash
	tenant  wire.KeyID
}

// ownerOf must be followed by review, which forgets the parties that have no business here.
func (g *Gate) ownerOf(w *Work) *party {
	tenant := g.child(&g.classes[w.Class], name{class: w.Class, tenant: w.Tenant}, g.config.TenantShare)
	return g.child(tenant, name{w.Class, true, w.Owner, w.Tenant}, g.config.OwnerShare)
}

func (g *Gate) child(parent *party, n name, share float64) *party {
	p := g.parties[n]
	if p == nil {
		p = &party{name: n, parent: parent, weight: 1, share: share, trend: g.floods[n]}
		delete(g.floods, n)
		g.parties[n] = p
	}
	return p
}

func (p *party) add(held int64, waiting int) {
	for ; p != nil; p = p.parent {
		p.held += held
		p.waiting += waiting
	}
}

// next returns the waiter whose turn it is within the party, or nil.
func (p *party) next() *Waiter {
	for len(p.ready) > 0 {
		p = p.ready[0]
	}
	switch {
	case !p.name.isOwner || p.waiting == 0:
		return nil
	case p.parent.trend.stands:
		return p.queue.Back().Value.(*Waiter)
	}
	return p.oldest()
}

func (p *party) oldest() *Waiter {
	if p.waiting == 0 {
		return nil
	}
	return p.queue.Front().Value.(*Waiter)
}

func (p *party) hasShareFor(w *Work, limit int64) bool {
	after := p.held + w.Cost
	return p.held == 0 || (p.share == 0 || float64(after) <= p.share*float64(limit)) && (!p.name.isOwner || w.fitsWindow(after))
}

// isReady reports whether the party and all above it are ranked.
func (p *party) isReady() bool { return p.parent == nil || p.ranked() && p.parent.isReady() }

// mayTakeUnopposed reports whether the work is within all of an owner's shares, and nobody waits for one of those.
func (p *party) mayTakeUnopposed(w *Work, limit int64) bool {
	for ; p != nil; p = p.parent {
		if len(p.ready) > 0 || !p.hasShareFor(w, limit) {
			return false
		}
	}
	return true
}

// endTurn credits the rivals of an owner that has been given cost.
func (p *party) endTurn(cost int64) {
	for ; p.parent != nil; p = p.parent {
		p.parent.given += max(cost*grains/p.parent.readyWeight, 1)
		p.beginTurn()
	}
}

func (p *party) beginTurn() {
	p.parent.turns++
	p.lastTurn, p.tiebreak = p.parent.given, p.parent.turns
}

// jumpStandingQueue puts an owner that has nothing else here first. Behind all the busy ones, its work would go stale.
func (p *party) jumpStandingQueue(cost int64) {
	if rivals := p.parent.ready; p.parent.trend.stands && p.held == 0 && len(rivals) > 0 {
		p.lastTurn += min(rivals[0].key-1-cost*grains-p.lastTurn, 0)
	}
}

// review ranks a party and those above it anew, after any change to what it holds or asks.
func (g *Gate) review(p *party) {
	for limit := g.limit.Load(); p.parent != nil; p = p.parent {
		parent := p.parent
		if w := p.next(); w != nil && p.hasShareFor(&w.work, limit) {
			if !p.ranked() {
				parent.readyWeight += p.weight
				p.beginTurn()
				p.jumpStandingQueue(w.work.asked())
			}
			key := p.lastTurn + (p.held+w.work.asked())*grains/p.weight
			if p.stale {
				key += behindAll
			}
			parent.ready.set(p, key)
		} else if p.ranked() {
			parent.readyWeight -= p.weight
			parent.ready.remove(p)
		}
		if p.held == 0 && p.waiting == 0 && parent != &g.root {
			g.rememberFlood(p)
			delete(g.parties, p.name)
		}
	}
}
