package drill

import (
	"cmp"
	"context"

	"github.com/lanternway/lethe/internal/verify/workload"
	"github.com/lanternway/lethe/internal/wire"
)

// oldNames tries re-keys whose new names lie under live ones or have been in use,
// while the fleet goes on erasing by all of them.
func (d *drill) oldNames(ctx context.Context) error {
	for _, form := range []workload.Form{workload.Nest, workload.Reclaim, workload.Again} {
		d.newest++
		rekey, err := d.startRekey(ctx, d.newest, wire.Unthrottled, form)
		if err != nil {
			return err
		}
		if rekey.State == wire.Refused {
			d.say("A re-key of %s to %s is refused, since other records have had those names.", inWords(rekey.From), inWords(rekey.To))
			continue
		}
		if _, err := d.rollBack(ctx, rekey.Name, false); err != nil {
			return err
		}
		d.say("A re-key of %s to %s starts, and is rolled back.", inWords(rekey.From), inWords(rekey.To))
	}
	err := beat(ctx)
	_, unread := d.readBack(ctx)
	return cmp.Or(err, unread)
}
