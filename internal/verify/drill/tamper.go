package drill

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"

	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/io/disk"
	"github.com/lanternway/lethe/internal/io/server"
	"github.com/lanternway/lethe/internal/verify/check"
	"github.com/lanternway/lethe/internal/verify/tamper"
	"github.com/lanternway/lethe/internal/verify/workload"
	"github.com/lanternway/lethe/internal/wire"
)

// The tamper scenes damage a stopped cluster in the middle of a re-key, and then
// ask for a rollback. They re-key whole owners, which moves every record.
var tamperScenes = []struct {
	name string
	play func(*drill, context.Context) error
}{
	{"quarantine", (*drill).plantErasedRow},
	{"evidence", (*drill).removeEvidence},
}

// TamperNames lists the scenes that Options.Tamper may name.
func TamperNames() (names []string) {
	for _, scene := range tamperScenes {
		names = append(names, scene.name)
	}
	return names
}

// victim is the record that the scenes erase.
const victim = 0

func (d *drill) plantErasedRow(ctx context.Context) error {
	d.heading("Tampering: a moved row is erased, and put back")
	rekey, err := d.loadAndMove(ctx)
	if err != nil {
		return err
	}
	owner, before, err := d.onVictim(ctx, wire.Get)
	if err != nil || len(before.Rows) == 0 {
		return cmp.Or(err, errors.New("a record that had just been saved was missing"))
	}
	ref := wire.RowRef{Revision: before.Rows[0].Revision}
	var row tamper.SavedRow
	if err := d.inStoppedStores(ctx, owner, func(store kv.Store, place memory.Hash) (err error) {
		ref.Place = place
		row, err = tamper.SaveRow(store, ref)
		return err
	}); err != nil {
		return err
	}
	if _, _, err := d.onVictim(ctx, wire.EraseKey); err != nil {
		return err
	}
	if err := d.inStoppedStores(ctx, owner, func(store kv.Store, _ memory.Hash) error {
		if _, err := tamper.SaveRow(store, ref); !errors.Is(err, tamper.ErrAbsent) {
			return cmp.Or(err, errors.New("the erase left its row in the store"))
		}
		return row.Plant(store)
	}); err != nil {
		return err
	}
	d.say("Copied a moved row, erased its record, stopped the cluster and planted the copy on every replica.")

	if rekey, err = d.rollBack(ctx, rekey.Name, false); err != nil {
		return err
	}
	_, after, err := d.onVictim(ctx, wire.Get)
	switch {
	case err != nil:
		return err
	case len(after.Rows) > 0:
		return errors.New("the rollback restored the planted row")
	case rekey.LeftOutErased < 2: // once when it was erased, and again now
		return noEffect("the rollback did not meet the planted row")
	}
	d.say("Rolled back: %s restored. The planted row was left out, and its record stays gone.", count(rekey.Restored, "row"))
	return d.clearAway(ctx)
}

func (d *drill) removeEvidence(ctx context.Context) error {
	d.heading("Tampering: the evidence of an erase is removed")
	rekey, err := d.loadAndMove(ctx)
	if err != nil {
		return err
	}
	owner, erased, err := d.onVictim(ctx, wire.EraseKey)
	if err != nil {
		return err
	}
	want := wire.Gap{Epoch: erased.Epoch}
	if err := d.inStoppedStores(ctx, owner, func(store kv.Store, place memory.Hash) error {
		want.Place = place
		_, err := tamper.RemoveEvidence(store, place, erased.Epoch)
		return err
	}); err != nil {
		return err
	}
	defer d.ledger.beginFault(check.EvidenceRemoved, owner)()
	d.say("Erased a record, stopped the cluster and deleted that erase's evidence from every replica.")

	refusal, err := d.rollBackInVain(ctx, rekey.Name)
	if err != nil {
		return err
	}
	d.say("The rollback is refused: %s.", refusal.Message)
	if rekey, err = d.follow(ctx, rekey.Name, wire.Moved); err != nil {
		return err
	}
	if gap := rekey.Gap; gap == nil || gap.Place != want.Place || gap.Epoch != want.Epoch {
		return fmt.Errorf("the refusal names the gap %s, not epoch %d at %s", wire.JSON(gap), want.Epoch, want.Place)
	}
	if err := d.goForward(ctx, rekey); err != nil {
		return err
	}
	d.say("That is the very erase. The re-key stayed open, and has now been committed.")
	return d.clearAway(ctx)
}

func (d *drill) loadAndMove(ctx context.Context) (*wire.MigrationStatus, error) {
	if err := d.load(ctx); err != nil {
		return nil, err
	}
	return d.moveRows(ctx, workload.Owners)
}

// onVictim gets or erases the victim.
func (d *drill) onVictim(ctx context.Context, kind wire.OpKind) (owner string, result check.Result, err error) {
	err = d.withClerk(ctx, 1, func(ctx context.Context, c *clerk, _ int) (err error) {
		var call *workload.Call
		if call, result, err = c.insist(ctx, c.byKey(kind, victim)); err == nil {
			owner = call.Owner
		}
		return err
	})
	return owner, result, err
}

// inStoppedStores stops the nodes, edits each store that holds the owner, and
// starts them again.
func (d *drill) inStoppedStores(ctx context.Context, owner string, edit func(kv.Store, memory.Hash) error) error {
	if err := inOrder(ctx, d.whole, d.syncAll, d.whole); err != nil {
		return err
	}
	defer d.ledger.beginFault(check.Crash, "all")()
	if err := kill(d.cluster.Nodes...); err != nil {
		return err
	}
	for _, node := range d.cluster.Nodes {
		store, err := disk.Open(server.StoreDir(node.Dir), disk.Options{Logger: slog.New(slog.DiscardHandler)})
		if err != nil {
			return err
		}
		place, err := tamper.Place(store, owner)
		if err == nil {
			err = edit(store, place)
		} else if errors.Is(err, tamper.ErrAbsent) {
			err = nil
		}
		if err := errors.Join(err, store.Close()); err != nil {
			return fmt.Errorf("tampering with %s: %w", node.Name, err)
		}
	}
	if err := start(d.cluster.Nodes...); err != nil {
		return err
	}
	return d.whole(ctx)
}

// syncAll writes once more to the victim's shard. A replica syncs what it has
// applied only with a later entry, and would otherwise apply it again over the damage.
func (d *drill) syncAll(ctx context.Context) error {
	return d.withClerk(ctx, 1, func(ctx context.Context, c *clerk, _ int) error {
		_, _, err := c.insist(ctx, func(p *workload.Process) *workload.Call {
			call := c.put(victim, forEver)(p)
			call.Ops[0].Key += "~sync"
			return call
		})
		return err
	})
}
