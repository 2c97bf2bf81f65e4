package main

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgtype"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/lanternway/lethe/internal/io/certs"
	"github.com/lanternway/lethe/internal/verify/bench"
)

// postgres is a primary with two standbys. Reads have connections of their own,
// so that none waits behind a commit.
type postgres struct {
	*servers
	target
	*readPool
	readers, writers *pgxpool.Pool // readers are for searches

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
	if s.secure {
		to.TLS, to.Key = filepath.Join(s.dir, "certs", "ca.crt"), rand.Text()
	}
	if err := launchPostgres(s, ports, to.Key); err != nil {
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

func postgresURL(to target) string {
	if to.TLS != "" {
		return fmt.Sprintf("postgres://bench:%s@%s/postgres?sslmode=verify-full&sslrootcert=%s", to.Key, to.Addresses[0], to.TLS)
	}
	return fmt.Sprintf("postgres://bench@%s/postgres?sslmode=disable", to.Addresses[0])
}

func newPool(ctx context.Context, to target, s *servers, connections int, settings string) (*pgxpool.Pool, error) {
	config, err := pgxpool.ParseConfig(fmt.Sprintf("%s&pool_max_conns=%d%s", postgresURL(to), connections, settings))
	if err != nil {
		return nil, err
	}
	config.ConnConfig.DialFunc = dialRaw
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
	if to.ShortOfMemory {
		readers = 1
		if to.Processes > 1 { // one alone is loading
			writers = 1
		}
	}
	if p.readPool, err = newReadPool(postgresURL(to), readers); err != nil {
		return nil, err
	}
	if p.readers, err = newPool(ctx, to, s, readers, ""); err == nil {
		p.writers, err = newPool(ctx, to, s, writers, "")
	}
	return p, err
}

// securePostgres returns the settings for TLS on every connection. As with Lethe's keys, a password is
// checked, but only once for a connection.
func securePostgres(s *servers, password string) (initdb, settings []string, err error) {
	if _, err := certs.Make(filepath.Join(s.dir, "certs"), nil); err != nil {
		return nil, nil, err
	}
	if err := os.WriteFile(filepath.Join(s.dir, "certs", "password"), []byte(password), 0o600); err != nil {
		return nil, nil, err
	}
	if s.user != nil {
		err = exec.Command("chown", "-R", fmt.Sprint(s.user.Uid), s.dir).Run()
	}
	initdb = []string{"-A", "scram-sha-256", "--pwfile", "certs/password"}
	return initdb, []string{"ssl=on", "ssl_cert_file=../certs/gateway/tls.crt", "ssl_key_file=../certs/gateway/tls.key"}, err
}

func launchPostgres(s *servers, ports []string, password string) (err error) {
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
	if s.memoryMB > 0 {
		commitDelay = "5000"
	}
	name := func(i int) string { return fmt.Sprintf("postgres-%d", i+1) }
	access, security := []string{"-A", "trust"}, []string(nil)
	if s.secure {
		if access, security, err = securePostgres(s, password); err != nil {
			return err
		}
	}
	initdb := []string{filepath.Join(filepath.Dir(s.command[0]), "initdb"), "-D", name(0), "-U", "bench", "--locale=C", "--no-sync"}
	if !s.day {
		initdb = append(initdb, "--no-data-checksums")
	}
	err = s.prepare(append(initdb, access...)...)
	for i := 1; i < replicas && err == nil; i++ {
		err = errors.Join(s.prepare("cp", "-a", name(0), name(i)), s.prepare("touch", name(i)+"/standby.signal"))
	}
	for i := 0; i < replicas && err == nil; i++ {
		argv := []string{s.command[0], "-D", name(i), "-h", loopback, "-p", ports[i], "-k", ""}
		for _, setting := range append([]string{
			"synchronous_standby_names=ANY 1 (*)", "primary_conninfo=user=bench host=" + loopback + " port=" + ports[0] + " password='" + password + "'",
			fmt.Sprintf("shared_buffers=%dMB", cmp.Or(s.memoryMB/4, 4096)), "wal_retrieve_retry_interval=100ms", "max_connections=300", "hot_standby=off",
			"max_wal_size=16GB", "min_wal_size=1GB", "wal_keep_size=256MB", "wal_receiver_create_temp_slot=on", // so that log files are reused
			fmt.Sprintf("checkpoint_timeout=%.0fs", max(s.measured.Seconds(), 30)), "autovacuum=off", // see maintain
			"commit_delay=" + commitDelay, "commit_siblings=0", "io_method=sync", "wal_writer_delay=1s", "bgwriter_lru_maxpages=0",
			"plan_cache_mode=force_generic_plan", "enable_seqscan=off", "enable_bitmapscan=off", "jit=off", "track_activities=off", "update_process_title=off",
		}, security...) {
			argv = append(argv, "-c", setting)
		}
		err = s.launch(name(i), append(argv, s.command[1:]...)...)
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
