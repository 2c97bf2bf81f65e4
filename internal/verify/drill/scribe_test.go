package drill

import (
	"testing"

	"github.com/lanternway/lethe/internal/verify/check"
)

func TestAScribeAcceptsOnlyWhatItsCallsLeave(t *testing.T) {
	s := scribe{calls: []batch{
		{start: 10, end: 11, puts: records{"a": {"0", 1, 900}, "x": {"0", 2, 900}}},
		{start: 20, end: 21, puts: records{"a": {"1", 3, 900}}},
		{start: 30, end: 31, puts: records{"b": {"2", 4, 900}, "c": {"2", 5, 900}}},
		{start: 40, end: 41, erased: "x", puts: records{"a": {"3", 6, 500}}},
		{start: 50, end: check.Never, erased: "a"},
	}}
	a, b, c := record{"1", 3, 500}, record{"2", 4, 900}, record{"2", 5, 900}
	for name, restore := range map[string]struct {
		holding
		right bool
	}{
		"the least":              {holding{records{"a": a}, 1}, true},
		"the most":               {holding{records{"a": a, "b": b, "c": c}, 1}, true},
		"the unanswered erase":   {holding{records{}, 2}, true},
		"nothing":                {holding{records{}, 1}, false},
		"a lost write":           {holding{records{"a": {"0", 1, 500}}, 1}, false},
		"a later write":          {holding{records{"a": {"3", 6, 500}, "b": b, "c": c}, 1}, false},
		"half a batch":           {holding{records{"a": a, "b": b}, 1}, false},
		"an erased record":       {holding{records{"a": a, "x": {"0", 2, 900}}, 1}, false},
		"a deadline as it was":   {holding{records{"a": {"1", 3, 900}}, 1}, false},
		"another revision":       {holding{records{"a": {"1", 7, 500}}, 1}, false},
		"an epoch that has sunk": {holding{records{"a": a}, 0}, false},
	} {
		if _, err := s.judge(restore.holding, 25, 35); restore.right != (err == nil) {
			t.Errorf("%s: %v", name, err)
		}
	}
}
