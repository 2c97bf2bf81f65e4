package backup

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/rekey"
	"github.com/lanternway/lethe/internal/wire"
)

// Two histories can leave the same target, and need different restores. Only the operator
// can know which one happened, so a restore is refused until it has been told.

// LossSlack is how far the loss of a cluster may lie from its last write to the target. It covers the time
// between two pulses, 1 s between two clocks, and 2 s for a pulse that is late or slow.
const LossSlack = PulseEvery + 3*time.Second

// Questions returns what a restore has yet to be told. Each names its cause, and the flag that answers it.
func Questions(b Bucket, plan *wire.RestorePlan, restore *wire.Task, present memory.Time) ([]string, error) {
	loss, lossErr := askAboutLoss(b, plan, restore, present)
	ends, endsErr := askAboutEarlyEnds(b, plan, restore.Answers.EarlyEnds)
	policies, policiesErr := askAboutPolicies(plan, restore.Answers)
	return slices.Concat(loss, ends, policies), errors.Join(lossErr, endsErr, policiesErr)
}

// checkAnswered puts all questions into one refusal, so that the next try can pass.
func checkAnswered(b Bucket, plan *wire.RestorePlan, restore *wire.Task, present memory.Time) error {
	if restore.Floor < memory.RestoresAsk {
		return nil
	}
	open, err := Questions(b, plan, restore, present)
	if err != nil || len(open) == 0 {
		return err
	}
	return errors.New(strings.Join(open, ". Also, "))
}

// askAboutLoss is for a cluster that has gone on at a clone of its target. What it
// left behind looks just like the target of a cluster that was lost at the cloning.
func askAboutLoss(b Bucket, plan *wire.RestorePlan, restore *wire.Task, present memory.Time) ([]string, error) {
	last, err := getOne[pulse](b, pulseName)
	if err != nil && !unusable(err) {
		return nil, err
	}
	written, lostAt := max(last.Time, plan.Time), restore.Answers.LostAt
	agrees := func(t memory.Time) bool { return t.Sub(written).Abs() <= LossSlack }
	if agrees(present) { // some of its nodes outlive the control group, and still write here
		return nil, nil
	}
	const (
		ifCopied = "If it went on at a copy of the target, restore from that copy, since a restore from here would undo its later erases. " +
			"So would a restore from a target that was put back to an earlier state, or given up with `lethe backup stop --target-lost`"
		ifNone = "If you know that no node saw a copy, and that the target was neither put back nor given up, give the time of that write as --lost-at (lost_at)"
	)
	var question string
	switch {
	case lostAt == 0 && restore.Rehearsal: // which misses later erases anyway
		return nil, nil
	case lostAt == 0:
		question = "say when the cluster was lost, by its own clocks and to the second: --lost-at TIME (lost_at). Its last write to this target was at %[1]s. " + ifCopied
	case agrees(lostAt):
		return nil, nil
	case lostAt > written:
		question = "the cluster was lost at %[2]s, but its last write to this target was at %[1]s. " + ifCopied + ". " + ifNone
	default:
		question = "the cluster was lost at %[2]s, but its last write to this target was later, at %[1]s. Check that this is the right target, and find out when " +
			"its last node stopped. " + ifNone
	}
	return []string{fmt.Sprintf(question, written, lostAt)}, nil
}

// askAboutEarlyEnds is for a backup from below store floor 6. That floor noted what may end a record,
// but not that it was extended again, left its thread or lost a source.
func askAboutEarlyEnds(b Bucket, plan *wire.RestorePlan, accepted uint64) ([]string, error) {
	old, err := partsBelowFloor6(b, plan.Backup)
	if err != nil || len(old) == 0 {
		return nil, err
	}
	count, err := countEarlyEnds(b, plan, old)
	if err != nil || count <= accepted {
		return nil, err
	}
	return []string{fmt.Sprintf("the backup is from below store floor 6, which did not note that a memory was extended, left its thread or lost a source. "+
		"So each later shortening, and each new source beside an erase, may end a memory or a thread that was still live. The evidence has %[1]d of those. "+
		"Restore a backup from after the raise, or accept that: --accept-early-ends %[1]d (accept_early_ends)", count)}, nil
}

