package transfer

import (
	"bytes"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/cli/dev"
	"github.com/lanternway/lethe/internal/cli/dev/devtest"
	"github.com/lanternway/lethe/internal/cli/remote"
)

// A site is a cluster, with a Go client to check on what went through its gateway.
type site struct {
	*client.Client
	t       *testing.T
	cluster *dev.Cluster
	gateway *remote.Gateway

	// For its imports.
	file      string
	sameNames bool
}

func newSite(t *testing.T) *site { return newSiteWith(t, dev.Config{}) }

func newSiteWith(t *testing.T, cfg dev.Config) *site {
	cfg.Gateways = 1
	cluster := devtest.Start(t, cfg)
	gateway, err := remote.New(remote.Options{Endpoint: cluster.Endpoint()})
	if err != nil {
		t.Fatal(err)
	}
	return &site{Client: devtest.Dial(t, cluster, client.Options{}), t: t, cluster: cluster, gateway: gateway}
}

func (s *site) must(_ any, err error) {
	s.t.Helper()
	if err != nil {
		s.t.Fatal(err)
	}
}

func (s *site) load(input io.Reader, want Imported) (refused map[int]memory.Code) {
	s.t.Helper()
	refused = map[int]memory.Code{}
	im := Importer{Gateway: s.gateway, File: s.file, SameNames: s.sameNames, Refused: func(line int, why *memory.Error) { refused[line] = why.Code }, Progress: func(Imported) {}}
	if got, err := im.Run(devtest.Context(s.t), input); err != nil || got != want {
		s.t.Fatalf("got %+v, %v; want %+v. Refused: %v", got, err, want, refused)
	}
	return refused
}

// contents lists an owner's memories, less what an import does not keep.
func (s *site) contents(owner string) (all []client.Memory) {
	s.t.Helper()
	for m, err := range s.All(s.t.Context(), client.ListRequest{Owner: owner, WithEmbeddings: true}) {
		s.must(nil, err)
		m.Revision, m.FirstRevision, m.ForExport.ReadAt, m.ForExport.Trail = 0, 0, time.Time{}, client.Trail{}
		all = append(all, m)
	}
	return all
}

func (s *site) keys(owner string) (keys []string) {
	for _, m := range s.contents(owner) {
		keys = append(keys, m.Key)
	}
	return keys
}

func lines(owner string, count int) string {
	var text strings.Builder
	rest := []string{`"ttl_seconds": 3600`, `"keep_until_erased": true, "embedding": [0.1, -2e-20], "index": false`}
	for i := range count {
		fmt.Fprintf(&text, `{"owner": %q, "namespace": ["n%d"], "key": "%d", "value": {"i":  %[3]d.0}, %s}`+"\n", owner, i%3, i, rest[i%2])
	}
	return text.String()
}

type writerFunc func([]byte) (int, error)

func (f writerFunc) Write(p []byte) (int, error) { return f(p) }

func TestAnExportCarriesEverythingToAnotherCluster(t *testing.T) {
	t.Parallel()
	from, to := newSite(t), newSite(t)
	sizes := map[string]int{"one": 1, "page": exportPageSize, "more": exportPageSize + 1, "busy": 3*exportPageSize + 7}
	total := 0
	for owner, size := range sizes {
		from.load(strings.NewReader(lines(owner, size)), Imported{Imported: size})
		total += size
	}

	// Once busy's oldest page is out, more than a page of what is still to come
	// moves to the head of the list, and so does one memory that is already out.
	var file bytes.Buffer
	rewritten := false
	exporter := Exporter{Gateway: from.gateway, Out: writerFunc(func(page []byte) (int, error) {
		if !rewritten && bytes.Contains(page, []byte(`"busy"`)) {
			rewritten = true
			again := strings.SplitAfter(strings.ReplaceAll(lines("busy", 400), `"i"`, `"j"`), "\n")
			from.load(strings.NewReader(strings.Join(again[100:], "")+again[0]), Imported{Imported: 301})
		}
		return file.Write(page)
	})}
	from.must(nil, exporter.All(t.Context()))
	if want := (Exported{total + 1, len(sizes)}); exporter.Exported != want {
		t.Errorf("exported %+v, want %+v", exporter.Exported, want)
	}
	to.load(&file, Imported{Imported: total + 1})
	for owner, size := range sizes {
		got := to.contents(owner)
		if diff := cmp.Diff(from.contents(owner), got); diff != "" || len(got) != size {
			t.Errorf("%s has %d memories, want %d:\n%s", owner, len(got), size, diff)
		}
	}
}

