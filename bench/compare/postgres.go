package main

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgtype"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/lanternway/lethe/internal/verify/bench"
)

// postgres is a primary with two standbys. Reads have connections of their own,
// so that none waits behind a commit.
type postgres struct {
	*servers
	target
	readers, writers *pgxpool.Pool

	createVectors func() error // once, since only searches need pgvector
	oneOwner      sync.Mutex
}

// Only the records that will expire are in the sweeper's index.
const postgresSchema = `
	create table memories (
		scope text collate "C", rank bigint, expires_at timestamptz not null, value bytea not null,
		primary key (scope, rank));
	create index on memories (expires_at) where expires_at < 'infinity'`

func startPostgres(ctx context.Context, s *servers) (to target, _ error) {
	ports, err := freePorts(replicas)
	if err != nil {
		return to, err
	}
	if err := launchPostgres(s, ports); err != nil {
		return to, err
	}
	to.Addresses = []string{loopback + ":" + ports[0]}
	admin, err := newPool(ctx, to, s, 1, "")
	if err != nil {
		return to, err
	}
	err = s.await(ctx, func(ctx context.Context) error {
		var standbys int
		err := admin.QueryRow(ctx, `select count(*) from pg_stat_replication where sync_state = 'quorum'`).Scan(&standbys)
		if err == nil && standbys < replicas-1 {
			return errors.New("a standby is not streaming")
		}
		return err
	})
	if err != nil {
		return to, err
	}
	_, err = admin.Exec(ctx, postgresSchema)
	admin.Close()
	return to, err
}

// maintain deletes expired records every second, and vacuums once in the length of a
// measurement. It also begins the first checkpoint, as only a backup can ask for a
// spread one. The server's timer begins the others.
func (p *postgres) maintain(ctx context.Context, measured time.Duration) error {
	p.writers.Reset() // the load's connections would hold the server's memory
	pool, err := newPool(ctx, p.target, p.servers, 3, "&synchronous_commit=off&vacuum_cost_delay=1&vacuum_cost_limit=2000")
	if err != nil {
		return err
	}
	ctx, stop := context.WithCancel(ctx)
	p.atClose(stop)
	run := func(sql string) {
		if _, err := pool.Exec(ctx, sql); err != nil && ctx.Err() == nil {
			fmt.Printf("      %s: %v\n", sql, err)
		}
	}
	every := func(period time.Duration, sql string) {
		for next := time.Now().Add(period / 2); sleep(ctx, time.Until(next)); next = next.Add(period) {
			run(sql)
		}
	}
	sweep, vacuum := `delete from memories where expires_at < now() and expires_at < 'infinity'`, `vacuum (truncate false) memories`
	for _, sql := range []string{sweep, vacuum, "checkpoint"} { // of what the load left
		run(sql)
	}
	if p.ShortOfMemory { // nobody would read a large table's whole index from disk for so few dead rows
		vacuum = `vacuum (truncate false, index_cleanup off) memories`
	}
	go func() {
		if sleep(ctx, warmup) {
			run(`select pg_backup_start('', false); select pg_backup_stop(false)`)
		}
	}()
	go every(time.Second, sweep)
	go every(measured, vacuum)
	return nil
}

func newPool(ctx context.Context, to target, s *servers, connections int, settings string) (*pgxpool.Pool, error) {
	config, err := pgxpool.ParseConfig(fmt.Sprintf("postgres://bench@%s/postgres?sslmode=disable&pool_max_conns=%d%s", to.Addresses[0], connections, settings))
	if err != nil {
		return nil, err
	}
	config.ShouldPing = func(context.Context, pgxpool.ShouldPingParams) bool { return false } // it would after a second's rest
	pool, err := pgxpool.NewWithConfig(ctx, config)
	if err == nil {
		s.atClose(pool.Close)
	}
	return pool, err
}

// dialPostgres shares 32 connections for reads and 64 for writes among the processes,
// but gives each at least two of either. Under a memory limit each connection takes from the cache.
func dialPostgres(ctx context.Context, to target, s *servers) (_ bench.Store, err error) {
	p := &postgres{servers: s, target: to}
	p.createVectors = sync.OnceValue(func() error {
		_, err := p.writers.Exec(ctx, vectorSchema)
		return err
	})
	readers, writers := max(32/to.Processes, 2), max(64/to.Processes, 2)
	if to.ShortOfMemory && to.Processes > 1 { // one alone is loading
		writers = 1
	}
	if p.readers, err = newPool(ctx, to, s, readers, ""); err == nil {
		p.writers, err = newPool(ctx, to, s, writers, "")
	}
	return p, err
}

