package session

import (
	"cmp"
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
// The answer is still the ranking's snapshot as a whole: its epoch, its cursors, its
// deadlines, and the absence of all else. The follow-up shows that every record still
// lives, which earns a fresh validity. Only a read that renews shows the follow-up's deadlines.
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
			for _, found := range recordsOf(result) {
				op.Only = append(op.Only, found.Revision)
			}
		}
		op.Offset, op.Cursor = 0, nil
		op.Filter = nil // what it has found still matches, if the follow-up has the same layout
	}
	return r
}

// refreshed returns the answer, or nil if one of its records has gone or is outdated. To leave
// that one out would not do: if it was overwritten, a live record would be missed.
func (r *ranking) refreshed(followUp *wire.Response, present memory.Time) *wire.Response {
	answer := *r.Response
	answer.Validity, answer.Results = followUp.Validity, slices.Clone(r.Results)
	for i, fetched := range followUp.Results {
		result := &answer.Results[i]
		seen, now := recordsOf(*result), recordsOf(fetched)
		count := max(len(result.Ranked), len(seen))
		if result.ConfirmsEarlierPages() {
			result.Report = nil // that was for the first validity
		}
		switch {
		case result.Layout() != fetched.Layout():
			return nil
		case count == 0:
			continue
		case followUp.Place != r.Place || len(now) != count: // a re-key may have given the name to another owner
			return nil
		}
		for j := range seen {
			was := seen[j].Sighting(r.Place)
			if !was.SameWrite(new(now[j].Sighting(followUp.Place))) || !isRanked(*result) && seen[j].Name != now[j].Name {
				return nil
			}
			if now[j].Score = seen[j].Score; !r.followUp[i].Renew && was.Revision != noRevision { // a name alone has no deadline
				if now[j].ExpiresAt, now[j].ForExport = was.ExpiresAt, cmp.Or(seen[j].ForExport, now[j].ForExport); was.Outdated(present) {
					return nil
				}
			}
		}
		// The follow-up cannot work out scores again, since they depend on the records that were not found.
		for j, score := range result.Scores {
			now[j].Score = score
		}
		result.Records, result.Ranked, result.Scores, result.Report = wire.Records{}, nil, nil, fetched.Report
		for j := range now {
			result.Records.Add(&now[j])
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

// recordsOf leaves out what is malformed, so that its result is not confirmed.
func recordsOf(result wire.Result) (all []memory.Record) {
	_ = result.Records.Each(func(r memory.Record) { all = append(all, r) })
	return all
}
