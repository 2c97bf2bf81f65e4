package main

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"hash/crc32"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/valkey-io/valkey-go"

	"github.com/lanternway/lethe/internal/io/host"
	"github.com/lanternway/lethe/internal/verify/bench"
)

// valkeyPrimaries is how many there are, each with two replicas. The client spreads the owners.
type valkeyPrimaries int

func (n valkeyPrimaries) start(ctx context.Context, s *servers) (to target, _ error) {
	ports, err := freePorts(int(n) * replicas)
	if err != nil {
		return to, err
	}
	for i, port := range ports {
		name := fmt.Sprintf("valkey-%d", i+1)
		if err := os.Mkdir(filepath.Join(s.dir, name), 0o755); err != nil {
			return to, err
		}
		// The log is next rewritten once it is about twice a primary's share of the data.
		argv := []string{
			s.command[0], "--bind", loopback, "--port", port, "--dir", name, "--save", "",
			"--appendonly", "yes", "--appendfsync", "always", "--auto-aof-rewrite-min-size", fmt.Sprint(1000/int(n), "mb"),
			"--repl-diskless-sync-delay", "0", "--client-output-buffer-limit", "replica 0 0 0", "--latency-tracking", "no",
		}
		if i < int(n) {
			to.Addresses = append(to.Addresses, loopback+":"+port)
		} else {
			argv = append(argv, "--replicaof", loopback, ports[i%int(n)])
		}
		if err := s.launch(name, argv...); err != nil {
			return to, err
		}
	}
	return to, s.await(ctx, func(ctx context.Context) (err error) {
		for _, address := range to.Addresses {
			err = errors.Join(err, checkReplicas(ctx, address))
		}
		return err
	})
}

func checkReplicas(ctx context.Context, address string) error {
	c, err := connectValkey(address)
	if err != nil {
		return err
	}
	defer c.Close()
	info, err := c.Do(ctx, c.B().Info().Section("replication").Build()).ToString()
	if err == nil && strings.Count(info, "state=online") < replicas-1 {
		return errors.New("a replica is not online")
	}
	return err
}

func connectValkey(address string) (valkey.Client, error) {
	return valkey.NewClient(valkey.ClientOption{
		InitAddress: []string{address}, ForceSingleClient: true, DisableCache: true,
		DialCtxFn: func(ctx context.Context, address string, _ *net.Dialer, _ *tls.Config) (net.Conn, error) {
			return dialRaw(ctx, "tcp", address)
		},
		AlwaysPipelining: true, PipelineMultiplex: -1, YieldBeforeFlush: true, // one connection, in few writes
	})
}

// valkeyStore keeps each namespace's whole records in one sorted set.
type valkeyStore struct {
	*servers
	groups []*valkeyGroup
}

// A valkeyGroup is a primary and its replicas.
type valkeyGroup struct {
	valkey.Client
	writes chan valkeyWrite
}

type valkeyWrite struct {
	commands valkey.Commands
	done     chan error
}

func dialValkey(ctx context.Context, to target, s *servers) (bench.Store, error) {
	store := &valkeyStore{servers: s}
	for _, address := range to.Addresses {
		c, err := connectValkey(address)
		if err != nil {
			return nil, err
		}
		g := &valkeyGroup{c, make(chan valkeyWrite, 4096)}
		s.atClose(func() { close(g.writes); g.Close() })
		go g.commit(context.WithoutCancel(ctx))
		store.groups = append(store.groups, g)
	}
	return store, nil
}

// commitEvery was the best of 0, 2, 4, 8 and 16 ms.
const commitEvery = 8 * time.Millisecond

// commit sends all waiting writes behind one WAITAOF. That command blocks its
// connection, so one for each put would take the pipelining from writes. All
// processes write at the same instants, because a primary serves no reads while it syncs.
func (g *valkeyGroup) commit(ctx context.Context) {
	for first := range g.writes {
		time.Sleep(time.Until(time.Now().Truncate(commitEvery).Add(commitEvery)))
		waiting, commands := []valkeyWrite{first}, first.commands
		for range len(g.writes) {
			w := <-g.writes
			waiting, commands = append(waiting, w), append(commands, w.commands...)
		}
		go func() {
			err := g.Dedicated(func(c valkey.DedicatedClient) error { return syncWrites(ctx, c, commands) })
			for _, w := range waiting {
				w.done <- err
			}
		}()
	}
}

