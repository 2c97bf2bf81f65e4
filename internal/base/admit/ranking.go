package admit

import "container/heap"

// A rank is a place in one ranking.
type rank struct {
	key      int64
	tiebreak uint64
	position int // from 1; zero outside the ranking
}

func (r *rank) place() *rank { return r }
func (r *rank) ranked() bool { return r.position > 0 }

// A ranking is a heap with the least key first. Keys may wrap around.
type ranking[T interface{ place() *rank }] []T

func (r *ranking[T]) set(item T, key int64) {
	at := item.place()
	if at.key = key; at.ranked() {
		heap.Fix(r, at.position-1)
	} else {
		heap.Push(r, item)
	}
}

func (r *ranking[T]) remove(item T) {
	if at := item.place(); at.ranked() {
		heap.Remove(r, at.position-1)
	}
}

func (r ranking[T]) Len() int { return len(r) }

func (r ranking[T]) Less(i, j int) bool {
	a, b := r[i].place(), r[j].place()
	return a.key-b.key < 0 || a.key == b.key && a.tiebreak < b.tiebreak
}

func (r ranking[T]) Swap(i, j int) {
	r[i], r[j] = r[j], r[i]
	r[i].place().position, r[j].place().position = i+1, j+1
}

func (r *ranking[T]) Push(item any) {
	*r = append(*r, item.(T))
	item.(T).place().position = len(*r)
}

func (r *ranking[T]) Pop() any {
	last := len(*r) - 1
	item := (*r)[last]
	clear((*r)[last:])
	*r, item.place().position = (*r)[:last], 0
	return item
}
