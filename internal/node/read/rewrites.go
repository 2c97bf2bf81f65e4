package read

import "github.com/lanternway/lethe/internal/store/shard"

// lendRewrites gives a later page of a walk what the pages before it have sorted. It needs the
// lock under which the snapshot is taken, and returns what to call if the read went well.
func (s *Shard) lendRewrites(t *try) (keep func()) {
	op, shelf := &t.Ops[0], &s.server.shelf
	walk, ok := shard.WalkOf(op)
	if !ok || len(t.Ops) > 1 {
		return func() {}
	}
	scope := scope{Owner: t.Owner, Namespace: op.Namespace, Names: s.state.Naming(), Walk: walk}
	kept, room := shelf.open(scope, t.Arrived)
	if room <= 0 {
		return func() {}
	}
	rewrites, _ := kept.(shard.Rewrites)
	t.admission = t.admission.WithRewrites(&rewrites)
	return func() {
		if rewrites.Bytes() <= room {
			shelf.keep(scope, rewrites, rewrites.Bytes())
		}
	}
}
