package main

import (
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/valkey-io/valkey-go"

	"github.com/lanternway/lethe/internal/bench"
)

// A valkeyLayout is one way to keep records in Valkey. Each owner has a sorted
// set, of whole records or of their keys.
type valkeyLayout struct {
	keyPerRecord bool
	primaries    int // each with two replicas; the client spreads the owners
}

type valkeyStore struct {
	*servers
	valkeyLayout
	seed   maphash.Seed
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

func (l valkeyLayout) start(ctx context.Context, s *servers) (bench.Store, error) {
	store := &valkeyStore{servers: s, valkeyLayout: l, seed: maphash.MakeSeed()}
	ports, err := freePorts(l.primaries * replicas)
	if err != nil {
		return nil, err
	}
	for i, port := range ports {
		name := fmt.Sprintf("valkey-%d", i+1)
		if err := os.Mkdir(filepath.Join(s.dir, name), 0o755); err != nil {
			return nil, err
		}
		argv := []string{
			s.command[0], "--bind", loopback, "--port", port, "--dir", name, "--save", "",
			"--appendonly", "yes", "--appendfsync", "always", "--auto-aof-rewrite-percentage", "0",
			"--repl-diskless-sync-delay", "0", "--client-output-buffer-limit", "replica 0 0 0", "--latency-tracking", "no", "--hz", "50",
		}
		if i >= l.primaries {
			argv = append(argv, "--replicaof", loopback, ports[i%l.primaries])
		}
		if err := s.launch(name, argv...); err != nil {
			return nil, err
		}
	}
	for _, port := range ports[:l.primaries] {
		g, err := dialValkey(ctx, s, port)
		if err != nil {
			return nil, err
		}
		store.groups = append(store.groups, g)
	}
	return store, nil
}

func dialValkey(ctx context.Context, s *servers, port string) (*valkeyGroup, error) {
	g := &valkeyGroup{writes: make(chan valkeyWrite, 4096)}
	err := s.await(ctx, func(context.Context) (err error) {
		g.Client, err = valkey.NewClient(valkey.ClientOption{
			InitAddress: []string{loopback + ":" + port}, ForceSingleClient: true, DisableCache: true,
			AlwaysPipelining: true, PipelineMultiplex: -1, YieldBeforeFlush: true, // one connection, in few writes
		})
		return err
	})
	if err != nil {
		return nil, err
	}
	s.atClose(func() { close(g.writes); g.Close() })
	go g.commit(context.WithoutCancel(ctx))
	return g, s.await(ctx, func(ctx context.Context) error {
		info, err := g.Do(ctx, g.B().Info().Section("replication").Build()).ToString()
		if err == nil && strings.Count(info, "state=online") < replicas-1 {
			return errors.New("a replica is not online")
		}
		return err
	})
}

// commitRest was the best of 0, 2, 4, 8 and 16 ms.
const commitRest = 8 * time.Millisecond

// commit sends all waiting writes behind one WAITAOF. That command blocks its
// connection, so one for each put would take the pipelining from writes. It then
// rests, because the primary serves no reads while it syncs.
func (g *valkeyGroup) commit(ctx context.Context) {
	for first := range g.writes {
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
		time.Sleep(commitRest)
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

// read goes without a context, which spares valkey-go a select on each call.
func (g *valkeyGroup) read(command valkey.Completed) valkey.ValkeyResult {
	return g.Do(context.Background(), command)
}

func (v *valkeyStore) groupOf(owner string) *valkeyGroup {
	return v.groups[maphash.String(v.seed, owner)%uint64(len(v.groups))]
}

func valkeyKey(n bench.Name) string   { return n.Owner + "/" + n.Key }
func valkeyScore(n bench.Name) string { return strconv.FormatUint(rank(n.Key), 10) }

func (v *valkeyStore) Put(ctx context.Context, r bench.Record) (uint64, error) {
	return putOne(ctx, v, r)
}

func (v *valkeyStore) Load(_ context.Context, records []bench.Record) ([]uint64, error) {
	g := v.groupOf(records[0].Owner)
	add := g.B().Zadd().Key(records[0].Owner).ScoreMember()
	if !v.keyPerRecord {
		for _, r := range records {
			add = add.ScoreMember(float64(rank(r.Key)), pack(r))
		}
		return ranks(records), g.write(add.Build())
	}
	commands := valkey.Commands{g.B().Multi().Build()}
	for _, r := range records {
		key := valkeyKey(r.Name)
		commands = append(commands, g.B().Set().Key(key).Value(pack(r)).Px(bench.Lifetime).Build())
		add = add.ScoreMember(float64(rank(r.Key)), key)
	}
	return ranks(records), g.write(append(commands, add.Build(), g.B().Exec().Build())...)
}

func (v *valkeyStore) Erase(_ context.Context, n bench.Name) error {
	g := v.groupOf(n.Owner)
	return g.write(g.B().Zremrangebyscore().Key(n.Owner).Min(valkeyScore(n)).Max(valkeyScore(n)).Build(), g.B().Del().Key(valkeyKey(n)).Build())
}

func (v *valkeyStore) Get(_ context.Context, n bench.Name) (r bench.Record, found bool, err error) {
	g := v.groupOf(n.Owner)
	var packed []byte
	if v.keyPerRecord {
		if packed, err = g.read(g.B().Get().Key(valkeyKey(n)).Build()).AsBytes(); valkey.IsValkeyNil(err) {
			return r, false, nil
		}
	} else {
		score := valkeyScore(n)
		var members []valkey.ValkeyMessage
		if members, err = g.read(g.B().Zrange().Key(n.Owner).Min(score).Max(score).Byscore().Build()).ToArray(); len(members) > 0 {
			packed, err = members[0].AsBytes()
		}
	}
	r, found = unpack(packed, n.Owner, n.Namespace, time.Now())
	return r, found, err
}

func (v *valkeyStore) List(_ context.Context, owner string, namespace []string, limit int, page []bench.Record) ([]bench.Record, error) {
	g := v.groupOf(owner)
	reply := g.read(g.B().Zrange().Key(owner).Min("0").Max(strconv.Itoa(limit - 1)).Rev().Build())
	if v.keyPerRecord {
		keys, err := reply.AsStrSlice()
		if len(keys) == 0 {
			return page, err
		}
		reply = g.read(g.B().Mget().Key(keys...).Build())
	}
	members, err := reply.ToArray()
	now := time.Now()
	for i := range members {
		packed, _ := members[i].AsBytes() // nil for a key that has expired
		if r, live := unpack(packed, owner, namespace, now); live {
			page = append(page, r)
		}
	}
	return page, err
}
