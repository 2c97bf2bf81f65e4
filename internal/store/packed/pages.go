package packed

// rewritePages applies changes to a shelf, and clears the pages whose lapsed rows are due.
// Rows gather across neighbours that are rewritten, and too few for a page take in the next.
func (f *folding) rewritePages(old *shelf, changes []entry) shelf {
	next := old.emptied()
	next.pages = make(pageTable, 0, len(old.pages)+(2+2*sizeOf(changes)/f.sizes.page)*pageRefBytes)
	if f.hasOneValuePerPage() {
		f.rewriteValuePages(&next, old, changes)
		return next
	}
	var gathered []entry
	for i := range old.pages.len() {
		ref := old.pages.at(i)
		its := upTo(changes, ref.top)
		if i == old.pages.len()-1 && int(ref.at.size) < f.sizes.page/2 {
			its = changes
		}
		due := ref.lapsing.due(f.now, f.thorough) || f.mustMove(ref.at)
		if due {
			due, f.unfinished = f.cleared < maxRewrites, f.unfinished || f.cleared >= maxRewrites
			f.cleared += f.rewritesFor(ref)
		}
		if len(its) == 0 && !due && (len(gathered) == 0 || sizeOf(gathered) >= f.sizes.page/4) {
			f.seal(&next, gathered)
			next.keep(old, i)
			gathered = gathered[:0]
			continue
		}
		gathered, changes = append(gathered, f.takePage(old, i, its)...), changes[len(its):]
	}
	f.seal(&next, append(gathered, changes...))
	return next
}

// takePage drops a page, and returns its rows with some changes.
func (f *folding) takePage(s *shelf, i int, changes []entry) []entry {
	page := f.nextPage(s, i)
	rows := page.entries()
	f.toggles = append(f.toggles, postingsOf(f.place, rows)...)
	f.drop(s.pages.at(i).at)
	return f.withoutLapsed(overlay(changes, rows), 0)
}

func (f *folding) hasOneValuePerPage() bool {
	return f.root.ofLargeValues() && !f.head.hasSharedPages()
}

// rewriteValuePages is rewritePages for large values. Each has a page to itself, which only a move need read.
func (f *folding) rewriteValuePages(next, old *shelf, changes []entry) {
	moved := 0
	for i := range old.pages.len() {
		ref := old.pages.at(i)
		its := upTo(changes, ref.top)
		replaced := len(its) > 0 && its[len(its)-1].Revision == ref.top
		changes = changes[len(its):]
		f.seal(next, f.withoutLapsed(its, 0))
		switch {
		case replaced:
			f.drop(ref.at)
		case f.mustMove(ref.at) && moved < maxRewrites:
			page := f.page(old, i)
			f.drop(ref.at)
			f.seal(next, page.entries())
			moved += f.rewritesFor(ref)
		default:
			next.keep(old, i)
			f.unfinished = f.unfinished || f.mustMove(ref.at)
		}
	}
	f.seal(next, changes)
}

// rewritesFor counts a page of large bodies as several, which bounds a fold's memory.
func (f *folding) rewritesFor(ref pageRef) int {
	if !f.root.ofAnnex() {
		return 1
	}
	return max(int(ref.at.size)/f.sizes.page, 1)
}

// seal writes rows to new pages of about equal size, or each large value to its own.
func (f *folding) seal(to *shelf, rows []entry) {
	for left := sizeOf(rows); len(rows) > 0; {
		n, size := 0, 0
		for share := left / ((left + f.sizes.page - 1) / f.sizes.page); size < share && (n == 0 || !f.root.ofLargeValues()); n++ {
			size += rows[n].size()
		}
		ref := pageRef{top: rows[n-1].Revision, lapsing: lapsingOf(rows[:n]), lasting: lasting(rows[:n])}
		ref.at = f.add(ref.stream(), func(b []byte) []byte { return appendRun(b, rows[:n]) })
		to.add(ref, rows[:n])
		f.toggles = append(f.toggles, postingsOf(f.place, rows[:n])...)
		rows, left = rows[n:], left-size
	}
}

// rewriteIndex follows the pages' changes. If the head then has too many postings, they
// go to the parts that have the most of them waiting.
func (f *folding) rewriteIndex(hasPages bool) (next index) {
	parts := f.head.index.parts
	if !hasPages {
		for i := range parts.len() {
			f.drop(parts.at(i))
		}
		return index{}
	}
	waiting := f.head.index.latest.toggled(netOf(f.toggles))
	// A head that is large anyway holds more, or each fold would rewrite a part for a few of them.
	// A move keeps all its rewrites for the parts that must move.
	tooMany := f.victims == nil && len(waiting) > max(f.sizes.postings, (len(f.head.pages)+len(f.head.shelves))/2)
	switch {
	case parts.len() == 0 && !tooMany:
		return index{latest: waiting}
	case parts.len() == 0:
		return index{parts: f.sealParts(nil, waiting)}
	}

	average, rewritten := len(waiting)/parts.len(), 0
	next = index{make(postings, 0, len(waiting)), make(partTable, 0, len(parts)+maxRewrites*partRefBytes)}
	var gathered postings
	for i := range parts.len() {
		its := waiting[:waiting.before(parts.first(i+1))*postingBytes]
		waiting = waiting[len(its):]
		worthIt := (tooMany && 2*len(its) >= average && len(its) > 0 || f.mustMove(parts.at(i))) && rewritten < maxRewrites
		f.unfinished = f.unfinished || !worthIt && f.mustMove(parts.at(i))
		if !worthIt && (len(gathered) == 0 || len(gathered) >= f.sizes.page/4) {
			next.parts, gathered = f.sealParts(next.parts, gathered).with(parts.first(i), parts.at(i)), nil
			next.latest = append(next.latest, its...)
			continue
		}
		gathered, rewritten = append(gathered, f.part(parts.at(i)).toggled(its)...), rewritten+1
		f.drop(parts.at(i))
	}
	next.parts = f.sealParts(next.parts, gathered)
	return next
}

func (f *folding) sealParts(table partTable, all postings) partTable {
	for len(all) > 0 {
		size := all.len() / ((len(all) + f.sizes.page - 1) / f.sizes.page) * postingBytes
		table, all = table.with(all.at(0), f.add(passingPages, func(b []byte) []byte { return append(b, all[:size]...) })), all[size:]
	}
	return table
}
