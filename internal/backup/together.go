package backup

// A Concurrent is a Bucket whose calls take so long that it pays to make them at once.
type Concurrent interface {
	// Together makes all the calls, in any order, and returns the error of the first in the list that has failed.
	Together(calls ...func() error) error
}

// together is for calls whose order does not matter.
func together(b Bucket, calls ...func() error) error {
	if target, ok := as[Concurrent](b); ok {
		return target.Together(calls...)
	}
	for _, call := range calls {
		if err := call(); err != nil {
			return err
		}
	}
	return nil
}
