package search_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"math/big"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/search"
)

var filterCases = []struct {
	filter          string
	matches, misses []string
}{
	{`null`, []string{`1`, `{}`}, nil},
	{` {} `, []string{`1`, `{}`}, nil},
	{`{"n":1}`, []string{`{"n":1.0}`, `{"n":10e-1}`, ` {"\u006e" : 0.01E+2}`, `{"n":2,"n":1}`}, []string{`{"n":"1"}`, `{"n":[1]}`, `{"n":true}`, `{"n":-1}`, `{"n":10}`, `{"n":1.0000000000000000001}`, `{}`, `[1]`, `1`}},
	{`{"n":0}`, []string{`{"n":-0}`, `{"n":0.0e99}`}, []string{`{"n":1e-400}`, `{"n":null}`, `{"n":false}`}},
	{`{"n":9007199254740993}`, []string{`{"n":9007199254740993.0}`}, []string{`{"n":9007199254740992}`}},
	{`{"n":{"$gt":18446744073709551616}}`, []string{`{"n":18446744073709551617}`, `{"n":1e99999999999999999999}`}, []string{`{"n":18446744073709551616}`, `{"n":1e-99999999999999999999}`, `{"n":"9"}`}},
	{`{"n":{"$gte":-2.5,"$lt":0.1}}`, []string{`{"n":-2.50}`, `{"n":-1}`, `{"n":0}`, `{"n":0.09}`}, []string{`{"n":-10}`, `{"n":0.1}`, `{"n":null}`, `{}`}},
	{`{"s":{"$lte":"2027-01"}}`, []string{`{"s":"2026"}`, `{"s":"2027-01"}`}, []string{`{"s":"2027-01-04"}`, `{"s":1}`}},
	{`{"s":"é😀"}`, []string{`{"s":"\u00e9\ud83d\ude00"}`}, []string{`{"s":"É😀"}`}},
	{`{"s":"\ud800\u0061"}`, []string{`{"s":"\ud800a"}`}, []string{`{"s":"\ud800\u0062"}`}},
	{`{"a":null}`, []string{`{"a":null}`}, []string{`{}`, `{"a":false}`, `{"a":"Null"}`}},
	{`{"a":{"$ne":1}}`, []string{`{"a":2}`, `{"a":"1"}`, `{}`, `7`}, []string{`{"a":1.0}`}},
	{`{"a":{"$in":[1,"x",null,[2]]}}`, []string{`{"a":1e0}`, `{"a":"x"}`, `{"a":null}`, `{"a":[2.0]}`}, []string{`{"a":2}`, `{}`}},
	{`{"tags":{"$in":["red","blue"]}}`, []string{`{"tags":["green","red"]}`, `{"tags":"blue"}`}, []string{`{"tags":["green"]}`, `{"tags":[]}`, `{"tags":[["red"]]}`, `{"tags":{"x":"red"}}`}},
	{`{"tags":{"$nin":["red"]}}`, []string{`{"tags":["green"]}`, `{"tags":[]}`}, []string{`{"tags":["green","red"]}`}},
	{`{"app.version":2}`, []string{`{"app.version":2}`, `{"app":{"version":1},"app.version":2}`, `{"app":{"version":2},"app.version":1}`}, []string{`{"app.version":2,"app.version":3}`, `{"app":2}`}},
	{`{"a.b.c":{"$ne":1}}`, []string{`{"a.b":{"c":2}}`, `{"a.":{"c":1}}`}, []string{`{"a.b":{"c":1}}`, `{"a":{"b.c":1}}`}},
	{`{"meta":{"score":{"$gt":3},"kind":"fact"}}`, []string{`{"meta":{"kind":"fact","score":4,"more":1}}`}, []string{`{"meta":{"kind":"fact","score":3}}`, `{"meta":{"score":4}}`}},
	{`{"at":{"$gt":"2027-01-05T12:00:00+02:00"}}`, []string{`{"at":"2027-01-05T10:00:00.5Z"}`, `{"at":"2027-01-05 06:00:00-0500"}`, `{"at":"2027-01-06"}`}, []string{`{"at":"2027-01-05T13:00:00+04:00"}`, `{"at":"2027-01-05t10:00:00z"}`}},
	{`{"at":"2027-01-05T12:00:00+02:00"}`, []string{`{"at":"2027-01-05T10:00:00.000Z"}`, `{"at":"2027-01-05 11:00:00+01"}`}, []string{`{"at":"2027-01-05T12:00:00Z"}`, `{"at":"2027-01-05T10:00:00"}`}},
	{`{"price":{"$eq":{"lte":3}},"shift":{"in":9,"out":17},"or":["x"]}`, []string{`{"price":{"lte":3},"shift":{"out":17,"in":9},"or":["x"]}`}, []string{`{"price":2}`}},
	{`{"a":{"$nin":[1,true]}}`, []string{`{"a":false}`, `{}`}, []string{`{"a":true}`}},
	{`{"a":{"$in":[]}}`, nil, []string{`{"a":[]}`, `{}`}},
	{`{"a.b":1,"c":true}`, []string{`{"c":true,"a":{"b":1}}`}, []string{`{"a":{"b":1}}`, `{"a":[{"b":1}],"c":true}`, `{"a":{"b":2},"c":true}`}},
	{`{"a" : {"b\"]" : {"\u0024gt" : 1}, "c":["$x\\"]} } `, []string{`{"a":{"b\"]":2,"c":[ "$x\\" ]}}`}, []string{`{"a":{"b\"]":1,"c":["$x\\"]}}`}},
	{`{"a*#":1}`, []string{`{"a*#":1}`}, []string{`{"ab#":1}`}},
	{`{"a":{"x":1,"y":["p","q"]}}`, []string{`{"a":{"y":["p","q"],"x":1.0}}`}, []string{`{"a":{"x":1,"y":["q","p"]}}`, `{"a":{"x":1,"y":["pq"]}}`, `{"a":{"x":1,"y":["p","q"],"z":0}}`}},
	{`{"a":{"$eq":{"$ref":1}}}`, []string{`{"a":{"$ref":1}}`}, []string{`{"a":{}}`}},
	{`{"$or":[{"a":1,"b":1},{"c":{"$gt":1}}],"d":1}`, []string{`{"a":1,"b":1,"d":1}`, `{"c":2,"d":1}`}, []string{`{"a":1,"d":1}`, `{"c":2}`, `1`}},
	{`{"$not":{"a":1,"b":1}}`, []string{`{"a":1}`, `{}`, `1`}, []string{`{"a":1,"b":1}`}},
	{`{"\u0024not":{"$or":[{"a":1},{"$not":{"b":1}}]}}`, []string{`{"b":1}`}, []string{`{"a":1,"b":1}`, `{}`}},
	{`{"$or":[{}],"a":{"$eq":{"$or":1}}}`, []string{`{"a":{"$or":1}}`}, []string{`{}`}},
	{`{"$not":{}}`, nil, []string{`{}`, `1`}},
	{`{"a":{"b":{"$exists":true}},"c":{"$exists":false}}`, []string{`{"a":{"b":null}}`, `{"a.b":false}`}, []string{`{"a":{}}`, `{"a":{"b":1},"c":null}`}},
	{`{"s":{"$contains":"é 1"}}`, []string{`{"s":"caf\u00e9 12"}`, `{"s":[1,"é 1"]}`}, []string{`{"s":"É 1"}`, `{"s":{"é 1":"é 1"}}`, `{}`}},
	{`{"s":{"$contains":"1"}}`, []string{`{"s":"1"}`}, []string{`{"s":1}`, `{"s":[["1"]]}`}},
	{`{"s":{"$icontains":"οδός"}}`, []string{`{"s":"Η ΟΔΌΣ"}`}, []string{`{"s":"οδος"}`}},
}

