package wire

import (
	"encoding/json"
	"strings"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/memory"
)

// From store version 5 on, a leader works out what a name means, and logs its answer.

// An Aim says that a request's erases have been checked. It holds so long as the shard has had so
// many migrations, of which the last is open or not.
type Aim struct {
	Renames int
	Open    bool
	Era     int // an erase of a namespace covers what a read of it showed in this rekey.Era
}

// Code is the binary form.
func (a *Aim) Code(c *codec.Coder) {
	codec.Int(c, &a.Renames)
	codec.Bool(c, &a.Open)
	codec.Int(c, &a.Era)
}

// Follows has, for each spelling of a policy's namespace, the earlier commits that the policy reaches
// back through. It is JSON in a string, so that policies can be compared.
type Follows string

// FollowsNone is that of a policy which covers only what its namespace showed when it was set.
const FollowsNone Follows = "[]"

// Steps returns those of one spelling.
func (f Follows) Steps(spelling int) []int {
	var all [][]int
	if json.Unmarshal([]byte(f), &all) != nil || spelling >= len(all) {
		return nil
	}
	return all[spelling]
}

// doubtMark ends the Follows of a policy in doubt. It is a list beyond those of the spellings,
// which store version 5 keeps through logs and backups, and never reads.
const doubtMark = ",[-1]]"

// InDoubt reports whether an upgrade has restated the policy, and could not tell all that it was meant for.
func (b Binding) InDoubt() bool { return strings.HasSuffix(string(b.Follows), doubtMark) }

// Doubted returns a binding, which has a list for each spelling, as one that is InDoubt.
func (b Binding) Doubted() Binding {
	if !b.InDoubt() {
		b.Follows = b.Follows[:len(b.Follows)-1] + doubtMark
	}
	return b
}

// Confirmed undoes Doubted.
func (b Binding) Confirmed() Binding {
	if b.InDoubt() {
		b.Follows = b.Follows[:len(b.Follows)-len(doubtMark)] + "]"
	}
	return b
}

// Naming is how a call that sets a policy wants its namespace understood.
type Naming struct {
	// CurrentNames covers what the namespace shows, and never reaches back through a re-key.
	CurrentNames bool `json:"current_names,omitzero"`
	// Confirm accepts what a policy in doubt covers, and takes a label such as * as plain text.
	Confirm bool `json:"confirm,omitzero"`
}

// SetLayout has the Result of a scan say how far the shard's migrations had come. It takes the Revision, so a GetStats has none.
func (r *Result) SetLayout(renames int, open bool) {
	if r.Revision = 2 * uint64(renames); open {
		r.Revision--
	}
}

// Layout is the same for two scans of an owner only if values had the same fields in both. It is zero if the shard does not say.
func (r *Result) Layout() uint64 { return r.Revision }

// NameOf returns the name that one of the request's operations gives.
func (r *Request) NameOf(op *Op) memory.Name {
	return memory.Name{Owner: r.Owner, Namespace: op.Namespace, Key: op.Key}
}