// partsBelowFloor6 returns where the evidence of each such part of a backup begins.
func partsBelowFloor6(b Bucket, backup memory.Time) (starts []Position, _ error) {
	m, err := getOne[manifest](b, backupPrefix(backup)+manifestName)
	if err != nil {
		return nil, err
	}
	parts, err := indexes(b, m.Parts)
	for _, part := range parts {
		if part.Rules.Fences.Store < memory.WholeVersion {
			starts = append(starts, part.After)
		}
	}
	return starts, err
}

// countEarlyEnds also counts the shortenings from after a raise, since a record may have left the thread before it.
func countEarlyEnds(b Bucket, plan *wire.RestorePlan, starts []Position) (uint64, error) {
	s, err := openSource(b, plan.Backup, plan.Claim, plan.Ceiling, 0)
	if err != nil {
		return 0, err
	}
	var shortenings, unnamedSources uint64
	sourceErased := false
	count := func(note Note) {
		switch {
		case note.Epoch != 0:
			sourceErased = sourceErased || note.Derived
		case note.Deadline != 0:
			shortenings++
		case note.Derived && len(note.Sources) == 0 && !note.Anew:
			unnamedSources++
		}
	}
	for _, start := range starts {
		if err := s.own.family(start, count); err != nil {
			return 0, err
		}
	}
	for _, successor := range s.later {
		if err := successor.all(count); err != nil {
			return 0, err
		}
	}
	if !sourceErased {
		return shortenings, nil
	}
	return shortenings + unnamedSources, nil
}

// askAboutPolicies is for those of store versions 1 and 2, which did not note whether a policy or a re-key came first.
func askAboutPolicies(plan *wire.RestorePlan, answers wire.RestoreAnswers) (questions []string, _ error) {
	undated, err := undatedPolicies(plan)
	if err != nil {
		return nil, err
	}
	for _, ns := range undated {
		if slices.Contains(answers.Follows, ns) == slices.Contains(answers.Stays, ns) {
			questions = append(questions, fmt.Sprintf("the policy of %[1]s is from store version 1 or 2, and nothing shows whether it was set before the re-keys that moved "+
				"memories out of that namespace. Say either that it still caps those, with --policy-follows '%[1]s' (policy_follows), "+
				"or that it does not, with --policy-stays '%[1]s' (policy_stays)", wire.JSON(ns)))
		}
	}
	for _, ns := range slices.Concat(answers.Follows, answers.Stays) {
		if !slices.Contains(undated, ns) {
			questions = append(questions, fmt.Sprintf("no policy of %s is in doubt, so leave it out of --policy-follows and --policy-stays", wire.JSON(ns)))
		}
	}
	return questions, nil
}

// undatedPolicies returns those whose reach depends on when they were set.
func undatedPolicies(plan *wire.RestorePlan) (undated []memory.Namespace, _ error) {
	history, err := rekey.NewHistory(plan.Renames)
	if err != nil {
		return nil, err
	}
	for _, p := range plan.Policies.Active {
		if plan.Policies.BindingOf(p.Namespace) != nil {
			continue
		}
		setLast, _ := history.Restate(rekey.OldPolicy{Namespace: p.Namespace, Commits: commitsOf(plan.Rules) - plan.LaterCommits})
		if setLast.InDoubt() {
			undated = append(undated, p.Namespace)
		}
	}
	return undated, nil
}

// dateUntraced tells the restored cluster up to when imports may have left too little evidence.
// A backup or evidence from store floor 7 has said so already.
func dateUntraced(b Bucket, plan *wire.RestorePlan, floor memory.Version) error {
	if max(floor, plan.Fences.Store) < memory.ImportsAsk {
		return nil
	}
	old, err := partsBelowFloor6(b, plan.Backup)
	switch {
	case len(old) > 0:
		plan.UntracedUntil = plan.Time
	case plan.Fences.Store < memory.ImportsAsk: // it does not say at which floor its imports came
		plan.UntracedUntil = min(plan.Marks.Latest(), plan.Time)
	}
	return err
}
