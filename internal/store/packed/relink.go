package packed

import "slices"

// A relinking is what a write-back will do to an owner's links. It is made without reading any.
type relinking struct {
	live          []link
	added, others []entry // of the tail: the new rows that lapse, and the rest
	joinedFrom    int     // the live links from this one on become one with the added rows
	overflows     bool    // and those join the recent value
}

func (f *folding) planLinks(changes []entry) (p relinking) {
	r, budget := &f.root, f.linkBudget()
	knowsLast := r.last != 0 || r.recent.segment == 0
	old := upTo(changes, max(r.last, r.top))
	if !f.newForms || !knowsLast {
		old = changes
	}
	p.others = slices.Clip(old)
	for _, e := range changes[len(old):] {
		if e.lasts() {
			p.others = append(p.others, e)
		} else {
			p.added = append(p.added, e)
		}
	}
	joined := sizeOf(p.added)
	total := joined
	for l := range r.links.all() {
		if !l.lapsed(f.now) {
			p.live, total = append(p.live, l), total+int(l.at.size)
		}
	}
	p.joinedFrom = len(p.live)
	switch {
	case len(p.added) == 0:
	case total > budget.bytes:
		p.joinedFrom, p.overflows = 0, true
	case len(p.live) >= budget.links:
		for ; p.joinedFrom > 0; p.joinedFrom-- {
			size := int(p.live[p.joinedFrom-1].at.size)
			if p.joinedFrom < budget.links && (size > joinsAt*joined || joined >= budget.full) {
				break
			}
			joined += size
		}
	}
	return p
}

// rewrites reports whether one of the live links must be read.
func (p *relinking) rewrites(f *folding, i int) bool {
	l := p.live[i]
	return i >= p.joinedFrom || len(l.spanned(p.others)) > 0 || l.lapsing.due(f.now, f.thorough) || f.mustMove(l.at)
}

// spanned returns the changes that may be to its rows.
func (l link) spanned(changes []entry) []entry {
	changes = upTo(changes, l.highest)
	return changes[len(upTo(changes, l.lowest-1)):]
}

// relink stores the changes that belong in links, and returns the others.
func (f *folding) relink(changes []entry) (others []entry) {
	p := f.planLinks(changes)
	for l := range f.root.links.all() {
		if l.lapsed(f.now) {
			f.drop(l.at)
		}
	}
	var next []link
	var joined []entry
	for i, l := range p.live {
		switch {
		case !p.rewrites(f, i):
			next = append(next, l)
		case i < p.joinedFrom:
			next = f.addLink(next, olderLinks, f.takeLink(l, &p.others))
		default:
			joined = append(joined, f.takeLink(l, &p.others)...)
		}
	}
	if joined = append(joined, p.added...); p.overflows {
		p.others = overlay(p.others, f.withoutLapsed(joined, 0))
	} else if p.joinedFrom < len(p.live) {
		next = f.addLink(next, olderLinks, joined)
	} else {
		next = f.addLink(next, newLinks, joined)
	}
	if len(p.added) > 0 {
		f.result.warm = f.led && f.isCached()
		f.root.noteLast(p.added, true)
	}
	f.root.links = linksOf(next)
	return p.others
}

// takeLink drops a link, and returns its rows with those of some changes that are to them. A row that comes to last leaves it.
func (f *folding) takeLink(l link, changes *[]entry) []entry {
	f.drop(l.at)
	rows := f.linked(l)
	if len(l.spanned(*changes)) == 0 {
		return rows
	}
	*changes = slices.DeleteFunc(slices.Clone(*changes), func(e entry) bool {
		i := len(upTo(rows, e.Revision)) - 1
		if i < 0 || rows[i].Revision != e.Revision {
			return false
		}
		if rows[i] = e; e.lasts() {
			rows[i] = deletion(e.Revision)
		}
		return !e.lasts()
	})
	return rows
}

func (f *folding) addLink(to []link, s stream, rows []entry) []link {
	if rows = f.withoutLapsed(rows, 0); len(rows) == 0 {
		return to
	}
	at := f.add(s, func(b []byte) []byte { return appendRun(b, rows) })
	return append(to, link{at, lapsingOf(rows), rows[0].Revision, rows[len(rows)-1].Revision})
}
