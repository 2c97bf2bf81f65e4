package session

import (
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/memory"
	"github.com/lanternway/lethe/internal/wire"
)

var errUnsteady = memory.Errorf(memory.Unavailable, "the records that a long scan found kept changing before they could be fetched")

// noRevision stands for a scan that found nothing, since an empty Only means a
// fresh scan. Revisions count from one.
const noRevision = 0

// A ranking is what slow scans found. No validity could outlast such a scan, so
// the request is repeated for just those revisions, which is quick.
type ranking struct {
	ops   []wire.Op
	scans []scan
}

type scan struct {
	op     int
	found  int
	cursor []byte
}

// complete reports whether the response has all its content. If not, it has set
// up the attempt that comes next.
func (j *dataJob) complete(response *wire.Response, took time.Duration) bool {
	if j.ranking != nil && !j.ranking.holds(response) {
		// To leave out a record that was overwritten would be to miss a live one.
		j.ranking, j.attempt.Ops = nil, j.Ops
		return false
	}
	complete := true
	for i := range response.Results {
		result := &response.Results[i]
		slowAndEmpty := took >= response.Validity && result.Records.Len() == 0 && scans(j.Ops[i]) && j.attempt.Ops[i].Only == nil
		if result.Ranked != nil || slowAndEmpty {
			if j.ranking == nil {
				j.ranking = &ranking{ops: slices.Clone(j.Ops)}
			}
			j.ranking.add(i, result)
			j.attempt.Ops, complete = j.ranking.ops, false
		}
	}
	if complete && j.ranking != nil {
		for _, scan := range j.ranking.scans {
			response.Results[scan.op].Cursor = scan.cursor
		}
	}
	return complete
}

func (r *ranking) add(i int, result *wire.Result) {
	op := &r.ops[i]
	op.Only, op.Offset, op.Cursor = result.Ranked, 0, nil
	if op.Only == nil {
		op.Only = []uint64{noRevision}
	}
	r.scans = append(r.scans, scan{i, len(result.Ranked), result.Cursor})
}

// holds reports whether every record that was ranked is still there.
func (r *ranking) holds(response *wire.Response) bool {
	return !slices.ContainsFunc(r.scans, func(s scan) bool { return response.Results[s.op].Records.Len() != s.found })
}
