package shard_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// Names are drawn from a small world that migrations map onto itself, so that
// they are retired, claimed and used again. Every part starts with the marker,
// and so does all content, which lets a test look for them on disk.
const marker = "§secret"

var (
	ownerForms = []string{marker + "u:{n}", marker + "v:{n}", marker + "w:{n}"}
	keyForms   = []string{marker + "k{id}", marker + "j{id}", marker + "i{id}"}
	places     = [][]string{{marker + "a"}, {marker + "b"}, {marker + "p", marker + "c"}, {marker + "p", marker + "d"}}
	fields     = []string{"text", "content"}
)

type dice struct{ *rand.Rand }

func (d dice) oneIn(n int) bool { return d.IntN(n) == 0 }

func pick[T any](d dice, from []T) T { return from[d.IntN(len(from))] }

func pickTwo[T any](d dice, from []T) (*T, *T) {
	order := d.Perm(len(from))
	return &from[order[0]], &from[order[1]]
}

func (d dice) name() memory.Name {
	labels := pick(d, places)
	if d.oneIn(4) {
		labels = append(slices.Clip(labels), marker+"below")
	}
	return memory.Name{
		Owner:     strings.Replace(pick(d, ownerForms), "{n}", fmt.Sprint(d.IntN(2)), 1),
		Namespace: memory.NewNamespace(labels...),
		Key:       strings.Replace(pick(d, keyForms), "{id}", fmt.Sprint(d.IntN(2)), 1),
	}
}

// scope returns a namespace that covers the name's, and is not the root.
func (d dice) scope(name memory.Name) memory.Namespace {
	labels := name.Namespace.Labels()
	return memory.NewNamespace(labels[:1+d.IntN(len(labels))]...)
}

func (d dice) value() []byte {
	field, padding := fields[0], 0
	if d.oneIn(6) {
		field = fields[1]
	}
	if d.oneIn(5) {
		padding = 2020 + d.IntN(5) // a renamed field can take it over the inline limit
	}
	return fmt.Appendf(nil, `{"n":%d,%q:"%s%s"}`, d.IntN(4), field, marker, strings.Repeat(".", padding))
}

func (d dice) embedding() memory.Vector {
	return memory.VectorOf([]float32{1, float32(d.IntN(5)), float32(d.IntN(5))}[:2+min(1, d.IntN(8))])
}

// query draws text, an embedding or both. The words are those of a value's "n".
func (d dice) query() (text string, embedding memory.Vector) {
	if d.oneIn(3) {
		return "", d.embedding()
	}
	if d.oneIn(2) {
		embedding = d.embedding()
	}
	return fmt.Sprint(d.IntN(4), d.IntN(4)), embedding
}

func (d dice) lifetime(now memory.Time) memory.Lifetime {
	switch d.IntN(6) {
	case 0:
		return ttl(time.Duration(1+d.IntN(20_000)) * time.Millisecond)
	case 1:
		return memory.Lifetime{Deadline: now.Add(time.Duration(d.IntN(40)-2) * time.Second)}
	case 2:
		return ttl(24 * time.Hour)
	}
	return forever
}

// op draws an operation that may be part of a batch.
func (d dice) op(name memory.Name, now memory.Time) wire.Op {
	op := wire.Op{Namespace: name.Namespace, Key: name.Key}
	op.Kind = pick(d, []wire.OpKind{
		wire.Put, wire.Put, wire.Put, wire.Put, wire.Put, wire.Put, wire.Touch, wire.EraseKey,
		wire.Get, wire.Get, wire.List, wire.List, wire.Search, wire.ListNamespaces,
	})
	switch op.Kind {
	case wire.Put, wire.Touch:
		op.Lifetime = d.lifetime(now)
		if op.Kind == wire.Put {
			if op.Value = d.value(); d.oneIn(2) {
				op.Embedding, op.Unindexed = d.embedding(), d.oneIn(6)
			}
		}
	case wire.List, wire.Search, wire.ListNamespaces:
		op = wire.Op{Kind: op.Kind, Limit: 1 + d.IntN(8), Offset: max(0, d.IntN(8)-5)}
		if !d.oneIn(3) {
			op.Namespace = d.scope(name)
		}
		if d.oneIn(3) {
			op.Filter = fmt.Appendf(nil, `{"n":{"$gt":0},%q:{"$gt":""}}`, pick(d, fields))
		}
		if op.Kind == wire.Search {
			op.Query, op.Embedding = d.query()
		}
		if op.Kind == wire.ListNamespaces {
			op.Namespace, op.Prefix = memory.Namespace{}, op.Namespace
		}
	default:
	}
	op.WithEmbeddings = !op.Kind.Writes() && d.oneIn(2)
	return op
}

// migration draws one of every form: owners, namespaces, keys, or both of the
// last two; for all owners or some; with or without fields.
func (d dice) migration() wire.Migration {
	m := wire.Migration{Name: "m", Version: 2}
	form := d.IntN(4)
	if form == 0 {
		m.From.Owner, m.To.Owner = pickTwo(d, ownerForms)
	} else if d.oneIn(3) {
		m.From.Owner = new(pick(d, ownerForms))
	}
	if form&1 != 0 {
		m.From.Namespace, m.To.Namespace = pickTwo(d, places)
	}
	if form&2 != 0 {
		m.From.Key, m.To.Key = pickTwo(d, keyForms)
	}
	if d.oneIn(3) {
		m.Fields = map[string]string{fields[0]: fields[1]}
	}
	return m
}

func (d dice) policies() (policies []wire.Policy) {
	for range d.IntN(3) {
		policies = append(policies, wire.Policy{Namespace: d.scope(d.name()), MaxTTLSeconds: pick(d, []int64{2, 10, 60})})
	}
	return policies
}
