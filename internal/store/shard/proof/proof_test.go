package proof_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/shard/proof"
	"github.com/lanternway/lethe/internal/store/shard/rules/rulestest"
	"github.com/lanternway/lethe/internal/wire"
)

func TestAnEraseIsRefusedOnlyIfItWouldMissWhatItsPatternFits(t *testing.T) {
	o := rulestest.New(t, 1)
	for _, key := range []string{"draft-1", "old-1", "old-*"} {
		o.Add(rulestest.Name("notes", key), time.Hour)
	}
	for i := range 600 { // more than one slice looks at
		o.Add(rulestest.Name("chat", fmt.Sprint(i)), time.Hour)
	}
	for _, test := range []struct {
		key             string
		repeat, refused bool
	}{{"draft-1", false, false}, {"draft-*", false, true}, {"draft-*", true, false}, {"old-*", false, false}, {"none-*", false, false}} {
		p := proof.New(o.Rules, rulestest.Request(wire.Op{Kind: wire.EraseKey, Namespace: memory.NewNamespace("notes"), Key: test.key}))
		for p != nil && !p.Done {
			if err := p.Prove(o.Rules, o.Owner, func() bool { return test.repeat }); err != nil {
				t.Fatal(err)
			}
		}
		if refused := p != nil && p.Refusal != nil; refused != test.refused {
			t.Errorf("%+v: refused is %v", test, refused)
		}
	}
}
