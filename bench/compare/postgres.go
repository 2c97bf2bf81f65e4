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

const postgresSchema = `
	create table memories (
		owner text collate "C", rank bigint, expires_at timestamptz not null, value bytea not null,
		primary key (owner, rank));
	create index on memories (expires_at)`

func startPostgres(ctx context.Context, s *servers) (bench.Store, error) {
	ports, err := freePorts(replicas)
	if err != nil {
		return nil, err
	}
	if err := launchPostgres(s, ports); err != nil {
		return nil, err
	}
	p := &postgres{servers: s}
	p.createVectors = sync.OnceValue(func() error {
		_, err := p.writers.Exec(ctx, vectorSchema)
		return err
	})
	for pool, connections := range map[**pgxpool.Pool]int{&p.readers: 32, &p.writers: 128} {
		url := fmt.Sprintf("postgres://bench@%s:%s/postgres?sslmode=disable&pool_max_conns=%d", loopback, ports[0], connections)
		if *pool, err = pgxpool.New(ctx, url); err != nil {
			return nil, err
		}
		s.atClose((*pool).Close)
	}
	err = s.await(ctx, func(ctx context.Context) error {
		var standbys int
		err := p.writers.QueryRow(ctx, `select count(*) from pg_stat_replication where sync_state = 'quorum'`).Scan(&standbys)
		if err == nil && standbys < replicas-1 {
			return errors.New("a standby is not streaming")
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	_, err = p.writers.Exec(ctx, postgresSchema)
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
			fmt.Sprintf("shared_buffers=%dMB", cmp.Or(s.memoryMB, 4096)), "max_connections=400", "max_wal_size=16GB", "wal_keep_size=8GB", "checkpoint_timeout=1h",
			"plan_cache_mode=force_generic_plan", "enable_seqscan=off", "enable_bitmapscan=off", "jit=off", "track_activities=off",
		} {
			argv = append(argv, "-c", setting)
		}
		err = s.launch(name(i), argv...)
	}
	return err
}

func (p *postgres) tidy(ctx context.Context) error {
	_, err := p.writers.Exec(ctx, "vacuum analyze")
	return err
}

// Calls go without a context, since pgx starts a watcher for each that has one.

func (p *postgres) Put(ctx context.Context, r bench.Record) (uint64, error) {
	_, err := p.writers.Exec(context.WithoutCancel(ctx), `insert into memories values ($1, $2, $3, $4)`,
		r.Owner, int64(rank(r.Key)), time.Now().Add(bench.Lifetime), r.Value)
	return rank(r.Key), err
}

func (p *postgres) Load(ctx context.Context, records []bench.Record) ([]uint64, error) {
	_, err := p.writers.CopyFrom(ctx, pgx.Identifier{"memories"}, strings.Fields("owner rank expires_at value"),
		pgx.CopyFromSlice(len(records), func(i int) ([]any, error) {
			return []any{records[i].Owner, int64(rank(records[i].Key)), time.Now().Add(bench.Lifetime), records[i].Value}, nil
		}))
	return ranks(records), err
}

func (p *postgres) Erase(ctx context.Context, n bench.Name) error {
	_, err := p.writers.Exec(ctx, `delete from memories where owner = $1 and rank = $2`, n.Owner, int64(rank(n.Key)))
	return err
}

func (p *postgres) Get(ctx context.Context, n bench.Name) (bench.Record, bool, error) {
	const query = `select rank, value from memories where owner = $1 and rank = $2 and expires_at > now()`
	return first(p.read(ctx, query, n.Owner, n.Namespace, int64(rank(n.Key)), nil))
}

func (p *postgres) List(ctx context.Context, owner string, namespace []string, limit int, page []bench.Record) ([]bench.Record, error) {
	const query = `select rank, value from memories where owner = $1 and expires_at > now() order by rank desc limit $2`
	return p.read(ctx, query, owner, namespace, int64(limit), page)
}

// read takes the rows raw, which is far cheaper than scanning them.
func (p *postgres) read(ctx context.Context, query, owner string, namespace []string, arg any, page []bench.Record) ([]bench.Record, error) {
	rows, err := p.readers.Query(context.WithoutCancel(ctx), query, owner, arg)
	if err != nil {
		return page, err
	}
	defer rows.Close()
	for rows.Next() {
		row := rows.RawValues()
		kept := append(make([]byte, 0, len(row[1])+8), row[1]...)
		kept = strconv.AppendUint(kept, binary.BigEndian.Uint64(row[0])-1, 10)
		page = append(page, peerRecord(owner, namespace, view(kept[len(row[1]):]), kept[:len(row[1])]))
	}
	return page, rows.Err()
}
