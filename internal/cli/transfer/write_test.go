package transfer

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"os"
	"regexp"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/cli/dev"
	"github.com/lanternway/lethe/internal/cli/dev/devtest"
	"github.com/lanternway/lethe/internal/edge/api"
)

func TestRepliesWithLittleValidityLeftStillYieldManyLines(t *testing.T) {
	t.Parallel()
	const memories = 50
	var renewals atomic.Int64
	s := newSite(t).through(nil, func(r *http.Response) error {
		if r.Request.URL.Path == api.PathBatch {
			renewals.Add(1)
		}
		if r.Header.Get(api.HeaderValidFor) != "" {
			r.Header.Set(api.HeaderValidFor, "240") // as if it had come a long way
		}
		return nil
	})
	for i := range memories {
		value := []byte(strconv.Quote(strings.Repeat("x", 3000)))
		s.must(s.Put(t.Context(), client.PutRequest{Owner: "ana", Key: strconv.Itoa(i), Value: value, Lifetime: client.Lifetime{UntilErased: true}}))
	}
	device, err := os.OpenFile(os.DevNull, os.O_WRONLY, 0) // written in parts, as a pipe is
	s.must(nil, err)
	defer device.Close()
	e := Exporter{Gateway: s.gateway, Out: device}
	if err := e.Owner(devtest.Context(t), "ana"); err != nil || e.Memories != memories || renewals.Load() > memories/2 {
		t.Errorf("%d lines took %d renewals: %v", e.Memories, renewals.Load(), err)
	}
}

func TestAPageThatWasReadAheadShowsNothingErasedSince(t *testing.T) {
	t.Parallel()
	const count = 8 * exportPageSize
	s, pages := newSiteWith(t, dev.Config{Nodes: 1, Shards: 1}), 0
	s.load(strings.NewReader(lines("ana", count)), Imported{Imported: count})
	kept := 0
	e := Exporter{Gateway: s.gateway, Out: writerFunc(func(page []byte) (int, error) {
		if pages++; pages == 3 {
			time.Sleep(200 * time.Millisecond) // for the next pages to arrive
			s.must(s.EraseNamespace(t.Context(), "ana", []string{"n0"}))
		} else if pages > 3 && strings.Contains(string(page), `["n0"]`) {
			t.Errorf("page %d shows an erased memory", pages)
		}
		kept += strings.Count(string(page), `["n1"]`)
		return len(page), nil
	})}
	if err := e.Owner(devtest.Context(t), "ana"); err != nil || kept != count/3 {
		t.Errorf("it has %d of %d others: %v", kept, count/3, err)
	}
}

func TestALineIsRenewedOnlyByItsOwnMemory(t *testing.T) {
	t.Parallel()
	s, ctx := newSiteWith(t, dev.Config{Nodes: 1, Shards: 1}), devtest.Context(t)
	s.gateway.Version = 2
	s.load(strings.NewReader(lines("ana", 3)+lines("bea", 3)), Imported{Imported: 6})
	e := Exporter{Gateway: s.gateway}
	e.pageSize.Store(exportPageSize)
	page, err := e.fetch(ctx, stretch{owner: "bea", at: head})
	s.must(nil, err)

	page.lines[0].ExpiresAt = 1 // as if it lived on only by a renewal
	renewed, _, _, err := e.renew(ctx, page.lines)
	if err != nil || len(renewed) != 3 || renewed[0].ExpiresAt == 1 {
		t.Errorf("a line whose deadline has passed is not made anew: %v", err)
	}
	devtest.GiveName(t, devtest.Dial(t, s.cluster, client.Options{Version: 2}), "ana", "bea")
	if renewed, _, _, err = e.renew(ctx, page.lines); err != nil || len(renewed) > 0 {
		t.Errorf("%d lines of the erased owner are left: %v", len(renewed), err)
	}
}

func TestAnExportDoesNotGoOnWithAnotherOwner(t *testing.T) {
	t.Parallel()
	const count = 3 * exportPageSize
	var given atomic.Bool // the name, as by a re-key that the export's version sees no other sign of
	s := newSiteWith(t, dev.Config{Nodes: 1, Shards: 1}).through(nil, func(r *http.Response) error {
		body, err := io.ReadAll(r.Body)
		if given.Load() {
			body = regexp.MustCompile(`"owner_id":"\w{32}"`).ReplaceAll(body, []byte(`"owner_id":"`+strings.Repeat("1", 32)+`"`))
		}
		r.Body = io.NopCloser(bytes.NewReader(body))
		return err
	})
	s.load(strings.NewReader(lines("bea", count)), Imported{Imported: count})
	e := Exporter{Gateway: s.gateway, Out: writerFunc(func(page []byte) (int, error) {
		given.Store(true)
		return len(page), nil
	})}
	if err := e.Owner(devtest.Context(t), "bea"); !errors.Is(err, errOtherOwner) || e.Memories > exportPageSize {
		t.Errorf("it has written %d lines: %v", e.Memories, err)
	}
}
