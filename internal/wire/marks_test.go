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
