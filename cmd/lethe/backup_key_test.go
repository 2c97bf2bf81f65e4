package main

import (
	"bytes"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/text/encoding/unicode"

	"github.com/lanternway/lethe/internal/cli/dev"
	"github.com/lanternway/lethe/internal/cli/dev/devtest"
)

func TestAKeyFileReadsHoweverItWasSaved(t *testing.T) {
	secret, path := bytes.Repeat([]byte{0xfb}, 32), filepath.Join(t.TempDir(), "a,b.key")
	digits := fmt.Sprintf("%x", secret)
	utf16, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(digits + "\r\n")
	read := func(text string) (string, error) {
		err := os.WriteFile(path, []byte(text), 0o600)
		key, unread := readBackupKey(path)
		return key.String(), errors.Join(err, unread)
	}
	for _, text := range []string{
		digits, utf16, "\ufeff# Ours\r\n\r\n  " + strings.ToUpper(digits) + " # since May\r\n", "# Ours\r" + digits, `"` + digits + `"`, digits[:60] + "\n" + digits[60:],
		base64.StdEncoding.EncodeToString(secret) + "\n", base64.RawURLEncoding.EncodeToString(secret),
	} {
		if id, err := read(text); id != "57e9e15826f1ec6b" || err != nil {
			t.Errorf("%q reads as key %s: %v", text, id, err)
		}
	}
	for _, text := range []string{"", digits[1:], digits[:32], digits + "\n" + digits, "a passphrase", "a passphrase that has just as many letters as keys do"} {
		if _, err := read(text); err == nil || strings.Contains(err.Error(), "fbfb") {
			t.Errorf("%q: %v", text, err)
		}
	}
	if _, err := readBackupKey(digits); err == nil || strings.Contains(err.Error(), "fbfb") {
		t.Errorf("a key in place of its path: %v", err)
	}
}

// keyFlags names files of the terminal's directory.
func (term *terminal) keyFlags(files ...string) []string {
	var flags backupKeyFlags
	for _, file := range files {
		flags.BackupKey = append(flags.BackupKey, filepath.Join(term.dir, file))
	}
	return flags.args()
}

func (term *terminal) restartWithKeys(nodes []*dev.Process, files ...string) {
	for _, p := range nodes {
		if err := errors.Join(p.Stop(), p.Start(term.keyFlags(files...)...), term.cluster.Ready(devtest.Context(term.t))); err != nil {
			term.t.Fatal(err)
		}
	}
}

func (term *terminal) awaitBackupStatus(code int, text string) {
	devtest.Eventually(term.t, func() error {
		if status := term.exec("", "bash", "-c", "lethe backup status"); status.code != code || !strings.Contains(status.stdout, text) {
			return fmt.Errorf("%s%slacks %q, or exits with %d", status.stdout, status.stderr, text, status.code)
		}
		return nil
	})
}

func expectOnlyEncrypted(t *testing.T, dir string) {
	err := fs.WalkDir(os.DirFS(dir), ".", func(name string, _ fs.DirEntry, _ error) error {
		object, _ := os.ReadFile(filepath.Join(dir, name)) // the cluster may just have deleted it
		if len(object) > 0 && name != "identity/about" && !bytes.HasPrefix(object, []byte("lethe encrypted")) {
			return fmt.Errorf("%s is %.100q", name, object)
		}
		return nil
	})
	if err != nil {
		t.Error(err)
	}
}

func TestATargetIsEncryptedAndChangesItsKey(t *testing.T) {
	t.Parallel()
	term, dir := newTerminal(t), filepath.Join(t.TempDir(), "backups")
	nodes := term.cluster.Nodes
	keygen := func(file string) (id string) {
		return strings.Fields(term.expect(0, "lethe backup keygen "+file).stdout)[3]
	}
	oldKey, newKey := keygen("old.key"), keygen("new.key")
	term.expect(1, "lethe backup keygen old.key", "exists")
	term.expect(0, `for o in ana bo; do lethe put -o $o -k drink --ttl 1h '"green tea"'; done && lethe backup `+dir+` && grep -rq "green tea" `+dir)

	term.restartWithKeys(nodes[:2], "old.key")
	term.expect(0, "lethe backup", "It is not encrypted")
	term.expect(0, "for i in $(seq 20); do lethe erase -o user$i --all --keep-open || exit; done && lethe backup verify "+dir, "2 memories live")
	term.expect(1, "lethe backup verify --backup-key old.key "+dir, "not encrypted")
	term.expect(1, "lethe backup stop --delete-backups && lethe backup "+dir, "the backup key is missing on node 3")
	term.restartWithKeys(nodes[2:], "old.key")
	term.expect(0, "lethe backup "+dir, "needs only key "+oldKey)

	term.restartWithKeys(nodes)
	term.expect(1, "lethe erase -o bo --all", "outcome_unknown", "the backup key is missing", oldKey)
	term.awaitBackupStatus(1, oldKey)
	expectOnlyEncrypted(t, dir)
	term.restartWithKeys(nodes, "old.key")

	rotating, rotated := context.WithCancel(t.Context())
	erased := make(chan commandResult, 1)
	go func() {
		var last commandResult
		for i := 0; rotating.Err() == nil && last.code == 0; i++ {
			last = term.exec("", "bash", "-c", fmt.Sprint("lethe erase --all -o user", i))
		}
		erased <- last
	}()
	term.restartWithKeys(nodes[:2], "new.key", "old.key")
	term.awaitBackupStatus(0, newKey+"  no      1 2 ")
	term.restartWithKeys(nodes[2:], "new.key", "old.key")
	term.awaitBackupStatus(0, oldKey+"  no ")
	term.restartWithKeys(nodes, "new.key")
	rotated()
	if last := <-erased; last.code != 0 {
		t.Errorf("an erase failed during the change of key: %s", last.stderr)
	}

	restore := "lethe restore " + dir + lose(term.cluster.Processes())
	term.expect(1, "lethe backup list "+dir, "the backup key is missing", newKey)
	term.expect(1, "lethe backup verify --backup-key old.key "+dir, "the backup key is wrong", newKey)
	term.expect(0, "lethe backup verify --backup-key new.key "+dir, "1 memory live")
	term.cluster = devtest.Start(t, dev.Config{Nodes: 1, Shards: 2, Gateways: 1, Lease: 2 * time.Second})
	term.expect(1, restore, "the backup key is missing")
	term.restartWithKeys(term.cluster.Nodes, "new.key")
	term.expect(0, restore+" && lethe backup && lethe get -o ana -k drink", "needs only key "+newKey, "green tea")
	term.expect(1, "lethe get -o bo -k drink")
	expectOnlyEncrypted(t, dir)
}