func TestFilter(t *testing.T) {
	for _, c := range filterCases {
		f, err := search.ParseFilter([]byte(c.filter))
		if err != nil {
			t.Fatalf("%s: %v", c.filter, err)
		}
		for i, value := range slices.Concat(c.matches, c.misses) {
			if want := i < len(c.matches); f.Match([]byte(value)) != want {
				t.Errorf("%s on %s: want %t", c.filter, value, want)
			}
		}
	}
}

func wantFromItsFloor(t *testing.T, filter, value string, below, from bool) {
	t.Helper()
	for fence, want := range map[memory.Version]bool{memory.ExactFilters - 1: below, memory.ExactFilters: from} {
		if f, err := search.ParseFilterAt(fence, []byte(filter)); err != nil || f.Match([]byte(value)) != want {
			t.Errorf("%s on %s at floor %d: want %t, and the error is %v", filter, value, fence, want, err)
		}
	}
}

func TestAFilterTellsTheHalvesOfSurrogatePairsApart(t *testing.T) {
	for filter, value := range map[string]string{
		`{"s":"\ud800"}`:                  `{"s":"\ud801"}`,
		`{"s":"\ufffd"}`:                  `{"s":"\udc00"}`,
		`{"s":{"$in":["\ud800\n"]}}`:      `{"s":["\ud801\n"]}`,
		`{"s":{"$gte":"\ud801"}}`:         `{"s":"\ud800"}`,
		`{"s":{"$contains":"\ud800"}}`:    `{"s":"a\ud801b"}`,
		`{"s":{"$icontains":"A\ud800B"}}`: `{"s":"a\ud801b"}`,
		`{"\ud800":1}`:                    `{"\ud801":1}`,
		`{"a":{"\ud800":{"$gt":0}}}`:      `{"a":{"\ud801":1}}`,
		`{"a":{"$eq":{"\ud800":"x"}}}`:    `{"a":{"\ud801":"x"}}`,
	} {
		wantFromItsFloor(t, filter, value, true, false)
	}
	for filter, value := range map[string]string{
		`{"s":"\ud800"}`:                          `{"s":"\uD800"}`,
		`{"s":"\ufffd\ud83d\ude00\u00e9"}`:        `{"s":"�😀é"}`,
		`{"s":"\ud800\ud83d\ude00\u0041\/\"\\u"}`: `{"s":"\ud800😀A/\u0022\u005cu"}`,
		`{"s":"\udc00\b\f\n\r\t"}`:                `{"s":"\udc00\u0008\u000c\u000a\u000d\u0009"}`,
		`{"s":{"$icontains":"A\ud800Σ"}}`:         `{"s":"한a\ud800ς"}`,
		`{"\ud800":{"\udfff":{"$gt":0}}}`:         `{"\ud800":{"\udfff":1}}`,
	} {
		wantFromItsFloor(t, filter, value, true, true)
	}
}

