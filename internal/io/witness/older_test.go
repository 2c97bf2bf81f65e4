package witness

import (
	"os"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/wire"
)

func TestAWitnessThatAnOlderBinaryHasLeftIsVoid(t *testing.T) {
	type run struct {
		dir, address string // no address for an older binary
		id           wire.NodeID
	}
	own, other := t.TempDir(), t.TempDir()
	for name, test := range map[string]struct {
		runs    []run
		vouches bool
	}{
		"the only one":                   {[]run{{own, "", 3}}, true},
		"the earlier one":                {[]run{{own, "", 3}, {other, "", 3}}, false},
		"the one made later":             {[]run{{other, "", 3}, {own, "", 3}, {other, "", 3}}, false},
		"beside another id":              {[]run{{own, "", 3}, {other, "", 13}}, true},
		"left for another address":       {[]run{{own, "", 3}, {other, "", 3}, {other, "there", 3}}, false},
		"upgraded, beside an old one":    {[]run{{other, "", 3}, {own, "here", 3}}, true},
		"rolled back, beside an old one": {[]run{{other, "", 3}, {own, "here", 3}, {own, "", 3}}, true},
		"left during a rollback":         {[]run{{own, "here", 3}, {other, "", 3}}, false},
		"left for a former directory":    {[]run{{other, "", 3}, {own, "here", 3}, {other, "", 3}}, false},
	} {
		t.Run(name, func(t *testing.T) {
			must := func(err error) {
				if err != nil {
					t.Fatal(err)
				}
			}
			folder, paths := t.TempDir(), []string{}
			made := func(path string) time.Time {
				paths = append(paths, path)
				return time.Unix(int64(1+slices.Index(paths, path)), 0)
			}
			for i, r := range test.runs {
				path, err := Path(folder, r.dir, r.id)
				must(err)
				w, err := Open(path)
				if r.address != "" {
					w, err = Take(folder, r.dir, r.address, r.id)
					must(err)
					err = w.HeedOthers(r.id)
				}
				must(err)
				w.Store(uint64(i+1) << 48)                      // as a start does
				must(os.Chtimes(path, time.Time{}, made(path))) // on tmpfs, a write to a mapped page leaves it so
			}
			w, err := Take(folder, own, "here", 3)
			must(err)
			must(w.HeedOthers(3))
			if _, ok := w.Load(); ok != test.vouches {
				t.Errorf("it vouches: %v", ok)
			}
		})
	}
}

func TestACopyVoidsOnlyTheWitnessOfItsOriginal(t *testing.T) {
	folder := t.TempDir()
	take := func(address string, count uint64) *Witness {
		w, err := Take(folder, t.TempDir(), address, 3)
		if err != nil {
			t.Fatal(err)
		}
		w.Store(count)
		return w
	}
	original, stranger, copied := take("here", 1<<48+9), take("there", 2<<48+7), take("here", 1<<48+7)
	copied.VoidOriginal(3, 1<<48+7)
	for w, vouches := range map[*Witness]bool{original: false, stranger: true, copied: true} {
		if count, ok := w.Load(); ok != vouches {
			t.Errorf("the witness with the count %x vouches: %v", count, ok)
		}
	}
}
