package shard

import (
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/shard/imports"
	"github.com/lanternway/lethe/internal/wire"
)

// A survey goes through a shard's owners as the store floor rises to 5, and
// asks for marks on every cluster that they have had lines from.
type survey struct {
	Began memory.Time `json:"began"` // zero unless it is under way
	From  memory.Hash `json:"from"`
}

const surveyedPerEntry = 512

// beginSurvey follows every entry.
func (st *step) beginSurvey(before *State) error {
	if !before.Founded() || before.StoreFence() >= memory.PlainVersion || st.StoreFence() < memory.PlainVersion || st.work.Copying.Plan != nil {
		return nil
	}
	if restoredAt := memory.Time(st.rules.RevisionBase); restoredAt != 0 {
		if err := st.wantMarks(unknownImports(restoredAt)); err != nil {
			return err
		}
	}
	st.work.Survey = survey{Began: st.time}
	return st.survey()
}

func (st *step) survey() error {
	run, seen := st.work.Survey, 0
	if run.Began == 0 {
		return nil
	}
	var found wire.Marks
	v, untraced := st.edit(), st.untracedMarks()
	st.work.Survey = survey{}
	for o := range v.Owners(run.From) {
		if seen++; seen > surveyedPerEntry {
			st.work.Survey = survey{Began: run.Began, From: o.Place()}
			break
		}
		had := imports.EvidenceOf(st.rules, st.batch, o).Summary()
		found = found.With(untraced...)
		for _, cluster := range had.From {
			found = found.With(wire.Mark{Cluster: cluster, Until: had.Last.Add(imports.ClockError)})
		}
	}
	if err := v.Err(); err != nil {
		return err
	}
	return st.wantMarks(found...)
}

// untracedMarks stand for what may have happened to any owner without a trace. Below store floor 5 another cluster
// could lose this one from a path, and below floor 3 an import was a plain put.
func (st *step) untracedMarks() wire.Marks {
	marks := wire.Marks{{Cluster: wire.ClusterHash(st.rules.Hasher), Until: st.work.Survey.Began.Add(imports.ClockError)}}
	if since := st.rules.StrictSince; since != 0 {
		return marks.With(unknownImports(since))
	}
	return marks
}
