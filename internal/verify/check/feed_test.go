package check_test

import (
	"strings"
	"testing"

	"github.com/lanternway/lethe/internal/verify/check"
	"github.com/lanternway/lethe/internal/wire"
)

func TestJudgeFeed(t *testing.T) {
	entry := func(epoch uint64, reference string) wire.Erasure {
		return wire.Erasure{ID: wire.ErasureID{Epoch: epoch}, ErasureFacts: wire.ErasureFacts{Scope: wire.KeyScope, Reference: reference}}
	}
	early, unknown, late := entry(1, "a"), entry(2, ""), entry(3, "")
	for _, c := range []struct {
		limit   int
		entries []wire.Erasure
		wrong   string
	}{
		{9, []wire.Erasure{early, unknown, late}, ""},
		{9, []wire.Erasure{early}, ""},
		{1, []wire.Erasure{unknown}, ""}, // so far
		{9, []wire.Erasure{unknown}, "passed over"},
		{9, nil, "passed over"},
		{9, []wire.Erasure{early, entry(4, "")}, "never happened"},
		{9, []wire.Erasure{entry(1, "b")}, "for an erase of"},
		{9, []wire.Erasure{unknown, early}, " after "},
	} {
		err := check.JudgeFeed(&check.Feed{
			Acknowledged: []check.Acknowledged{{Erasure: early, At: 1}, {Erasure: late, At: 3}},
			Receipted:    []wire.ErasureID{unknown.ID},
			Pages:        []check.FeedPage{{Start: 2, Limit: c.limit, Entries: c.entries}},
		}).Wrong()
		if (err == nil) != (c.wrong == "") || err != nil && !strings.Contains(err.Error(), c.wrong) {
			t.Errorf("%v: got %v, want %q", c.entries, err, c.wrong)
		}
	}
}
