package server

import (
	"testing"
	"time"
)

// A busy machine may delay any exit, so this holds only the node's own wait to the promise.
func TestAStopThatCannotHandOverLeavesTimeToExit(t *testing.T) {
	const promised, exitTakes = 5 * time.Second, 250 * time.Millisecond
	if handOverLimit+exitTakes > promised {
		t.Errorf("a node waits for %v, and must have exited after %v", handOverLimit, promised)
	}
}
