package session

import (
	"slices"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

var errUnsteady = memory.Errorf(memory.Unavailable, "the records that a long scan found kept changing before they could be fetched")

// noRevision stands for a scan that found nothing, since an empty Only means a
// fresh scan. Revisions count from one.
const noRevision = 0

// A ranking is a response that took too long to be handed on. To scan again would
// take as long, so a quick follow-up asks for just the records that were found.
//
// The answer is still the ranking's snapshot as a whole: its epoch, its cursors,
// and the absence of all else. The follow-up shows that every record still lives,
// which earns a fresh validity. The records handed on are the follow-up's, since a
// renewal or a policy may have moved a deadline under the same revision.
type ranking struct {
	*wire.Response
	followUp []wire.Op
}

func isRanked(result wire.Result) bool { return result.Ranked != nil }

func newRanking(ops []wire.Op, response *wire.Response) *ranking {
	r := &ranking{response, slices.Clone(ops)}
	for i, result := range response.Results {
		op := &r.followUp[i]
		switch {
		case isRanked(result):
			op.Only = result.Ranked
		case op.Kind != wire.List && !scans(*op):
			continue
		case result.Records.Len() == 0:
			op.Only = []uint64{noRevision}
		case op.Kind == wire.ListNamespaces:
			continue // its records have no revisions, but it was quick enough not to be ranked
		default:
			for _, found := range identities(result) {
				op.Only = append(op.Only, found.revision)
			}
		}
		if op.Offset, op.Cursor = 0, nil; result.Layout() != 0 {
			op.Filter = nil // what it has found still matches, if the follow-up has the same layout
		}
	}
	return r
}

// refreshed returns the answer, or nil if one of its records has gone. To leave
// that one out would not do: if it was overwritten, a live record would be missed.
func (r *ranking) refreshed(followUp *wire.Response) *wire.Response {
	answer := *r.Response
	answer.Validity, answer.Results = followUp.Validity, slices.Clone(r.Results)
	for i, fetched := range followUp.Results {
		switch result := &answer.Results[i]; {
		case result.Layout() != 0 && result.Layout() != fetched.Layout():
			return nil
		case isRanked(*result):
			if fetched.Records.Len() != len(result.Ranked) {
				return nil
			}
			result.Records, result.Ranked, result.Scores, result.Report = scored(fetched.Records, result.Scores), nil, nil, fetched.Report
		case result.Records.Len() > 0 && !slices.Equal(identities(*result), identities(fetched)):
			return nil
		case result.Records.Len() > 0:
			result.Records, result.Report = scored(fetched.Records, scoresOf(&r.followUp[i], result.Records)), fetched.Report
		}
	}
	return &answer
}

// rescan returns the operations to send once a record has gone. A slow list goes on
// from what it has found, so that it ends beside a writer of its records.
func (r *ranking) rescan(ops []wire.Op) []wire.Op {
	ops = slices.Clone(ops)
	for i, result := range r.Results {
		if isRanked(result) && len(result.Report) > 0 {
			ops[i].Cursor = result.Report
		}
	}
	return ops
}

// scored gives a search's records the scores of its ranking. The follow-up cannot
// work them out again, since they depend on the records that were not found.
func scored(fetched wire.Records, scores []float64) (records wire.Records) {
	if len(scores) == 0 {
		return fetched
	}
	if fetched.Each(func(r memory.Record) {
		r.Score = scores[records.Len()]
		records.Add(&r)
	}) != nil {
		return fetched // to fail when the caller decodes them
	}
	return records
}

// scoresOf returns the scores of a search's records, and nil for any other read.
func scoresOf(op *wire.Op, records wire.Records) (scores []float64) {
	if op.Kind == wire.Search {
		_ = records.Each(func(r memory.Record) { scores = append(scores, r.Score) }) // as in identities
	}
	return scores
}

type identity struct {
	name     memory.Name
	revision uint64
}

func identities(result wire.Result) (all []identity) {
	// Malformed records fail later, when the caller decodes them.
	_ = result.Records.Each(func(r memory.Record) { all = append(all, identity{r.Name, r.Revision}) })
	return all
}
