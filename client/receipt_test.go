package client

import (
	"testing"

	"github.com/lanternway/lethe/internal/base/memory"
)

// Only the very string that an erase returned passes for its receipt.
func FuzzReceipt(f *testing.F) {
	hasher := memory.Hasher{Key: memory.Hash{1}}
	issued := (&receipt{place: memory.Hash{2}, epoch: 3, at: 4}).sealed(hasher)
	for _, text := range []string{issued, issued + "\n", "A" + issued, (&receipt{epoch: 3}).sealed(memory.Hasher{})} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if opened, err := openReceipt(text, hasher); (err == nil) != (text == issued) || err == nil && opened.epoch != 3 {
			t.Errorf("%q: got %+v, %v", text, opened, err)
		}
	})
}
