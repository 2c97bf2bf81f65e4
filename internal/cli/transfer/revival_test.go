package transfer

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/cli/dev/devtest"
	"github.com/lanternway/lethe/internal/cli/remote"
	"github.com/lanternway/lethe/internal/edge/api"
	"github.com/lanternway/lethe/internal/wire"
)

func (s *site) export() string {
	s.t.Helper()
	var file bytes.Buffer
	s.must(nil, (&Exporter{Gateway: s.gateway, Out: &file}).All(devtest.Context(s.t)))
	return file.String()
}

func (s *site) imports(file string, want Imported) {
	s.t.Helper()
	s.load(strings.NewReader(file), want)
}

// through returns the site as seen through a proxy, which may answer in place of the gateway.
func (s *site) through(intercept func(http.ResponseWriter, *http.Request) (answered bool), amend func(*http.Response) error) *site {
	target, err := url.Parse(s.cluster.Endpoint())
	s.must(nil, err)
	proxy := &httputil.ReverseProxy{Rewrite: func(r *httputil.ProxyRequest) { r.SetURL(target) }, ModifyResponse: amend}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if intercept == nil || !intercept(w, r) {
			proxy.ServeHTTP(w, r)
		}
	}))
	s.t.Cleanup(server.Close)
	behind := *s
	behind.gateway, err = remote.New(remote.Options{Endpoint: server.URL})
	s.must(nil, err)
	return &behind
}

// In exportOfVersion2, ana is at epoch 1.
func exportOfVersion2(t *testing.T) string { return releasedExport(t, 2) }

func inBothForms(t *testing.T, test func(to *site, file string)) {
	t.Parallel()
	t.Run("version 2", func(t *testing.T) { test(newSite(t), exportOfVersion2(t)) })
	t.Run("this version", func(t *testing.T) {
		from := newSite(t)
		from.imports(exportOfVersion2(t), Imported{Imported: 3})
		from.must(from.EraseKey(t.Context(), client.EraseKeyRequest{Owner: "ana", Key: "gone"}))
		test(newSite(t), from.export())
	})
}

func TestAnEpochMeansNothingInAnotherCluster(t *testing.T) {
	inBothForms(t, func(to *site, file string) {
		ctx := devtest.Context(to.t)
		to.must(to.EraseKey(ctx, client.EraseKeyRequest{Owner: "bo", Key: "other"}))
		to.imports(file, Imported{Imported: 3})
		to.imports(file, Imported{Unchanged: 3})
		if fact := to.contents("ana")[0]; string(fact.Value) != `"Köln"` || len(fact.Ancestors) != 1 || fact.ExpiresAt.Year() != 2999 {
			to.t.Errorf("ana's newest is %+v", fact)
		}

		to.must(to.ClearOwner(ctx, "ana"))
		to.imports(file, Imported{Erased: 2, Unchanged: 1})
		for line, err := range api.ReadLines(strings.NewReader(file)) {
			to.must(nil, err)
			if _, err := remote.Call[api.Written](ctx, to.gateway, api.PathPut, &line.Put); errors.Is(err, memory.StaleEpoch) != (line.Put.Owner == "ana") {
				to.t.Errorf("line %d, as a put: %v", line.Number, err)
			}
		}
		if keys := to.keys("ana"); keys != nil {
			to.t.Errorf("ana has %q", keys)
		}
	})
}

func TestWhatComesBackThroughOtherClustersRevivesNothing(t *testing.T) {
	t.Parallel()
	a, b, c, ctx := newSite(t), newSite(t), newSite(t), devtest.Context(t)
	put := func(s *site, owner, key string, lifetime client.Lifetime, sources ...client.Source) {
		s.must(s.Put(ctx, client.PutRequest{Owner: owner, Key: key, Value: []byte(`1`), Lifetime: lifetime, DerivedFrom: sources}))
	}
	forever := client.Lifetime{UntilErased: true}
	put(a, "ana", "copied", forever)
	put(a, "ana", "rewritten", forever)
	put(a, "bo", "shortened", forever)
	put(a, "bo", "kept", forever)
	b.imports(a.export(), Imported{Imported: 4})
	put(b, "ana", "rewritten", forever)
	put(b, "ana", "derived", forever, client.Source{Key: "copied"})
	put(b, "bo", "new", forever)
	put(b, "cy", "never in a", forever)
	c.must(c.EraseKey(ctx, client.EraseKeyRequest{Owner: "ana", Key: "other"})) // so that her epoch differs there
	c.imports(b.export(), Imported{Imported: 7})

	a.must(a.EraseKey(ctx, client.EraseKeyRequest{Owner: "ana", Key: "copied"}))
	a.must(a.EraseKey(ctx, client.EraseKeyRequest{Owner: "ana", Key: "rewritten"}))
	a.must(a.ClearOwner(ctx, "cy"))
	put(a, "bo", "shortened", client.Lifetime{TTL: time.Millisecond})
	devtest.Eventually(t, func() error {
		if keys := a.keys("bo"); len(keys) > 1 {
			return fmt.Errorf("bo has %q", keys)
		}
		return nil
	})
	a.imports(c.export(), Imported{Erased: 4, Changed: 1, Unchanged: 1, Imported: 1})
	a.imports(b.export(), Imported{Erased: 4, Changed: 1, Unchanged: 2}) // one has come by way of c
	if keys := a.keys("ana"); keys != nil {
		t.Errorf("ana has %q", keys)
	}
}

