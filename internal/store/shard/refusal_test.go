package shard_test

import (
	"bytes"
	"strings"
	"testing"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/shard"
	"github.com/lanternway/lethe/internal/wire"
)

// refusalOf returns the entry that a leader logs when it refuses a request.
func (b *bench) refusalOf(req *wire.Request, code memory.Code) *wire.Entry {
	b.Helper()
	e := writeEntry(req)
	if !b.state.LogRefusal(e, req, memory.Errorf(code, "about %s", req.Owner)) {
		b.Fatalf("%s is not logged", code)
	}
	return e
}

func TestTheLogRemembersAnyRefusalWithoutItsNames(t *testing.T) {
	for _, code := range []memory.Code{memory.Conflict, memory.Forbidden, "of_a_later_binary"} {
		b := newBenchAt(t, memory.LoggedRefusals)
		req := b.request("annabel", put("diary/monday", `"a secret"`, forever))
		e := b.refusalOf(req, code)
		for _, text := range []string{"annabel", "diary", "monday", "secret"} {
			if bytes.Contains(e.Body, []byte(text)) {
				t.Errorf("the entry holds %q", text)
			}
		}
		b.apply(b.tick(), e)
		repeat := b.refused(code, req)
		if meant := shard.StandsFor(repeat.Err); !repeat.Settled || meant.Code != code || !strings.Contains(meant.Message, "new idempotency key") {
			t.Errorf("the repeat gets %v", meant)
		}
		b.holds("annabel")
		b.ok("annabel", req.Ops...)
		b.holds("annabel", "diary/monday")
	}
}

// A replica of store version 7 could not read their entries.
func TestWhatNeedsFloor8IsRefusedAtFloor7(t *testing.T) {
	b := newBenchAt(t, memory.SteadyVersion-1)
	withPast := b.request("ana", put("k", "1", forever))
	withPast.Past.GivenBy = 1
	b.refused(memory.NeedsFloor, withPast)

	line := b.foreign("a/1", 1)
	line.Line.Pedigree = &memory.Pedigree{Record: memory.Hash{7}, WrittenAt: line.Line.UpdatedAt, Been: []memory.Hash{{8}}, Rekeyed: true, FirstOwner: true}
	b.refused(memory.NeedsFloor, b.request("ana", line))
	b.holds("ana")
}

func TestARefusalThatClientsRetryIsJudgedAnew(t *testing.T) {
	b := newBenchAt(t, memory.LoggedRefusals)
	for _, code := range []memory.Code{memory.Unavailable, memory.Overloaded} {
		req := b.request("ana", put("k", "1", forever))
		if b.state.LogRefusal(writeEntry(req), req, memory.Errorf(code, "later")) {
			t.Errorf("%s is logged", code)
		}
	}
}

func TestARefusalThatIsOvertakenInTheLogSettlesNothing(t *testing.T) {
	for name, overtake := range map[string]func(*bench, *wire.Request){
		"by its own request": func(b *bench, req *wire.Request) { b.send(req) },
		"by a split":         func(b *bench, _ *wire.Request) { b.splitAt("ana") },
		"by a re-key":        func(b *bench, _ *wire.Request) { b.run(moving("notes", "talks"), wire.Check, wire.Move) },
		"by its not-after":   func(b *bench, _ *wire.Request) { b.wait(2 * wire.DefaultNotAfter) },
	} {
		b := newBenchAt(t, memory.LoggedRefusals)
		req := b.request("ana", put("k", "1", forever))
		e := b.refusalOf(req, memory.Conflict)
		overtake(b, req)
		if resp := b.apply(b.tick(), e).Response; resp.Settled || resp.Err.Code == memory.Conflict {
			t.Errorf("overtaken %s, it gives %v", name, resp.Err)
		}
	}
}
