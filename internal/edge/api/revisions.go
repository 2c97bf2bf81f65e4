package api

import "github.com/lanternway/lethe/internal/base/memory"

// PathRevisions takes a ListRevisions.
const PathRevisions = "/v1/revisions/list"

// ListRevisions reads which revisions are live in a namespace and below it.
type ListRevisions struct {
	Owner     string   `json:"owner"`
	Namespace []string `json:"namespace,omitzero"`
	From      uint64   `json:"from,omitzero"`
}

// Revisions answers ListRevisions.
type Revisions struct {
	Runs    [][]uint64  `json:"runs"` // each with its first and its last
	OwnerID memory.Hash `json:"owner_id"`
	Era     uint64      `json:"era"`
}
