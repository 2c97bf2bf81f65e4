package toolbox

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/modelcontextprotocol/go-sdk/jsonrpc"
	"github.com/tidwall/gjson"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/edge/api"
	"github.com/lanternway/lethe/internal/io/arrival"
	"github.com/lanternway/lethe/internal/verify/longtest"
)

func TestACallThatWaitedOnStandardInputKeepsItsAge(t *testing.T) {
	longtest.Mark(t)
	stdin, host, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer stdin.Close()
	var now, readings atomic.Int64
	input := arrival.NewFile(stdin, func() time.Duration {
		readings.Add(1)
		return time.Duration(now.Load())
	})
	arrived := make(chan time.Duration)
	tools := &Toolbox{Owner: "ana", DefaultLifetime: api.Lifetime{KeepUntilErased: true}}
	tools.Store = func(ctx context.Context, _ string, _ any, prepare func([]byte) error) error {
		request, ok := arrival.From(ctx)
		if !ok {
			t.Error("a call has no time")
		}
		arrived <- request.Start()
		return prepare([]byte(`{}`))
	}
	save := func(id int) {
		fmt.Fprintf(host, `{"jsonrpc": "2.0", "id": %d, "method": "tools/call", "params": {"name": "save_memory", "arguments": {"text": "tea"}}}`+"\n", id)
	}

	fmt.Fprintln(host, `{"jsonrpc": "2.0", "id": 1, "method": "initialize", "params": {"protocolVersion": "2025-06-18"}}`)
	fmt.Fprintln(host, `{"jsonrpc": "2.0", "method": "notifications/initialized"}`)
	save(2)
	save(3)
	now.Store(int64(time.Hour)) // the pause
	replies, stdout := io.Pipe()
	go func() { _, _ = io.Copy(io.Discard, replies) }()
	served := make(chan error)
	go func() { served <- tools.ServeStream(t.Context(), input, stdout) }()
	for range 2 {
		if at := <-arrived; at != 0 {
			t.Errorf("a call that waited for an hour counts from %s", at)
		}
	}

	for seen := readings.Load(); readings.Load() < seen+2; {
		time.Sleep(10 * time.Millisecond)
	}
	save(4)
	if at := <-arrived; at != time.Hour {
		t.Errorf("a call that came after the pause counts from %s", at)
	}
	host.Close()
	if err := <-served; err != nil {
		t.Errorf("the end of the input gave %v", err)
	}
}

// An assistant is the other end of standard input and output.
type assistant struct {
	*testing.T
	stdin   io.Writer
	replies *bufio.Scanner
}

func serve(t *testing.T, store Store) assistant {
	stdin, input, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	replies, stdout := io.Pipe()
	tools, served := &Toolbox{Store: store, Owner: "ana", DefaultLifetime: api.Lifetime{KeepUntilErased: true}}, make(chan error)
	go func() {
		err := tools.ServeStream(context.Background(), arrival.NewFile(stdin, func() time.Duration { return 0 }), stdout)
		served <- errors.Join(err, stdout.Close(), stdin.Close())
	}()
	t.Cleanup(func() {
		if err := errors.Join(input.Close(), <-served); err != nil {
			t.Errorf("the end of the input gave %v", err)
		}
	})
	a := assistant{t, input, bufio.NewScanner(replies)}
	a.send(`{"jsonrpc": "2.0", "id": 1, "method": "initialize", "params": {"protocolVersion": "2025-03-26"}}`)
	return a
}

func (a assistant) send(line string) gjson.Result {
	a.Helper()
	if fmt.Fprintln(a.stdin, line); !a.replies.Scan() {
		a.Fatalf("the server ended at %.80q", line)
	}
	return gjson.Parse(a.replies.Text())
}

// use returns a tool's text, and whether that is an error.
func (a assistant) use(tool, arguments string) (string, bool) {
	a.Helper()
	result := a.send(`{"jsonrpc": "2.0", "id": 2, "method": "tools/call", "params": {"name": "` + tool + `", "arguments": ` + arguments + `}}`).Get("result")
	return result.Get("content.0.text").Str, result.Get("isError").Bool()
}

