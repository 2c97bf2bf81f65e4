package drill

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/edge/api"
	"github.com/lanternway/lethe/internal/verify/workload"
)

// ReadInput reads up to limit records from JSON Lines of put bodies, or all if
// limit is zero. The drill chooses its own lifetimes and conditions. It leaves out
// and counts the records that are too near a limit to be tagged and re-keyed.
func ReadInput(r io.Reader, limit int) (records []workload.Record, leftOut int, err error) {
	for line, err := range api.ReadLines(r) {
		if err != nil {
			return nil, 0, err
		}
		put := line.Put
		record := workload.Record{
			Name:  memory.Name{Owner: put.Owner, Namespace: memory.NewNamespace(put.Namespace...), Key: put.Key},
			Value: put.Value, Embedding: put.Embedding,
		}
		if line.Err == nil {
			line.Err = refusalOf(record)
		}
		switch {
		case line.Err != nil:
			return nil, 0, fmt.Errorf("line %d: %s", line.Number, line.Err.Message)
		case refusalOf(grown(record)) != nil:
			leftOut++
		default:
			if records = append(records, record); len(records) == limit {
				return records, leftOut, nil
			}
		}
	}
	switch {
	case len(records) > 0:
		return records, leftOut, nil
	case leftOut > 0:
		return nil, 0, errors.New("every record is too near a size limit to be tagged and re-keyed; add a smaller one")
	}
	return nil, 0, errors.New("it has no records; give one put body on each line")
}

func refusalOf(r workload.Record) *memory.Error {
	return cmp.Or(r.Check(), memory.CheckJSON("value", r.Value), memory.VectorOf(r.Embedding).Check())
}

// grown returns a record as large as a drill may make it.
func grown(r workload.Record) workload.Record {
	room := strings.Repeat("x", 128)
	r.Owner, r.Key = r.Owner+room, r.Key+room
	r.Namespace = memory.NewNamespace(append(r.Namespace.Labels(), slices.Repeat([]string{room[:16]}, 8)...)...)
	r.Value = fmt.Appendf(nil, `{%q:%s}`, room, r.Value)
	return r
}

// RateFor returns a number of calls a second that two cores carry with ease. It
// is lower for large records, which every list returns twenty of.
func RateFor(input []workload.Record) int {
	const usual, least, usualBytes = 600, 30, 1000
	size := 1
	for _, r := range input {
		size += len(r.Value) + 4*len(r.Embedding)
	}
	if size <= usualBytes*len(input) || len(input) == 0 {
		return usual
	}
	return max(usual*usualBytes*len(input)/size, least)
}
