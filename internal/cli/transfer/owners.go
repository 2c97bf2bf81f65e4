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
	"github.com/lanternway/lethe/internal/cli/show"
	"github.com/lanternway/lethe/internal/edge/api"
)

// ReadOwners reads a text with one owner on each line, and skips its blank lines. The erase of a misread name would
// succeed in vain, so only a plain id may stand bare. Any other name is in double quotes, as in CSV, or is {"owner": NAME}.
func ReadOwners(text io.Reader) (owners []string, _ error) {
	lines, number := bufio.NewScanner(api.UTF8(text)), 1
	var guessed []guess
	for ; lines.Scan(); number++ {
		line := strings.TrimPrefix(lines.Text(), "\uFEFF") // files may have been joined
		if strings.TrimSpace(line) == "" || line == `""` {
			continue
		}
		owner, err := ownerOn(line)
		if err != nil {
			return nil, fmt.Errorf("line %d: %w", number, err)
		}
		if !strings.HasPrefix(line, "{") {
			guessed = append(guessed, guess{owner: owner, line: number, first: len(owners) == 0, bare: owner == line})
		}
		owners = append(owners, owner)
	}
	if errors.Is(lines.Err(), bufio.ErrTooLong) {
		return nil, fmt.Errorf("line %d: it is too long; put each owner on a line of its own", number)
	}
	if err := cmp.Or(lines.Err(), compareLines(guessed, owners)); err != nil {
		return nil, err
	}
	return owners, nil
}

// ListOfOwners returns a text that ReadOwners reads back, and that is safe for a terminal. Its names are bare if all can be.
func ListOfOwners(owners []string, asJSON bool) string {
	if !asJSON {
		bare := strings.Join(owners, "\n") + "\n"
		read, err := ReadOwners(strings.NewReader(bare))
		if err == nil && slices.Equal(read, owners) {
			return bare
		}
	}
	var list strings.Builder
	for _, owner := range owners {
		list.WriteString(show.Safe(string(api.Append(nil, exactOwner{owner}))) + "\n")
	}
	return list.String()
}

// An exactOwner is a line that can be read in only one way.
type exactOwner struct {
	Owner string `json:"owner"`
}

// A guess is a line that looks like a name by itself, but may not beside the others.
type guess struct {
	owner       string
	line        int
	first, bare bool
}

func compareLines(guessed []guess, owners []string) error {
	shapes := shapesOf(owners)
	for _, g := range guessed {
		if g.first && len(owners) > 1 && mayBeTitle(g.owner, owners[1:]) {
			return fmt.Errorf("line %d: %.80q is unlike the names below it, and may be a column's title; remove the line, or move it down if it is an owner", g.line, g.owner)
		}
		if g.bare && shapes.mayBeTwo(g.owner) {
			return fmt.Errorf("line %d: %.80q may be two names, as where files were joined without a line end; part them, or put the line in double quotes if all of it is the name", g.line, g.owner)
		}
	}
	return nil
}

// shapes count a list's names by their length, and by their stem, such as "user-".
type shapes struct {
	lengths map[int]int
	stems   map[string]int
	total   int
}

var stem = regexp.MustCompile(`^\pL+[-_:|/]|^\pL{2,}\d`)

func stemOf(name string) string { return strings.TrimRightFunc(stem.FindString(name), unicode.IsDigit) }

func shapesOf(names []string) shapes {
	s := shapes{map[int]int{}, map[string]int{}, len(names)}
	for _, name := range names {
		s.lengths[len(name)]++
		s.stems[stemOf(name)]++
	}
	return s
}

// mayBeTwo reports whether a name has twice what the list's other names have once.
func (s shapes) mayBeTwo(name string) bool {
	const shortestID = 4
	half, own := len(name)/2, stemOf(name)
	isDouble := len(name)%2 == 0 && half >= shortestID && 2*s.lengths[half] >= s.total && strings.ContainsFunc(name, unicode.IsDigit)
	repeatsStem := own != "" && s.stems[own] > 1 && strings.Count(name, own) > 1
	return isDouble || repeatsStem || strings.Count(name, "@") > 1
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

// plainID is a name with no sign that also parts columns or dresses a name up. Only Auth0's ids have a bar.
var plainID = regexp.MustCompile(`^((auth0|ad|apple|email|facebook|github|linkedin|oidc|okta|samlp|sms|twitter|waad|windowslive|([a-z]+-)?oauth2)\|([\w-]+\|)?)?` +
	`[\pL\pN_@+-]([\pL\pM\pN_@+.:/\\#'~-]*[\pL\pM\pN_-])?={0,2}$`)

func isPlain(name string) bool {
	invisible := func(r rune) bool {
		return unicode.In(r, unicode.Variation_Selector, unicode.Other_Default_Ignorable_Code_Point)
	}
	return plainID.MatchString(name) && !strings.ContainsFunc(name, invisible) && !strings.HasPrefix(name, "mailto:")
}

func ownerOn(line string) (owner string, err error) {
	if strings.HasPrefix(line, "{") {
		var exact exactOwner
		if refusal := api.DecodeAs("it", []byte(line), &exact); refusal != nil {
			return "", fmt.Errorf(`%s. A line of JSON must be {"owner": NAME}; put any other name in double quotes`, refusal.Message)
		}
		owner = exact.Owner
	} else if owner, err = ownerAsTyped(line); err != nil {
		return "", err
	}
	if err := memory.CheckText("owner", owner); err != nil {
		return "", errors.New(err.Message)
	}
	return owner, nil
}

// ownerAsTyped refuses whatever is neither plain nor quoted. Most of its cases only name the cause.
func ownerAsTyped(line string) (owner string, _ error) {
	unseen := func(r rune) bool { return unicode.IsSpace(r) || unicode.Is(unicode.Cf, r) }
	switch owner = line; {
	case strings.ContainsRune(line, utf8.RuneError) || strings.ContainsRune(line, 0):
		return "", errors.New("it is not UTF-8; save the file as UTF-8, or as UTF-16 with a byte order mark")
	case strings.Contains(line, "\r"):
		return "", errors.New("it has a carriage return without a line feed; save the file with LF or CRLF line ends")
	case strings.HasPrefix(line, `"`):
		fields, err := csv.NewReader(strings.NewReader(line)).Read()
		if err != nil || len(fields) != 1 || strings.Count(fields[0], `"`)%2 == 1 { // "a""b" is two lines that were joined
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
		return "", fmt.Errorf("%q looks like a column's title; remove the line, or write {\"owner\": %[1]q} if an owner has that name", owner)
	}
	if owner == line && !isPlain(line) {
		return "", fmt.Errorf("%+.80q is not one plain name, and may be a title or several columns; keep one owner on each line, in double quotes if all of this is the name", line)
	}
	return owner, nil
}