func (s *site) renameOwners(from, to string) {
	ctx := devtest.Context(s.t)
	s.must(s.StartMigration(ctx, client.Migration{Name: "tenants", Version: 1, From: wire.Pattern{Owner: &from}, To: wire.Pattern{Owner: &to}}, client.MigrationOptions{}))
	devtest.Eventually(s.t, func() error { _, err := s.CommitMigration(ctx, "tenants"); return err })
	devtest.Eventually(s.t, func() error {
		status, err := s.Migration(ctx, "tenants")
		if err == nil && status.State != wire.Committed {
			err = fmt.Errorf("it is %s", status.State)
		}
		return err
	})
}

func TestAnErasedOwnersLinesStayOutOfTheNextHolderOfTheName(t *testing.T) {
	inBothForms(t, func(s *site, file string) {
		ctx := devtest.Context(s.t)
		foreign := strings.ReplaceAll(file, `"ana"`, `"acme:ana"`)
		s.imports(foreign, Imported{Imported: 3})
		own := s.export()
		s.must(s.ClearOwner(ctx, "acme:ana"))
		s.must(s.Put(ctx, client.PutRequest{Owner: "ana", Namespace: []string{"turns"}, Key: "1", Value: []byte(`"hers"`), Lifetime: client.Lifetime{UntilErased: true}}))
		s.renameOwners("ana", "acme:ana")

		s.imports(own, Imported{Erased: 2, Unchanged: 1})
		if strings.Contains(file, "updated_at") {
			s.imports(foreign, Imported{Erased: 2, Unchanged: 1})
		} else {
			s.imports(foreign, Imported{Refused: 2, Unchanged: 1})
		}
		if all := s.contents("acme:ana"); len(all) != 1 || string(all[0].Value) != `"hers"` {
			s.t.Errorf("the owner has %+v", all)
		}
	})
}

func TestAnImportKeepsADeadlineThatARestoreShortened(t *testing.T) {
	t.Parallel()
	lost, ctx, target := newSite(t), devtest.Context(t), t.TempDir()
	lost.imports(exportOfVersion2(t), Imported{Imported: 3})
	file := lost.export()
	lost.must(lost.SetBackupTarget(ctx, client.BackupTarget{Location: target, LagSeconds: wire.NoIncrements})) // so that the touch is lost
	devtest.Eventually(t, func() error {
		status, err := lost.Backups(ctx)
		if err == nil && (len(status.Kept) == 0 || !status.Kept[0].Complete) {
			err = errors.New("there is no backup yet")
		}
		return err
	})
	touched, err := lost.Touch(ctx, client.TouchRequest{Owner: "bo", Key: "1", Lifetime: client.Lifetime{TTL: time.Hour}})
	lost.must(nil, err)

	s := newSite(t)
	s.must(s.Restore(ctx, target, client.RestoreOptions{Rehearsal: true}))
	devtest.Eventually(t, func() error {
		found, err := s.Get(ctx, client.GetRequest{Owner: "bo", Key: "1"})
		if err == nil && found.Memory == nil {
			err = errors.New("it is not restored yet")
		}
		return err
	})
	s.imports(file, Imported{Unchanged: 3})
	s.imports(strings.ReplaceAll(exportOfVersion2(t), `"ana"`, `"acme:ana"`), Imported{Changed: 1, Refused: 2}) // the mark is restored too
	if got := s.contents("bo")[0].Expiry; got != touched.Expiry {
		t.Errorf("it has %+v, want %+v", got, touched.Expiry)
	}
}

func TestAnImportGoesByNoGatewaysClock(t *testing.T) {
	t.Parallel()
	s := newSite(t).through(nil, func(r *http.Response) error {
		r.Header.Set("Date", time.Now().Add(48*time.Hour).UTC().Format(http.TimeFormat))
		return nil
	})
	s.imports(fmt.Sprintf(`{"owner": "ana", "key": "1", "value": 1, "expires_at": %q}`, time.Now().Add(time.Hour).Format(time.RFC3339)), Imported{Imported: 1})
}

