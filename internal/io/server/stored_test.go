package server_test

import (
	"archive/zip"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/cli/dev"
	"github.com/lanternway/lethe/internal/cli/dev/devtest"
	"github.com/lanternway/lethe/internal/wire"
)

var writeWith = flag.String("write-with", "", "a lethe binary whose data directory is to be added to testdata")

func archiveOf(version memory.Version) string {
	return filepath.Join("testdata", fmt.Sprintf("store-%d.zip", version))
}

// Each archive is a one-node cluster as a binary of that store version left it. None
// may ever be written again: clusters like it are running somewhere.
func TestDirectoryOfEveryStoreVersionOpens(t *testing.T) {
	if *writeWith != "" {
		writeDirectory(t, *writeWith)
	}
	for version := memory.Version(1); version <= memory.StoreVersion; version++ {
		t.Run(fmt.Sprint("version ", version), func(t *testing.T) {
			t.Parallel()
			openArchive(t, version, dev.Config{}).readDirectory(version)
		})
	}
}

func unpack(t *testing.T, path, into string) {
	archive, err := zip.OpenReader(path)
	if err != nil {
		t.Fatalf("%v; docs/internals/versions.md says how to add it", err)
	}
	defer archive.Close()
	if err := os.CopyFS(into, archive); err != nil {
		t.Fatal(err)
	}
}

func openArchive(t *testing.T, version memory.Version, cfg dev.Config) diary {
	return openArchiveAt(t, archiveOf(version), version, cfg)
}

func openArchiveAt(t *testing.T, path string, version memory.Version, cfg dev.Config) diary {
	cfg.Dir = t.TempDir()
	unpack(t, path, filepath.Join(cfg.Dir, "node-1"))
	d := open(t, cfg)
	devtest.Eventually(t, func() error {
		if floor := d.storeFloor(); floor != floorAfterUpgrade(version) {
			return fmt.Errorf("the store floor is %d", floor)
		}
		return nil
	})
	return d
}

// floorAfterUpgrade is the store floor that a cluster of a version reaches by itself on this build.
func floorAfterUpgrade(version memory.Version) memory.Version {
	if version < memory.StoreVersion.OldestFloor() {
		return memory.StoreVersion.EntryFloor()
	}
	return version
}

// A diary is one owner's records in a cluster of one node.
type diary struct {
	*testing.T
	*client.Client
	cluster *dev.Cluster
}

const (
	diarist = "ana"
	century = 100 * 365 * 24 * time.Hour
)

var (
	storedAt   = time.Date(2020, 1, 1, 0, 0, 0, 0, time.UTC)
	largeValue = json.RawMessage(`"` + strings.Repeat("large ", 500) + `"`)
	toEpisodic = client.Migration{
		Name: "episodic", Version: 2, Fields: map[string]string{"text": "content"},
		From: wire.Pattern{Namespace: &[]string{"notes"}}, To: wire.Pattern{Namespace: &[]string{"episodic"}},
	}
	renewLasting = client.GetRequest{Owner: diarist, Namespace: []string{"turns"}, Key: "lasting", RefreshTTL: true}
	toDialogue   = client.Migration{
		Name: "dialogue", Version: 3, From: wire.Pattern{Namespace: &[]string{"turns"}}, To: wire.Pattern{Namespace: &[]string{"dialogue"}},
	}
)

func open(t *testing.T, cfg dev.Config) diary {
	cfg.Nodes, cfg.Shards = 1, 1
	cluster := devtest.Start(t, cfg)
	return diary{t, devtest.Dial(t, cluster, client.Options{Version: 2, Timeout: devtest.Patience}), cluster}
}

func (d diary) ok(_ any, err error) {
	d.Helper()
	if err != nil {
		d.Fatal(err)
	}
}

func sourceAt(path string) client.Source {
	namespace, key, _ := strings.Cut(path, "/")
	return client.Source{Namespace: []string{namespace}, Key: key}
}

