package transfer

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/lanternway/lethe/internal/edge/api"
)

// releasedExport was written by a store version's binary, and then dated back to 2020. From version 3 on, ana has had another name.
func releasedExport(t *testing.T, version int) string {
	file, err := os.ReadFile(fmt.Sprintf("testdata/store-%d.jsonl", version))
	if err != nil {
		t.Fatal(err)
	}
	return string(file)
}

func TestTheExportOfEveryReleaseImportsWhole(t *testing.T) {
	t.Parallel()
	for version := 1; version <= 4; version++ {
		s, file := newSite(t), releasedExport(t, version)
		s.imports(file, Imported{Imported: 3})
		s.imports(file, Imported{Unchanged: 3})
		if ana, bo := s.keys("ana"), s.keys("bo"); !slices.Equal(ana, []string{"city", "1"}) || len(bo) != 1 {
			t.Errorf("from version %d, ana has %q and bo %q", version, ana, bo)
		}
	}
}

// At store floor 4 an export must hold nothing that version 4 would refuse.
func TestALineOfVersion4IsWrittenAsThatVersionWroteIt(t *testing.T) {
	file := releasedExport(t, 4)
	var again []byte
	for line, err := range api.ReadLines(strings.NewReader(file)) {
		if err != nil || line.Err != nil {
			t.Fatal(err, line)
		}
		again = api.AppendLine(again, &line.Put)
	}
	if string(again) != file {
		t.Errorf("it has become\n%s", again)
	}
}
