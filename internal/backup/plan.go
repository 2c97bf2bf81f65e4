package backup

import (
	"errors"
	"fmt"
	"slices"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// NewPlan shows that a backup has all its chunks and that its evidence has no
// gap. A backup of zero means the newest, with all the increments that follow it.
// The plan's Time is that of the last evidence or write.
func NewPlan(b Bucket, backup memory.Time) (*wire.RestorePlan, []wire.Backup, error) {
	return NewPlanUntil(b, backup, 0)
}

// NewPlanUntil is NewPlan for the writes up to a time, unless that is zero.
func NewPlanUntil(b Bucket, backup, until memory.Time) (*wire.RestorePlan, []wire.Backup, error) {
	return newPlan(b, backup, until, 0, pulse{})
}

// newPlan also makes the cut of a restore that has claimed the target. If another
// attempt has just made it, it returns ErrChanged.
func newPlan(b Bucket, backup, until memory.Time, claim uint64, last pulse) (*wire.RestorePlan, []wire.Backup, error) {
	kept, err := List(b)
	if err != nil {
		return nil, nil, err
	}
	choosesByTime := backup == 0 && until != 0
	if backup, until, err = choose(b, kept, backup, until); err != nil {
		return nil, nil, err
	}
	s, err := openChosen(b, kept, backup, claim)
	if err != nil {
		return nil, nil, err
	}
	if choosesByTime {
		if err := s.checkPassedOver(kept, backup, until); err != nil {
			return nil, nil, err
		}
	}

	plan := &wire.RestorePlan{Target: s.Target, Backup: backup, Rows: wire.BackupOf(backup, s.Parts).Rows, After: s.last.stream, Claim: claim, Places: s.Places}
	increments, err := s.findIncrements(backup, until)
	if err != nil {
		return nil, nil, err
	}
	plan.Marked = true
	logged, beforePulse := revisions{}, uint64(0)
	fewest := fewestCommits{}
	for _, part := range s.Parts {
		idx, err := s.index(part)
		if err != nil {
			return nil, nil, err
		}
		var notes sheaf
		if err := s.gather(idx.After, &notes); err != nil {
			return nil, nil, err
		}
		plan.Time = max(plan.Time, notes.latest)
		if err := s.checkChunks(part, idx); err != nil {
			return nil, nil, err
		}
		addTerms(plan, part, idx.Rules, notes.general)
		plan.Unmended = plan.Unmended.With(idx.Rules.Unmended)
		plan.Marks, plan.Marked = plan.Marks.With(idx.Rules.Marks...), plan.Marked && idx.Rules.Fences.Store >= memory.PlainVersion
		for _, note := range withFirstEra(part, idx.Rules, notes.general) {
			plan.Marks = plan.Marks.With(note.Marks...)
			addFork(plan, note.Fork)
			if plan.Time = max(plan.Time, note.Time); note.Era != nil {
				takeFurthest(&plan.Rules, note.Era.Rules)
				plan.Unmended = plan.Unmended.With(unmendedIn(idx.Rules, note))
				fewest.add(note.Era.Rules)
				if logged[note.Era.Policies.Revision] = note.Era.Policies.Active; note.Time.Add(wire.ClockSlack) < last.Time {
					beforePulse = max(beforePulse, note.Era.Policies.Revision)
				}
			}
		}
	}
	plan.Escorts = until == Latest && plan.Fences.Store >= memory.EscortedErases
	if err := s.planReach(plan, increments); err != nil {
		return nil, nil, err
	}
	last.catchUp(plan.Policies)
	if plan.Policies.Waiting = nil; last.Ordered.Revision == 0 { // it may be an older binary's, which does not say
		last.Ordered.Revision, last.Ordered.Active = beforePulse, logged[beforePulse]
		if err := last.checkOrder(plan, logged); err != nil {
			return nil, nil, err
		}
	}
	if last.Time != 0 {
		last.addTo(plan, logged)
	}
	if err := s.checkExtensions(plan); err != nil {
		return nil, nil, err
	}
	plan.LaterCommits = fewest.since(plan.Rules)
	if claim != 0 && s.last.cut == nil {
		err = s.makeCut(claim, increments)
	}
	return plan, kept, err
}

// makeCut first calls off the parcels that are on their way, whose writes may follow notes that it leaves out.
func (s *source) makeCut(claim uint64, increments *proof) error {
	if increments != nil && len(increments.search.unfinished) > 0 {
		if err := s.bucket.Delete(increments.search.unfinished...); err != nil {
			return err
		}
	}
	return s.bucket.Swap(cutName(claim), nil, pack(cutName(claim), wire.JSON(s.last.reached)))
}

// openChosen refuses a backup that cannot be the base of a restore.
func openChosen(b Bucket, kept []wire.Backup, backup memory.Time, claim uint64) (*source, error) {
	s, err := openSource(b, backup, claim, wire.Ceiling{}, 0)
	if errors.Is(err, ErrMissing) && !slices.ContainsFunc(kept, func(k wire.Backup) bool { return k.Time == backup }) {
		return nil, fmt.Errorf("the target has no backup of exactly %s; give the time as it is listed, with its fraction of a second: %w", backup, err)
	}
	if err != nil {
		return nil, err
	}
	if isBeingDeleted(kept, backup) {
		return nil, fmt.Errorf("backup %s is being deleted", backup)
	}
	return s, s.checkBases(backup)
}

// unmendedIn is for a part of a backup from before the mending of threads, and a note of its rules then or later.
// The floor that its cluster has reached since says nothing of its rows.
func unmendedIn(part wire.Rules, note Note) (u wire.Unmended) {
	switch floor := part.Fences.Store; {
	case floor < memory.WholeVersion:
		u.Any = true
		if note.Era.Fences.Store == memory.WholeVersion {
			u.LeftFloor5 = note.Time
		}
	case floor == memory.WholeVersion: // which did not note that time
		u.LeftFloor5 = note.Era.UntracedUntil // it is no earlier, and zero below floor 7
	}
	return u
}

func isBeingDeleted(kept []wire.Backup, backup memory.Time) bool {
	return slices.ContainsFunc(kept, func(k wire.Backup) bool { return k.Time == backup && !k.Complete })
}

// restorableBefore returns the earlier backups that have all their chunks and evidence.
func restorableBefore(b Bucket, end memory.Time) (sound []wire.Backup, _ error) {
	listed, err := List(b)
	for _, backup := range listed {
		if !backup.Complete || backup.Time >= end {
			continue
		}
		switch _, _, err := NewPlan(b, backup.Time); {
		case err == nil:
			sound = append(sound, backup)
		case !unusable(err) && !errors.Is(err, ErrGap) && !errors.Is(err, errNoBase):
			return nil, err
		}
	}
	return sound, err
}

// newest passes over a backup that was never finished, but not one that has been damaged since.
func newest(b Bucket, kept []wire.Backup) (memory.Time, error) {
	for _, candidate := range slices.Backward(kept) {
		if candidate.Complete {
			return candidate.Time, nil
		}
		name := backupPrefix(candidate.Time) + manifestName
		found, err := b.Get(name)
		if err != nil {
			return 0, err
		}
		if _, err := unpack(name, found[0]); errors.Is(err, ErrDamaged) && !isPlaceholder(found[0]) {
			return 0, fmt.Errorf("%w; repair it, or name an older backup with --backup", err)
		}
	}
	return 0, errors.New("the target holds no complete backup")
}

// takeFurthest moves each rule on to where a shard had got. Orders only move
// forward, so one that any shard has logged was given.
func takeFurthest(rules *wire.Rules, shard wire.Rules) {
	rules.Fences = memory.Versions{App: max(rules.Fences.App, shard.Fences.App), Store: max(rules.Fences.Store, shard.Fences.Store)}
	rules.UntracedUntil = max(rules.UntracedUntil, shard.UntracedUntil)
	if shard.Policies.Revision > rules.Policies.Revision {
		rules.Policies = shard.Policies
	}
	if stage(shard.Renames) > stage(rules.Renames) {
		rules.Renames = shard.Renames
	}
}

// Verify reads all of a backup and its evidence as a restore at the given time
// would, and stores nothing. It calls progress as it goes, and adds to the plan's Lacks.
func Verify(b Bucket, plan *wire.RestorePlan, at memory.Time, progress func(wire.Tally)) (wire.Tally, error) {
	if needs := plan.Fences.Store; needs > memory.StoreVersion {
		return wire.Tally{}, fmt.Errorf("the backup's cluster had a store floor of %d, and this lethe binary has store version %d; run a newer binary", needs, memory.StoreVersion)
	}
	judged := *plan
	judged.Time = max(plan.Time, at)
	loader := NewLoader(&judged, wire.Everywhere, Checkpoint{})
	for loader.Trial = true; ; {
		load, err := loader.Step(b)
		if err != nil || load.Next.Done {
			plan.AddLacks(load.Next.Lack)
			plan.FallBack(load.Next.Lack, plan.Backup)
			return load.Next.Tally, err
		}
		progress(load.Next.Tally)
	}
}
