package transfer

import (
	"bytes"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidwall/gjson"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/cli/dev"
)

func TestAnOwnersLinesKeepTheirOrderWhateverBefallsTheirBatches(t *testing.T) {
	t.Parallel()
	direct := newSiteWith(t, dev.Config{Nodes: 1, Shards: 1})
	for owner, befall := range map[string]func(w http.ResponseWriter, nth int64) (answered bool){
		"overtaken": func(_ http.ResponseWriter, nth int64) bool {
			time.Sleep(time.Duration(nth%2) * 50 * time.Millisecond)
			return false
		},
		"later than the leader waits": func(_ http.ResponseWriter, nth int64) bool {
			if nth <= 2 {
				time.Sleep(1200 * time.Millisecond)
			}
			return false
		},
		"lost": func(w http.ResponseWriter, nth int64) bool {
			if nth%3 == 1 {
				w.WriteHeader(http.StatusBadGateway)
			}
			return nth%3 == 1
		},
	} {
		var chained atomic.Int64
		s := direct.through(func(w http.ResponseWriter, r *http.Request) bool {
			body, _ := io.ReadAll(r.Body)
			r.Body = io.NopCloser(bytes.NewReader(body))
			return gjson.GetBytes(body, "after").Exists() && befall(w, chained.Add(1))
		}, nil)
		const count = 12 * batchLines
		text := strings.SplitAfter(lines(owner, count), "\n")
		text[1200] = strings.Replace(text[1200], `"key"`, `"if_revision": 99999, "key"`, 1)
		text[2000] = strings.TrimSpace(text[2000]) + "," + text[2000] // which would be two items in a body
		refused := s.load(strings.NewReader(strings.Join(text, "")), Imported{Imported: count - 2, Refused: 2})
		var want []string
		for i := range slices.Backward(text[:count]) {
			if refused[i+1] == "" {
				want = append(want, fmt.Sprint(i))
			}
		}
		if !maps.Equal(refused, map[int]memory.Code{1201: memory.RevisionMismatch, 2001: memory.InvalidRequest}) || !slices.Equal(s.keys(owner), want) || chained.Load() == 0 {
			t.Errorf("%s: the lines are out of order, or it refused %v, or none of its batches was chained (%d)", owner, refused, chained.Load())
		}
	}
}
