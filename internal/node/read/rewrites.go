package read

import "github.com/lanternway/lethe/internal/store/shard"

// lendRewrites gives a later page of a walk what the pages before it have sorted. It needs the
// lock under which the snapshot is taken, and returns what to call once the read has ended.
func (s *Shard) lendRewrites(t *try) (giveBack func(good bool)) {
	op, shelf := &t.Ops[0], &s.server.shelf
	walk, ok := shard.WalkOf(op)
	if !ok || len(t.Ops) > 1 {
		return func(bool) {}
	}
	b := shelf.borrow(scope{shard.Subject{Owner: t.Owner, Namespace: op.Namespace}, s.state.Naming(), walk}, t.Arrived, nil)
	if b == nil {
		return func(bool) {}
	}
	kept, _ := b.content.(shard.Rewrites)
	rewrites := kept
	t.admission = t.admission.WithRewrites(&rewrites)
	return func(good bool) {
		if good && shelf.resize(b, rewrites.Bytes()) {
			b.content, kept = rewrites, rewrites
		}
		shelf.giveBack(b, kept.Bytes())
	}
}
