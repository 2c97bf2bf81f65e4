package kv

import "errors"

// ErrCorrupt is the kind of error of a store whose contents cannot be as they were written.
var ErrCorrupt = errors.New("the store is corrupt")
