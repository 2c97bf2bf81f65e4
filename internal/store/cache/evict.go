package cache

// Eviction is after S3-FIFO (Yang et al., 2023). Most owners come for one turn, so a new
// head is on trial, in a quarter of the cache. It stays if it is visited again by the end
// of that, or if it comes back soon after. The rest is a clock that counts visits.

// admit takes note of an owner that has just got a head.
func (c *Cache) admit(o *owner) {
	o.visits.Store(0)
	if o.failedAt > 0 && c.failedBytes-o.failedAt < c.bytes {
		o.visits.Store(1)
	} else if !o.onTrial {
		o.onTrial, c.trials = true, append(c.trials, o)
	}
}

// evict makes room. A cache may keep its share of the budget, however full that is.
func (c *Cache) evict() {
	b := c.budget
	for limit := b.Limit - b.lent.Load(); b.Used() > limit && c.bytes > 0 && c.bytes*b.sharers.Load() > limit; {
		if c.trialBytes > c.bytes/4 {
			c.endTrial(pop(&c.trials))
		} else if o := pop(&c.clock); o.onTrial || o.visits.Add(-1) >= 0 {
			c.clock = append(c.clock, o)
		} else {
			delete(c.owners, o.place)
			c.grow(-o.bytes())
		}
	}
}

func (c *Cache) endTrial(o *owner) {
	before := o.bytes()
	if o.onTrial, c.trialBytes = false, c.trialBytes-before; o.visits.Load() == 0 {
		o.dropHead()
		c.grow(o.bytes() - before)
		c.failedBytes += before
		o.failedAt = c.failedBytes
	}
}

func pop(queue *[]*owner) *owner {
	first := (*queue)[0]
	(*queue)[0], *queue = nil, (*queue)[1:]
	return first
}
