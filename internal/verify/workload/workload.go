// Package workload draws the calls and release histories that the drill and the
// simulator run. It is pure: the same seed, times and results give the same calls.
//
// A World is a fixed set of logical records. Releases says what they are called
// after each re-key. A Process draws calls on them and turns the replies into
// events for package check.
package workload

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
)

// Config shapes a workload. All processes of a run must have the same.
type Config struct {
	Seed       uint64
	Owners     int // made-up owners, drawn unevenly; default 8
	Keys       int // records of each; default 24
	HotOwners  int // owners that most adversarial calls aim at; default 2
	ValueBytes int // of text in each made-up value; default 16
	// Adversarial is the share of calls, from 0 to 1, that hunt for wrong
	// answers. The rest are assistant turns: six lists, three gets and a put.
	Adversarial float64
	// ShortLife bounds the lifetimes that are meant to run out, and the caps of
	// policies. The default is 4 s.
	ShortLife time.Duration
	// Suffix is added to each owner, so that every round of a long run can have
	// fresh owners, and be judged apart.
	Suffix string
	// Input, if there is any, replaces the made-up owners and records.
	Input []Record `json:"-"`
}

// A Record is a logical record, under the name that it has before any re-key.
type Record struct {
	memory.Name
	Value     json.RawMessage `json:"value"`
	Embedding []float32       `json:"embedding"`
}

// A World is the owners and logical records of a run. It never changes, so
// processes may share one.
type World struct {
	Config
	byOwner [][]*Record        // of the input
	shelves []memory.Namespace // the namespaces that re-keys move
	mark    string             // with a number, it begins the names that re-keys make, and none of the input
}

// madeUp are the namespaces of made-up records. The first three are shelves,
// and the last lies inside one.
var madeUp = []memory.Namespace{
	memory.NewNamespace("agent", "notes"),
	memory.NewNamespace("agent", "facts"),
	memory.NewNamespace("turns"),
	memory.NewNamespace("agent", "notes", "pinned"),
}

const maxShelves = 3

// New returns the world that cfg describes.
func New(cfg Config) *World {
	cfg.Owners, cfg.Keys = cmp.Or(cfg.Owners, 8), cmp.Or(cfg.Keys, 24)
	cfg.HotOwners, cfg.ValueBytes = cmp.Or(cfg.HotOwners, 2), cmp.Or(cfg.ValueBytes, 16)
	cfg.ShortLife = cmp.Or(cfg.ShortLife, 4*time.Second)
	w := &World{Config: cfg, shelves: madeUp[:maxShelves], mark: "r"}
	if len(cfg.Input) > 0 {
		w.index()
	}
	w.HotOwners = min(w.HotOwners, w.Owners)
	return w
}

// index groups the input by owner, and takes its first top-level namespaces as shelves.
func (w *World) index() {
	owners, tops := map[string]int{}, map[memory.Namespace]bool{}
	w.shelves = nil
	for i := range w.Input {
		record := &w.Input[i]
		if _, known := owners[record.Owner]; !known {
			owners[record.Owner] = len(w.byOwner)
			w.byOwner = append(w.byOwner, nil)
		}
		w.byOwner[owners[record.Owner]] = append(w.byOwner[owners[record.Owner]], record)
		for top := range record.Namespace.Prefixes() {
			if !tops[top] && len(w.shelves) < maxShelves {
				tops[top], w.shelves = true, append(w.shelves, top)
			}
			break
		}
	}
	if len(w.shelves) == 0 {
		w.shelves = []memory.Namespace{{}}
	}
	w.Owners = len(w.byOwner)
	for slices.ContainsFunc(w.Input, w.bearsMark) {
		w.mark += "r"
	}
}

func (w *World) bearsMark(record Record) bool {
	return slices.ContainsFunc(append(record.Namespace.Labels(), record.Owner, record.Key), func(part string) bool {
		rest, marked := strings.CutPrefix(part, w.mark)
		return marked && rest != "" && '0' <= rest[0] && rest[0] <= '9'
	})
}

// Records returns how many logical records there are.
func (w *World) Records() int { return cmp.Or(len(w.Input), w.Owners*w.Keys) }

// renewed reports whether reads may renew an owner's records. The other owners' deadlines stay exact.
func renewed(owner int) bool { return owner%2 == 0 }

// MayBeRenewed reports whether a read may prolong the i'th of the Records.
func (w *World) MayBeRenewed(i int) bool {
	if len(w.Input) == 0 {
		return renewed(i % w.Owners)
	}
	return renewed(slices.IndexFunc(w.byOwner, func(records []*Record) bool { return records[0].Owner == w.Input[i].Owner }))
}

// keys returns how many records an owner has.
func (w *World) keys(owner int) int {
	if w.byOwner != nil {
		return len(w.byOwner[owner])
	}
	return w.Keys
}

// record returns one of an owner's records. Made-up owners come in two groups,
// so that a pattern can select one, and share keys across namespaces, so that a
// mix-up of names meets a record.
func (w *World) record(owner, key int) Record {
	if w.byOwner != nil {
		return w.own(*w.byOwner[owner][key])
	}
	return w.own(Record{Name: memory.Name{
		Owner:     fmt.Sprintf("%s-%d", [...]string{"user", "team"}[owner%2], owner),
		Namespace: madeUp[key%len(madeUp)],
		Key:       fmt.Sprintf("k%d", key/len(madeUp)),
	}})
}

func (w *World) own(record Record) Record {
	record.Owner += w.Suffix
	return record
}
