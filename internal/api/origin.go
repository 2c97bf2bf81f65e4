package api

import "github.com/lanternway/lethe/internal/memory"

// An Origin ties a line of an export to the record that it was read from.
//
// if_epoch keeps an old export from undoing an erase, but a record also dies by
// a shortened deadline or a new policy, which raise no epoch. if_revision would
// cover those, and would make the export useless in any other cluster. So an
// Origin is an if_revision that holds only for the same name in the same cluster,
// or in one that was restored from it.
type Origin struct {
	Record   memory.Hash `json:"record"`
	Revision uint64      `json:"revision"`
}

// NewOrigin returns the origin of a memory in the cluster that Nodes names.
func NewOrigin(cluster string, m *Memory) *Origin {
	return &Origin{fingerprint(cluster, m.Name), m.Revision}
}

// Is reports whether the origin is that of this name in this cluster.
func (o *Origin) Is(cluster string, name Name) bool { return o.Record == fingerprint(cluster, name) }

func fingerprint(cluster string, n Name) memory.Hash {
	hasher := memory.Hasher{Key: memory.Hasher{}.Text(cluster)}
	return hasher.Name(memory.Name{Owner: n.Owner, Namespace: memory.NewNamespace(n.Namespace...), Key: n.Key})
}
