package codec_test

import (
	"bytes"
	"errors"
	"math"
	"reflect"
	"testing"

	"pgregory.net/rapid"

	"github.com/lanternway/lethe/internal/base/codec"
)

// sample has a field of every kind.
type sample struct {
	Small    uint8
	Large    uint64
	Signed   int64
	Word     int64
	Float    float64
	Flag     bool
	Fixed    [3]byte
	Bytes    []byte
	Text     string
	Optional *uint64
	List     []string
}

func (s *sample) Code(c *codec.Coder) {
	codec.Uint(c, &s.Small)
	codec.Uint(c, &s.Large)
	codec.Int(c, &s.Signed)
	codec.Word(c, &s.Word)
	codec.Float(c, &s.Float)
	codec.Bool(c, &s.Flag)
	codec.Fixed(c, s.Fixed[:])
	codec.Bytes(c, &s.Bytes)
	codec.String(c, &s.Text)
	codec.Optional(c, &s.Optional)
	codec.Each(c, &s.List, func(text *string, c *codec.Coder) { codec.String(c, text) })
}

var (
	example = sample{200, 1, -2, 3, 1, true, [3]byte{4, 5, 6}, []byte("b"), "tx", new(uint64), []string{"", "l"}}
	encoded = []byte("\xc8\x01\x01\x03" + "\x03\x00\x00\x00\x00\x00\x00\x00" + "\x00\x00\x00\x00\x00\x00\xf0\x3f" + "\x01\x04\x05\x06\x01b\x02tx\x01\x00\x02\x00\x01l")
)

// Rows on disk are in this form, so it cannot change within a store version.
func TestFormIsFixed(t *testing.T) {
	if got := codec.Append([]byte("kept"), &example); string(got) != "kept"+string(encoded) {
		t.Errorf("got %q, want %q", got, encoded)
	}
}

func TestRoundTrip(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		want := rapid.Make[sample]().Draw(t, "sample")
		want.Bytes, want.List = append([]byte(nil), want.Bytes...), append([]string(nil), want.List...) // empty decodes as nil
		data := codec.Append(nil, &want)
		var got sample
		if err := codec.Decode(data, &got); err != nil || !reflect.DeepEqual(got, want) {
			t.Fatalf("got %+v (%v)", got, err)
		}
		for n := range data {
			if codec.Decode(data[:n], new(sample)) == nil {
				t.Fatalf("accepted the first %d of %d bytes", n, len(data))
			}
		}
		if codec.Decode(append(data, 0), new(sample)) == nil {
			t.Fatal("accepted a trailing byte")
		}
	})
}

func TestMalformed(t *testing.T) {
	const huge = "\xff\xff\xff\xff\xff\xff\xff\xff\xff\x01"
	for title, c := range map[string]struct {
		input string
		code  codec.Func
	}{
		"too large for its type": {"\x80\x02", func(c *codec.Coder) { codec.Uint(c, new(uint8)) }},
		"more than 64 bits":      {"\xff" + huge, func(c *codec.Coder) { codec.Int(c, new(int64)) }},
		"a false string length":  {huge + "x", func(c *codec.Coder) { codec.String(c, new(string)) }},
		"a false list length":    {huge + "x", func(c *codec.Coder) { codec.Each(c, new([]sample), (*sample).Code) }},
		"a failed requirement":   {"", func(c *codec.Coder) { c.Require(false) }},
	} {
		if err := codec.Decode([]byte(c.input), c.code); !errors.Is(err, codec.ErrMalformed) {
			t.Errorf("%s: got %v", title, err)
		}
	}
}

func TestAppendingToDecodedBytesSparesTheInput(t *testing.T) {
	var s sample
	input := bytes.Clone(encoded)
	if err := codec.Decode(input, &s); err != nil {
		t.Fatal(err)
	}
	if s.Bytes = append(s.Bytes, "zzz"...); !bytes.Equal(input, encoded) {
		t.Errorf("the input became %q", input)
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(encoded)
	f.Add(codec.Append(nil, &sample{Large: math.MaxUint64, Signed: math.MinInt64, Float: math.NaN()}))
	f.Fuzz(func(t *testing.T, data []byte) {
		var first, second sample
		if codec.Decode(data, &first) != nil {
			return
		}
		again := codec.Append(nil, &first)
		if err := codec.Decode(again, &second); err != nil || len(again) > len(data) || !bytes.Equal(codec.Append(nil, &second), again) {
			t.Fatalf("%+v came back as %+v (%v)", first, second, err)
		}
	})
}
