package backup

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// A restore takes the target over, after which the cluster that had it can confirm
// no erase. So a cluster leaves a pulse there, and a restore listens for one. An old
// pulse proves nothing: the target may have only just come back.
const (
	PulseEvery = 2 * time.Second
	quietFor   = 3 * PulseEvery
)

// A pulse also carries the settings that no shard knows.
type pulse struct {
	Time    memory.Time   `json:"time"`
	Target  wire.Target   `json:"target"`
	Waiting []wire.Policy `json:"waiting"`
}

// ErrTooSoon means that an errand has not failed, and should be run again.
var ErrTooSoon = errors.New("the cluster that uses the target may still be running")

// Run does an errand at the given present. All are safe to repeat.
func Run(b Bucket, e *wire.Errand, present memory.Time) (result wire.ErrandResult, err error) {
	switch e.Kind {
	case wire.ClaimErrand:
		return result, claim(b, e, present)
	case wire.PlanErrand:
		result.Plan, result.Kept, err = planRestore(b, e, present)
		return result, err
	case wire.VacateErrand:
		return result, vacate(b, e.Stream)
	default:
	}
	if err := checkOwner(b, e.Stream); err != nil {
		return result, err
	}
	switch e.Kind {
	case wire.SealErrand:
		return result, seal(b, e)
	case wire.PruneErrand:
		return result, prune(b, e.Backup)
	default:
		return result, putJSON(b, pulseName, pulse{present, e.Target, e.Waiting})
	}
}

func claim(b Bucket, e *wire.Errand, present memory.Time) error {
	streams, err := readLineage(b)
	switch {
	case err != nil, streams.last() == e.Stream:
		return err
	case streams.last() != e.After && e.After == 0:
		return errors.New("the target holds the backups of another cluster; restore from it, or choose an empty one")
	case streams.last() != e.After:
		return errNotOurs
	}
	if err := putJSON(b, pulseName, pulse{present, e.Target, e.Waiting}); err != nil {
		return err
	}
	return putJSON(b, lineageName, append(streams, e.Stream))
}

func planRestore(b Bucket, e *wire.Errand, present memory.Time) (*wire.RestorePlan, []wire.Backup, error) {
	last, err := getOne[pulse](b, pulseName)
	switch {
	case err != nil && !unusable(err):
		return nil, nil, err
	case e.Since != 0 && last.Time > e.Since.Add(wire.ClockSlack):
		return nil, nil, errors.New("the cluster that uses the target is still running; stop it first, or restore as a rehearsal")
	case e.Since != 0 && present < e.Since.Add(quietFor):
		return nil, nil, ErrTooSoon
	}
	plan, kept, err := NewPlan(b, e.Backup)
	if err != nil {
		return nil, nil, err
	}
	if e.Since != 0 && plan.Time > present.Add(wire.ClockSlack) {
		return nil, nil, fmt.Errorf("the evidence goes up to %s, and the nodes' clocks say %s; set them right", plan.Time, present)
	}
	if last.Time != 0 {
		plan.Target, plan.Waiting = last.Target, last.Waiting
	}
	plan.Time, plan.Target.Location = max(plan.Time+1, present), e.Target.Location
	return plan, kept, nil
}

// seal also shows that this node finds what the others wrote.
func seal(b Bucket, e *wire.Errand) error {
	if err := checkCover(e.Parts); err != nil {
		return err
	}
	if _, err := indexes(b, e.Parts); err != nil {
		return err
	}
	return putJSON(b, backupPrefix(e.Backup)+manifestName, manifest{e.Stream, e.Target, e.Places, e.Parts})
}

func indexes(b Bucket, parts []wire.Part) ([]index, error) {
	var names []string
	for _, part := range parts {
		names = append(names, partPrefix(part)+indexName)
	}
	return getJSON[index](b, names...)
}

// deleteBackups takes each manifest first, so that no backup seems whole and is not.
func deleteBackups(b Bucket, upTo memory.Time) error {
	times, err := backupTimes(b)
	for _, backup := range times {
		if err == nil && backup <= upTo {
			if err = b.Delete(backupPrefix(backup) + manifestName); err == nil {
				err = deleteFolder(b, backupPrefix(backup))
			}
		}
	}
	return err
}

// prune also deletes the notes that the oldest backup left reflects. That backup
// holds the evidence of their erases.
func prune(b Bucket, upTo memory.Time) error {
	if err := deleteBackups(b, upTo); err != nil {
		return err
	}
	times, err := backupTimes(b)
	if err != nil || len(times) == 0 {
		return err
	}
	if err := pruneEvidence(b, times[0]); !unusable(err) {
		return err
	}
	return nil // that backup is not whole, so the notes stay until its own turn comes
}

func pruneEvidence(b Bucket, oldest memory.Time) error {
	m, err := getOne[manifest](b, backupPrefix(oldest)+manifestName)
	if err != nil {
		return err
	}
	parts, err := indexes(b, m.Parts)
	if err != nil {
		return err
	}
	for _, part := range parts {
		runs, err := listRuns(b, m.Stream, part.After.Shard)
		if err := errors.Join(err, deleteRuns(b, runs, part.After.Note)); err != nil {
			return err
		}
	}
	streams, err := readLineage(b)
	return errors.Join(err, deleteStreams(b, streams[:max(slices.Index(streams, m.Stream), 0)]))
}

func deleteStreams(b Bucket, streams lineage) error {
	for _, stream := range streams {
		if err := deleteFolder(b, streamPrefix(stream)); err != nil {
			return err
		}
	}
	return nil
}

// vacate deletes the backups too: with no more evidence to come, they could never
// be restored. It leaves alone a target that another cluster has taken over.
func vacate(b Bucket, stream uint64) error {
	streams, err := readLineage(b)
	if err != nil || streams.last() != stream {
		return err
	}
	if err := deleteBackups(b, memory.LastTime); err != nil {
		return err
	}
	if err := deleteStreams(b, streams); err != nil {
		return err
	}
	return b.Delete(pulseName, lineageName)
}
