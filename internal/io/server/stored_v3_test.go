package server_test

import (
	"archive/zip"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/cli/dev/devtest"
	"github.com/lanternway/lethe/internal/io/disk"
	"github.com/lanternway/lethe/internal/io/server"
	"github.com/lanternway/lethe/internal/store/packed"
	"github.com/lanternway/lethe/internal/verify/tamper"
	"github.com/lanternway/lethe/internal/wire"
)

// What store version 3 brought to a directory. Each form has an owner of its own.
const (
	talker   = "bo" // whose policy has followed a re-key, and who erased what was left behind
	labelled = "cy" // whose name is in a policy, and stored as the label {owner}
	returner = "di" // who was erased, and came back
	importer = "ed"
	hoarder  = "flo" // who has rows in every tier
)

const halfCentury = century / 2

var (
	toTopics = client.Migration{
		Name: "topics", Version: 2, From: wire.Pattern{Namespace: &[]string{"talk", "topics"}}, To: wire.Pattern{Namespace: &[]string{"topics"}},
	}
	toMarried = renaming("wedding", 2, maiden, married)
)

func noteOf(owner, path string) client.PutRequest {
	labels := strings.Split(path, "/")
	last := len(labels) - 1
	return client.PutRequest{Owner: owner, Namespace: labels[:last], Key: labels[last], Value: json.RawMessage(`1`), Lifetime: client.Lifetime{UntilErased: true}}
}

func (d diary) ownerHolds(owner string, want ...string) []client.Memory {
	d.Helper()
	page, err := d.List(d.Context(), client.ListRequest{Owner: owner})
	var got []string
	for _, m := range page.Memories {
		got = append(got, strings.Join(append(m.Namespace, m.Key), "/"))
	}
	if err != nil || !slices.Equal(got, want) {
		d.Fatalf("%s holds %q (%v), want %q", owner, got, err, want)
	}
	return page.Memories
}

func (d diary) limit(lifetime time.Duration, namespace ...string) {
	d.Helper()
	devtest.Eventually(d.T, func() error {
		policy, err := d.SetPolicy(d.Context(), client.Policy{Namespace: namespace, MaxTTLSeconds: int64(lifetime.Seconds()), Version: 1})
		if err == nil && policy.State != client.PolicyActive {
			return fmt.Errorf("the policy is %s", policy.State)
		}
		return err
	})
}

// readImports finds the evidence of the lines, and a mark on their source, which they do not name.
func (d diary) readImports() {
	d.importLines(client.LineUnchanged, client.LineErased, client.LineChanged)
	rekeyed := client.Line{PutRequest: noteOf("renamed", "copies/erased"), Origin: client.Origin{Record: [16]byte{2}, Revision: 7}}
	if _, err := d.Import(d.Context(), "renamed", []client.Line{rekeyed}); !errors.Is(err, client.ErrConflict) {
		d.Fatalf("the erased copy got %v under another name", err)
	}
	d.importCopy("copies/new", movedAt.Add(century), time.Time{}, client.LineSaved) // a later version's line
}

// importLines sends the same three lines of another cluster's export each time.
func (d diary) importLines(want ...client.Verdict) {
	d.Helper()
	written := time.Date(2019, 1, 1, 0, 0, 0, 0, time.UTC)
	var lines []client.Line
	for i, path := range []string{"copies/kept", "copies/erased", "copies/expired"} {
		origin := client.Origin{Record: [16]byte{1, byte(i)}, Revision: 7}
		lines = append(lines, client.Line{PutRequest: noteOf(importer, path), Origin: origin, UpdatedAt: written, ExportedAt: written})
	}
	results, err := d.Import(d.Context(), importer, lines)
	if err != nil || !slices.EqualFunc(results, want, func(r client.LineResult, v client.Verdict) bool { return r.Verdict == v }) {
		d.Fatalf("the import got %+v, %v; want %q", results, err, want)
	}
}

