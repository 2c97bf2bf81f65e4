package transfer

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/edge/api"
	"github.com/lanternway/lethe/internal/wire"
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

func TestTwoOldExportsInOneInputStopTheImport(t *testing.T) {
	t.Parallel()
	first := func(version int) string {
		return strings.ReplaceAll(releasedExport(t, version), `"exported_at":"2020`, `"exported_at":"2021`)
	}
	rekeyed := strings.NewReplacer(`"turns"`, `"chats"`, `"record":"4ff1`, `"record":"0000`)
	for version, second := range map[int]string{2: rekeyed.Replace(first(2)), 3: releasedExport(t, 3), 4: releasedExport(t, 4)} {
		s := newSite(t)
		im := Importer{Gateway: s.gateway, Progress: func(Imported) {}}
		if counts, err := im.Run(t.Context(), strings.NewReader(first(version)+second)); !errors.Is(err, ErrJoined) || counts.Imported != 3 {
			t.Errorf("version %d: %+v, %v", version, counts, err)
		}
	}
}

func TestNoSingleExportPassesForTwo(t *testing.T) {
	for version := 1; version <= 4; version++ {
		file := releasedExport(t, version)
		for why, more := range map[string]string{
			"parts overlap":             file,
			"lines are copied by hand":  strings.ReplaceAll(file, `"key":"`, `"key":"copy of `),
			"a new write is read again": strings.ReplaceAll(file, `"exported_at":"2020`, `"exported_at":"2021`), // each is under 2 s old
		} {
			w := sample{seen: map[write]showing{}}
			for line, err := range api.ReadLines(strings.NewReader(file + more)) {
				if err != nil || w.provesJoin(&line.Put) {
					t.Errorf("version %d, where %s: line %d", version, why, line.Number)
				}
			}
		}
	}
}

func TestAPedigreeShowsASecondExportThoughItsOwnerIsRenamed(t *testing.T) {
	w := sample{seen: map[write]showing{}}
	for line, err := range api.ReadLines(strings.NewReader(releasedExport(t, 4))) {
		put, origin := &line.Put, line.Put.Origin
		if err != nil || w.provesJoin(put) {
			t.Fatalf("line %d: %v", line.Number, err)
		}
		if origin.Revision++; w.provesJoin(put) {
			t.Errorf("line %d may not be touched during its export", line.Number)
		}
		put.Owner = "acme:" + put.Owner
		origin.Record = wire.RecordID(origin.Clusters[0].String(), memory.Name{Owner: put.Owner, Namespace: memory.NewNamespace(put.Namespace...), Key: put.Key})
		if !w.provesJoin(put) {
			t.Errorf("line %d passes under its owner's new name", line.Number)
		}
	}
}
