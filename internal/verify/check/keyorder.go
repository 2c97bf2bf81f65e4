package check

import (
	"cmp"
	"strings"

	"github.com/lanternway/lethe/internal/base/memory"
)

// A KeyOrder is that of a list by key.
type KeyOrder struct {
	Descending bool   `json:"descending,omitempty"`
	Start      string `json:"start,omitempty"`
	End        string `json:"end,omitempty"`
}

func (o *KeyOrder) has(key string) bool { return key >= o.Start && (key < o.End || o.End == "") }

func (o *KeyOrder) compare(a, b memory.Name) int {
	if o.Descending {
		a, b = b, a
	}
	return cmp.Or(strings.Compare(a.Key, b.Key), compareNamespaces(a.Namespace, b.Namespace))
}

// checkListByKey judges a first page. A Conversation has the later ones.
func (h *hearing) checkListByKey() {
	order, more := h.op.Order, len(h.result.Cursor) > 0
	if len(h.returned) > h.op.Limit || more && len(h.returned) < h.op.Limit && h.size() < memory.MaxValueBytes {
		h.find([]Promise{Linearizable}, "a list by key is over its limit, or stopped short of it")
		return
	}
	var last *face
	for _, v := range h.returned {
		f := h.faceIn(v.record, h.scope, h.era, h.Version)
		if f == nil || !order.has(f.Key) || last != nil && order.compare(last.Name, f.Name) >= 0 {
			h.find([]Promise{Linearizable}, "a list is not in the order of its keys, or not within its bounds", v)
			return
		}
		last = f
	}
	if len(h.returned) > 1 {
		h.note(Linearizable, ListedByKey)
	}
	for v, f := range h.candidates() {
		if v.record.met != h.stamp && order.has(f.Key) && (!more || order.compare(f.Name, last.Name) < 0) && h.surelySelects(v, f) {
			h.checkMiss(v, h.overlooks(f))
		}
	}
}
