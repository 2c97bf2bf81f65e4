// Package show puts the gateway's replies into words for a terminal.
package show

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"
	"unicode"
)

// Safe writes as escapes the characters that would steer a terminal, break a
// line or reorder what is on it. JSON on one line keeps its meaning.
func Safe(text string) string {
	var safe strings.Builder
	for _, r := range text {
		if unicode.In(r, unicode.Cc, unicode.Bidi_Control, unicode.Zl, unicode.Zp) {
			fmt.Fprintf(&safe, `\u%04x`, r)
		} else {
			safe.WriteRune(r)
		}
	}
	return safe.String()
}

// SafeLines is Safe for text whose line breaks are its own.
func SafeLines(text string) string {
	lines := strings.Split(text, "\n")
	for i, line := range lines {
		lines[i] = Safe(line)
	}
	return strings.Join(lines, "\n")
}

// JSON returns valid JSON on one line, or indented.
func JSON(text []byte, indented bool) string {
	var out bytes.Buffer
	if indented {
		_ = json.Indent(&out, bytes.TrimSpace(text), "", "  ")
	} else {
		_ = json.Compact(&out, text)
	}
	return SafeLines(out.String())
}

// Namespace returns labels as the --namespace flag takes them: joined by
// slashes where that can be read back, and otherwise as JSON.
func Namespace(labels []string) string {
	joined := strings.Join(labels, "/")
	if parsed, err := ParseNamespace(joined); err == nil && len(parsed) == len(labels) && len(labels) > 0 &&
		!strings.HasPrefix(joined, "[") && Safe(joined) == joined {
		return joined
	}
	text, _ := json.Marshal(append([]string{}, labels...))
	return Safe(string(text))
}

// Count returns a number with its noun, such as "1 row" or "12,000 rows".
func Count[N int | uint64](n N, one, many string) string {
	if n == 1 {
		return "1 " + one
	}
	return number(n) + " " + many
}

func number[N int | uint64](n N) string {
	digits := strconv.FormatUint(uint64(n), 10)
	for i := len(digits) - 3; i > 0; i -= 3 {
		digits = digits[:i] + "," + digits[i:]
	}
	return digits
}

// Expiry returns a deadline, of which nil is none.
func Expiry(deadline *time.Time) string {
	if deadline == nil {
		return "until erased"
	}
	return deadline.Format(time.RFC3339)
}

func seconds(s float64) string {
	return time.Duration(s * float64(time.Second)).Round(time.Second).String()
}

// table writes aligned columns under a header. Cells are made safe.
func table(w io.Writer, header string, rows [][]any) {
	aligned := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintln(aligned, header)
	for _, row := range rows {
		cells := make([]string, len(row))
		for i, cell := range row {
			cells[i] = Safe(fmt.Sprint(cell))
		}
		fmt.Fprintln(aligned, strings.Join(cells, "\t"))
	}
	aligned.Flush()
}

// line writes one safe line.
func line(w io.Writer, format string, args ...any) {
	fmt.Fprintln(w, Safe(fmt.Sprintf(format, args...)))
}

// word quotes a name for a shell, if it needs that.
func word(name string) string {
	if strings.ContainsFunc(name, func(r rune) bool {
		return !unicode.IsLetter(r) && !unicode.IsDigit(r) && !strings.ContainsRune("-_.:/", r)
	}) {
		return "'" + strings.ReplaceAll(name, "'", `'\''`) + "'"
	}
	return name
}