func TestABadLineIsAnsweredAndEndsNothing(t *testing.T) {
	const ping, note = `{"jsonrpc": "2.0", "id": 7, "method": "ping"}`, `{"jsonrpc": "2.0", "method": "notifications/initialized"}`
	a := serve(t, nil)
	for line, code := range map[string]int64{
		"hello":                            jsonrpc.CodeParseError,
		`{"jsonrpc": "2.0", "id":`:         jsonrpc.CodeParseError,
		ping + " and more":                 jsonrpc.CodeParseError,
		`{"id": 7}`:                        jsonrpc.CodeInvalidRequest,
		"7":                                jsonrpc.CodeInvalidRequest,
		"[]":                               jsonrpc.CodeInvalidRequest,
		"[" + ping + ", " + ping + "]":     jsonrpc.CodeInvalidRequest,
		strings.Repeat("[", 1000):          jsonrpc.CodeInvalidRequest,
		ping + strings.Repeat(" ", 17<<20): jsonrpc.CodeInvalidRequest,
	} {
		if reply := a.send(line); reply.Get("error.code").Int() != code || reply.Get("id").Raw != "null" {
			t.Errorf("%.80q got %s", line, reply)
		}
		if reply := a.send("\r\n" + ping + "\r"); reply.Get("[id,result]").Raw != "[7,{}]" {
			t.Errorf("after %.80q, a ping got %s", line, reply)
		}
	}
	batch := "[" + strings.Join([]string{note, ping, note, strings.Replace(ping, "7", "8", 1)}, ",") + "]"
	if reply := a.send(batch); len(reply.Array()) != 2 || reply.Get("0.id").Int()+reply.Get("1.id").Int() != 15 {
		t.Errorf("a batch got %s", reply)
	}
}

func TestArgumentsPassTheChecksOfHTTP(t *testing.T) {
	a := serve(t, func(_ context.Context, _ string, _ any, prepare func([]byte) error) error {
		return prepare([]byte(`{}`))
	})
	for arguments, cause := range map[string]string{
		`{"text": "tea", "key": "\ud800"}`:                     "surrogate",
		`{"text": "tea", "namespace": ["\udc00"]}`:             "surrogate",
		`{"text": "tea", "derived_from": [{"key": "\ud800"}]}`: "surrogate",
		`{"text": "\ud800"}`:                                   "surrogate",
		`{"text": "tea", "key": "` + "\xff" + `"}`:             "UTF-8",
		`{"text": "tea", "key": "a", "key": "b"}`:              "twice",
	} {
		if text, refused := a.use("save_memory", arguments); !refused || !strings.Contains(text, cause) {
			t.Errorf("%q got %s", arguments, text)
		}
	}
	if text, refused := a.use("save_memory", `{"text": "tea", "key": "\ud83d\ude00\ufffd"}`); refused || gjson.Get(text, "key").Str != "😀\ufffd" {
		t.Errorf("whole characters got %s", text)
	}
}

func TestForgetClaimsNoMemoryThatItHasNotSeen(t *testing.T) {
	for looked, doubts := range map[memory.Code]bool{memory.NameRetired: true, memory.Unavailable: true, memory.Forbidden: false} {
		a := serve(t, func(_ context.Context, path string, _ any, prepare func([]byte) error) error {
			if path == api.PathGet {
				return memory.Errorf(looked, "the cause")
			}
			return prepare([]byte(`{"receipt": "the receipt"}`))
		})
		text, failed := a.use("forget_memory", `{"key": "k"}`)
		if failed != doubts || strings.Contains(text, "the cause") != doubts || !strings.Contains(text, "the receipt") {
			t.Errorf("after a look that got %s: %s", looked, text)
		}
	}
}

func TestForgetReportsAMemoryThatWasSavedSinceItsLook(t *testing.T) {
	for beforeErase, missed := range map[string]bool{`null`: true, `{"key": "k"}`: false} {
		a := serve(t, func(_ context.Context, path string, _ any, prepare func([]byte) error) error {
			if path == api.PathBatch {
				return prepare([]byte(`{"results": [{"memory": ` + beforeErase + `}, {"receipt": "the receipt"}]}`))
			}
			return prepare([]byte(`{"memory": null, "receipt": "the receipt"}`))
		})
		if text, failed := a.use("forget_memory", `{"key": "k"}`); failed != missed || !strings.Contains(text, "the receipt") {
			t.Errorf("with %s before the erase: %s", beforeErase, text)
		}
	}
}

func TestAnEditKeepsAMemorysSources(t *testing.T) {
	var kept bool
	a := serve(t, func(_ context.Context, _ string, body any, prepare func([]byte) error) error {
		kept = body.(*api.Put).KeepSources
		return prepare([]byte(`{}`))
	})
	if text, failed := a.use("save_memory", `{"key": "fact", "text": "likes green tea"}`); failed || !kept {
		t.Errorf("the put keeps the sources: %t; the tool says %s", kept, text)
	}
}

