package bench

import (
	"context"
	"fmt"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/rekey"
)

// Native is Lethe through its Go client.
type Native struct {
	Client  *client.Client
	Version client.Version // the Client's

	mapping atomic.Pointer[rekey.Mapping]
}

func putRequest(r Record) client.PutRequest {
	return client.PutRequest{Owner: r.Owner, Namespace: r.Namespace, Key: r.Key, Value: r.Value, Lifetime: client.Lifetime{TTL: Lifetime}}
}

func nativeRecord(m *client.Memory) Record {
	return Record{Name{m.Owner, m.Namespace, m.Key}, m.Value, m.Revision}
}

// Put implements Store.
func (s *Native) Put(ctx context.Context, r Record) (uint64, error) {
	written, err := s.Client.Put(ctx, putRequest(r))
	return written.Revision, err
}

// Get implements Store.
func (s *Native) Get(ctx context.Context, n Name) (Record, bool, error) {
	got, err := s.Client.Get(ctx, client.GetRequest{Owner: n.Owner, Namespace: n.Namespace, Key: n.Key})
	if err != nil || got.Memory == nil {
		return Record{}, false, err
	}
	return nativeRecord(got.Memory), true, nil
}

// List implements Store.
func (s *Native) List(ctx context.Context, owner string, namespace []string, limit int, page []Record) ([]Record, error) {
	got, err := s.Client.List(ctx, client.ListRequest{Owner: owner, Namespace: namespace, Limit: limit})
	for i := range got.Memories {
		page = append(page, nativeRecord(&got.Memories[i]))
	}
	return page, err
}

// Load implements Store.
func (s *Native) Load(ctx context.Context, records []Record) (revisions []uint64, err error) {
	puts := make([]client.Operation, len(records))
	for i, r := range records {
		puts[i] = putRequest(r)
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
