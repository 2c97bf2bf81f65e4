package main

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/s2"

	"github.com/lanternway/lethe/internal/backup"
	"github.com/lanternway/lethe/internal/backup/vault"
	"github.com/lanternway/lethe/internal/cli/dev"
	"github.com/lanternway/lethe/internal/cli/dev/devtest"
	"github.com/lanternway/lethe/internal/io/bucket"
	"github.com/lanternway/lethe/internal/wire"
)

func TestAnEncryptedDirectoryShowsNoSecret(t *testing.T) {
	t.Parallel()
	dir := filepath.Join(t.TempDir(), "backups")
	keepSecrets(t, dir, dir)
}

// keepSecrets backs up to an encrypted target, searches that at the second location, and restores from it.
func keepSecrets(t *testing.T, location, searched string) {
	term, target := newTerminal(t), "'"+location+"'"
	term.expect(0, "lethe backup keygen key")
	term.restartWithKeys(term.cluster.Nodes, "key")
	term.expect(0, strings.ReplaceAll(`
		for i in $(seq 40); do lethe put -o @$i -n @ -k @ --ttl 1h '"@"' || exit; done &&
		lethe backup `+target+` && lethe backup && lethe backup &&
		for i in $(seq 10); do lethe erase -o @$i -n @ -k @ && lethe touch -o @$((i + 10)) -n @ -k @ --ttl 30m || exit; done &&
		lethe put -o @ -k @ --ttl 1h '"@"' && lethe policy set @ --max-ttl 2h --version 2 &&
		lethe migrate start @ --version 2 --from '{"namespace":["@"]}' --to '{"namespace":["new@"]}'`, "@", planted))
	admin := "export LETHE_API_KEY=" + strings.TrimSpace(term.expect(0, "lethe key create "+planted+" --roles admin,read").stdout) + "; "
	term.expect(0, admin+"lethe backup")
	restore := "lethe restore " + target + lose(term.cluster.Processes())

	raw, err := bucket.Open(searched)
	key, keyErr := readBackupKey(filepath.Join(term.dir, "key"))
	if err != nil || keyErr != nil {
		t.Fatal(err, keyErr)
	}
	opened := (&vault.Keeper{Keys: vault.Keys{key}}).Wrap(raw, wire.TargetIdentity{Encrypted: true})
	plan, _, err := backup.NewPlan(opened, 0)
	if err != nil {
		t.Fatal(err)
	}
	stored, decrypted := everythingIn(t, raw, ""), everythingIn(t, opened, "")
	for _, secret := range [][]byte{[]byte(planted), wire.JSON(plan.Places)} {
		if !bytes.Contains(decrypted, secret) {
			t.Errorf("the search is blind: it does not find %s with the key", secret)
		}
	}
	hashKey := plan.Places.Key[:]
	for _, secret := range []string{planted, string(wire.JSON(plan.Places)), string(hashKey), hex.EncodeToString(hashKey), "lethe backup"} {
		if bytes.Contains(stored, []byte(secret)) {
			t.Errorf("the target shows %q", secret)
		}
	}

	term.cluster = devtest.Start(t, dev.Config{Nodes: 1, Shards: 2, Gateways: 1, Lease: 2 * time.Second})
	term.restartWithKeys(term.cluster.Nodes, "key")
	term.expect(0, admin+restore, "31 memories live", "brought back 1 API key")
	term.expect(1, "lethe status", "unauthenticated")
}

// everythingIn returns a folder's names and objects, and what can be decompressed of those.
func everythingIn(t *testing.T, b backup.Bucket, folder string) (all []byte) {
	names, err := b.List(folder)
	for _, name := range names {
		if strings.HasSuffix(name, "/") {
			all = append(all, everythingIn(t, b, name)...)
			continue
		}
		found, err := b.Get(name)
		if err != nil {
			t.Fatal(err)
		}
		const header = len("lethe backup 1\n") + 32
		var body []byte
		if bytes.HasPrefix(found[0], []byte("lethe backup")) {
			body, _ = s2.Decode(nil, found[0][header:])
		}
		all = fmt.Appendf(all, "%s\n%s\n%s\n", name, found[0], body)
	}
	if err != nil {
		t.Fatal(err)
	}
	return all
}
