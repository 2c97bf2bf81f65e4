package main

import (
	"context"
	"encoding/binary"
	"strconv"
	"time"
	"unsafe"

	"github.com/lanternway/lethe/internal/bench"
)

const replicas = 3

// A system is a store in one configuration. All keep three replicas, and
// acknowledge a write once two have synced it.
type system struct {
	name    string
	ours    bool
	command []string // the server's binary, and for Lethe more flags
	// start returns once the cluster serves. Its client is closed with the servers.
	start func(context.Context, *servers) (bench.Store, error)
}

var systems = map[string]system{
	"lethe":          {ours: true, start: startLethe},
	"lethe-crowd":    {ours: true, start: startCrowd},
	"lethe-tls":      {ours: true, start: startLetheTLS},
	"lethe-http":     {ours: true, start: startLetheHTTP},
	"valkey-zset":    {command: []string{"valkey-server"}, start: valkeyLayout{primaries: 1}.start},
	"valkey-keys":    {command: []string{"valkey-server"}, start: valkeyLayout{primaries: 1, keyPerRecord: true}.start},
	"valkey-sharded": {command: []string{"valkey-server"}, start: valkeyLayout{primaries: 3}.start},
	"postgres":       {command: []string{"postgres"}, start: startPostgres},
	"etcd":           {command: []string{"etcd"}, start: startEtcd},
	"mongodb":        {command: []string{"mongod"}, start: startMongo},
}

// A tidier is a store that serves better if it is tidied after a load.
type tidier interface {
	tidy(context.Context) error
}

// rank is a record's place in its owner's order, for a peer. The bench numbers
// its keys as their puts begin, so one index serves a peer for both lists and
// gets, and it need not count revisions.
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

// pack makes one string of a record, for a store without fields: its deadline,
// its key's length, its key and its value.
func pack(r bench.Record) string {
	b := make([]byte, 0, 9+len(r.Key)+len(r.Value))
	b = binary.BigEndian.AppendUint64(b, uint64(time.Now().Add(bench.Lifetime).UnixMilli()))
	return view(append(append(append(b, byte(len(r.Key))), r.Key...), r.Value...))
}

// unpack copies nothing. A record that is damaged or past its deadline is not live.
func unpack(b []byte, owner string, namespace []string, now time.Time) (r bench.Record, live bool) {
	if len(b) < 9 || len(b) < 9+int(b[8]) || int64(binary.BigEndian.Uint64(b)) <= now.UnixMilli() {
		return r, false
	}
	return peerRecord(owner, namespace, view(b[9:][:b[8]]), b[9+int(b[8]):]), true
}

func peerRecord(owner string, namespace []string, key string, value []byte) bench.Record {
	return bench.Record{Name: bench.Name{Owner: owner, Namespace: namespace, Key: key}, Value: value, Revision: rank(key)}
}

// view returns bytes that will not change as a string.
func view(b []byte) string { return unsafe.String(unsafe.SliceData(b), len(b)) }

// sortKey orders an owner's records newest first, for a store with one ordered key.
func sortKey(n bench.Name) string { return n.Owner + "/" + strconv.FormatUint(^rank(n.Key), 16) }

// first turns a page of at most one record into the answer to a get.
func first(page []bench.Record, err error) (bench.Record, bool, error) {
	if len(page) == 0 {
		return bench.Record{}, false, err
	}
	return page[0], true, err
}
