package wire

import "github.com/lanternway/lethe/internal/base/memory"

// RepairShards bars lost nodes, and has survivors found their shards anew. It carries a Call.Repair, and needs store floor 7.
// Package repair has the whole.
const RepairShards Verb = "shards/repair"

// A RepairCall names the lost nodes, and every shard that has no majority without them.
type RepairCall struct {
	Lost   []NodeID      `json:"lost"`
	Shards []RepairOrder `json:"shards"`
}

// A RepairOrder chooses a shard's survivor.
type RepairOrder struct {
	Shard    GroupID     `json:"shard"`
	Changed  uint64      `json:"changed"` // it is refused if the shard's entry has changed since
	Survivor NodeID      `json:"survivor"`
	Time     memory.Time `json:"time"`             // the survivor's logged time
	Divided  bool        `json:"divided,omitzero"` // the survivor has carried out the split that the map orders
}

// A Repair is a Relocation to the survivor alone, which no majority has to agree to.
type Repair struct {
	Holders []NodeID `json:"holders"` // whose files may hold the shard's rows
}

// UnderRepair reports whether the shard's survivor has yet to serve it again.
func (s *Shard) UnderRepair() bool { return s.Move != nil && s.Move.Repair != nil }

// RepairedAt returns where a shard's log goes on after its nth repair. That is beyond every term and index of the
// lost replicas, so whatever remains of them is simply far behind.
func RepairedAt(n uint64) LogPosition { return LogPosition{Term: n << 32, Index: n << 44} }

// A Salvage is what a repair would get, or has got, from one replica.
type Salvage struct {
	Shard GroupID `json:"shard"`
	Range Range   `json:"range"`
	// Time is the replica's logged time. Later puts are lost.
	Time memory.Time `json:"time"`
	// Missed counts the notes of evidence that it takes from the backup target.
	Missed  int    `json:"missed"`
	Refusal string `json:"refusal,omitempty"`
}

// RepairState is how far a replica has come with the repairs of its shard.
type RepairState struct {
	Finished uint64  `json:"finished"`          // counts them, as Shard.Repairs does
	Last     Salvage `json:"last,omitzero"`     // of the latest that it has begun
	Problem  string  `json:"problem,omitempty"` // why it has not begun the one that is ordered
	Stranded bool    `json:"stranded,omitzero"` // it is the only voter, and its disk may be old
}
