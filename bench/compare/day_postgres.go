package main

import (
	"context"
	"path/filepath"
	"slices"
)

// Expired rows are deleted, the table is vacuumed and checkpoints are made all day: see maintain.

func (p *postgres) beginDay(ctx context.Context, _ *trial) error {
	return p.administer(ctx, "create extension amcheck")
}

func (*postgres) awaitDay(context.Context, *trial) error { return nil }

// pauseDigests has none to pause. Pages have checksums, which every read from the disk and each backup verify.
func (*postgres) pauseDigests(context.Context, *trial) (bool, error) { return false, nil }

// administer runs statements on a connection of their own, which takes the server's memory for no longer.
func (p *postgres) administer(ctx context.Context, statements ...string) error {
	pool, err := newPool(ctx, p.target, new(servers), 1, "&maintenance_work_mem=4MB&backend_flush_after=256kB&vacuum_cost_delay=1&vacuum_cost_limit=2000")
	if err != nil {
		return err
	}
	defer pool.Close()
	for _, sql := range statements {
		if _, err := pool.Exec(ctx, sql); err != nil {
			return err
		}
	}
	return nil
}

// backUp has the server write the files itself, which is the cheapest way.
func (p *postgres) backUp(context.Context) error {
	tool := filepath.Join(filepath.Dir(p.command[0]), "pg_basebackup")
	return p.prepare(tool, "--dbname", postgresURL(p.target), "--target", "server:"+p.backups(), "--wal-method", "fetch", "--checkpoint", "fast")
}

// rekeyNotes goes through the index in short transactions, and changes the values' bytes without parsing them.
func (p *postgres) rekeyNotes(ctx context.Context, t *trial) error {
	const update = `update memories set scope = scope || '-v2', value = '{"content"'::bytea || substring(value from 8) where scope = any($1)`
	scopes := make([]string, t.shape.owners)
	for i := range scopes {
		scopes[i] = t.bench.Owner(i) + "/" + notes[0]
	}
	slices.Sort(scopes)
	for some := range slices.Chunk(scopes, 100) {
		if _, err := p.writers.Exec(ctx, update, some); err != nil {
			return err
		}
	}
	return nil
}

func (p *postgres) eraseOwner(ctx context.Context, owner string, namespaces []string) error {
	var scopes []string
	for _, namespace := range namespaces {
		scopes = append(scopes, owner+"/"+namespace)
	}
	_, err := p.writers.Exec(ctx, `delete from memories where scope = any($1)`, scopes)
	return err
}

// ownChores are the nearest that PostgreSQL has to digests and purges. Only the primary is checked,
// and a vacuum leaves erased bytes in the files.
func (p *postgres) ownChores(*trial) []chore {
	check := func(ctx context.Context) error {
		return p.administer(ctx,
			`do $$ begin assert not exists (select from verify_heapam('memories')); end $$`,
			`select bt_index_check(indexrelid) from pg_index where indrelid = 'memories'::regclass`)
	}
	vacuum := func(ctx context.Context) error {
		return p.administer(ctx, `vacuum (truncate false, index_cleanup on, parallel 0) memories`)
	}
	return []chore{{name: "amcheck", perDay: daily, run: check}, {name: "vacuum of indexes", perDay: daily, run: vacuum}}
}
