package check

import (
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

func TestEachWrongAnswerAboutAClosingIsFound(t *testing.T) {
	history := func() []Knock {
		knocks := []Knock{
			{Kind: wire.Put, Value: "1"},
			{Kind: wire.EraseOwner, CloseFor: 45 * time.Second, ErasedAt: 20 * second, ClosedUntil: 65 * second},
			{Kind: wire.Put, Value: "2", Err: memory.OwnerClosed},
			{Kind: wire.EraseOwner, ErasedAt: 40 * second, ClosedUntil: 65 * second},
			{Kind: wire.Get},
			{Kind: wire.Touch, Err: memory.OwnerClosed},
			{Kind: wire.Put, Value: "3"},
		}
		for i := range knocks {
			knocks[i].Start, knocks[i].End = Time(i+1)*10*second, Time(i+1)*10*second
		}
		return knocks
	}
	if found := JudgeClosings(history()).Violations; len(found) > 0 {
		t.Fatal(found)
	}
	for name, damage := range map[string]func([]Knock){
		"a put passes":              func(k []Knock) { k[2].Err = "" },
		"an erase reopens":          func(k []Knock) { k[3].ClosedUntil = 0 },
		"a put passes beside one":   func(k []Knock) { k[3].Beside = &Knock{Start: k[3].Start, End: k[3].End} },
		"a refused put is saved":    func(k []Knock) { k[4].Value = "2" },
		"a reopening has no effect": func(k []Knock) { k[4].Kind = wire.ReopenOwner },
		"a closing never ends":      func(k []Knock) { k[6].Err = memory.OwnerClosed },
	} {
		knocks := history()
		if damage(knocks); len(JudgeClosings(knocks).Violations) == 0 {
			t.Errorf("it is not found that %s", name)
		}
	}
}
