package backup

import (
	"fmt"
	"slices"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// ceilingName holds the Ceiling of a stream's restore, for later ones that read the same evidence.
func ceilingName(successor uint64) string { return streamPrefix(successor) + "ceiling" }

// UndoLeap is for the plan of a backup that the operator has named. If the evidence lies ahead of the present
// by no more than its cluster's clocks have leapt, those were wrong. All of it then holds as of the present.
func UndoLeap(b Bucket, plan *wire.RestorePlan, present memory.Time) error {
	latest := present.Add(wire.ClockSlack)
	if plan.Time <= latest {
		return nil
	}
	last, err := getOne[pulse](b, pulseName)
	if err != nil && !unusable(err) {
		return err
	}
	m, err := getOne[manifest](b, backupPrefix(plan.Backup)+manifestName)
	if err == nil && plan.Time <= latest.Add(last.Leapt) && !slices.ContainsFunc(m.Parts, func(p wire.Part) bool { return p.Time > present }) {
		plan.Time, plan.Ceiling = present, present
	}
	return err
}

func errEvidenceAhead(plan *wire.RestorePlan, kept []wire.Backup, present memory.Time) error {
	err := fmt.Errorf("the evidence goes up to %s, and the nodes' clocks say %s; set them right", plan.Time, present)
	for _, earlier := range slices.Backward(kept) {
		if earlier.Complete && earlier.Time < present {
			return fmt.Errorf("%w. If it is the lost cluster that started with its clocks ahead, name a backup from before that: --backup %s", err, earlier.Time)
		}
	}
	return err
}
