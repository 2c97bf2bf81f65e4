package bench

import (
	"context"

	"github.com/lanternway/lethe/internal/verify/ledger"
)

// Wipe has a function erase all that the owner with a rank has, and then lists each of their namespaces.
// What still shows, then or later, is a wrong answer of the measurement under way, or else of the next.
func (b *Bench) Wipe(ctx context.Context, rank int, erase func(owner string) error) error {
	send := func() error { return erase(b.Owner(rank)) }
	for namespace := range b.data.namespaces { // every ledger hears of the erase before it is sent
		inner := send
		send = func() error {
			return b.judge.erasing(b.data.collection(rank, namespace), (*ledger.Ledger).BeginWipe, inner)
		}
	}
	if err := send(); err != nil {
		return err
	}
	// Not the turns' namespace, whose latest puts the judge may have yet to hear of.
	for namespace := b.data.lasting; namespace < len(b.data.namespaces); namespace++ {
		c := b.data.collection(rank, namespace)
		list, call := Read{Name: b.data.scope(c), Limit: 1}, ledger.Call{Operation: ledger.List, Sent: b.data.now()}
		if err := b.store.Read(ctx, &list); err != nil {
			return err
		}
		call.Ended, call.More = b.data.now(), len(list.Found) > 0
		b.data.note(&call, c, list.Found)
		b.judge.observe(c, &call)
	}
	return nil
}