// syncWrites asks for WAITAOF only after the writes have returned, and asks again
// soon. A replica that gets the question with the writes answers before its sync,
// and would not speak again for a second.
func syncWrites(ctx context.Context, c valkey.DedicatedClient, commands valkey.Commands) error {
	for _, reply := range c.DoMulti(ctx, commands...) {
		if err := reply.Error(); err != nil {
			return err
		}
	}
	for began := time.Now(); time.Since(began) < 10*time.Second; {
		synced, err := c.Do(ctx, c.B().Waitaof().Numlocal(1).Numreplicas(1).Timeout(2).Build()).AsIntSlice()
		if err != nil || min(synced[0], synced[1]) > 0 {
			return err
		}
	}
	return errors.New("no replica has synced the write")
}

// write returns once the primary and one replica have synced the commands.
func (g *valkeyGroup) write(commands ...valkey.Completed) error {
	done := make(chan error, 1)
	g.writes <- valkeyWrite{commands, done}
	return <-done
}

func (v *valkeyStore) groupOf(owner string) *valkeyGroup {
	return v.groups[crc32.ChecksumIEEE([]byte(owner))%uint32(len(v.groups))]
}

func valkeyScore(n *bench.Name) string { return strconv.FormatUint(rank(n.Key), 10) }

// Put also deletes what has expired in the set, which goes as a whole if no put follows.
func (v *valkeyStore) Put(_ context.Context, r bench.Record) (uint64, error) {
	g, expired := v.groupOf(r.Owner), int64(rank(r.Key))-bench.IDsIn(time.Until(r.ExpiresAt.UTC())+time.Second)
	trim := g.B().Zremrangebyscore().Key(scope(&r.Name)).Min("-inf").Max(strconv.FormatInt(expired, 10)).Build()
	return rank(r.Key), g.write(append(g.add(r), trim)...)
}

func (v *valkeyStore) Load(_ context.Context, records []bench.Record) ([]uint64, error) {
	g := v.groupOf(records[0].Owner)
	return ranks(records), g.write(g.add(records...)...)
}

func (g *valkeyGroup) add(records ...bench.Record) valkey.Commands {
	last := &records[len(records)-1]
	add := g.B().Zadd().Key(scope(&last.Name)).ScoreMember()
	for _, r := range records {
		add = add.ScoreMember(float64(rank(r.Key)), pack(r))
	}
	if lasting(last) {
		return valkey.Commands{add.Build()}
	}
	// A second late, since the puts of two processes may pass each other.
	return valkey.Commands{add.Build(), g.B().Expireat().Key(scope(&last.Name)).Timestamp(last.ExpiresAt.UTC().Unix() + 2).Build()}
}

func (v *valkeyStore) Erase(_ context.Context, n bench.Name) error {
	g := v.groupOf(n.Owner)
	return g.write(g.B().Zremrangebyscore().Key(scope(&n)).Min(valkeyScore(&n)).Max(valkeyScore(&n)).Build())
}

// Reads go without a context, which spares valkey-go a select on each call.

func (v *valkeyStore) Read(_ context.Context, r *bench.Read) error {
	g := v.groupOf(r.Owner)
	return unpackAll(g.Do(context.Background(), g.query(r)), r)
}

func (v *valkeyStore) ReadAll(_ context.Context, reads []*bench.Read) (err error) {
	g, queries := v.groupOf(reads[0].Owner), make(valkey.Commands, len(reads))
	for i, r := range reads {
		queries[i] = g.query(r)
	}
	for i, reply := range g.DoMulti(context.Background(), queries...) {
		err = errors.Join(err, unpackAll(reply, reads[i]))
	}
	return err
}

func (g *valkeyGroup) query(r *bench.Read) valkey.Completed {
	if r.Limit > 0 {
		return g.B().Zrange().Key(scope(&r.Name)).Min("0").Max(strconv.Itoa(r.Limit - 1)).Rev().Build()
	}
	score := valkeyScore(&r.Name)
	return g.B().Zrange().Key(scope(&r.Name)).Min(score).Max(score).Byscore().Build()
}

func unpackAll(reply valkey.ValkeyResult, into *bench.Read) error {
	members, err := reply.ToArray()
	now := host.Wall()
	for i := range members {
		packed, _ := members[i].AsBytes() // each is a string
		unpack(packed, into, now)
	}
	return err
}