// writeVersion3 needs app floor 2, and no open migration.
func (d diary) writeVersion3() {
	ctx := d.Context()
	for _, put := range []client.PutRequest{
		noteOf(talker, "talk/topics/tea"), noteOf(talker, "talk/hello"), noteOf(talker, "memories/{owner}/item"),
		noteOf(labelled, "memories/{owner}/item"), noteOf(returner, "life/first"),
	} {
		d.ok(d.Put(ctx, put))
	}
	d.limit(halfCentury, "talk")
	d.limit(time.Hour, "memories", labelled)
	d.commit(toTopics)
	d.saveFor(maiden)
	d.commit(toMarried)

	d.fill(hoarder, "paged", 400, untilErased) // more than a head holds; the purge writes them back

	d.importLines(client.LineSaved, client.LineSaved, client.LineSaved)
	d.ok(d.EraseKey(ctx, client.EraseKeyRequest{Owner: importer, Namespace: []string{"copies"}, Key: "erased"}))
	d.importLines(client.LineUnchanged, client.LineErased, client.LineUnchanged) // which indexes that erase
	d.ok(d.Touch(ctx, client.TouchRequest{Owner: importer, Namespace: []string{"copies"}, Key: "expired", Lifetime: client.Lifetime{TTL: time.Hour}}))
}

// eraseAtVersion3 comes last, so that the directory has these erases in its commit log.
func (d diary) eraseAtVersion3() {
	d.ok(d.ClearOwner(d.Context(), returner))
	d.ok(d.Put(d.Context(), noteOf(returner, "life/second")))
	d.ok(d.EraseNamespace(d.Context(), talker, []string{"talk"}))
	d.fill(hoarder, "tail", 2, untilErased)
}

// The archive must keep every tier, or it would not show that they can still be read.
func TestTheDirectoryOfVersion3HasEveryTier(t *testing.T) {
	archive, err := zip.OpenReader(archiveOf(memory.StrictVersion))
	if err != nil {
		t.Fatal(err)
	}
	defer archive.Close()
	d, dir := diary{T: t}, t.TempDir()
	d.ok(nil, os.CopyFS(dir, archive))
	store, err := disk.Open(server.StoreDir(dir), disk.Options{Logger: slog.New(slog.DiscardHandler)})
	d.ok(store, err)
	defer store.Close()
	place, err := tamper.Place(store, hoarder)
	d.ok(place, err)
	keys, inTail := store.Snapshot(), false
	head, pages := packed.Tiers(keys.Get(layout.Root(place)))
	d.ok(nil, errors.Join(keys.Close(), store.ReadEntries(layout.TailLog, 0, math.MaxUint64, func(entry []byte) error {
		inTail = inTail || bytes.Contains(entry, []byte(markOf(hoarder, "tail", 1)))
		return nil
	})))
	if !inTail || !head || !pages {
		t.Errorf("it has a tail: %t, a head: %t, pages: %t", inTail, head, pages)
	}
}

func (d diary) readVersion3() {
	ctx := d.Context()
	tea := d.ownerHolds(talker, "memories/{owner}/item", "topics/tea")[1]
	if tea.ExpiresAt.Sub(tea.UpdatedAt) != halfCentury {
		d.Fatalf("the policy has not followed %+v", tea)
	}
	d.ownerHolds(labelled)
	d.counts(hoarder, "paged", 400)
	d.counts(hoarder, "tail", 2)
	if oldest, err := d.Get(ctx, client.GetRequest{Owner: hoarder, Namespace: []string{"paged"}, Key: "0"}); err != nil || oldest.Memory == nil {
		d.Fatalf("the index of the pages leads to %+v, %v", oldest, err)
	}

	d.ownerHolds(returner, "life/second")
	late := noteOf(returner, "life/summary")
	late.IfOwnerEpoch = new(uint64(0))
	if _, err := d.Put(ctx, late); !errors.Is(err, client.ErrStaleEpoch) {
		d.Fatalf("a put from before the owner's erase got %v", err)
	}

	d.ownerHolds(importer, "copies/kept")

	status, err := d.Status(ctx)
	d.ok(nil, errors.Join(err, namesIn("the status", wire.JSON(status))))
	d.wantLetter(married, "letters")
	if _, err := d.List(ctx, client.ListRequest{Owner: maiden}); !errors.Is(err, client.ErrNameRetired) {
		d.Fatalf("a sealed and retired name got %v", err)
	}
	d.ok(d.ClearOwner(ctx, maiden))
	d.ownerHolds(married)
}
