package transfer

import (
	"bufio"
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/edge/api"
)

// ReadOwners reads a text with one owner on each line, and skips its blank lines. The erase of a misread
// name would succeed in vain, so a line that could be read in two ways must be quoted, as in CSV.
func ReadOwners(text io.Reader) (owners []string, _ error) {
	lines, number := bufio.NewScanner(api.UTF8(text)), 1
	firstLine := 0
	for ; lines.Scan(); number++ {
		line := strings.TrimPrefix(lines.Text(), "\uFEFF") // files may have been joined
		if strings.TrimSpace(line) == "" || line == `""` {
			continue
		}
		owner, err := ownerOn(line)
		if err != nil {
			return nil, fmt.Errorf("line %d: %w", number, err)
		}
		owners, firstLine = append(owners, owner), cmp.Or(firstLine, number)
	}
	if errors.Is(lines.Err(), bufio.ErrTooLong) {
		return nil, fmt.Errorf("line %d: it is too long; put each owner on a line of its own", number)
	}
	if len(owners) > 1 && mayBeTitle(owners[0], owners[1:]) {
		return nil, fmt.Errorf("line %d: %.80q is unlike the names below it, and may be a column's title; remove the line, or move it down if it is an owner", firstLine, owners[0])
	}
	return owners, lines.Err()
}

// mayBeTitle notices a title that is none of the usual ones, by how it differs from the names below it.
func mayBeTitle(first string, rest []string) bool {
	if !onlyWords.MatchString(first) {
		return false
	}
	if field.MatchString(first) {
		return !slices.ContainsFunc(rest, field.MatchString)
	}
	return len(rest) > 1 && !slices.ContainsFunc(rest, onlyWords.MatchString)
}

// These are what editors, spreadsheets and databases put around a list of names.
var (
	remark  = regexp.MustCompile(`(^|\s)(#|//|--(\s|$))|^[-=]{3,}$|^\(\d+ rows?( affected)?\)$`)
	rounded = regexp.MustCompile(`^\d([.,]\d+)?[Ee]\+\d\d$`)
	dressed = regexp.MustCompile(`^['‘“„«\x60].*['’‘”“»\x60]$|^\x60{3}|^([-*•]|\d+[.)])\s|^\|.*\|$|^\d+\.0$`)
	title   = regexp.MustCompile(`(?i)^((owner|user|customer|account|member|tenant|subject)s?|` +
		`(owner|user|customer|account|member|tenant|subject|external)?[ _-]?(u?u?id|name|e-?mail([ _-]?address)?)s?)$`)
)

var (
	onlyWords = regexp.MustCompile(`^[\pL\pM _.'()?-]+$`)
	field     = regexp.MustCompile(`(?i:(^|[ _.-])(id|uu?id|guid|name|key|e?mail|number|ref|login|handle|sub)s?)$|\p{Ll}(ID|Id|Name|Key|Email|Number|Ref)s?$`)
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
	case dressed.MatchString(line):
		return "", fmt.Errorf("%.80q seems to be a name with marks around it, such as quotes, a bullet or .0; remove them, or put the line in double quotes if all of it is the name", line)
	case strings.ContainsFunc(line, unicode.IsControl):
		return "", fmt.Errorf("%.80q has a control character; remove that, or put the line in double quotes if it is part of the name", line)
	}
	if rounded.MatchString(owner) {
		return "", fmt.Errorf("%q looks like a number that a spreadsheet has rounded; save the column as text", owner)
	}
	if title.MatchString(owner) { // also in quotes, which some programs put around every field
		return "", fmt.Errorf("%q looks like a column's title; remove the line, and if an owner has that name, erase it with --owner", owner)
	}
	if err := memory.CheckText("owner", owner); err != nil {
		return "", errors.New(err.Message)
	}
	return owner, nil
}
