package drill

import (
	"cmp"
	"context"
	"os"
	"path/filepath"

	"github.com/alecthomas/kong"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/backup/vault"
	"github.com/lanternway/lethe/internal/io/host"
	"github.com/lanternway/lethe/internal/verify/check"
)

// encrypts reports whether the drill's own cluster has backup keys, as in every other seed, and for an operator's target.
func (d *drill) encrypts() bool { return d.OldBinary == "" && (d.Seed%2 == 1 || d.Target != "") }

// addBackupKey puts a new key before the others, from each node's next start.
func (d *drill) addBackupKey() error {
	if !d.encrypts() {
		return nil
	}
	key := vault.NewKey(host.Random)
	path := filepath.Join(filepath.Dir(d.target()), key.String()+".key")
	d.backupKeys = append([]string{path}, d.backupKeys...)
	d.passBackupKeys()
	return os.WriteFile(path, []byte(key.File()), 0o600)
}

func (d *drill) passBackupKeys() {
	for _, node := range d.machines {
		node.Argv = append(node.Argv, "--backup-key="+kong.JoinEscaped(d.backupKeys, ','))
	}
}

// changeBackupKey leaves the change itself to the cluster, beside whatever comes next.
func (d *drill) changeBackupKey(ctx context.Context) error {
	if err := d.addBackupKey(); err != nil || !d.encrypts() {
		return err
	}
	defer d.ledger.beginFault(check.Crash, "each in turn")()
	for _, node := range d.cluster.Nodes {
		if !node.Running() {
			continue
		}
		if err := cmp.Or(node.Stop(), node.Start(), patiently(ctx, d.cluster.Ready)); err != nil {
			return err
		}
	}
	d.say("The target is encrypted. The nodes are restarted in turn with a new key.")
	return nil
}

// dropFormerBackupKey does so if the status allows it.
func (d *drill) dropFormerBackupKey(ctx context.Context) error {
	if !d.encrypts() {
		return nil
	}
	status, err := awaitBackups(ctx, d.admin, "the target's key", func(b *client.Backups) bool { return b.Key != "" })
	if err == nil && filepath.Base(d.backupKeys[0]) == status.Key+".key" {
		d.backupKeys = d.backupKeys[:1]
		d.passBackupKeys()
		d.say("The target has changed to the new key, and the old one is dropped.")
	}
	return err
}
