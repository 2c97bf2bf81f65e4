package wire

import (
	"time"
	"unicode/utf8"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/memory"
)

// The bounds of a Ranking.
const (
	MaxFields     = 32
	MaxFieldBytes = 1024
	MinHalfLife   = time.Second
)

// A Ranking is how a search departs from the usual scores. It takes the store floor of memory.Rankings.
type Ranking struct {
	Fields   []string      // the paths that the query is looked for in; none is the whole value
	HalfLife time.Duration // the age that halves a score; zero if none does
}

func (op *Op) codeRanking(c *codec.Coder) {
	if c.Decoding() {
		op.Ranking = new(Ranking)
	}
	r := op.Ranking
	codec.Each(c, &r.Fields, func(field *string, c *codec.Coder) {
		c.Require(len(r.Fields) <= MaxFields)
		codec.String(c, field)
	})
	codec.Int(c, &r.HalfLife)
}

// Check refuses what is wrong for a search with some query. A nil Ranking passes.
func (r *Ranking) Check(query string) *memory.Error {
	switch {
	case r == nil:
		return nil
	case r.HalfLife != 0 && r.HalfLife < MinHalfLife:
		return memory.Errorf(memory.InvalidRequest, "the half-life must be at least a second")
	case len(r.Fields) > 0 && query == "":
		return memory.Errorf(memory.InvalidRequest, "fields says where to look for the query, and the search has none")
	case len(r.Fields) > MaxFields:
		return memory.Errorf(memory.TooLarge, "fields has %d names; the limit is %d", len(r.Fields), MaxFields)
	}
	for _, field := range r.Fields {
		if field == "" || len(field) > MaxFieldBytes || !utf8.ValidString(field) {
			return memory.Errorf(memory.InvalidRequest, "each name in fields must be 1 to %d bytes of UTF-8", MaxFieldBytes)
		}
	}
	return nil
}
