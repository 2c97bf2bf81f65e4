package packed

// A value that the disk is asked for alone costs several times the CPU, and ten times the
// wait, of one among many. So whoever knows its next loads says so.

// A call's read waits behind so many pages, or the values of so many owners.
const expectedAtOnce = 32

func (o *owner) lacks(at extent) bool {
	_, cached := o.store.values.get(cacheKey{o.place, at.id()}, false)
	return !cached && at.segment != 0
}

func (o *owner) expect(at extent) {
	if o.lacks(at) {
		o.store.keys.ExpectRead(at.segment, at.offset, at.size)
	}
}

// A walk is the pages that a reader has opened one after another, upward or downward.
type walk struct {
	last, step int
	length     int
	ahead      int // so many of the next are expected
}

// nextPage returns one of the head's. From a walk's third on, it expects as many again as that has had.
func (o *owner) nextPage(i int) run {
	w, page := &o.walk, o.page(o.head.pages.at(i).at)
	switch step := i - w.last; {
	case step == 0:
	case step != w.step || step*step != 1:
		*w = walk{last: i, step: step, length: 2}
	default:
		if w.last, w.length, w.ahead = i, w.length+1, w.ahead-1; w.ahead <= 0 && o.keys != nil {
			w.ahead = min(w.length, expectedAtOnce)
			first := min(i+step, i+step*w.ahead)
			o.expectPages(max(first, 0), min(first+w.ahead, o.head.pages.len()))
		}
	}
	return page
}

// expectPages joins those that lie side by side.
func (o *owner) expectPages(first, end int) {
	for pages, i := o.head.pages, first; i < end; i++ {
		all := pages.at(i).at
		for ; i+1 < end && o.lacks(all) && pages.at(i+1).at.id() == all.id()+uint64(all.size); i++ {
			all.size += pages.at(i + 1).at.size
		}
		o.expect(all)
	}
}

// expectValues comes some time before the write-back of a tail of that size.
func (f *folding) expectValues(tailBytes int) {
	if f.expect(f.root.recent); f.folds(int(f.root.recent.size) + tailBytes) {
		f.expect(f.root.head)
	}
}

func (j *Job) expectTails(from *source, first int) {
	for i := first; i < min(first+expectedAtOnce, len(j.places)); i++ {
		f := j.folding(from, j.places[i])
		f.openRoot()
		f.expectValues(bytesIn(j.tails[i]))
	}
}
