package backup

import (
	"fmt"
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// ceilingName holds the Ceiling of a stream's restore, for later ones that read the same evidence.
func ceilingName(successor uint64) string { return streamPrefix(successor) + "ceiling" }

// UndoLeap takes the operator's word, since a true stop and clocks that are behind look the same. If the evidence lies ahead of the present
// by no more than its cluster's clocks have leapt since that backup, those were wrong. All of it then holds as of the present.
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
	leaps := slices.DeleteFunc(last.Leaps, func(l wire.Leap) bool { return l.To <= plan.Backup })
	if err == nil && plan.Time <= latest.Add(leaptBy(leaps, plan.Time)) && !slices.ContainsFunc(m.Parts, func(p wire.Part) bool { return p.Time > present }) {
		plan.Time, plan.Ceiling = present, wire.Ceiling{At: present, Leaps: leaps}
	}
	return err
}

// A leap is dated from up to 15 s before it, and lasts a minute at least.
const soundAfterLeapBegins = 30 * time.Second

// beforeLeap returns a backup, and the time until which a restore may take its increments though the clocks have leapt since.
// That is zero if there is no increment to take. A backup of zero is the newest.
func beforeLeap(b Bucket, backup memory.Time, last pulse, present memory.Time) (_, until memory.Time, _ error) {
	chosen := backup
	if backup == 0 {
		kept, err := List(b)
		if err == nil {
			chosen, err = newest(b, kept)
		}
		if err != nil {
			return 0, 0, err
		}
	}
	m, err := getOne[manifest](b, backupPrefix(chosen)+manifestName)
	switch {
	case unusable(err): // the plan names the damage
		return backup, 0, nil
	case err != nil:
		return 0, 0, err
	}
	// The notes from after the leap will be dated to the present, and must still follow the last write that is taken.
	until = present - 1
	// The target may have heard of no leap, as S3 refuses the requests of wrong clocks.
	if first := slices.IndexFunc(last.Leaps, func(l wire.Leap) bool { return l.To > chosen }); first >= 0 {
		until = min(until, last.Leaps[first].From.Add(soundAfterLeapBegins))
	}
	if found, err := hasIncrements(b, m.Stream, chosen, until); !found || until < m.end() {
		return chosen, 0, err
	}
	return chosen, until, nil
}

// hasIncrements looks into each backup that began between two times, since they go to the latest, finished or not.
func hasIncrements(b Bucket, stream uint64, from, until memory.Time) (bool, error) {
	times, err := backupTimes(b)
	if err != nil {
		return false, err
	}
	for _, backup := range times {
		if backup < from || backup > until {
			continue
		}
		if names, err := b.List(incrementsPrefix(backup, stream)); len(names) > 0 || err != nil {
			return err == nil, err
		}
	}
	return false, nil
}

// leaptBy returns how far ahead the clocks can have been when they showed a time.
// It goes by a leap's middle, since a shard's entries lie nearer to that than the control group's.
func leaptBy(leaps []wire.Leap, shown memory.Time) (sum time.Duration) {
	for _, l := range leaps {
		if length := l.To.Sub(l.From); shown > l.From.Add(length/2) {
			sum += length
		}
	}
	return sum
}

// bringUnder also moves back the deadlines that wrong clocks have set, or what has run out since would live again.
func (n *Note) bringUnder(ceiling wire.Ceiling) {
	if ceiling.At == 0 {
		return
	}
	n.Escort = nil // whose records have the wrong clocks' times
	ahead := leaptBy(ceiling.Leaps, n.Time)
	back := func(deadline memory.Time) memory.Time {
		if deadline == 0 || deadline == memory.UntilErased {
			return deadline
		}
		return max(deadline.Add(-ahead), 1)
	}
	n.Deadline, n.Until = back(n.Deadline), int64(back(memory.Time(n.Until)))
	if n.Time > ceiling.At {
		n.Time, n.excess = ceiling.At, n.Time.Sub(ceiling.At)
	}
}

// misdatedErases returns, by epoch, the times that bringUnder has taken from an owner's erases. Their receipts still have them.
func misdatedErases(notes []Note) (times map[uint64]memory.Time) {
	for i := range notes {
		if n := &notes[i]; n.Epoch != 0 && n.excess != 0 {
			if times == nil {
				times = map[uint64]memory.Time{}
			}
			times[n.Epoch] = n.Time.Add(n.excess)
		}
	}
	return times
}

func errEvidenceAhead(plan *wire.RestorePlan, kept []wire.Backup, present memory.Time) error {
	err := fmt.Errorf("the evidence goes up to %s, and the nodes' clocks say %s; set them right", plan.Time, present)
	for _, earlier := range slices.Backward(kept) {
		if earlier.Complete && earlier.Time < present {
			return fmt.Errorf("%w. If it is the lost cluster that started with its clocks ahead, say so, and name a backup from before that: --backup %s --clocks-were-ahead", err, earlier.Time)
		}
	}
	return err
}