func note(path string, sources ...string) client.PutRequest {
	name := sourceAt(path)
	put := client.PutRequest{
		Owner: diarist, Namespace: name.Namespace, Key: name.Key, Value: json.RawMessage(`{"text":"` + path + `"}`), Lifetime: client.Lifetime{UntilErased: true},
	}
	for _, source := range sources {
		put.DerivedFrom = append(put.DerivedFrom, sourceAt(source))
	}
	return put
}

func (d diary) erase(path string) client.EraseResult {
	d.Helper()
	name := sourceAt(path)
	erased, err := d.EraseKey(d.Context(), client.EraseKeyRequest{Owner: diarist, Namespace: name.Namespace, Key: name.Key})
	d.ok(erased, err)
	return erased
}

func (d diary) holds(want ...string) []client.Memory {
	d.Helper()
	page, err := d.List(d.Context(), client.ListRequest{Owner: diarist, Limit: 100, WithEmbeddings: true})
	var got []string
	for _, m := range page.Memories {
		got = append(got, m.Namespace[0]+"/"+m.Key)
	}
	if err != nil || !slices.Equal(got, want) {
		d.Fatalf("the owner holds %q (%v), want %q", got, err, want)
	}
	return page.Memories
}

func (d diary) await(state wire.MigrationState, ask func() (*wire.MigrationStatus, error)) {
	d.Helper()
	devtest.Eventually(d.T, func() error {
		status, err := ask()
		if err == nil && status.State != state {
			return fmt.Errorf("the migration is %s", status.State)
		}
		return err
	})
}

func (d diary) move(m client.Migration) {
	d.Helper()
	d.ok(d.StartMigration(d.Context(), m, client.MigrationOptions{}))
	d.await(wire.Moved, func() (*wire.MigrationStatus, error) { return d.Migration(d.Context(), m.Name) })
}

func (d diary) raise(fleet memory.Fleet, version memory.Version) {
	d.Helper()
	devtest.Eventually(d.T, func() error {
		floor, err := d.RaiseFloor(d.Context(), fleet, version, true)
		if err == nil && floor.State != wire.Raised {
			return errors.New("the floor is still rising")
		}
		return err
	})
}

func (d diary) storeFloor() memory.Version {
	status, err := d.Status(d.Context())
	d.ok(status, err)
	return status.Floors.Store
}

// longAgo sets a node's clock back, so that no reader finds what it has stored in the future.
func longAgo(t *testing.T) func(wire.NodeID) []string {
	clock := filepath.Join(t.TempDir(), "clock")
	if err := os.WriteFile(clock, []byte(time.Until(storedAt).String()), 0o600); err != nil {
		t.Fatal(err)
	}
	return func(wire.NodeID) []string { return []string{"--clock-file=" + clock, "--purge-within=4s"} }
}

// pack never replaces an archive.
func (d diary) pack(dir, path string) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	d.ok(file, err)
	archive := zip.NewWriter(file)
	d.ok(nil, errors.Join(archive.AddFS(os.DirFS(dir)), archive.Close(), file.Close()))
}

