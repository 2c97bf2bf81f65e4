package check

import (
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/tidwall/gjson"

	"github.com/lanternway/lethe/internal/base/memory"
)

// A layout is the field renames that a record has been through. Equal layouts
// are the same pointer, and nil is the first.
type layout struct {
	before *layout
	fields *migration
}

func (j *judge) layoutAfter(l *layout, m *migration) *layout {
	if len(m.Fields) == 0 {
		return l
	}
	key := layout{l, m}
	if j.layouts[key] == nil {
		j.layouts[key] = &key
	}
	return j.layouts[key]
}

func (l *layout) descendsFrom(ancestor *layout) bool {
	return l == ancestor || l != nil && l.before.descendsFrom(ancestor)
}

// convert returns a value that was written in one layout as another shows it.
func convert(value string, from, to *layout) string {
	switch {
	case from == to:
		return value
	case to.descendsFrom(from):
		return renameFields(convert(value, from, to.before), to.fields.Fields)
	}
	return convert(renameFields(value, invert(from.fields.Fields)), from.before, to)
}

func invert(renames map[string]string) map[string]string {
	back := map[string]string{}
	for old, renamed := range renames {
		back[renamed] = old
	}
	return back
}

// renameFields changes the names of top-level fields and no other byte.
func renameFields(value string, renames map[string]string) string {
	var out strings.Builder
	copied := 0
	if object := gjson.Parse(value); object.IsObject() {
		object.ForEach(func(key, _ gjson.Result) bool {
			if renamed, ok := renames[key.Str]; ok {
				out.WriteString(value[copied:key.Index])
				out.WriteString(strconv.Quote(renamed))
				copied = key.Index + len(key.Raw)
			}
			return true
		})
	}
	return out.String() + value[copied:]
}

// A rendering is a put's value in one layout.
type rendering struct {
	from, to *layout
	text     string
	hash     uint64
}

func (w *write) render(from, to *layout) *rendering {
	i := slices.IndexFunc(w.renderings, func(r rendering) bool { return r.from == from && r.to == to })
	if i < 0 {
		text := convert(w.op.Value, from, to)
		i, w.renderings = len(w.renderings), append(w.renderings, rendering{from, to, text, xxhash.Sum64String(text)})
	}
	return &w.renderings[i]
}

// passes tells whether a value has each of the filter's fields, with an equal literal.
// It knows $or, $not and $exists too, and lower bounds of $created_at, $updated_at and dates.
func passes(filter, value string, own times) verdict {
	all := surelyPasses
	gjson.Parse(filter).ForEach(func(field, want gjson.Result) bool {
		got, this := gjson.Get(value, field.Str), fails
		switch {
		case field.Str == "$or":
			for _, each := range want.Array() {
				this = max(this, passes(each.Raw, value, own))
			}
		case field.Str == "$not":
			this = surelyPasses - passes(want.Raw, value, own)
		case field.Str == "$updated_at":
			this = own.updated.isAtLeast(want)
		case field.Str == "$created_at":
			this = own.created.isAtLeast(want)
		case want.Get("$gte").IsObject():
			this = verdictOf(isDatedFrom(got, want.Get("$gte.$date")))
		case want.IsObject():
			this = verdictOf(got.Exists() == want.Get("$exists").Bool())
		default:
			this = verdictOf(got.Exists() && got.Type == want.Type && got.Str == want.Str && got.Num == want.Num)
		}
		all = min(all, this)
		return all != fails
	})
	return all
}

// similarity is the cosine of two vectors, or NaN if they cannot be compared.
func similarity(a, b memory.Vector) float64 {
	a, b = a.Floats(), b.Floats()
	if len(a) != len(b) {
		return math.NaN()
	}
	var ab, aa, bb float64
	for i := range a.Dimensions() {
		x, y := float64(a.At(i)), float64(b.At(i))
		ab, aa, bb = ab+x*y, aa+x*x, bb+y*y
	}
	return ab / math.Sqrt(aa*bb)
}
