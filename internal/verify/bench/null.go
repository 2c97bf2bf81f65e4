package bench

import (
	"context"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/lanternway/lethe/internal/verify/ledger"
)

type null struct {
	*data
	namespaceAt map[string]int
	buffers     sync.Map // by *Read, which the driver reuses
}

// Null returns a store that keeps nothing and makes up its answers, so that a run
// shows the driver's own cost. Their content passes its check, and they are not judged.
func Null(d Data) Store {
	n := &null{data: newData(d, time.Now()), namespaceAt: map[string]int{}}
	for i, label := range d.Lasting {
		n.namespaceAt[label] = i + 1
	}
	return n
}

func (n *null) Read(_ context.Context, r *Read) error {
	owner, err := strconv.Atoi(r.Owner[strings.LastIndexByte(r.Owner, '-')+1:])
	buffer, known := n.buffers.Load(r)
	if !known {
		buffer = make([]byte, max(r.Limit, 1)*n.ValueBytes)
		n.buffers.Store(r, buffer)
	}
	c := n.collection(owner, n.namespaceAt[r.Namespace[0]])
	for i := range max(min(r.Limit, n.sizes[owner]), 1) {
		value := n.values.Append(buffer.([]byte)[i*n.ValueBytes:][:0], int(c), ledger.ID(i))
		r.Found = append(r.Found, Record{Name: n.name(c, ledger.ID(i)), Value: value, Revision: 1})
	}
	return err
}

func (n *null) ReadAll(ctx context.Context, reads []*Read) error {
	for _, r := range reads {
		if err := n.Read(ctx, r); err != nil {
			return err
		}
	}
	return nil
}

func (*null) Put(context.Context, Record) (uint64, error)      { return 1, nil }
func (*null) Load(context.Context, []Record) ([]uint64, error) { return nil, nil }
func (*null) Erase(context.Context, Name) error                { return nil }
func (*null) CPUSeconds(context.Context) map[string]float64    { return map[string]float64{} }