func TestATimeWithAZoneNeedsNoSeconds(t *testing.T) {
	const due = `{"at":"2027-01-05T14:00+02:00"}`
	wantFromItsFloor(t, `{"at":{"$lt":"2027-01-05T13:00:00Z"}}`, due, false, true)
	wantFromItsFloor(t, `{"at":{"$gt":"2027-01-05T13:00Z"}}`, due, true, false)
	wantFromItsFloor(t, `{"at":"2027-01-05T12:00:00Z"}`, due, false, true)
	wantFromItsFloor(t, `{"at":{"$in":["2027-01-05 07:00-05"]}}`, due, false, true)
	wantFromItsFloor(t, `{"at":"2027-01-05T12:00"}`, due, false, false)
}

func TestFilterErrorsNameTheCause(t *testing.T) {
	for text, cause := range map[string]string{
		`{"a":`:                                          "not valid JSON",
		`[1]`:                                            "must be an object",
		`{"a":{"$regex":"x"}}`:                           `unknown operator "$regex"; the operators are $eq`,
		`{"a":{"$gt":1,"b":2}}`:                          `unknown operator "b"`,
		`{"$and":[]}`:                                    `"$and" in place of a field`,
		`{"$or":[]}`:                                     "one or more filters",
		`{"$or":{"a":{}}}`:                               "one or more filters",
		`{"$not":[{"a":1}]}`:                             "$not one filter",
		`{"$or":[{"a":{"lte":3}}]}`:                      "without its $",
		`{"$created_at":"2030-01-31"}`:                   "takes bounds",
		`{"$created_at":{"gte":"2030-01-31"}}`:           "none of $gt",
		`{"$updated_at":{"$gt":1893456000}}`:             "takes a time",
		`{"$expires_at":{"$gt":"2030-01-31"}}`:           "only $or, $not, $created_at and $updated_at",
		`{"a":{"$gt":{"$date":"2030-02-30"}}}`:           "around a time",
		`{"a":{"$exists":1}}`:                            "takes true or false",
		`{"a":{"$contains":1}}`:                          "takes a string",
		`{"$or":[{}` + strings.Repeat(`,{}`, 256) + `]}`: "more than 256 conditions",
		`{"$or":[{}` + strings.Repeat(`,{"a":1,"b":1}`, 86) + `]}`: "more than 256 conditions",
		`{"price":{"lte":3}}`:                          "without its $",
		`{"a":{"price":{"GTE":1,"LT":3}}}`:             "without its $",
		`{"a":{"b":{"$gt":1},"c":{"in":[1]}}}`:         `"a.c" has an operator without its $`,
		`{"OR":[{"a":1},{"b":2}]}`:                     "use $in for alternatives",
		`{"and":[{"a":{"$gt":1}}]}`:                    "all of its conditions must hold",
		`{"NOT":{"a":{"$gt":1}}}`:                      "$ne or $nin to exclude",
		`{"a":[{"$gt":1}]}`:                            "inside a list",
		`{"a":{"b":{"$regex":"x"}}}`:                   `"a.b": unknown operator "$regex"`,
		`{"a":{"$in":1}}`:                              "takes a list",
		`{"a":{"$gt":null}}`:                           "takes a number or a string",
		`{"a":[1e99999999999999]}`:                     "exponent",
		`{"a":1` + strings.Repeat(`,"a":1`, 256) + `}`: "more than 256 conditions",
	} {
		if _, err := search.ParseFilter([]byte(text)); err == nil || !strings.Contains(err.Message, cause) {
			t.Errorf("%.40s: got %v, want %q", text, err, cause)
		}
	}
}

