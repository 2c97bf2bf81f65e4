package wire

import (
	"math/rand/v2"
	"testing"

	"github.com/lanternway/lethe/internal/base/memory"
)

func TestMarksStayBoundedAndForgetNothing(t *testing.T) {
	for _, clusters := range []int{2, 250} {
		dice := rand.New(rand.NewPCG(1, 1))
		var marks, raised Marks
		for i := range 4 * MaxMarks {
			m := Mark{Series: memory.Hash{1, byte(i), byte(i >> 8)}, Cluster: memory.Hash{1, byte(dice.IntN(clusters))}, FirstNamed: i%3 == 0, Until: memory.Time(i)}
			if marks, raised = marks.With(m), append(raised, m); marks[len(marks)-1] != m {
				t.Fatalf("mark %d has lost its series at once", i)
			}
			if lost := raised.Beyond(marks); lost != nil || len(marks) > MaxMarks {
				t.Fatalf("there are %d marks, and none covers %v", len(marks), lost)
			}
		}
		if clusters == 2 && marks.Cover(Mark{Cluster: memory.Hash{2}}) {
			t.Error("many files of two clusters have marked a third")
		}
	}
}

func TestAMarkThatHasLostItsSourceOutlastsAFloodOfSeries(t *testing.T) {
	acme := OwnersLike(memory.Hasher{}, "acme:ana", len("acme:"))
	first := Mark{Series: memory.Hash{1}, Cluster: memory.Hash{1}, Until: 1, Owners: acme}
	marks := Marks{first}
	for i := range 3 * MaxMarks {
		source := memory.Hash{2, byte(min(i, MaxMarks))}
		if marks = marks.With(Mark{Series: memory.Hash{2, byte(i), byte(i >> 8)}, Cluster: source, Until: memory.Time(2 + i), Owners: acme}); !marks.Cover(first) {
			t.Fatalf("after %d more, the first mark is not covered", i+1)
		}
	}
}