func TestEveryCallIsAnsweredAfterTheInputHasEnded(t *testing.T) {
	stdin, host, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer stdin.Close()
	save := func(id int) string {
		return fmt.Sprintf(`{"jsonrpc": "2.0", "id": %d, "method": "tools/call", "params": {"name": "save_memory", "arguments": {"text": "tea", "key": "k%[1]d"}}}`, id)
	}
	fmt.Fprint(host, strings.Join([]string{
		`{"jsonrpc": "2.0", "id": 1, "method": "initialize", "params": {"protocolVersion": "2025-03-26"}}`,
		`{"jsonrpc": "2.0", "method": "notifications/initialized"}`,
		`{"jsonrpc": "2.0", "id": 8, "method": "subscriptions/listen", "params": {"notifications": {"toolsListChanged": true}}}`,
		save(2), save(2), "[" + save(3) + "," + save(4) + "]",
		save(9), `{"jsonrpc": "2.0", "method": "notifications/cancelled", "params": {"requestId": 9}}`,
		save(5), // with no newline
	}, "\n"))
	host.Close()

	var saved atomic.Int64
	lastCame := make(chan struct{})
	tools := &Toolbox{Owner: "ana", DefaultLifetime: api.Lifetime{KeepUntilErased: true}}
	tools.Store = func(ctx context.Context, _ string, body any, prepare func([]byte) error) error {
		switch body.(*api.Put).Key {
		case "k5":
			close(lastCame)
		case "k9":
			<-ctx.Done()
		}
		select {
		case <-ctx.Done():
		case <-lastCame:
		}
		if ctx.Err() != nil {
			return ctx.Err()
		}
		saved.Add(1)
		return prepare([]byte(`{}`))
	}
	replies, stdout := io.Pipe()
	go func() {
		stdout.CloseWithError(tools.ServeStream(t.Context(), arrival.NewFile(stdin, func() time.Duration { return 0 }), stdout))
	}()
	out, err := io.ReadAll(replies)
	if err != nil || saved.Load() != 4 {
		t.Errorf("it saved %d of 4, and ended with %v", saved.Load(), err)
	}
	for _, want := range []string{"k2", "k3", "k4", "k5", "repeats the id"} {
		if strings.Count(string(out), want) != 1 {
			t.Errorf("want one answer with %q in %s", want, out)
		}
	}
}

func TestArgumentsAreReadAsTheModelMeantThem(t *testing.T) {
	var sent atomic.Value
	a := serve(t, func(_ context.Context, _ string, body any, prepare func([]byte) error) error {
		sent.Store(string(api.Append(nil, body)))
		return prepare([]byte(`{}`))
	})
	for _, c := range []struct{ tool, mangled, meant string }{
		{
			"save_memory",
			`{"text": "[1]", "key": "0", "namespace": "[\"pets\"]", "ttl_seconds": "60", "keep_until_erased": "false", "derived_from": [{"key": "a", "namespace": "[\"null\"]"}]}`,
			`{"text": "[1]", "key": "0", "namespace": ["pets"], "ttl_seconds": 60, "derived_from": [{"key": "a", "namespace": ["null"]}]}`,
		},
		{"save_memory", `{"text": "tea", "key": "k", "namespace": "", "ttl_seconds": 0, "keep_until_erased": false, "derived_from": []}`, `{"text": "tea", "key": "k"}`},
		{"list_memories", `{"cursor": null, "limit": null, "namespace": null}`, `{}`},
		{"list_memories", `"{\"limit\": 3}"`, `{"limit": 3}`},
		{"list_memories", `null`, `{}`},
	} {
		var bodies []any
		for _, arguments := range []string{c.mangled, c.meant} {
			if text, refused := a.use(c.tool, arguments); refused {
				t.Fatalf("%s got %s", arguments, text)
			}
			bodies = append(bodies, sent.Load())
		}
		if bodies[0] != bodies[1] {
			t.Errorf("%s sent %s, not %s", c.mangled, bodies[0], bodies[1])
		}
	}
	for arguments, cause := range map[string]string{
		`{}`:                                        "key is missing",
		`{"key": "k", "namespace": "pets"}`:         "must be a list",
		`{"key": "k", "namespace": "0"}`:            "must be a list",
		`{"key": "k", "namespace": 0}`:              "must be a list",
		`{"key": "k", "namespace": ["a", null]}`:    "must be a string",
		`{"key": "k", "namespace": "[\"\ud800\"]"}`: "namespace",
	} {
		if text, refused := a.use("forget_memory", arguments); !refused || !strings.Contains(text, cause) {
			t.Errorf("%s got %s", arguments, text)
		}
	}
	tools := a.send(`{"jsonrpc": "2.0", "id": 3, "method": "tools/list"}`)
	if tools.Get(`result.tools.#(name=="save_memory").inputSchema.properties.namespace.type`).Str != "array" || strings.Contains(tools.Raw, `"type":[`) {
		t.Errorf("a type is not one name in %s", tools)
	}
}
