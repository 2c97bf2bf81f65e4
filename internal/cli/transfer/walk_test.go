package transfer

import (
	"bytes"
	"encoding/json"
	"errors"
	"strconv"
	"testing"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/cli/dev/devtest"
	"github.com/lanternway/lethe/internal/edge/api"
)

func TestAnExportEndsBesideFasterWriters(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	const records = 3*exportPageSize + 50
	rewrite := func(from, count int) {
		var puts []client.Operation
		for i := range count {
			puts = append(puts, client.PutRequest{Key: strconv.Itoa((from + i) % records), Value: []byte("{}"), Lifetime: client.Lifetime{UntilErased: true}})
		}
		s.must(s.Batch(t.Context(), "ana", puts))
	}
	rewrite(0, records)

	pages, exported := 0, map[string]bool{}
	e := Exporter{Gateway: s.gateway, Out: writerFunc(func(page []byte) (int, error) {
		for text := range bytes.Lines(page) {
			var line api.Name
			s.must(nil, json.Unmarshal(text, &line))
			exported[line.Key] = true
		}
		if pages++; pages > 100 {
			return 0, errors.New("the export does not end")
		}
		rewrite(records-pages%3*exportPageSize-1, exportPageSize+100)
		return len(page), nil
	})}
	if err := e.Owner(devtest.Context(t), "ana"); err != nil || len(exported) != records || e.Owners != 1 {
		t.Fatalf("%d pages hold %d of %d records, of %d owners: %v", pages, len(exported), records, e.Owners, err)
	}
}
