package transfer

import (
	"bytes"
	"crypto/rand"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"slices"
	"strconv"
	"testing"

	"github.com/tidwall/gjson"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/cli/dev/devtest"
	"github.com/lanternway/lethe/internal/edge/api"
)

const records = 3*exportPageSize + 50

func TestAnExportEndsBesideFasterWriters(t *testing.T) {
	t.Parallel()
	if keys, owners, err := newSite(t).exportBesideFasterWriters(); err != nil || keys != records || owners != 1 {
		t.Fatalf("it holds %d of %d records, of %d owners: %v", keys, records, owners, err)
	}
}

func TestAnExportThatWritersOutrunIsStillOldestFirst(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	addPages := func(count int) {
		for range count {
			var puts []client.Operation
			for range exportPageSize {
				puts = append(puts, client.PutRequest{Key: rand.Text(), Value: []byte("{}"), Lifetime: client.Lifetime{UntilErased: true}})
			}
			s.must(s.Batch(t.Context(), "ana", puts))
		}
	}
	addPages(2)
	var revisions []uint64
	e := Exporter{Gateway: s.gateway, Out: writerFunc(func(page []byte) (int, error) {
		for text := range bytes.Lines(page) {
			revisions = append(revisions, gjson.GetBytes(text, "origin.revision").Uint())
		}
		if len(revisions) < 20*exportPageSize {
			addPages(2)
		}
		return len(page), nil
	})}
	if err := e.Owner(devtest.Context(t), "ana"); err != nil || !slices.IsSorted(revisions) || revisions[len(revisions)-1] != uint64(len(revisions)) {
		t.Fatalf("its %d lines are out of order, or have a gap: %v", len(revisions), err)
	}
}

func TestAnExportOfAClusterBelowFloor3IsRefused(t *testing.T) {
	t.Parallel()
	s := newSite(t).through(nil, func(r *http.Response) error {
		body, err := io.ReadAll(r.Body)
		r.Body = io.NopCloser(bytes.NewReader(bytes.ReplaceAll(body, []byte(`"for_export"`), []byte(`"not_at_two"`))))
		return err
	})
	if _, _, err := s.exportBesideFasterWriters(); !errors.Is(err, errOldCluster) {
		t.Fatalf("got %v", err)
	}
}

func (s *site) exportBesideFasterWriters() (keys, owners int, _ error) {
	rewrite := func(from, count int) {
		var puts []client.Operation
		for i := range count {
			puts = append(puts, client.PutRequest{Key: strconv.Itoa((from + i) % records), Value: []byte("{}"), Lifetime: client.Lifetime{UntilErased: true}})
		}
		s.must(s.Batch(s.t.Context(), "ana", puts))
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
	err := e.Owner(devtest.Context(s.t), "ana")
	return len(exported), e.Owners, err
}
