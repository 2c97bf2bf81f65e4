package bench

import (
	"bytes"
	"context"
	"encoding/binary"
	"hash/crc32"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/lanternway/lethe/internal/verify/ledger"
)

type null struct {
	*data
	namespaceAt map[string]int
	pages       sync.Map // of values, by *Read, which the driver reuses
	template    []byte   // all values differ from it only in their checksums
	textSum     uint32
}

// Null returns a store that keeps nothing and makes up its answers, so that a run
// shows the driver's own cost. Their content passes its check, and they are not judged.
func Null(d Data) Store {
	n := &null{data: newData(d, time.Now()), namespaceAt: map[string]int{}}
	for i, label := range d.Lasting {
		n.namespaceAt[label] = i + 1
	}
	n.template = n.value(0, 0)
	text, _ := n.split(n.template)
	n.textSum = crc32.Checksum(text, castagnoli)
	return n
}

func (n *null) Read(_ context.Context, r *Read) error {
	owner, err := strconv.Atoi(r.Owner[strings.LastIndexByte(r.Owner, '-')+1:])
	page, known := n.pages.Load(r)
	if !known {
		page = bytes.Repeat(n.template, max(r.Limit, 1))
		n.pages.Store(r, page)
	}
	c, name := n.collection(owner, n.namespaceAt[r.Namespace[0]]), r.Name
	for i := range max(min(r.Limit, n.sizes[owner]), 1) {
		value := page.([]byte)[i*n.ValueBytes:][:n.ValueBytes]
		_, checksum := n.split(value)
		binary.LittleEndian.PutUint64(checksum, n.checksum(n.textSum, c, ledger.ID(i)))
		name.Key = strconv.Itoa(i)
		r.Found = append(r.Found, Record{Name: name, Value: value, Revision: 1})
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

// MakesUpAnswers marks a store that is neither loaded nor judged.
func (*null) MakesUpAnswers() {}

func (*null) Put(context.Context, Record) (uint64, error)      { return 1, nil }
func (*null) Load(context.Context, []Record) ([]uint64, error) { return nil, nil }
func (*null) Erase(context.Context, Name) error                { return nil }
func (*null) CPUSeconds(context.Context) map[string]float64    { return map[string]float64{} }
