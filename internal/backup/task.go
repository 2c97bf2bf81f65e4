package backup

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// ErrTooSoon means that a task has not failed, and should be run again.
var ErrTooSoon = errors.New("the cluster that uses the target may still be running")

// Run does a task at the given present. All are safe to repeat, and to finish
// at any later time. The nonce is random.
func Run(b Bucket, e *wire.Task, present memory.Time, nonce uint64) (wire.TaskResult, error) {
	result, err := runTask(b, e, present, nonce)
	mayHaveChanged := e.Kind == wire.PulseTask && e.Identity.Encrypted // though something else has failed
	if err == nil || mayHaveChanged {
		result.Keys = KeysOf(b)
	}
	return result, err
}

func runTask(b Bucket, e *wire.Task, present memory.Time, nonce uint64) (result wire.TaskResult, err error) {
	switch e.Kind {
	case wire.ListenTask:
		result.Heard, err = listen(b, e, present)
		return result, err
	case wire.PlanTask:
		result.Plan, result.Kept, err = planRestore(b, e, present)
		if err == nil {
			result.CertificateFloor, err = certificateFloorAt(b)
		}
		return result, err
	case wire.ReleaseTask:
		return result, release(b, e.Stream)
	case wire.OwnTask:
		if e.After != 0 && e.Floor >= memory.RestoredKeys {
			if result.APIKeys, err = inheritAPIKeys(b, e.Stream, e.After); err != nil {
				return wire.TaskResult{}, err
			}
		}
		if err := own(b, e, present); err != nil {
			return wire.TaskResult{}, err
		}
		return result, nil
	case wire.VacateTask:
		return result, vacate(b, e)
	default:
	}
	if err := checkOwner(b, e.Stream); err != nil {
		return result, err
	}
	switch e.Kind {
	case wire.SealTask:
		if err = seal(b, e, nonce); err == nil && e.ProveEarlier {
			result.Kept, err = restorableBefore(b, e.Backup)
		}
		if err == nil {
			result.Gone = goneAmong(b, e.Complete)
			_, _ = saveAPIKeys(b, e.Stream, e.APIKeys) // mends an object that has been lost, or else the next backup does
		}
		return result, err
	case wire.AdoptTask:
		result.Identity, err = adopt(b, e)
		return result, err
	case wire.PruneTask:
		return result, pruneButLast(b, e, nonce)
	default:
		if err := putPulse(b, e, present); errors.Is(err, errOvertaken) {
			return result, nil
		} else if err != nil {
			return result, err
		}
		result.Arrived = e.Awaited && checkOwner(b, e.Stream) == nil
		result.KeysSaved, err = saveAPIKeys(b, e.Stream, e.APIKeys)
		if e.Reserves {
			_ = fillReserve(b) // the next pulse tries again
		}
		return result, cmp.Or(err, followKey(b, e), checkHas(b, e.Newest), checkLapses(b, e))
	}
}

// checkHas notices a target that has lost a backup, though it may have all evidence.
func checkHas(b Bucket, backup memory.Time) error {
	if backup == 0 {
		return nil
	}
	found, err := b.Get(backupPrefix(backup) + manifestName)
	if err == nil && found[0] == nil {
		return fmt.Errorf("backup %s %w: %w", backup, ErrMissing, ErrBehind)
	}
	return err
}

// goneAmong returns nil if it cannot tell. That must hold up no backup, and the next one looks again.
func goneAmong(b Bucket, backups []memory.Time) []memory.Time {
	var names []string
	for _, backup := range backups {
		names = append(names, backupPrefix(backup)+manifestName)
	}
	found, err := b.Get(names...)
	if err != nil || len(backups) == 0 {
		return nil
	}
	gone := []memory.Time{}
	for i, backup := range backups {
		if found[i] == nil {
			gone = append(gone, backup)
		}
	}
	return gone
}