func TestLoggedFiltersKeepTheMeaningOfVersion2(t *testing.T) {
	for _, c := range []struct {
		filter, value string
		want          bool
	}{
		{`{"price":{"lte":3}}`, `{"price":{"lte":3}}`, true},
		{`{"OR":[{"a":1}]}`, `{"OR":[{"a":1}]}`, true},
		{`{"a":{"b":{"$gt":1}}}`, `{"a":{"b":2}}`, false},
		{`{"a.b":1}`, `{"a.b":1}`, false},
		{`{"a.b":1}`, `{"a":{"b":1}}`, true},
		{`{"a":{"$in":[1]}}`, `{"a":[1]}`, false},
		{`{"a":{"$lt":"2027-01-05T12:00:00+02:00"}}`, `{"a":"2027-01-05T11:00:00Z"}`, true},
		{`{"a":"2027-01-05T12:00:00+02:00"}`, `{"a":"2027-01-05T10:00:00Z"}`, false},
	} {
		if f, err := search.ParseLoggedFilter([]byte(c.filter)); err != nil || f.Match([]byte(c.value)) != c.want {
			t.Errorf("%s on %s: want %t (%v)", c.filter, c.value, c.want, err)
		}
	}
}

var longExponent = regexp.MustCompile(`[eE][-+]?\d{4}`) // too slow for big.Rat

func FuzzFilter(f *testing.F) {
	for _, c := range filterCases {
		for _, value := range slices.Concat(c.matches, c.misses) {
			f.Add([]byte(c.filter), []byte(value))
		}
	}
	f.Fuzz(func(t *testing.T, text, value []byte) {
		filter, err := search.ParseFilter(text)
		if err != nil || text == nil || memory.CheckJSON("value", value) != nil {
			return
		}
		got := filter.Match(value)
		if longExponent.Match(text) || longExponent.Match(value) {
			return
		}
		if want := naiveMatch(text, decode(value)); got != want {
			t.Fatalf("got %t, want %t", got, want)
		}
	})
}

func decode(text []byte) (value any) {
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.UseNumber()
	_ = decoder.Decode(&value)
	return value
}

// members yields an object's fields, repeated ones included.
func members(object []byte, visit func(name string, value json.RawMessage)) {
	decoder := json.NewDecoder(bytes.NewReader(object))
	if first, _ := decoder.Token(); first != json.Delim('{') {
		return
	}
	for decoder.More() {
		var value json.RawMessage
		name, _ := decoder.Token()
		_ = decoder.Decode(&value)
		visit(name.(string), value)
	}
}

