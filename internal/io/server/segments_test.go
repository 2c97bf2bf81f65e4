package server_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/lanternway/lethe/internal/io/server"
)

func TestADamagedSegmentIsDiscardedAndRebuilt(t *testing.T) {
	for name, damage := range map[string]func(path string, data []byte) error{
		"missing":   func(path string, _ []byte) error { return os.Remove(path) },
		"cut short": func(path string, data []byte) error { return os.WriteFile(path, data[:len(data)/2], 0o600) },
		"changed": func(path string, data []byte) error {
			for at := 100; at < len(data); at += 1000 {
				data[at] ^= 1
			}
			return os.WriteFile(path, data, 0o600)
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			d, p := diary{t, r.client, r.Cluster}, r.Nodes[0]
			d.fill(diarist, "notes", 6000, untilErased) // which is far more than a tail may hold
			r.progress()
			r.must(p.Stop())
			segments, _ := filepath.Glob(filepath.Join(server.StoreDir(p.Dir), "*.seg"))
			if len(segments) == 0 {
				t.Fatal("nothing was written back")
			}
			for _, path := range segments {
				data, err := os.ReadFile(path)
				r.must(err)
				r.must(damage(path, data))
			}
			r.must(p.Start())
			r.awaitFailure(p, "corrupt", "lethe node discard")
			r.rebuild(p)
			d.counts(diarist, "notes", 6000)
		})
	}
}