func own(b Bucket, e *wire.Task, present memory.Time) error {
	if err := b.Check(); err != nil {
		return err
	}
	if err := encryptUnused(b, e); err != nil {
		return err
	}
	if _, err := b.Get(LineageName); errors.Is(err, ErrNoLineage) && e.After == 0 {
		if err := b.Swap(LineageName, nil, pack(LineageName, wire.JSON(lineage{}))); err != nil && !errors.Is(err, ErrChanged) {
			return err
		}
	} else if err != nil { // or a plain object could go to an encrypted target
		return err
	}
	if e.After == 0 && e.Key == "" && KeysOf(b).Operator != "" {
		return errors.New("it has been an encrypted target; choose an empty location for a plain one")
	}
	if e.Ceiling.At != 0 {
		if err := putJSON(b, ceilingName(e.Stream), e.Ceiling); err != nil {
			return err
		}
	}
	err := update(b, LineageName, func(l *lineage) error {
		if e.Unclaimed {
			_ = l.claim(e.Stream) // own says if it is too late for that
		}
		if err := l.own(e.Stream, e.After); err != nil {
			return err
		}
		return putPulse(b, e, present)
	})
	for i := 0; i < len(e.Discard) && err == nil; i++ {
		err = deleteBackup(b, e.Discard[i])
	}
	return err
}

// listen takes no claim, so a restore that it refuses has none to give back. An old
// pulse tells nothing: the target may have only just come back.
func listen(b Bucket, e *wire.Task, present memory.Time) (heard wire.Hearing, _ error) {
	if err := Unlock(b, e.NeedsEncryption); err != nil {
		return heard, err
	}
	last, err := getOne[pulse](b, pulseName)
	if err != nil && !unusable(err) {
		return heard, err
	}
	alive, since := last.Time > e.Since.Add(wire.ClockSlack), e.Since
	if last.Time > present.Add(wire.ClockSlack) { // one of the clusters has wrong clocks, so only a change tells
		if heard = e.Heard; heard.At == 0 || heard.At < e.Since {
			heard = wire.Hearing{Pulse: last.Time, At: present}
		}
		alive, since = last.Time != heard.Pulse, heard.At
	}
	switch {
	case alive:
		return heard, errors.New("the cluster that uses the target is still running; stop it first, or restore as a rehearsal")
	case present < since.Add(quietFor):
		return heard, ErrTooSoon
	}
	l, err := readLineage(b)
	if err == nil {
		err = l.claim(e.Stream) // on a copy
	}
	if err != nil {
		return heard, err
	}
	return heard, b.Check()
}

func planRestore(b Bucket, e *wire.Task, present memory.Time) (*wire.RestorePlan, []wire.Backup, error) {
	if e.Obstacle != nil {
		return nil, nil, e.Obstacle
	}
	if err := Unlock(b, e.NeedsEncryption); err != nil {
		return nil, nil, err
	}
	var claim uint64
	if !e.Rehearsal {
		claim = e.Stream
		if err := update(b, LineageName, func(l *lineage) error { return l.claim(claim) }); err != nil {
			return nil, nil, err
		}
	}
	last, err := getOne[pulse](b, pulseName)
	if err != nil && !unusable(err) {
		return nil, nil, err
	}
	backup, until := e.Backup, e.Until
	if e.UndoLeap {
		if backup, until, err = beforeLeap(b, backup, last, present); err != nil {
			return nil, nil, err
		}
	}
	plan, kept, err := newPlan(b, backup, until, claim, last)
	if errors.Is(err, ErrChanged) {
		plan, kept, err = newPlan(b, backup, until, claim, last)
	}
	if err == nil && e.UndoLeap {
		err = UndoLeap(b, plan, present)
	}
	if err != nil {
		return nil, nil, err
	}
	if !e.Rehearsal && plan.Time > present.Add(wire.ClockSlack) {
		return nil, nil, errEvidenceAhead(plan, kept, present)
	}
	for i := range kept {
		kept[i].Complete = kept[i].Complete && kept[i].Time <= plan.Backup // once the target is taken over
	}
	if max(e.Floor, plan.Fences.Store) < memory.MendedVersion && slices.ContainsFunc(plan.Waiting, plan.Allows) {
		return nil, nil, fmt.Errorf("the cluster was lost while it switched a policy on, which a restore below a store floor of %d would drop; "+
			"restore into a new cluster of this binary, or raise the floor", memory.MendedVersion)
	}
	last.passOn(plan, max(e.Floor, plan.Fences.Store))
	if max(e.Floor, plan.Fences.Store) < memory.ProvenThreads {
		plan.Unmended = wire.Unmended{}
	}
	if e.Floor < memory.WholeVersion {
		plan.LaterCommits = 0
	}
	if err := checkAnswered(b, plan, e, present); err != nil {
		return nil, nil, err
	}
	plan.Time, plan.Target.Location = max(plan.Time+1, present), e.Target.Location
	if err := dateUntraced(b, plan, e.Floor); err != nil {
		return nil, nil, err
	}
	return plan, kept, nil
}

