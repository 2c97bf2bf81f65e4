package session

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/verify/retrycases"
	"github.com/lanternway/lethe/internal/wire"
)

func TestTheRetriesOfAllClients(t *testing.T) {
	table := retrycases.Load(t)
	kinds := map[string]wire.OpKind{"get": wire.Get, "put": wire.Put, "erase": wire.EraseKey}
	for _, call := range table.Calls {
		answers, end := table.Script(call, call.GoEnds)
		if slices.ContainsFunc(answers, func(a retrycases.Answer) bool { return a.Proxied }) {
			continue // no proxy speaks the nodes' protocol
		}
		t.Run(call.Name(), func(t *testing.T) {
			w := newWorld(t)
			w.data = func(a attempt) outcome { return asFromANode(answers[min(len(w.attempts), len(answers))-1], a) }
			w.expect(request(kinds[call.Call]), end)
			equal(w, "attempts", len(w.attempts), len(answers))
			for i, a := range w.attempts[1:] {
				equal(w, "the id", a.ID, w.attempts[0].ID)
				if waited := a.at - w.attempts[i].at; waited < answers[i].RetryAfter() {
					t.Errorf("it came back after %v", waited)
				}
			}
			if idle := w.now - w.last().at; idle > time.Second {
				t.Errorf("it ended %v after its last attempt", idle)
			}
		})
	}
}

func asFromANode(answer retrycases.Answer, a attempt) outcome {
	switch {
	case answer.Status == 0:
		return brokenConn
	case answer.Lapsed:
		return serve(a, "lapsed").delayed(a.Validity + ms)
	case answer.Code == "":
		return serve(a, "fresh")
	case answer.Scope == memory.KeyRate:
		answer.Code = wire.RateLimited
	}
	refusal := &memory.Error{Code: answer.Code, Message: "scripted", Scope: answer.Scope, RetryAfter: answer.RetryAfter()}
	return outcome{reply: &wire.Response{Err: refusal, Settled: answer.Remembered, Timed: true}}
}
