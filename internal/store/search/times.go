package search

import (
	"strings"
	"time"

	"github.com/tidwall/gjson"

	"github.com/lanternway/lethe/internal/base/memory"
)

// This file has the conditions on times.
// None counts from the present: an index and a walk rely on a verdict lasting until the record is written again.

// Times are a record's own, which a filter names as $created_at and $updated_at.
type Times struct{ Created, Updated memory.Time }

const toMinutes = len("2006-01-02T15:04")

const dateForms = `a time such as "2030-01-31T09:00:00+02:00", or a date such as "2030-01-31"; without a zone it is in UTC`

// addOwnTime takes {"$created_at": {"$gte": time, ...}}, and the same for $updated_at.
func (f *Filter) addOwnTime(field string, wanted outline) *memory.Error {
	before := len(f.conditions)
	for operator, operand := range wanted.fields {
		accepts, isOrder := orders[operator]
		if !isOrder {
			return invalid("filter on %s: %q is none of $gt, $gte, $lt and $lte", field, operator)
		}
		bound, ok := dateIn(operand)
		if !ok {
			bound, ok = parseDate(operand.Result)
		}
		if !ok {
			return invalid("filter on %s: %s takes %s", field, operator, dateForms)
		}
		f.conditions = append(f.conditions, condition{admits: func(times Times) bool {
			own := times.Updated
			if field == "$created_at" {
				own = times.Created
			}
			return accepts(own.UTC().Compare(bound))
		}})
		if err := f.countOne(); err != nil {
			return err
		}
	}
	if len(f.conditions) == before {
		return invalid(`filter on %s takes bounds, as in {"$gte": "2030-01-01", "$lt": "2030-02-01"}`, field)
	}
	return nil
}

// setDateTest takes a bound of the form {"$date": time}. A field that holds no time or date fails.
func (f *Filter) setDateTest(c *condition, operator string, operand outline) *memory.Error {
	bound, ok := dateIn(operand)
	if !ok || f.verbatim {
		return invalid(`filter on %q: %s takes a number or a string, or {"$date": ...} around %s`, c.path, operator, dateForms)
	}
	accepts := orders[operator]
	c.passes = func(field gjson.Result) bool {
		at, isTime := parseDate(field)
		return isTime && accepts(at.Compare(bound))
	}
	return nil
}

func (t *tally) noteDate(path string, literal outline) {
	if _, isDate := dateIn(literal); isDate {
		t.equalsDate = path
	}
}

// CheckDates refuses a test for equality with a $date, which is a literal there and so matches no time.
// It is for a request's arrival, since a log may hold such a filter.
func (f *Filter) CheckDates() *memory.Error {
	if f == nil || f.equalsDate == "" {
		return nil
	}
	return invalid(`filter on %q: only $gt, $gte, $lt and $lte read $date. Give both $gte and $lte for one instant, `+
		`or filter on %q for a value that has a field $date`, f.equalsDate, f.equalsDate+".$date")
}

// dateIn reads {"$date": time}.
func dateIn(operand outline) (at time.Time, ok bool) {
	for name, inner := range operand.fields {
		if at, ok = parseDate(inner.Result); !ok || name != "$date" {
			return at, false
		}
	}
	return at, ok
}

// parseDate reads a string with a date, alone or with a time of day. The seconds and the zone may be missing.
func parseDate(value gjson.Result) (time.Time, bool) {
	const date = len(time.DateOnly)
	if value.Type != gjson.String {
		return time.Time{}, false
	}
	text := value.Str
	if len(text) == date {
		text += "T00:00"
	}
	if len(text) < toMinutes || text[4] != '-' {
		return time.Time{}, false
	}
	if !strings.HasPrefix(text[toMinutes:], ":") {
		text = text[:toMinutes] + ":00" + text[toMinutes:]
	}
	if !strings.ContainsAny(text[toMinutes:], "Zz+-") {
		text += "Z"
	}
	return memory.ParseInstant(text)
}