// writeDirectory leaves some of the history in tables, by a purge, and the rest in the commit log.
func writeDirectory(t *testing.T, binary string) {
	d, ctx := open(t, dev.Config{Binary: binary, NodeArgs: longAgo(t)}), t.Context()
	version := d.storeFloor()

	large, expiring, lasting := note("files/large"), note("turns/expired"), note("turns/lasting")
	large.Value, large.Embedding = largeValue, []float32{1, 2, 3}
	expiring.Lifetime, lasting.Lifetime = client.Lifetime{TTL: time.Hour}, client.Lifetime{TTL: century}
	for _, put := range []client.PutRequest{note("notes/kept"), note("notes/erased"), note("drafts/erased"), note("capped/hidden"), large, expiring, lasting} {
		d.ok(d.Put(ctx, put))
	}
	if version >= memory.DerivedVersion {
		for _, put := range []client.PutRequest{note("facts/a", "turns/expired"), note("facts/b", "facts/a"), note("facts/erased", "notes/erased")} {
			d.ok(d.Put(ctx, put))
		}
	}
	d.ok(d.SetPolicy(ctx, client.Policy{Namespace: []string{"capped"}, MaxTTLSeconds: 3600, Version: 1}))
	d.move(toEpisodic)
	d.raise(memory.AppFleet, 2)
	d.await(wire.Committed, func() (*wire.MigrationStatus, error) { return d.CommitMigration(ctx, toEpisodic.Name) })
	if version >= memory.StrictVersion {
		d.writeVersion3()
	}
	if version >= memory.MendedVersion {
		d.writeProvedPolicy() // first, since a change of policies casts doubt on what has expired
		d.writePedigrees()
	}
	if version >= memory.AnnexedBodies {
		d.collect(0, 1)
		d.collectFleeting()
	}
	erased, err := d.EraseNamespace(ctx, diarist, []string{"drafts"})
	d.ok(erased, err)
	devtest.Eventually(t, func() error {
		receipt, err := d.Receipt(ctx, erased.Receipt)
		if err == nil && receipt.State != client.Purged {
			return errors.New("the erase is not purged")
		}
		return err
	})
	d.move(toDialogue)
	d.erase("notes/erased")
	d.ok(d.Put(ctx, note("turns/last")))
	if version >= memory.StrictVersion { // a row that has replaced another, and a renewed one with its quarantined copy
		d.ok(d.Put(ctx, note("turns/last")))
		d.ok(d.Get(ctx, renewLasting))
		d.eraseAtVersion3()
	}
	if version >= memory.AnnexedBodies {
		d.collect(2)
	}
	d.ok(nil, errors.Join(d.Close(), d.cluster.Close()))
	d.pack(d.cluster.Nodes[0].Dir, archiveOf(version))
}

// readDirectory finds what writeDirectory left, and goes on from there.
func (d diary) readDirectory(version memory.Version) {
	ctx := d.Context()
	var facts []string
	if version >= memory.DerivedVersion {
		facts = []string{"facts/b", "facts/a"}
	}
	memories := d.holds(slices.Concat([]string{"turns/last"}, facts, []string{"turns/lasting", "files/large", "episodic/kept"})...)
	large, kept := memories[len(memories)-2], memories[len(memories)-1]
	if string(large.Value) != string(largeValue) || !slices.Equal(large.Embedding, []float32{1, 2, 3}) || string(kept.Value) != `{"content":"notes/kept"}` {
		d.Fatalf("the records have changed: %+v and %+v", large, kept)
	}
	if _, err := d.Get(ctx, client.GetRequest{Owner: diarist, Namespace: []string{"notes"}, Key: "kept"}); !errors.Is(err, client.ErrNameRetired) {
		d.Fatalf("a retired name got %v", err)
	}
	d.ok(d.Put(ctx, note("facts/c", "turns/last")))

	lasting := memories[len(memories)-3]
	if renewed := lasting.ExpiresAt.Sub(lasting.UpdatedAt) > century; renewed != (version >= memory.StrictVersion) {
		d.Fatalf("the renewal is not as it was left: %+v", lasting)
	}
	d.ok(d.Get(ctx, renewLasting))

	if version >= memory.StrictVersion {
		d.readVersion3()
	}
	if version >= memory.MendedVersion {
		d.readProvedPolicy()
	}
	if version >= memory.AnnexedBodies {
		d.readVersion7()
	}

	d.raise(memory.StoreFleet, memory.StoreVersion)
	if version >= memory.StrictVersion {
		d.readImports()
	}
	if version >= memory.MendedVersion {
		d.readPedigrees()
	}
	if got, err := d.Get(ctx, renewLasting); err != nil || got.Memory.Revision != lasting.Revision || time.Until(got.Memory.ExpiresAt).Round(time.Hour) != century {
		d.Fatalf("a read that renews got %+v, %v", got.Memory, err)
	}
	d.ok(d.Put(ctx, note("facts/c", "turns/last")))
	d.await(wire.RolledBack, func() (*wire.MigrationStatus, error) { return d.RollBackMigration(ctx, toDialogue.Name, false) })
	d.erase("turns/expired")
	if erased := d.erase("turns/last"); erased.Epoch != 4 {
		d.Fatalf("the fourth erase made epoch %d", erased.Epoch)
	}
	d.holds("turns/lasting", "files/large", "episodic/kept")
}