func TestAnOldExportRevivesNothing(t *testing.T) {
	t.Parallel()
	s, ctx := newSite(t), devtest.Context(t)
	s.load(strings.NewReader(lines("ana", 6)+lines("erased", 3)), Imported{Imported: 9})
	var file bytes.Buffer
	s.must(nil, (&Exporter{Gateway: s.gateway, Out: &file}).All(ctx))

	s.must(s.EraseOwner(ctx, "erased"))
	s.must(s.Touch(ctx, client.TouchRequest{Owner: "ana", Namespace: []string{"n0"}, Key: "0", Lifetime: client.Lifetime{TTL: time.Millisecond}}))
	s.must(s.Put(ctx, client.PutRequest{Owner: "ana", Namespace: []string{"n0"}, Key: "3", Value: []byte(`"newer"`), Lifetime: client.Lifetime{UntilErased: true}}))
	s.must(s.SetPolicy(ctx, client.Policy{Namespace: []string{"n1"}, MaxTTLSeconds: 1, Version: 1}))
	devtest.Eventually(t, func() error {
		if keys := s.keys("ana"); len(keys) != 3 {
			return fmt.Errorf("ana has %q", keys)
		}
		return nil
	})
	s.must(s.DeletePolicy(ctx, []string{"n1"}))

	s.load(bytes.NewReader(file.Bytes()), Imported{Unchanged: 2, Erased: 3, Changed: 4})
	if keys := s.keys("ana"); !slices.Equal(keys, []string{"3", "5", "2"}) || string(s.contents("ana")[0].Value) != `"newer"` || s.keys("erased") != nil {
		t.Errorf("ana has %q, and the erased owner %q", keys, s.keys("erased"))
	}

	// Under another name the lines are new memories, once that owner's shard has dropped the policy.
	devtest.Eventually(t, func() error {
		for _, owner := range []string{"copy", "copy 2"} {
			probe := client.PutRequest{Owner: owner, Namespace: []string{"n1"}, Key: "probe", Value: []byte("1"), Lifetime: client.Lifetime{UntilErased: true}}
			if written, err := s.Put(ctx, probe); err != nil || !written.UntilErased {
				return fmt.Errorf("%s got %+v, %w", owner, written, err)
			}
		}
		return nil
	})
	s.load(strings.NewReader(strings.NewReplacer(`"ana"`, `"copy"`, `"erased"`, `"copy 2"`).Replace(file.String())), Imported{Imported: 9})
}

func TestImportPassesOverBadLines(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	text := strings.SplitAfter(lines("ana", 600), "\n")
	bad := map[int]string{
		1:   `{"owner": "ana", "key": "x", "value": 1}`,
		2:   `{"key": "x", "value": 1, "ttl_seconds": 60}`,
		300: `{"owner": "ana", "key": "x", "value": 1, "ttl_seconds": 60, "if_revision": 99999}`,
		301: `{"owner": "ana", "key": "x", "value": 1, "ttl": 60}`,
		599: `{"owner": "ana", "key": "x", "value": 1, "expires_at": "2001-01-01T00:00:00Z"}`,
		600: `{"owner": "ana", "key": "x", "value": 1, "expires_at": "` + time.Now().Add(-time.Second).Format(time.RFC3339) + `"}`,
	}
	var want []string
	for i := range 600 {
		if line, ok := bad[i+1]; ok {
			text[i] = line + "\n"
		} else {
			want = slices.Insert(want, 0, fmt.Sprint(i))
		}
	}
	refused := s.load(strings.NewReader(strings.Join(text, "")), Imported{Imported: 594, Expired: 2, Refused: 4})
	if !maps.Equal(refused, map[int]memory.Code{1: memory.ExpiryRequired, 2: memory.InvalidRequest, 300: memory.RevisionMismatch, 301: memory.InvalidRequest}) {
		t.Errorf("refused %v", refused)
	}
	if diff := cmp.Diff(want, s.keys("ana")); diff != "" {
		t.Error(diff)
	}
}

func TestImportSurvivesACrashOfItsGateway(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	const owners, each = 40, 300
	var text strings.Builder
	for i := range owners {
		// A line that was applied twice would be refused the second time.
		text.WriteString(strings.ReplaceAll(lines(fmt.Sprint(i), each), `"key"`, `"if_revision": 0, "key"`))
	}
	crashed := false
	im := Importer{Gateway: s.gateway, Refused: func(int, *memory.Error) {}, Progress: func(counts Imported) {
		if !crashed && counts.Imported > 0 {
			crashed = true
			s.cluster.Gateways[0].Kill()
			if err := s.cluster.Gateways[0].Start(); err != nil {
				t.Error(err)
			}
		}
	}}
	if got, err := im.Run(devtest.Context(t), strings.NewReader(text.String())); err != nil || got != (Imported{Imported: owners * each}) {
		t.Fatalf("got %+v, %v", got, err)
	}
	for i := range owners {
		if keys := s.keys(fmt.Sprint(i)); len(keys) != each {
			t.Errorf("owner %d has %d memories", i, len(keys))
		}
	}
}
