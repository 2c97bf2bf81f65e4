package api

// PathStats takes a GetStats, and answers with wire.Stats.
const PathStats = "/v1/owners/stats"

// GetStats counts an owner's live memories.
type GetStats struct {
	Owner string `json:"owner"`
}
