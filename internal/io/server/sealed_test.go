package server_test

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/cli/dev"
	"github.com/lanternway/lethe/internal/cli/dev/devtest"
	"github.com/lanternway/lethe/internal/wire"
)

// The names share no run of bytes with anything else, so a compressed table shows them too.
const (
	maiden  = "Qx7Zk2Wv9J"
	married = "Hb4Yp8Mn3T"
	third   = "Fg5Rd1Lc6S"
)

func purgingOften(wire.NodeID) []string { return []string{"--purge-within=4s"} }

func renaming(name string, version memory.Version, from, to string) client.Migration {
	return client.Migration{Name: name, Version: version, From: wire.Pattern{Owner: &from}, To: wire.Pattern{Owner: &to}}
}

func (d diary) commit(m client.Migration) {
	d.Helper()
	d.ok(d.StartMigration(d.Context(), m, client.MigrationOptions{}))
	d.await(wire.Committed, func() (*wire.MigrationStatus, error) { return d.CommitMigration(d.Context(), m.Name) })
}

func (d diary) rollBack(name string) {
	d.Helper()
	d.await(wire.RolledBack, func() (*wire.MigrationStatus, error) { return d.RollBackMigration(d.Context(), name, false) })
}

func (d diary) saveFor(owner string) {
	put := note("letters/first")
	put.Owner = owner
	d.ok(d.Put(d.Context(), put))
}

func (d diary) wantLetter(owner, namespace string) {
	d.Helper()
	got, err := d.Get(d.Context(), client.GetRequest{Owner: owner, Namespace: []string{namespace}, Key: "first"})
	if err != nil || got.Memory == nil {
		d.Fatalf("%s has no letter in %s: %v", owner, namespace, err)
	}
}

func namesIn(what string, data []byte) error {
	for _, name := range []string{maiden, married, third} {
		if bytes.Contains(data, []byte(name)) {
			return fmt.Errorf("%s has the name %s", what, name)
		}
	}
	return nil
}

func namesUnder(dir string) error {
	return filepath.WalkDir(dir, func(path string, entry fs.DirEntry, _ error) error {
		if entry == nil || !entry.Type().IsRegular() {
			return nil
		}
		data, _ := os.ReadFile(path) // it may have been deleted since
		return namesIn(path, data)
	})
}

// forget erases the owner, and looks for their names as soon as that is purged.
func (d diary) forget(owner string) {
	d.Helper()
	ctx := d.Context()
	devtest.Eventually(d.T, func() error {
		if namesUnder(d.cluster.Dir) == nil {
			return errors.New("the search finds no name even before the erase")
		}
		return nil
	})
	erased, err := d.EraseOwner(ctx, owner)
	d.ok(erased, err)
	devtest.Eventually(d.T, func() error {
		receipt, err := d.Receipt(ctx, erased.Receipt)
		if err == nil && receipt.State != client.Purged {
			return errors.New("the erase is not purged")
		}
		return err
	})
	status, noStatus := d.Status(ctx)
	audit, noAudit := d.Audit(ctx, 0)
	d.ok(nil, errors.Join(noStatus, noAudit, namesUnder(d.cluster.Dir), namesIn("the status", wire.JSON(status)), namesIn("the audit trail", wire.JSON(audit))))
}

func (d diary) backUp(target string) {
	d.Helper()
	d.ok(d.SetBackupTarget(d.Context(), client.BackupTarget{Location: target}))
	devtest.Eventually(d.T, func() error {
		backups, err := d.Backups(d.Context())
		if err == nil && (len(backups.Kept) == 0 || !backups.Kept[0].Complete) {
			return errors.New("there is no backup yet")
		}
		return err
	})
}

func TestARenamedOwnerLeavesNoName(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, dev.Config{Nodes: 3, Shards: 2, NodeArgs: purgingOften})
	d := diary{t, devtest.Dial(t, cluster, client.Options{Version: 1, Timeout: devtest.Patience}), cluster}
	d.saveFor(maiden)
	d.ok(d.StartMigration(t.Context(), renaming("count", 1, maiden, third), client.MigrationOptions{DryRun: true}))
	d.await(wire.Counted, func() (*wire.MigrationStatus, error) { return d.Migration(t.Context(), "count") })
	d.move(renaming("try", 2, maiden, married))
	d.rollBack("try")
	d.commit(renaming("again", 1, maiden, married))
	d.commit(renaming("again", 1, maiden, married))
	if _, err := d.StartMigration(t.Context(), renaming("reuse", 1, third, maiden), client.MigrationOptions{}); !errors.Is(err, client.ErrConflict) {
		t.Fatalf("the reuse of a sealed name got %v", err)
	}
	d.commit(client.Migration{
		Name: "rows", Version: 1, From: wire.Pattern{Owner: new(married), Namespace: &[]string{"letters"}}, To: wire.Pattern{Namespace: &[]string{"mail"}},
	})
	d.wantLetter(married, "mail")
	d.commit(renaming("undo", 1, married, maiden))
	d.wantLetter(maiden, "mail")
	d.forget(married)
}

// upgradedWithNames opens what version 2 left after it had renamed maiden to married, and begun to rename her to third.
// That version stored the names as they are. backup-2-renamed.zip is a target with a backup of the same, at floor 2.
func upgradedWithNames(t *testing.T) diary {
	return openArchiveAt(t, "testdata/store-2-renamed.zip", memory.DerivedVersion, dev.Config{NodeArgs: purgingOften})
}

func TestAnOwnerRenamedByVersion2LeavesNoName(t *testing.T) {
	t.Parallel()
	d := upgradedWithNames(t)
	d.move(renaming("open", 3, married, third))
	d.wantLetter(third, "letters")
	d.rollBack("open")
	d.wantLetter(married, "letters")
	d.forget(maiden)
}

func TestARestoreBringsBackNoName(t *testing.T) {
	for _, floor := range []memory.Version{memory.DerivedVersion, memory.MendedVersion} {
		t.Run(fmt.Sprint("a backup at floor ", floor), func(t *testing.T) {
			t.Parallel()
			target, options := t.TempDir(), client.RestoreOptions{}
			if floor == memory.DerivedVersion {
				options.LostAt = time.Date(2020, 6, 1, 0, 0, 16, 0, time.UTC)
				unpack(t, "testdata/backup-2-renamed.zip", target)
			} else {
				lost := upgradedWithNames(t)
				lost.backUp(target)
				options.LostAt = time.Now()
				lost.ok(nil, errors.Join(lost.Close(), lost.cluster.Close()))
			}

			d := open(t, dev.Config{NodeArgs: purgingOften})
			devtest.Eventually(t, func() error {
				backups, err := d.Restore(t.Context(), target, options)
				if err == nil && backups.Restore.State != wire.Restored {
					return fmt.Errorf("the restore is %s", wire.JSON(backups))
				}
				return err
			})
			d.wantLetter(third, "letters")
			d.move(renaming("open", 3, married, third))
			d.forget(maiden)
		})
	}
}
