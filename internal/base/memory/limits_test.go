package memory_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"
	"unicode/utf8"

	"github.com/lanternway/lethe/internal/base/memory"
)

func TestLimits(t *testing.T) {
	name := func(owner, key string, labels ...string) *memory.Error {
		return memory.Name{Owner: owner, Namespace: memory.NewNamespace(labels...), Key: key}.Check()
	}
	value := func(text string) *memory.Error { return memory.CheckJSON("value", []byte(text)) }
	nested := func(depth int) string { return strings.Repeat("[", depth) + strings.Repeat("]", depth) }
	embedding := func(floats ...float32) *memory.Error { return memory.VectorOf(floats).Check() }
	longest := strings.Repeat("x", memory.MaxNameBytes)

	for want, cases := range map[memory.Code]map[string]*memory.Error{
		"": {
			"longest name":      name(longest, longest, longest),
			"most labels":       name("o", "\x00", make([]string, memory.MaxLabels)...),
			"null":              value("null"),
			"largest value":     value(strings.Repeat("1", memory.MaxValueBytes)),
			"deepest value":     value(nested(memory.MaxNesting)),
			"brackets in text":  value(`"\"` + nested(memory.MaxNesting+1) + `"`),
			"no embedding":      embedding(),
			"tiny embedding":    embedding(math.SmallestNonzeroFloat32),
			"largest embedding": embedding(slices.Repeat([]float32{math.MaxFloat32}, memory.MaxDimensions)...),
			"ttl":               memory.Lifetime{TTL: 1}.Check(),
			"last deadline":     memory.Lifetime{Deadline: memory.LastTime}.Check(),
			"until erased":      memory.Lifetime{Deadline: memory.UntilErased}.Check(),
		},
		memory.InvalidRequest: {
			"no owner":       name("", "k"),
			"no key":         name("o", ""),
			"bad key":        name("o", "\xff"),
			"bad label":      name("o", "k", "a", "\xc3"),
			"no value":       value(""),
			"two values":     value("1 2"),
			"bad text":       value("\"\xff\""),
			"zeros":          embedding(0, 0),
			"NaN":            embedding(1, float32(math.NaN())),
			"infinity":       embedding(float32(math.Inf(-1))),
			"part of a word": memory.Vector{1, 1, 1, 1, 1}.Check(),
			"two lifetimes":  memory.Lifetime{TTL: 1, Deadline: memory.UntilErased}.Check(),
			"negative ttl":   memory.Lifetime{TTL: -1}.Check(),
			"year 10000":     memory.Lifetime{Deadline: memory.LastTime + 1}.Check(),
		},
		memory.TooLarge: {
			"owner":      name(longest+"x", "k"),
			"key":        name("o", longest+"x"),
			"namespace":  name("o", "k", longest, "x"),
			"labels":     name("o", "k", make([]string, memory.MaxLabels+1)...),
			"value":      value(strings.Repeat("1", memory.MaxValueBytes+1)),
			"nesting":    value(`["\\",` + nested(memory.MaxNesting) + `]`),
			"dimensions": embedding(slices.Repeat([]float32{1}, memory.MaxDimensions+1)...),
		},
		memory.ExpiryRequired: {"no lifetime": memory.Lifetime{}.Check()},
	} {
		for title, got := range cases {
			if (got == nil) != (want == "") || got != nil && got.Code != want {
				t.Errorf("%s: got %v, want %q", title, got, want)
			}
		}
	}
}

func FuzzCheckJSON(f *testing.F) {
	for _, depth := range []int{1, memory.MaxNesting, memory.MaxNesting + 1} {
		f.Add([]byte(strings.Repeat(`{"]\"\\":`, depth) + "0" + strings.Repeat("}", depth)))
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		want := json.Valid(text) && utf8.Valid(text) && len(text) <= memory.MaxValueBytes
		decoder := json.NewDecoder(bytes.NewReader(text))
		decoder.UseNumber()
		for depth := 0; want; want = depth <= memory.MaxNesting {
			token, err := decoder.Token()
			if err != nil {
				break
			}
			switch token {
			case json.Delim('['), json.Delim('{'):
				depth++
			case json.Delim(']'), json.Delim('}'):
				depth--
			}
		}
		if got := memory.CheckJSON("value", text); (got == nil) != want {
			t.Fatalf("got %v", got)
		}
	})
}

func TestDeadlines(t *testing.T) {
	const written = memory.Time(1_800_000_000_000_000)
	for lifetime, want := range map[memory.Lifetime]memory.Time{
		{TTL: time.Second}:             written + 1_000_000,
		{TTL: time.Nanosecond}:         written + 1,
		{TTL: math.MaxInt64}:           written + math.MaxInt64/1000,
		{Deadline: 5}:                  5,
		{Deadline: memory.UntilErased}: memory.UntilErased,
		{}:                             0,
	} {
		if got := lifetime.DeadlineAt(written); got != want {
			t.Errorf("%+v: got %d, want %d", lifetime, got, want)
		}
	}
	if got := memory.UntilErased.Sub(written); got != math.MaxInt64 {
		t.Errorf("the time until never is %v", got)
	}
}

func TestTimeText(t *testing.T) {
	var got memory.Time
	err := got.UnmarshalText([]byte("9999-12-31T22:59:59.9999999-01:00"))
	if text, _ := got.MarshalText(); err != nil || got != memory.LastTime || string(text) != "9999-12-31T23:59:59.999999Z" {
		t.Errorf("got %d, written %s (%v)", got, text, err)
	}
	if got.UnmarshalText([]byte("tomorrow")) == nil {
		t.Error("accepted a time that is not RFC 3339")
	}
}

func TestCodesSurviveWrapping(t *testing.T) {
	err := fmt.Errorf("saving: %w", memory.Errorf(memory.StaleEpoch, "epoch %d", 3))
	if !errors.Is(err, memory.StaleEpoch) || errors.Is(err, memory.Conflict) || memory.CodeOf(err) != memory.StaleEpoch || memory.CodeOf(errors.ErrUnsupported) != "" {
		t.Errorf("%v has code %q", err, memory.CodeOf(err))
	}
}