func launchPostgres(s *servers, ports []string) error {
	if os.Getuid() == 0 { // PostgreSQL does not run as root
		const nobody = 65534
		s.user = &syscall.Credential{Uid: nobody, Gid: nobody}
		if err := os.Chown(s.dir, nobody, nobody); err != nil {
			return err
		}
	}
	commitDelay := "0"
	if s.rate >= 1000 { // or there would be no other commit to wait for
		commitDelay = "2000" // µs, the best of 0, 2 and 5 ms
	}
	name := func(i int) string { return fmt.Sprintf("postgres-%d", i+1) }
	err := s.prepare(filepath.Join(filepath.Dir(s.command[0]), "initdb"), "-D", name(0), "-U", "bench", "-A", "trust", "--locale=C", "--no-sync", "--no-data-checksums")
	for i := 1; i < replicas && err == nil; i++ {
		err = errors.Join(s.prepare("cp", "-a", name(0), name(i)), s.prepare("touch", name(i)+"/standby.signal"))
	}
	for i := 0; i < replicas && err == nil; i++ {
		argv := []string{s.command[0], "-D", name(i), "-h", loopback, "-p", ports[i], "-k", ""}
		for _, setting := range []string{
			"synchronous_standby_names=ANY 1 (*)", "primary_conninfo=user=bench host=" + loopback + " port=" + ports[0],
			fmt.Sprintf("shared_buffers=%dMB", cmp.Or(s.memoryMB/4, 4096)), "wal_retrieve_retry_interval=100ms", "max_connections=300", "hot_standby=off",
			"max_wal_size=16GB", "min_wal_size=1GB", "wal_receiver_create_temp_slot=on", // so that log files are reused
			fmt.Sprintf("checkpoint_timeout=%.0fs", max(s.measured.Seconds(), 30)), "autovacuum=off", // see maintain
			"commit_delay=" + commitDelay, "commit_siblings=0", "io_method=sync",
			"plan_cache_mode=force_generic_plan", "enable_seqscan=off", "enable_bitmapscan=off", "jit=off", "track_activities=off",
		} {
			argv = append(argv, "-c", setting)
		}
		err = s.launch(name(i), argv...)
	}
	return err
}

func (p *postgres) tidy(ctx context.Context) error {
	for _, sql := range []string{"vacuum freeze analyze", "checkpoint"} {
		if _, err := p.writers.Exec(ctx, sql); err != nil {
			return err
		}
	}
	return nil
}

// Calls go without a context, since pgx starts a watcher for each that has one.

func columns(r *bench.Record) []any {
	deadline := pgtype.Timestamptz{Time: r.ExpiresAt.UTC(), Valid: true}
	if lasting(r) {
		deadline.InfinityModifier = pgtype.Infinity
	}
	return []any{scope(&r.Name), int64(rank(r.Key)), deadline, r.Value}
}

func (p *postgres) Put(ctx context.Context, r bench.Record) (uint64, error) {
	_, err := p.writers.Exec(context.WithoutCancel(ctx), `insert into memories values ($1, $2, $3, $4)`, columns(&r)...)
	return rank(r.Key), err
}

func (p *postgres) Load(ctx context.Context, records []bench.Record) ([]uint64, error) {
	_, err := p.writers.CopyFrom(ctx, pgx.Identifier{"memories"}, strings.Fields("scope rank expires_at value"),
		pgx.CopyFromSlice(len(records), func(i int) ([]any, error) { return columns(&records[i]), nil }))
	return ranks(records), err
}

func (p *postgres) Erase(ctx context.Context, n bench.Name) error {
	_, err := p.writers.Exec(ctx, `delete from memories where scope = $1 and rank = $2`, scope(&n), int64(rank(n.Key)))
	return err
}

func queryOf(r *bench.Read) (sql string, arg int64) {
	if r.Limit > 0 {
		return `select rank, value from memories where scope = $1 and expires_at > now() order by rank desc limit $2`, int64(r.Limit)
	}
	return `select rank, value from memories where scope = $1 and rank = $2 and expires_at > now()`, int64(rank(r.Key))
}

func (p *postgres) Read(ctx context.Context, r *bench.Read) error {
	sql, arg := queryOf(r)
	rows, _ := p.readers.Query(context.WithoutCancel(ctx), sql, scope(&r.Name), arg) // the rows have its error
	return collect(rows, r)
}

func (p *postgres) ReadAll(ctx context.Context, reads []*bench.Read) error {
	var batch pgx.Batch
	for _, r := range reads {
		sql, arg := queryOf(r)
		batch.Queue(sql, scope(&r.Name), arg).Query(func(rows pgx.Rows) error { return collect(rows, r) })
	}
	return p.readers.SendBatch(context.WithoutCancel(ctx), &batch).Close()
}

// collect takes the rows raw, which is far cheaper than scanning them.
func collect(rows pgx.Rows, into *bench.Read) error {
	defer rows.Close()
	for rows.Next() {
		row := rows.RawValues()
		kept := append(make([]byte, 0, len(row[1])+16), row[1]...)
		kept = strconv.AppendUint(kept, binary.BigEndian.Uint64(row[0])-1, 10)
		found(into, view(kept[len(row[1]):]), kept[:len(row[1])])
	}
	return rows.Err()
}