func release(b Bucket, stream uint64) error {
	err := update(b, LineageName, func(l *lineage) error {
		if len(l.Former)+len(l.Streams) == 0 {
			return ErrNoLineage
		}
		l.release(stream)
		return nil
	})
	if err != nil {
		return err
	}
	return b.Delete(cutName(stream))
}

// seal also shows that this node finds what the others wrote.
func seal(b Bucket, e *wire.Task, nonce uint64) error {
	if err := checkCover(e.Parts); err != nil {
		return err
	}
	parts, err := indexes(b, e.Parts)
	if err != nil {
		return err
	}
	name := backupPrefix(e.Backup) + manifestName
	if err := (fence{e.Stream, e.Backup, nonce}).complete(b, name, pack(name, wire.JSON(manifest{e.Stream, e.Target, e.Places, e.Parts}))); err != nil {
		return err
	}
	return checkNotAbandoned(b, e, parts)
}

func indexes(b Bucket, parts []wire.Part) ([]index, error) {
	var names []string
	for _, part := range parts {
		names = append(names, partPrefix(part)+indexName)
	}
	return getJSON[index](b, names...)
}

// deleteBackups returns nil only once the target has no content of them, and takes none.
func deleteBackups(b Bucket, stream uint64, upTo memory.Time) error {
	err := markDeleted(b, stream, upTo)
	if err != nil && !errors.Is(err, ErrSilent) && deleteFolders(b, stream, upTo) == nil { // a full target has room for the mark only now
		err = markDeleted(b, stream, upTo)
	}
	if err == nil {
		err = deleteFolders(b, stream, upTo)
	}
	if err != nil {
		return err
	}
	return b.Check()
}

// deleteBackup takes the manifest first, so that no backup seems whole and is not.
func deleteBackup(b Bucket, backup memory.Time) error {
	if err := b.Delete(backupPrefix(backup) + manifestName); err != nil {
		return err
	}
	return deleteFolder(b, backupPrefix(backup))
}

func deleteFolders(b Bucket, stream uint64, upTo memory.Time) error {
	times, err := backupTimes(b)
	if err == nil { // after the listing, or a deleter that was paused could take a later stream's
		err = checkOwner(b, stream)
	}
	for _, backup := range times {
		if err == nil && backup <= upTo {
			err = deleteBackup(b, backup)
		}
	}
	return err
}

// vacate deletes the backups too: with no more evidence to come, they could never
// be restored. The lineage stays, to turn away what its former streams have on the way.
func vacate(b Bucket, e *wire.Task) error {
	l, err := readLineage(b)
	switch {
	case err != nil && !errors.Is(err, ErrNoLineage):
		return err
	case e.Unused && l.last() != e.Stream:
		return nil
	case !l.isFormer(e.Stream):
		if err := l.owned(e.Stream); err != nil {
			return fmt.Errorf("%w, so its backups cannot be deleted; `lethe backup stop --target-lost` gives it up as it is", err)
		}
		if err := cmp.Or(deleteBackups(b, e.Stream, memory.LastTime), e.Obstacle); err != nil {
			return err
		}
	}
	if err := update(b, LineageName, func(l *lineage) error { return l.vacate(e.Stream) }); err != nil {
		return err
	}
	if l, err = readLineage(b); err == nil && len(l.Streams) == 0 {
		err = errors.Join(b.Delete(pulseName), deleteFolder(b, reservePrefix))
	}
	return errors.Join(err, deleteStreams(b, l.Former))
}
