// Package longtest marks the tests that `go test -short` leaves out.
package longtest

import "testing"

// Mark is for one that starts real processes, or takes more than about a second.
func Mark(t testing.TB) {
	t.Helper()
	if testing.Short() {
		t.Skip("too long for -short")
	}
}
