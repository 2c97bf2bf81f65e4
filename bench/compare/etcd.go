package main

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/lanternway/lethe/internal/bench"
)

// etcd serves linearizable reads from all members.
type etcd struct {
	*servers
	client *clientv3.Client

	mu      sync.Mutex
	lease   clientv3.LeaseID // shared by one second's puts
	granted time.Time
}

func startEtcd(ctx context.Context, s *servers) (bench.Store, error) {
	ports, err := freePorts(2 * replicas)
	if err != nil {
		return nil, err
	}
	url := func(i int) string { return "http://" + loopback + ":" + ports[i] }
	name := func(i int) string { return fmt.Sprintf("etcd-%d", i+1) }
	var members, endpoints []string
	for i := range replicas {
		members, endpoints = append(members, name(i)+"="+url(replicas+i)), append(endpoints, url(i))
	}
	for i := range replicas {
		err := s.launch(name(i), "env", "GOGC=400", s.command[0], "--name", name(i), "--data-dir", name(i),
			"--listen-client-urls", url(i), "--advertise-client-urls", url(i),
			"--listen-peer-urls", url(replicas+i), "--initial-advertise-peer-urls", url(replicas+i),
			"--initial-cluster", strings.Join(members, ","), "--quota-backend-bytes", "8000000000", "--log-level", "error")
		if err != nil {
			return nil, err
		}
	}
	client, err := clientv3.New(clientv3.Config{Endpoints: endpoints, Logger: zap.NewNop()})
	if err != nil {
		return nil, err
	}
	s.atClose(func() { client.Close() })
	return &etcd{servers: s, client: client}, s.await(ctx, func(ctx context.Context) error {
		_, err := client.Get(ctx, "ready")
		return err
	})
}

func (e *etcd) currentLease(ctx context.Context) (clientv3.LeaseID, error) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if time.Since(e.granted) > time.Second {
		grant, err := e.client.Grant(ctx, int64(bench.Lifetime.Seconds()))
		if err != nil {
			return 0, err
		}
		e.lease, e.granted = grant.ID, time.Now()
	}
	return e.lease, nil
}

func (e *etcd) Put(ctx context.Context, r bench.Record) (uint64, error) { return putOne(ctx, e, r) }

func (e *etcd) Load(ctx context.Context, records []bench.Record) ([]uint64, error) {
	lease, err := e.currentLease(ctx)
	if err != nil {
		return nil, err
	}
	puts := make([]clientv3.Op, len(records))
	for i, r := range records {
		puts[i] = clientv3.OpPut(sortKey(r.Name), pack(r), clientv3.WithLease(lease))
	}
	op := puts[0]
	if len(puts) > 1 {
		op = clientv3.OpTxn(nil, puts, nil)
	}
	_, err = e.client.Do(ctx, op)
	return ranks(records), err
}

func (e *etcd) Erase(ctx context.Context, n bench.Name) error {
	_, err := e.client.Delete(ctx, sortKey(n))
	return err
}

func (e *etcd) Get(ctx context.Context, n bench.Name) (bench.Record, bool, error) {
	return first(e.read(ctx, n.Owner, n.Namespace, nil, sortKey(n)))
}

func (e *etcd) List(ctx context.Context, owner string, namespace []string, limit int, page []bench.Record) ([]bench.Record, error) {
	return e.read(ctx, owner, namespace, page, owner+"/", clientv3.WithPrefix(), clientv3.WithLimit(int64(limit)))
}

func (e *etcd) read(ctx context.Context, owner string, namespace []string, page []bench.Record, key string, options ...clientv3.OpOption) ([]bench.Record, error) {
	reply, err := e.client.Get(ctx, key, options...)
	if err != nil {
		return page, err
	}
	now := time.Now()
	for _, kv := range reply.Kvs {
		if r, live := unpack(kv.Value, owner, namespace, now); live {
			page = append(page, r)
		}
	}
	return page, nil
}
