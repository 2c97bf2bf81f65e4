package main

import (
	"context"
	"encoding/binary"
	"strconv"
	"time"
	"unsafe"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/verify/bench"
)

const replicas = 3

// A system is a store in one configuration. All but null keep three replicas, and
// acknowledge a write once two have synced it.
type system struct {
	kind, name string // its key in systems, and what the results call it
	ours       bool
	bound      bool     // it makes up its answers, to show what is possible, and so is no peer
	secure     bool     // even without --secure
	inMemory   bool     // it cannot hold more than its memory
	command    []string // the server's binary, and for Lethe more flags
	clients    string   // another build of this program, if that is to make the turns
	start      func(context.Context, *servers) (target, error)
	// dial returns a client, which is closed with the servers. A worker has none of them.
	dial func(context.Context, target, *servers) (bench.Store, error)
}

// A target is how to reach a cluster that serves.
type target struct {
	Addresses          []string
	Endpoint, Key, TLS string // for Lethe's gateways; a key or password; the authority's certificate
	Unhurried          bool   // Lethe's puts may wait, as the peers' do
	Processes          int    // that share the load
	ShortOfMemory      bool   // the servers are
	data               bench.Data
}

var systems = map[string]system{
	"lethe":           {ours: true, start: letheCluster{}.start, dial: dialLethe},
	"lethe-unhurried": {ours: true, start: letheCluster{unhurried: true}.start, dial: dialLethe},
	"lethe-tls":       {ours: true, secure: true, start: letheCluster{}.start, dial: dialLethe},
	"lethe-http":      {ours: true, start: letheCluster{gateways: 1}.start, dial: dialLethe},
	"lethe-inside":    {ours: true, start: letheCluster{inside: true}.start, dial: dialLethe},
	"valkey":          {command: []string{"valkey-server"}, inMemory: true, start: valkeyPrimaries(1).start, dial: dialValkey},
	"valkey-sharded":  {command: []string{"valkey-server"}, inMemory: true, start: valkeyPrimaries(3).start, dial: dialValkey},
	"postgres":        {command: []string{"postgres"}, start: startPostgres, dial: dialPostgres},
	"etcd":            {command: []string{"etcd"}, inMemory: true, start: startEtcd, dial: dialEtcd},
	"mongodb":         {command: []string{"mongod"}, inMemory: true, start: startMongo, dial: dialMongo},
	"roofline":        {bound: true, start: startRoofline, dial: dialRoofline},
	"null": {
		bound: true,
		start: func(context.Context, *servers) (target, error) { return target{}, nil },
		dial:  func(_ context.Context, to target, _ *servers) (bench.Store, error) { return bench.Null(to.data), nil },
	},
}

// A tidier is a store that serves better if it is tidied after a load.
type tidier interface {
	tidy(context.Context) error
}

// A maintainer is a store that needs a client to delete what has expired.
type maintainer interface {
	maintain(ctx context.Context, measured time.Duration) error
}

// rank is a record's place in its namespace's order, for a peer. The bench's keys
// are numbers that rise as their puts begin, so one index serves a peer for both
// lists and gets, and it need not count revisions.
func rank(key string) uint64 {
	n, _ := strconv.ParseUint(key, 10, 64)
	return n + 1
}

func ranks(records []bench.Record) []uint64 {
	ranks := make([]uint64, len(records))
	for i, r := range records {
		ranks[i] = rank(r.Key)
	}
	return ranks
}

// putOne is Put for a peer whose Load costs no more.
func putOne(ctx context.Context, store bench.Store, r bench.Record) (uint64, error) {
	_, err := store.Load(ctx, []bench.Record{r})
	return rank(r.Key), err
}

// lasting reports whether a record outlives any run, so that a peer need not see to its deletion.
func lasting(r *bench.Record) bool { return time.Until(r.ExpiresAt.UTC()) > bench.Day/2 }

// pack makes one string of a record, for a store without fields: its deadline,
// its key's length, its key and its value.
func pack(r bench.Record) string {
	b := make([]byte, 0, 9+len(r.Key)+len(r.Value))
	b = binary.BigEndian.AppendUint64(b, uint64(r.ExpiresAt))
	return view(append(append(append(b, byte(len(r.Key))), r.Key...), r.Value...))
}

// unpack copies nothing. It passes over a record that is damaged or past its deadline.
func unpack(b []byte, into *bench.Read, now memory.Time) {
	if len(b) >= 9 && len(b) >= 9+int(b[8]) && memory.Time(binary.BigEndian.Uint64(b)) > now {
		found(into, view(b[9:][:b[8]]), b[9+int(b[8]):])
	}
}

func found(r *bench.Read, key string, value []byte) {
	r.Found = append(r.Found, bench.Record{Name: bench.Name{Owner: r.Owner, Namespace: r.Namespace, Key: key}, Value: value, Revision: rank(key)})
}

// view returns bytes that will not change as a string.
func view(b []byte) string { return unsafe.String(unsafe.SliceData(b), len(b)) }

// scope is one string for an owner's namespace.
func scope(n *bench.Name) string { return n.Owner + "/" + n.Namespace[0] }

// sortKey orders a namespace's records newest first, for a store with one ordered key.
func sortKey(n *bench.Name) string { return scope(n) + "/" + strconv.FormatUint(^rank(n.Key), 16) }
