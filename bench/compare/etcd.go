package main

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/lanternway/lethe/internal/io/host"
	"github.com/lanternway/lethe/internal/verify/bench"
)

// etcd serves linearizable reads from all members.
type etcd struct {
	*servers
	client *clientv3.Client

	mu     sync.Mutex
	leases map[int64]clientv3.LeaseID // by the second in which their records expire
}

func startEtcd(_ context.Context, s *servers) (to target, _ error) {
	ports, err := freePorts(2 * replicas)
	if err != nil {
		return to, err
	}
	url := func(i int) string { return "http://" + loopback + ":" + ports[i] }
	name := func(i int) string { return fmt.Sprintf("etcd-%d", i+1) }
	var members []string
	for i := range replicas {
		members, to.Addresses = append(members, name(i)+"="+url(replicas+i)), append(to.Addresses, url(i))
	}
	for i := range replicas {
		err := s.launch(name(i), "env", "GOGC=400", s.command[0], "--name", name(i), "--data-dir", name(i),
			"--listen-client-urls", url(i), "--advertise-client-urls", url(i),
			"--listen-peer-urls", url(replicas+i), "--initial-advertise-peer-urls", url(replicas+i),
			"--initial-cluster", strings.Join(members, ","), "--quota-backend-bytes", "8000000000", "--max-txn-ops", "1000", "--log-level", "error")
		if err != nil {
			return to, err
		}
	}
	return to, nil
}

func dialEtcd(ctx context.Context, to target, s *servers) (bench.Store, error) {
	client, err := clientv3.New(clientv3.Config{Endpoints: to.Addresses, Logger: zap.NewNop()})
	if err != nil {
		return nil, err
	}
	s.atClose(func() { client.Close() })
	return &etcd{servers: s, client: client, leases: map[int64]clientv3.LeaseID{}}, s.await(ctx, func(ctx context.Context) error {
		_, err := client.Get(ctx, "ready")
		return err
	})
}

func (e *etcd) leaseUntil(ctx context.Context, deadline time.Time) (clientv3.LeaseID, error) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.leases[deadline.Unix()] == 0 {
		grant, err := e.client.Grant(ctx, int64(time.Until(deadline).Seconds())+2)
		if err != nil {
			return 0, err
		}
		e.leases[deadline.Unix()] = grant.ID
	}
	return e.leases[deadline.Unix()], nil
}

func (e *etcd) Put(ctx context.Context, r bench.Record) (uint64, error) { return putOne(ctx, e, r) }

func (e *etcd) Load(ctx context.Context, records []bench.Record) ([]uint64, error) {
	puts := make([]clientv3.Op, len(records))
	for i, r := range records {
		lease, err := e.leaseUntil(ctx, r.ExpiresAt.UTC())
		if err != nil {
			return nil, err
		}
		puts[i] = clientv3.OpPut(sortKey(&r.Name), pack(r), clientv3.WithLease(lease))
	}
	op := puts[0]
	if len(puts) > 1 {
		op = clientv3.OpTxn(nil, puts, nil)
	}
	_, err := e.client.Do(ctx, op)
	return ranks(records), err
}

func (e *etcd) Erase(ctx context.Context, n bench.Name) error {
	_, err := e.client.Delete(ctx, sortKey(&n))
	return err
}

func (e *etcd) Read(ctx context.Context, r *bench.Read) error {
	op := clientv3.OpGet(sortKey(&r.Name))
	if r.Limit > 0 {
		op = clientv3.OpGet(scope(&r.Name)+"/", clientv3.WithPrefix(), clientv3.WithLimit(int64(r.Limit)))
	}
	reply, err := e.client.Do(ctx, op)
	if err != nil {
		return err
	}
	now := host.Wall()
	for _, kv := range reply.Get().Kvs {
		unpack(kv.Value, r, now)
	}
	return nil
}