// naiveMatch is the filter language on encoding/json and math/big.
func naiveMatch(filter []byte, value any) bool {
	all := true
	members(filter, func(path string, wanted json.RawMessage) {
		switch path {
		case "$not":
			all = all && !naiveMatch(wanted, value)
		case "$or":
			var alternatives []json.RawMessage
			_ = json.Unmarshal(wanted, &alternatives)
			all = all && slices.ContainsFunc(alternatives, func(each json.RawMessage) bool { return naiveMatch(each, value) })
		default:
			all = all && meets(value, path, wanted)
		}
	})
	return all
}

func meets(value any, path string, wanted json.RawMessage) bool {
	fields, all, literal := fieldsAt(value, path), true, true
	members(wanted, func(name string, operand json.RawMessage) {
		if strings.HasPrefix(name, "$") {
			literal, all = false, all && holds(fields, name, decode(operand))
		} else if nestsOperator(wanted) {
			literal, all = false, all && meets(value, path+"."+name, operand)
		}
	})
	return all && (!literal || holds(fields, "$eq", decode(wanted)))
}

func nestsOperator(object json.RawMessage) (found bool) {
	members(object, func(name string, inner json.RawMessage) {
		found = found || strings.HasPrefix(name, "$") || nestsOperator(inner)
	})
	return found
}

// fieldsAt tries every dot as a way into an object, and as part of a name.
func fieldsAt(value any, path string) (fields []any) {
	object, _ := value.(map[string]any)
	if field, ok := object[path]; ok {
		fields = append(fields, field)
	}
	for i := range len(path) {
		if inner, ok := object[path[:i]]; ok && path[i] == '.' {
			fields = append(fields, fieldsAt(inner, path[i+1:])...)
		}
	}
	return fields
}

func holds(fields []any, operator string, operand any) bool {
	if opposite, ok := map[string]string{"$ne": "$eq", "$nin": "$in"}[operator]; ok {
		return !holds(fields, opposite, operand)
	}
	if operator == "$exists" {
		return len(fields) > 0 == operand
	}
	contains := func(field any) bool {
		text, isText := field.(string)
		part, _ := operand.(string)
		if operator == "$icontains" {
			text, part = strings.ToLower(strings.ToUpper(text)), strings.ToLower(strings.ToUpper(part))
		}
		return isText && strings.Contains(text, part)
	}
	choices, _ := operand.([]any)
	chosen := func(field any) bool {
		return slices.ContainsFunc(choices, func(choice any) bool { return equal(field, choice) })
	}
	return slices.ContainsFunc(fields, func(field any) bool {
		list, _ := field.([]any)
		if strings.HasSuffix(operator, "contains") {
			return contains(field) || slices.ContainsFunc(list, contains)
		}
		sign, ordered := order(field, operand)
		return map[string]bool{
			"$eq": equal(field, operand), "$in": chosen(field) || slices.ContainsFunc(list, chosen),
			"$gt": ordered && sign > 0, "$gte": ordered && sign >= 0, "$lt": ordered && sign < 0, "$lte": ordered && sign <= 0,
		}[operator]
	})
}

func order(a, b any) (sign int, ordered bool) {
	if fmt.Sprintf("%T", a) != fmt.Sprintf("%T", b) {
		return 0, false
	}
	switch a := a.(type) {
	case string:
		x, isTime := memory.ParseInstant(a)
		if y, too := memory.ParseInstant(b.(string)); isTime && too {
			return x.Compare(y), true
		}
		return strings.Compare(a, b.(string)), true
	case json.Number:
		x, _ := new(big.Rat).SetString(string(a))
		y, _ := new(big.Rat).SetString(string(b.(json.Number)))
		return x.Cmp(y), true
	}
	return 0, false
}

func equal(a, b any) bool {
	switch a := a.(type) {
	case []any:
		b, ok := b.([]any)
		return ok && slices.EqualFunc(a, b, equal)
	case map[string]any:
		b, ok := b.(map[string]any)
		return ok && maps.EqualFunc(a, b, equal)
	}
	sign, ordered := order(a, b)
	return ordered && sign == 0 || a == b
}
