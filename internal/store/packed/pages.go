package packed

// rewritePages applies changes to the pages, and clears those whose lapsed rows are due.
// Rows gather across neighbours that are rewritten, and too few for a page take in the next.
func (f *folding) rewritePages(changes []entry) (table pageTable) {
	if f.root.ofLargeValues() {
		return f.rewriteValuePages(changes)
	}
	old, cleared := f.head.pages, 0
	table = make(pageTable, 0, len(old)+(2+2*sizeOf(changes)/f.sizes.page)*pageRefBytes)
	var gathered []entry
	for i := range old.len() {
		ref := old.at(i)
		its := upTo(changes, ref.top)
		if i == old.len()-1 && int(ref.at.size) < f.sizes.page/2 {
			its = changes
		}
		due := ref.lapsing.due(f.now, f.thorough) || f.mustMove(ref.at)
		if due {
			due, f.unfinished = cleared < maxRewrites, f.unfinished || cleared >= maxRewrites
			cleared += f.rewritesFor(ref)
		}
		if len(its) == 0 && !due && (len(gathered) == 0 || sizeOf(gathered) >= f.sizes.page/4) {
			table, gathered = f.seal(table, gathered).with(ref), gathered[:0]
			continue
		}
		page := f.nextPage(i)
		rows := page.entries()
		f.toggles = append(f.toggles, postingsOf(f.place, rows)...)
		f.drop(ref.at)
		gathered, changes = append(gathered, f.withoutLapsed(overlay(its, rows), 0)...), changes[len(its):]
	}
	return f.seal(table, append(gathered, changes...))
}

// rewriteValuePages is rewritePages for large values. Each has a page to itself, which only a move need read.
func (f *folding) rewriteValuePages(changes []entry) (table pageTable) {
	old, moved := f.head.pages, 0
	table = make(pageTable, 0, len(old)+len(changes)*pageRefBytes)
	for i := range old.len() {
		ref := old.at(i)
		its := upTo(changes, ref.top)
		replaced := len(its) > 0 && its[len(its)-1].Revision == ref.top
		table, changes = f.seal(table, f.withoutLapsed(its, 0)), changes[len(its):]
		switch {
		case replaced:
			f.drop(ref.at)
		case f.mustMove(ref.at) && moved < maxRewrites:
			page := f.page(ref.at)
			f.drop(ref.at)
			table, moved = f.seal(table, page.entries()), moved+f.rewritesFor(ref)
		default:
			table, f.unfinished = table.with(ref), f.unfinished || f.mustMove(ref.at)
		}
	}
	return f.seal(table, changes)
}

// rewritesFor counts a page of large bodies as several, which bounds a fold's memory.
func (f *folding) rewritesFor(ref pageRef) int {
	if !f.root.ofAnnex() {
		return 1
	}
	return max(int(ref.at.size)/f.sizes.page, 1)
}

// seal writes rows to new pages of about equal size, or each large value to its own.
func (f *folding) seal(table pageTable, rows []entry) pageTable {
	for left := sizeOf(rows); len(rows) > 0; {
		n, size := 0, 0
		for share := left / ((left + f.sizes.page - 1) / f.sizes.page); size < share && (n == 0 || !f.root.ofLargeValues()); n++ {
			size += rows[n].size()
		}
		ref := pageRef{top: rows[n-1].Revision, lapsing: lapsingOf(rows[:n]), lasting: lasting(rows[:n])}
		ref.at = f.add(ref.stream(), func(b []byte) []byte { return appendRun(b, rows[:n]) })
		table = table.with(ref)
		f.toggles = append(f.toggles, postingsOf(f.place, rows[:n])...)
		rows, left = rows[n:], left-size
	}
	return table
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
	tooMany := f.victims == nil && len(waiting) > max(f.sizes.postings, len(f.head.pages)/2)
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
