package transfer

import (
	"bufio"
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"iter"
	"regexp"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/edge/api"
)

// An OwnerList is a text with one owner on each line. The erase of a misread name would succeed in
// vain, so a line that could be read in two ways must be quoted, as in CSV.
type OwnerList struct {
	Text io.Reader
	Err  error // why Owners has stopped before the end
}

// Owners reads the text, and skips its blank lines.
func (l *OwnerList) Owners() iter.Seq[string] {
	return func(yield func(string) bool) {
		lines, number := bufio.NewScanner(api.UTF8(l.Text)), 1
		var err error
		for ; lines.Scan(); number++ {
			line := strings.TrimPrefix(lines.Text(), "\uFEFF") // files may have been joined
			if strings.TrimSpace(line) == "" || line == `""` {
				continue
			}
			if line, err = ownerOn(line); err != nil || !yield(line) {
				break
			}
		}
		if err = cmp.Or(err, lines.Err()); errors.Is(err, bufio.ErrTooLong) {
			err = errors.New("it is too long; put each owner on a line of its own")
		}
		if err != nil {
			l.Err = fmt.Errorf("line %d: %w", number, err)
		}
	}
}

// These are what editors, spreadsheets and databases put around a list of names.
var (
	remark = regexp.MustCompile(`(^|\s)(#|//|--(\s|$))|^[-=]{3,}$|^\(\d+ rows?( affected)?\)$`)
	title  = regexp.MustCompile(`(?i)^((owner|user|customer|account|member|tenant|subject)s?|` +
		`(owner|user|customer|account|member|tenant|subject|external)?[ _-]?(u?u?id|name|e-?mail([ _-]?address)?)s?)$`)
)

func ownerOn(line string) (owner string, _ error) {
	unseen := func(r rune) bool { return unicode.IsSpace(r) || unicode.Is(unicode.Cf, r) }
	switch owner = line; {
	case strings.ContainsRune(line, utf8.RuneError) || strings.ContainsRune(line, 0):
		return "", errors.New("it is not UTF-8; save the file as UTF-8, or as UTF-16 with a byte order mark")
	case strings.Contains(line, "\r"):
		return "", errors.New("it has a carriage return without a line feed; save the file with LF or CRLF line ends")
	case strings.HasPrefix(line, `"`):
		fields, err := csv.NewReader(strings.NewReader(line)).Read()
		if err != nil || len(fields) != 1 {
			return "", fmt.Errorf("%.80q is not one owner in double quotes; keep only the owners' column, and double any quote in a name", line)
		}
		owner = fields[0]
	case remark.MatchString(line):
		return "", fmt.Errorf("%.80q seems to be or have a comment; remove that, or put the line in double quotes if all of it is the name", line)
	case strings.TrimFunc(line, unseen) != line:
		return "", fmt.Errorf("%.80q begins or ends with white space; remove that, or put the line in double quotes if it is part of the name", line)
	case strings.ContainsAny(line, ",;\t\""):
		return "", fmt.Errorf("%.80q looks like several columns, or JSON; keep one owner on each line, in double quotes if all of this is the name", line)
	case strings.ContainsFunc(line, unicode.IsControl):
		return "", fmt.Errorf("%.80q has a control character; remove that, or put the line in double quotes if it is part of the name", line)
	}
	if title.MatchString(owner) { // also in quotes, which some programs put around every field
		return "", fmt.Errorf("%q looks like a column's title; remove the line, and if an owner has that name, erase it with --owner", owner)
	}
	if err := memory.CheckText("owner", owner); err != nil {
		return "", errors.New(err.Message)
	}
	return owner, nil
}
