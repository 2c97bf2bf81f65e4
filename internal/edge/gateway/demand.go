package gateway

import (
	"bytes"
	"encoding/binary"
	"hash/maphash"
	"net/url"
	"strings"
	"time"

	"github.com/tidwall/gjson"

	"github.com/lanternway/lethe/internal/base/admit"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/edge/api"
	"github.com/lanternway/lethe/internal/wire"
)

// decodedRecordBytes is what a record or an operation takes on its way through a gateway, beside its content.
const decodedRecordBytes = 512

// decodedNameBytes is the same for a name in a list, which is held in three forms.
const decodedNameBytes = 2 * wire.ItemBytes

// A demand is what a glance tells of a request that has yet to be decoded. It decides
// only whose turn the request takes within its tenant, and what it is charged.
type demand struct {
	class      admit.Class
	tenant     wire.KeyID
	deadline   time.Duration
	impatient  bool          // it has told no timeout
	stalls     *admit.Stalls // then, those after which it may wait long
	operations int           // at most

	strandedRoom int64 // as in session.Request

	body      []byte
	url       *url.URL
	templates Templates
	owner     memory.Hash // zero until a gate has asked
}

// glance takes a pointer to the kind of body that the request should have.
func (d *demand) glance(kind any) {
	d.class, d.operations = admit.Control, 1
	switch kind.(type) {
	case *api.Get, *api.List, *api.Search, *api.ListNamespaces, *api.ListRevisions, *api.GetStats, *api.GetItem, *api.SearchItems, *api.ListItemNamespaces:
		d.class = admit.Read
	case *api.Put, *api.Touch, *api.PutItem:
		d.class = admit.Write
	case *api.Import, *api.ListOwners, *api.ListErasures:
		d.class = admit.Bulk
	case *api.Batch:
		d.operations = min(bytes.Count(d.body, []byte("{"))/2, wire.MaxOps)
		switch {
		case bytes.Contains(d.body, []byte(`"erase"`)):
		case bytes.Contains(d.body, []byte(`"put"`)):
			d.class = admit.Write
		default:
			d.class = admit.Read
		}
	}
	if len(d.body) > admit.BulkBytes {
		d.class = admit.Bulk
	}
}

// cpuCost is in small puts.
func (d *demand) cpuCost() int64 { return int64(1 + len(d.body)>>12 + d.operations/4) }

func (d *demand) decodedBytes() int64 {
	names := min(bytes.Count(d.body, []byte("{")), api.MaxObjects) // at most
	return int64(len(d.body) + decodedRecordBytes*d.operations + decodedNameBytes*names)
}

var ownerSeed = maphash.MakeSeed()

func hashOfOwner(name string) (hash memory.Hash) {
	binary.LittleEndian.PutUint64(hash[:], maphash.String(ownerSeed, name))
	return hash
}

func (d *demand) work(class admit.Class, cost int64) admit.Work {
	if d.owner == (memory.Hash{}) {
		d.owner = hashOfOwner(d.ownerName())
	}
	return admit.Work{Class: class, Tenant: d.tenant, Owner: d.owner, Cost: cost, Deadline: d.deadline, Impatient: d.impatient, Stalls: d.stalls}
}

// ownerName is empty for a request about nobody's memories.
func (d *demand) ownerName() string {
	if !strings.HasPrefix(d.url.Path, "/store/") {
		return gjson.GetBytes(d.body, "owner").Str
	}
	var labels []string
	if len(d.body) == 0 {
		labels = strings.Split(d.url.Query().Get("namespace"), ".")
	}
	for _, field := range []string{"namespace", "namespace_prefix", "prefix"} {
		for _, label := range gjson.GetBytes(d.body, field).ForEach {
			if labels = append(labels, label.Str); len(labels) > 2*memory.MaxLabels {
				return ""
			}
		}
	}
	home, _ := d.templates.homeOf(labels) // its handler will refuse one that has none
	return home.owner
}
