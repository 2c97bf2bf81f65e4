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

	"github.com/lanternway/lethe/internal/bench"
)

// postgres is a primary with two standbys. Reads have connections of their own,
// so that none waits behind a commit.
type postgres struct {
	*servers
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
	sweeper, err := newPool(ctx, to, s, 1, "&synchronous_commit=off")
	if err != nil {
		return to, err
	}
	err = s.await(ctx, func(ctx context.Context) error {
		var standbys int
		err := sweeper.QueryRow(ctx, `select count(*) from pg_stat_replication where sync_state = 'quorum'`).Scan(&standbys)
		if err == nil && standbys < replicas-1 {
			return errors.New("a standby is not streaming")
		}
		return err
	})
	if err != nil {
		return to, err
	}
	if _, err := sweeper.Exec(ctx, postgresSchema); err != nil {
		return to, err
	}
	ctx, stop := context.WithCancel(ctx)
	s.atClose(stop)
	go func() {
		for sleep(ctx, time.Second) {
			if _, err := sweeper.Exec(ctx, `delete from memories where expires_at < now() and expires_at < 'infinity'`); err != nil && ctx.Err() == nil {
				fmt.Println("      a sweep failed:", err)
			}
		}
	}()
	return to, nil
}

func newPool(ctx context.Context, to target, s *servers, connections int, settings string) (*pgxpool.Pool, error) {
	pool, err := pgxpool.New(ctx, fmt.Sprintf("postgres://bench@%s/postgres?sslmode=disable&pool_max_conns=%d%s", to.Addresses[0], connections, settings))
	if err == nil {
		s.atClose(pool.Close)
	}
	return pool, err
}

// dialPostgres shares 32 connections for reads and 64 for writes among the processes,
// but gives each at least two of either.
func dialPostgres(ctx context.Context, to target, s *servers) (_ bench.Store, err error) {
	p := &postgres{servers: s}
	p.createVectors = sync.OnceValue(func() error {
		_, err := p.writers.Exec(ctx, vectorSchema)
		return err
	})
	if p.readers, err = newPool(ctx, to, s, max(32/to.Processes, 2), ""); err == nil {
		p.writers, err = newPool(ctx, to, s, max(64/to.Processes, 2), "")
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
	name := func(i int) string { return fmt.Sprintf("postgres-%d", i+1) }
	err := s.prepare(filepath.Join(filepath.Dir(s.command[0]), "initdb"), "-D", name(0), "-U", "bench", "-A", "trust", "--locale=C", "--no-sync", "--no-data-checksums")
	for i := 1; i < replicas && err == nil; i++ {
		err = errors.Join(s.prepare("cp", "-a", name(0), name(i)), s.prepare("touch", name(i)+"/standby.signal"))
	}
	for i := 0; i < replicas && err == nil; i++ {
		argv := []string{s.command[0], "-D", name(i), "-h", loopback, "-p", ports[i], "-k", ""}
		for _, setting := range []string{
			"synchronous_standby_names=ANY 1 (*)", "primary_conninfo=user=bench host=" + loopback + " port=" + ports[0],
			fmt.Sprintf("shared_buffers=%dMB", cmp.Or(s.memoryMB/4, 4096)), "wal_retrieve_retry_interval=100ms", "max_connections=300", "max_wal_size=16GB", "wal_keep_size=8GB",
			// One vacuum falls inside a measurement, and a checkpoint, which is spread over its whole period.
			fmt.Sprintf("checkpoint_timeout=%.0fs", max(s.measured.Seconds(), 30)), "autovacuum_naptime=5s", "autovacuum_vacuum_scale_factor=0",
			fmt.Sprintf("autovacuum_vacuum_threshold=%.0f", s.rate*s.measured.Seconds()), "autovacuum_vacuum_insert_threshold=-1", "autovacuum_analyze_threshold=2000000000",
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
	p.writers.Reset() // idle connections would hold the server's memory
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
