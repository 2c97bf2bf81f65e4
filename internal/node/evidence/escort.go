package evidence

import (
	"maps"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/packed"
	"github.com/lanternway/lethe/internal/store/shard"
)

// maxEscorted bounds the owners that a Shipper remembers. To forget one costs only bytes.
const maxEscorted = 1024

// escort reports false if the node stops.
func (s *Shipper) escort(c *canvass) bool {
	state := s.shard.State()
	if state.StoreFence() < memory.EscortedErases {
		return true
	}
	erasings, err := c.Erasings(state.Rules().Hasher)
	if c.Random, c.Light = s.shard.Random, s.overtaken != nil; len(erasings) > 0 {
		err = s.shard.ReadRows(func(r packed.Reader) (err error) {
			c.escorted, c.escortsAll, err = state.Escort(r, c.Shipment, erasings, s.escorted)
			return err
		})
	}
	s.shard.Stop(err)
	return err == nil
}

// overtakeIfSlow lets no large escort hold up the shard's erases. Their notes go again in light shipments, until its upload has ended.
// The first must follow at once. If that upload ended before, the next would be as heavy, and be overtaken in its turn.
func (s *Shipper) overtakeIfSlow(now time.Duration) {
	if c := s.heavy; c != nil && now >= s.heavySince+patience/2 && s.canvass != c {
		s.logger.Warn("erases go ahead of an upload of their owners' latest records", "group", c.Last.Shard)
		s.overtaken, s.heavy, c.finished, s.busy = c, nil, true, false
	}
}

// rememberEscorts spares the next erases of a busy owner the records that have gone with a shipment.
func (s *Shipper) rememberEscorts(c *canvass) {
	if len(c.escorted) == 0 || c.LeftEscorts() || c.Stream != s.stream {
		return
	}
	if s.escorted == nil || len(s.escorted) > maxEscorted {
		s.escorted = shard.Escorted{}
	}
	maps.Copy(s.escorted, c.escorted)
}
