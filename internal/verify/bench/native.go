package bench

import (
	"context"
	"fmt"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/store/rekey"
)

// Native is Lethe through its Go client.
type Native struct {
	Client  *client.Client
	Version client.Version // the Client's
	// Unhurried lets the turns' puts wait for others.
	Unhurried bool

	mapping atomic.Pointer[rekey.Mapping]
}

func putRequest(r Record, lifetime client.Lifetime) client.PutRequest {
	return client.PutRequest{Owner: r.Owner, Namespace: r.Namespace, Key: r.Key, Value: r.Value, Lifetime: lifetime}
}

func nativeRecord(m *client.Memory) Record {
	return Record{Name: Name{m.Owner, m.Namespace, m.Key}, Value: m.Value, Revision: m.Revision}
}

// Put implements Store.
func (s *Native) Put(ctx context.Context, r Record) (uint64, error) {
	written, err := s.Client.Put(ctx, putRequest(r, client.Lifetime{TTL: time.Until(r.ExpiresAt.UTC())}), client.Unhurried(s.Unhurried))
	return written.Revision, err
}

func (r *Read) asGet() client.GetRequest {
	return client.GetRequest{Owner: r.Owner, Namespace: r.Namespace, Key: r.Key}
}

func (r *Read) asList() client.ListRequest {
	return client.ListRequest{Owner: r.Owner, Namespace: r.Namespace, Limit: r.Limit}
}

func (r *Read) got(result *client.GetResult) {
	if result.Memory != nil {
		r.Found = append(r.Found, nativeRecord(result.Memory))
	}
}

func (r *Read) listed(result *client.ListResult) {
	for i := range result.Memories {
		r.Found = append(r.Found, nativeRecord(&result.Memories[i]))
	}
}

// Read implements Store.
func (s *Native) Read(ctx context.Context, r *Read) error {
	if r.Limit == 0 {
		result, err := s.Client.Get(ctx, r.asGet())
		r.got(&result)
		return err
	}
	result, err := s.Client.List(ctx, r.asList())
	r.listed(&result)
	return err
}

// ReadAll implements Batcher.
func (s *Native) ReadAll(ctx context.Context, reads []*Read) error {
	operations := make([]client.Operation, len(reads))
	for i, r := range reads {
		if r.Limit == 0 {
			operations[i] = r.asGet()
		} else {
			operations[i] = r.asList()
		}
	}
	batch, err := s.Client.Batch(ctx, reads[0].Owner, operations)
	for i, result := range batch.Results {
		if result.Get != nil {
			reads[i].got(result.Get)
		} else {
			reads[i].listed(result.List)
		}
	}
	return err
}

// Load implements Store.
func (s *Native) Load(ctx context.Context, records []Record) (revisions []uint64, err error) {
	puts := make([]client.Operation, len(records))
	for i, r := range records {
		puts[i] = putRequest(r, client.Lifetime{ExpiresAt: r.ExpiresAt.UTC()})
	}
	batch, err := s.Client.Batch(ctx, records[0].Owner, puts)
	if err != nil {
		return nil, err
	}
	for _, result := range batch.Results {
		revisions = append(revisions, result.Write.Revision)
	}
	return revisions, nil
}

// Erase implements Store.
func (s *Native) Erase(ctx context.Context, n Name) error {
	_, err := s.Client.EraseKey(ctx, client.EraseKeyRequest{Owner: n.Owner, Namespace: n.Namespace, Key: n.Key})
	return err
}

// CPUSeconds implements Store. It asks every node that has not been declared lost.
func (s *Native) CPUSeconds(ctx context.Context) map[string]float64 { return readAll(ctx, s.meters()) }

// A meter reads one process's CPU seconds.
type meter func(context.Context) (float64, error)

func (s *Native) meters() map[string]meter {
	meters := map[string]meter{}
	for _, member := range s.Client.Members() {
		if member.Lost {
			continue
		}
		meters[fmt.Sprintf("node-%d", member.ID)] = func(ctx context.Context) (float64, error) {
			state, err := s.Client.Node(ctx, member.Address)
			if err != nil {
				return 0, err
			}
			return state.CPUSeconds, nil
		}
	}
	return meters
}

// readAll reads the meters at once, so that their readings cover the same time.
func readAll(ctx context.Context, meters map[string]meter) map[string]float64 {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	var mu sync.Mutex
	var readers sync.WaitGroup
	readings := map[string]float64{}
	for name, read := range meters {
		readers.Go(func() {
			seconds, err := read(ctx)
			if err != nil {
				seconds = math.NaN()
			}
			mu.Lock()
			defer mu.Unlock()
			readings[name] = seconds
		})
	}
	readers.Wait()
	return readings
}
