package api

import (
	"errors"
	"fmt"
	"io"
	"reflect"
	"slices"
	"strings"
	"testing"
	"testing/iotest"

	"golang.org/x/text/encoding/unicode"
)

// summarize gives "number:key" for a good line and "number:code" for a bad one.
func summarize(r io.Reader) (lines []string) {
	for line, err := range ReadLines(r) {
		switch {
		case err != nil:
			lines = append(lines, err.Error())
		case line.Err != nil:
			lines = append(lines, fmt.Sprint(line.Number, ":", string(line.Err.Code)))
		default:
			lines = append(lines, fmt.Sprint(line.Number, ":", line.Put.Key))
		}
	}
	return lines
}

func TestReadLines(t *testing.T) {
	const plain = "{\"key\":\"é\"}\n \n{\"key\":\"😀\"}\n"
	utf16 := func(order unicode.Endianness) string {
		text, _ := unicode.UTF16(order, unicode.UseBOM).NewEncoder().String(plain)
		return text
	}
	good := []string{"1:é", "3:😀"}
	for name, test := range map[string]struct {
		text string
		want []string
	}{
		"plain":            {plain, good},
		"CRLF":             {strings.ReplaceAll(plain, "\n", "\r\n"), good},
		"no final newline": {strings.TrimSpace(plain), good},
		"BOM":              {"\uFEFF" + plain, good},
		"UTF-16LE":         {utf16(unicode.LittleEndian), good},
		"UTF-16BE":         {utf16(unicode.BigEndian), good},
		"empty":            {"", nil},
		"Latin-1":          {"{\"key\":\"\xe9\"}\n{\"key\":\"a\"}", []string{"1:invalid_request", "2:a"}},
		"cut short":        {"{\"key\":\"a\"}\n{\"key\":", []string{"1:a", "2:invalid_request"}},
		"huge line":        {strings.Repeat("x", 2*MaxBodyBytes+5) + "\n{\"key\":\"a\"}", []string{"1:too_large", "2:a"}},
		"indented":         {"{\r\n  \"key\": \"a\"\r\n}", []string{ErrIndented.Error()}},
		"joined files":     {"\uFEFF{\"key\":\"a\"}\n\uFEFF{\"key\":\"b\"}", []string{"1:a", "2:b"}},
		"array":            {"\n[\n{\"key\":\"a\"}\n]", []string{ErrArray.Error()}},
	} {
		if got := summarize(strings.NewReader(test.text)); !slices.Equal(got, test.want) {
			t.Errorf("%s: got %q, want %q", name, got, test.want)
		}
	}
}

func TestReadLinesReportsABrokenInput(t *testing.T) {
	input := io.MultiReader(strings.NewReader("{\"key\":\"a\"}\n{\"key\":\"b\"}"), iotest.ErrReader(errors.New("disk")))
	if got, want := summarize(input), []string{"1:a", "disk"}; !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}

func TestAppendLineKeepsToOneLine(t *testing.T) {
	got := string(AppendLine(nil, &Put{Name: Name{Key: "a\nb"}, Value: []byte("[1,\r\n\"\\n\"]")}))
	if want := `{"namespace":[],"key":"a\u000ab","value":[1,  "\n"]}` + "\n"; got != want {
		t.Errorf("got %q, want %q", got, want)
	}
}

func TestALineMeansTheSameWhenItIsSent(t *testing.T) {
	for _, embedding := range []string{`[0.1, -2e-20,3 ]`, `[ 1E2 ]`, `[]`, `[1, null]`, `["1"]`, `[[1]]`, `[1e39]`, `"AACAPw=="`, `null`, `[1], "embedding": [2]`} {
		line := RawLine{Text: []byte(`{"value": {"embedding": [7]}, "embedding": ` + embedding + `, "key": "k"}`)}
		want, wantErr := line.Decode()
		sent, _ := line.ToSend()
		if got, err := (RawLine{Text: sent}).Decode(); !reflect.DeepEqual(got, want) || !reflect.DeepEqual(err, wantErr) {
			t.Errorf("%s is sent as %s", line.Text, sent)
		}
	}
}
