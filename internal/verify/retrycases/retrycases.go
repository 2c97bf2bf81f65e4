// Package retrycases has the one table that the retries of all four clients are tested against: the
// Go client's, the command line's, and those of the Python and TypeScript packages, which read cases.json too.
package retrycases

import (
	"bytes"
	_ "embed"
	"encoding/json"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
)

// An Answer is what one attempt meets.
type Answer struct {
	Status       int          `json:"status"` // zero: the connection ends after the request has arrived
	Code         memory.Code  `json:"code"`
	Scope        memory.Scope `json:"scope"`
	RetryAfterMs int          `json:"retry_after_ms"` // the next attempt must not come sooner
	Lapsed       bool         `json:"lapsed"`
	Remembered   bool         `json:"remembered"` // under the write's id
	// Proxied has come through a proxy. Without a Code it is the proxy's own page.
	Proxied bool `json:"proxied"`
}

// RetryAfter returns RetryAfterMs.
func (a Answer) RetryAfter() time.Duration { return time.Duration(a.RetryAfterMs) * time.Millisecond }

// A Call makes one attempt for each answer that it meets, all under one id, and waits for no answer that it has no time for.
type Call struct {
	Call  string   `json:"call"`
	Meets []string `json:"meets"`
	Ends  string   `json:"ends"` // "ok", or an error's code

	// Where one of these is set, that client ends so after the first attempt.
	// The Go client leaves a key's rate to its caller, which may be a gateway.
	GoEnds string `json:"go_ends"`
	// The command line tells its user at once of a gateway that fails. Its long commands repeat such calls themselves.
	CommandLineEnds string `json:"command_line_ends"`
}

// Name names the call's test.
func (c Call) Name() string { return c.Call + ": " + strings.Join(c.Meets, ", then ") }

// A Budget is the story of one account.
type Budget struct {
	Name  string       `json:"name"`
	Scope memory.Scope `json:"scope"`
	Steps []Step       `json:"steps"`
}

// A Step has so many attempts refused, then served, and then taken. The taken go at once or in line, or else fail.
type Step struct {
	AtMs    int `json:"at_ms"`
	Refused int `json:"refused"`
	Served  int `json:"served"`
	Take    int `json:"take"`
	AtOnce  int `json:"at_once"`
	InLine  int `json:"in_line"`
}

// A Table is all the cases.
type Table struct {
	Answers map[string]Answer `json:"answers"`
	Calls   []Call            `json:"calls"`
	Budgets []Budget          `json:"budgets"`
}

//go:embed cases.json
var cases []byte

// Load reads the table.
func Load(t *testing.T) (table Table) {
	decoder := json.NewDecoder(bytes.NewReader(cases))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&table); err != nil {
		t.Fatal(err)
	}
	return table
}

// Script returns a call's answers and its end, for a client that may have an end of its own.
func (t Table) Script(call Call, ownEnd string) (answers []Answer, end memory.Code) {
	for _, name := range call.Meets {
		answers = append(answers, t.Answers[name])
	}
	switch {
	case ownEnd != "":
		return answers[:1], memory.Code(ownEnd)
	case call.Ends == "ok":
		return answers, ""
	}
	return answers, memory.Code(call.Ends)
}
