package shard_test

import (
	"slices"

	"github.com/lanternway/lethe/internal/base/memory"
)

// The oracle knows every put, and what became of it in every cluster. It knows nothing of pedigrees, evidence or marks.

// A name without a key is a namespace, and without a namespace too it is an owner.
type name struct{ owner, ns, key string }

func (n name) scopes() []name { return []name{n, {n.owner, n.ns, ""}, {n.owner, "", ""}} }

func (n name) path() string { return n.ns + "/" + n.key }

// A content is what one put made. Each has a value of its own.
type content struct {
	putAt            memory.Time
	home             *mirror
	first            *content   // of the same record
	replaced, madeOf []*content // at any remove
}

// A holding is a content under a name, in a cluster or in a file.
type holding struct {
	content           *content
	name              name
	ancestors         []name // without their owner
	updated, deadline memory.Time
}

// A spell is one holding's time in one cluster.
type spell struct {
	holding
	began, replacedAt, erasedAt memory.Time
	followedAt                  memory.Time // by another spell of the same content, with another deadline
	ownDeadline, cut            bool        // a write here gave it its deadline, or brought that forward
	capped, lost                bool
}

// A clusterPast is what the oracle knows of one cluster.
type clusterPast struct {
	spells           []*spell
	rows             map[name]holding
	erased           map[name]memory.Time
	capped, lostCaps map[name]memory.Time // by namespace: since the backup, and in the time that a restore has lost
}

func (o *clusterPast) live(n name, now memory.Time) *holding {
	if h, ok := o.rows[n]; ok && h.deadline > now {
		return &h
	}
	return nil
}

func lastErase(erased map[name]memory.Time, h holding) (at memory.Time) {
	for _, each := range append([]name{h.name}, h.ancestors...) {
		for _, scope := range (name{h.name.owner, each.ns, each.key}).scopes() {
			at = max(at, erased[scope])
		}
	}
	return at
}

// forbids reports whether saving a line would bring back what has gone from the cluster.
// It passes over the other name of a record that the line's exporter has held under two.
func (o *clusterPast) forbids(l holding, now memory.Time, heldTwice ...*content) bool {
	return slices.ContainsFunc(o.spells, func(s *spell) bool {
		ranOut := s.deadline <= now && s.replacedAt == 0
		switch {
		case slices.Contains(heldTwice, s.content.first) && s.hasOtherName(l):
			return false
		case slices.Contains(l.content.madeOf, s.content):
			return s.erasedAt > l.content.putAt
		case s.content == l.content && (s.erasedAt != 0 || s.capped || ranOut && s.cut):
			return true
		case s.lost, s.followedAt != 0: // a restore forgets writes, but no erase, policy or shortened deadline
			return false
		case s.content == l.content:
			return s.replacedAt != 0 || ranOut && (s.ownDeadline || l.updated <= s.updated)
		}
		return s.content.home == l.content.home && slices.Contains(s.content.replaced, l.content)
	})
}

// wants reports whether nothing at all speaks against another cluster's content.
func (o *clusterPast) wants(l holding, now memory.Time) bool {
	inTheWay := func(s *spell) bool {
		live := o.live(s.name, now)
		return s.content == l.content && live != nil && live.content == l.content ||
			s.name == l.name && (s.content.putAt >= l.content.putAt && s.content != l.content || s.ownDeadline || s.cut)
	}
	return l.deadline > now && !o.forbids(l, now) && !slices.ContainsFunc(o.spells, inTheWay) &&
		lastErase(o.erased, l) < l.content.putAt && o.lostCaps[name{ns: l.name.ns}] < l.content.putAt
}

// hasOtherName is the opposite of --same-names: the line, or what it was made of, has been here under another name.
func (o *clusterPast) hasOtherName(l holding) bool {
	return slices.ContainsFunc(o.spells, func(s *spell) bool { return s.hasOtherName(l) })
}

func (s *spell) hasOtherName(l holding) bool {
	unnamed := func(n name) bool { return !slices.Contains(l.ancestors, name{"", n.ns, n.key}) }
	asAncestor := s.name.owner == l.name.owner && !unnamed(s.name) && !slices.ContainsFunc(s.ancestors, unnamed)
	return s.content.first == l.content.first && s.name != l.name || slices.Contains(l.content.madeOf, s.content) && !asAncestor
}

func (o *clusterPast) hasHeldTwice(c *content) bool {
	names := map[name]bool{}
	for _, s := range o.spells {
		if s.content.first == c.first {
			names[s.name] = true
		}
	}
	return len(names) > 1
}

func (o *clusterPast) write(h holding, now memory.Time, local bool) {
	old := o.live(h.name, now)
	for _, s := range o.spells {
		switch {
		case s.name != h.name:
		case s.content == h.content && s.followedAt == 0:
			s.followedAt = now
		case s.content != h.content && old != nil && s.content == old.content && s.replacedAt == 0:
			s.replacedAt = now
		}
	}
	cut := local && old != nil && old.content == h.content && h.deadline < old.deadline
	o.rows[h.name], o.spells = h, append(o.spells, &spell{holding: h, began: now, ownDeadline: local, cut: cut})
}

func (o *clusterPast) erase(scope name, now memory.Time) {
	o.erased[scope] = now
	covered := func(h holding) bool { return lastErase(map[name]memory.Time{scope: 1}, h) != 0 }
	for _, s := range o.spells {
		if row := o.rows[s.name]; covered(holding{name: s.name}) || row.content == s.content && covered(row) {
			s.erasedAt = now
		}
	}
	for n, row := range o.rows {
		if covered(row) {
			delete(o.rows, n)
		}
	}
}

// hide is a policy that ends all of a namespace, and is then deleted.
func (o *clusterPast) hide(ns string, now memory.Time) {
	o.capped[name{ns: ns}] = now
	for _, s := range o.spells {
		if row := o.live(s.name, now); row != nil && row.content == s.content && s.name.ns == ns {
			s.capped = true
		}
	}
	for n := range o.rows {
		if n.ns == ns {
			delete(o.rows, n)
		}
	}
}

func (o *clusterPast) rename(rename func(name) name) {
	renamed := func(h holding) holding {
		h.name, h.ancestors = rename(h.name), slices.Clone(h.ancestors)
		for i := range h.ancestors {
			h.ancestors[i] = rename(h.ancestors[i])
		}
		return h
	}
	rows := map[name]holding{}
	for n, row := range o.rows {
		if _, taken := rows[rename(n)]; !taken || rename(n) != n {
			rows[rename(n)] = renamed(row)
		}
	}
	o.rows = rows
	for _, s := range o.spells {
		s.holding = renamed(s.holding)
	}
	for _, times := range []*map[name]memory.Time{&o.erased, &o.capped, &o.lostCaps} {
		merged := map[name]memory.Time{}
		for n, at := range *times {
			merged[rename(n)] = max(merged[rename(n)], at)
		}
		*times = merged
	}
}

func (o *clusterPast) restore(backupAt memory.Time) {
	for ns, upTo := range o.capped {
		o.lostCaps[ns] = max(o.lostCaps[ns], upTo)
	}
	for _, s := range o.spells {
		if s.lost = s.lost || s.began > backupAt; s.replacedAt > backupAt {
			s.replacedAt = 0
		}
		if s.followedAt > backupAt {
			s.followedAt = 0
		}
	}
}
