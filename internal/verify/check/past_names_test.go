package check_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/verify/check"
	"github.com/lanternway/lethe/internal/wire"
)

// No example name shows this. The last re-key gives y:k to the record that began as k.
func TestANameThatALiveRecordHasHadIsNotGivenOut(t *testing.T) {
	for key, reused := range map[string]bool{"y:k": true, "z:k": false} {
		put, get := callOn(wire.Put, 0, ms, check.Result{Revision: 1, ExpiresAt: check.Never}, "a"), callOn(wire.Get, 9000*ms, 9001*ms, check.Result{}, "a")
		put.Ops[0].Key, get.Ops[0].Key = key, "y:"+key
		get.Results[0].Rows = []check.Row{check.RowOf(memory.Name{Owner: "o", Namespace: memory.NewNamespace("a"), Key: "y:" + key}, []byte("1"), 1, memory.Time(check.Never))}
		history := &check.History{Calls: []check.Call{put, get}, Steps: script(slices.Concat(
			release("x", pattern("{id}", "a"), pattern("x:{id}", "a"), wire.Committed),
			release("y", pattern("x:{id}", "a"), pattern("y:{id}", "a"), wire.Committed),
		)...)}
		got := fmt.Sprint(check.Judge(history, check.Options{}).Violations)
		if strings.Contains(got, "gave retired names") != reused {
			t.Errorf("beside the key %s the violations are %s", key, got)
		}
	}
}