func TestAnEmptyImportFails(t *testing.T) {
	t.Parallel()
	im := Importer{Gateway: newSite(t).gateway}
	if _, err := im.Run(devtest.Context(t), strings.NewReader("\uFEFF\r\n\n")); !errors.Is(err, ErrEmpty) {
		t.Errorf("got %v", err)
	}
}

func TestAnImportWaitsForTheIndexOfManyErases(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	s.imports(exportOfVersion2(t), Imported{Imported: 3})
	for batch := range 100 {
		erases := make([]client.Operation, client.MaxOperations)
		for i := range erases {
			erases[i] = client.EraseKeyRequest{Key: fmt.Sprint(100*client.MaxOperations - batch*client.MaxOperations - i)}
		}
		s.must(s.Batch(t.Context(), "bo", erases))
	}
	s.imports(exportOfVersion2(t), Imported{Erased: 1, Unchanged: 2})
}

func TestAnErasedCopyStaysOutThoughItsSourceRenamesTheOwners(t *testing.T) {
	t.Parallel()
	a, b, fresh, ctx := newSite(t), newSite(t), newSite(t), devtest.Context(t)
	a.must(a.Put(ctx, client.PutRequest{Owner: "ana", Key: "1", Value: []byte(`1`), Lifetime: client.Lifetime{UntilErased: true}}))
	older := a.export()
	b.imports(older, Imported{Imported: 1})
	b.must(b.ClearOwner(ctx, "ana"))
	a.renameOwners("{id}", "acme:{id}")
	newer := a.export()
	b.imports(newer, Imported{Refused: 1})
	b.renameOwners("{id}", "acme:{id}")
	b.imports(newer, Imported{Erased: 1})

	fresh.imports(newer, Imported{Imported: 1})
	fresh.must(fresh.ClearOwner(ctx, "acme:ana"))
	fresh.imports(older, Imported{Refused: 1})
}

func TestAnOldFileComesInPartsUnderOneNameOrOnTheOperatorsWord(t *testing.T) {
	t.Parallel()
	s, parts := newSite(t), strings.SplitAfter(exportOfVersion2(t), "\n")
	s.file = "monday"
	s.imports(parts[0], Imported{Imported: 1})
	s.imports(parts[1], Imported{Imported: 1})
	s.file = ""
	if refused := s.load(strings.NewReader(parts[2]), Imported{Refused: 1}); refused[1] != memory.Conflict {
		t.Errorf("refused %v", refused)
	}
	s.sameNames = true
	s.imports(exportOfVersion2(t), Imported{Imported: 1, Unchanged: 2})
}

func TestAFileIsNamedByItsBytes(t *testing.T) {
	nameOf := func(text string) string {
		path := filepath.Join(t.TempDir(), "file")
		err := os.WriteFile(path, []byte(text), 0o600)
		file, _ := os.Open(path)
		defer file.Close()
		name, failure := NameOf(file)
		if rest, _ := io.ReadAll(file); errors.Join(err, failure) != nil || string(rest) != text {
			t.Fatalf("%v, %v, and %q is left to read", err, failure, rest)
		}
		return name
	}
	if first, again, other := nameOf("1"), nameOf("1"), nameOf("2"); first != again || first == other {
		t.Errorf("the names are %q, %q and %q", first, again, other)
	}
}

func TestAnExportShowsAPolicysDeadlineAndMovesWithoutIt(t *testing.T) {
	t.Parallel()
	from, to, ctx := newSite(t), newSite(t), devtest.Context(t)
	from.imports(lines("ana", 2), Imported{Imported: 2})
	from.must(from.SetPolicy(ctx, client.Policy{Namespace: []string{"n1"}, MaxTTLSeconds: 600, Version: 1}))
	devtest.Eventually(t, func() error {
		if from.contents("ana")[0].UntilErased {
			return errors.New("the policy is not in force")
		}
		return nil
	})
	file := from.export()
	if want := fmt.Sprintf(`"capped_at":%q`, from.contents("ana")[0].ExpiresAt.Format(time.RFC3339Nano)); strings.Count(file, "capped_at") != 1 || !strings.Contains(file, want) {
		t.Errorf("the export lacks %s, or has another:\n%s", want, file)
	}
	if to.imports(file, Imported{Imported: 2}); !to.contents("ana")[0].UntilErased {
		t.Error("the copy has the policy's deadline")
	}
}
