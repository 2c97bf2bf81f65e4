package check

import "time"

// Options set how well a store must serve. The zero Options are the defaults.
type Options struct {
	// MinServed is the share of calls outside faults that must get a result or
	// a refusal that the history justifies. The default is 0.99.
	MinServed float64
	// Recovery is how long after its end a fault still excuses failures. The default is 5 s.
	Recovery time.Duration
}
