package sim

import (
	"errors"
	"fmt"
	"maps"
	"strings"

	"github.com/lanternway/lethe/internal/backup"
	"github.com/lanternway/lethe/internal/backup/membucket"
	"github.com/lanternway/lethe/internal/base/memory"
)

// restoreWithFormerMarks restores from a copy of the target in which each journal has, in place of a mark, the one
// before its run. It returns nil if that is refused for a gap, or if the run has failed.
func (w *world) restoreWithFormerMarks(chosen memory.Time) *restored {
	objects := maps.Clone(w.objects)
	takeBackMarks(objects)
	r := new(restored)
	var err error
	if r.plan, _, err = backup.NewPlan(w.unlocked(objects), chosen); err == nil {
		r.plan.Time++
		err = r.load(w.unlocked(objects))
	}
	if err == nil {
		return r
	}
	if !errors.Is(err, backup.ErrGap) {
		w.fail("restore: backup %s is refused once marks are lost: %w", chosen, err)
	}
	return nil
}

// takeBackMarks moves them, since they are read only by their names.
func takeBackMarks(objects membucket.Bucket) {
	const markFormat = "%s/end/%020d"
	former := map[string]string{}
	for name := range objects {
		var first, last uint64
		if journal, run, isRun := strings.Cut(name, "/notes/"); isRun {
			_, _ = fmt.Sscanf(run, "%020d-%020d", &first, &last)
			mark := fmt.Sprintf(markFormat, journal, last)
			former[mark] = max(former[mark], fmt.Sprintf(markFormat, journal, first-1))
		}
	}
	maps.DeleteFunc(former, func(mark, _ string) bool { return objects[mark] == nil })
	for mark := range former {
		delete(objects, mark)
	}
	for _, mark := range former {
		objects[mark] = []byte{}
	}
}
