package packed

// A row that the processor's cache lacks costs a list three waits for memory, one after another:
// for its name, its end and its middle. Loads that depend on nothing wait side by side.
const (
	aheadLeads = 21 // a usual page, and the row that shows that there are more
	aheadSlots = 4 * aheadLeads
	aheadBytes = 1 << 10 // of each; by then the processor sees the pattern
	lineBytes  = 64
)

// fetchAhead comes before the cursor's row is read.
func (c *cursor) fetchAhead(f *filter) {
	if c.warm == 0 {
		for i := c.at; i >= max(c.at-aheadSlots, 0) && c.warm < aheadLeads; i-- {
			if f.mayBeIn(c.slot(i).spaces()) {
				start := c.end(i - 1)
				c.sum += sumOfLines(c.rows[start:min(c.end(i), start+aheadBytes)])
				c.warm++
			}
		}
	}
	c.warm--
}

func sumOfLines(b []byte) (sum byte) {
	for i := 0; i < len(b); i += lineBytes {
		sum += b[i]
	}
	return sum
}
