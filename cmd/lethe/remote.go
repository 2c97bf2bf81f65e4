package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"time"
	"unicode/utf8"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/cli/remote"
	"github.com/lanternway/lethe/internal/cli/show"
	"github.com/lanternway/lethe/internal/edge/api"
	"github.com/lanternway/lethe/internal/io/outlet"
)

// RemoteFlags are those of every command that talks to a gateway.
type RemoteFlags struct {
	Endpoint        string         `group:"Connection" env:"LETHE_ENDPOINT" default:"http://127.0.0.1:7400" placeholder:"URL" help:"The gateway (default: ${default})."`
	JSON            bool           `group:"Connection" help:"Print JSON, for a refusal too."`
	ProtocolVersion memory.Version `group:"Connection" placeholder:"N" help:"Act as this app version (default: the app floor, or the target of a raise under way)."`
	AccessFlags
}

// A console is a gateway and the way to print what it says.
type console struct {
	*remote.Gateway
	json bool
}

// with runs a command's work, and adds to a refusal what to type next.
func (f *RemoteFlags) with(work func(console) error) error {
	for _, arg := range os.Args {
		if !utf8.ValidString(arg) { // the parser has mended it, which makes it another name
			return fmt.Errorf("the argument %q is not valid UTF-8; set the terminal to UTF-8", arg)
		}
	}
	machine, _ := os.Hostname() // the name is only for people, and will do without it
	gateway, err := remote.New(remote.Options{Endpoint: f.Endpoint, Version: f.ProtocolVersion, Process: "lethe-cli@" + machine, APIKey: f.APIKey, TLS: f.TLS})
	if err != nil {
		return err
	}
	defer gateway.Close()
	c := console{gateway, f.JSON}
	if err = work(c); gateway.Changed() {
		err = partWay(err)
	}
	refusal, ok := errors.AsType[*memory.Error](err)
	if !ok {
		return err
	}
	err = errors.Join(err, c.print(&api.Failure{Error: refusal}, func(io.Writer) {}))
	if advice := show.Advice(refusal.Code); advice != "" {
		return fmt.Errorf("%w\n%s", err, advice)
	}
	return err
}

// render returns a reply as JSON or in words.
func (c console) render(reply any, words func(io.Writer)) []byte {
	if !c.json {
		var out bytes.Buffer
		words(&out)
		return out.Bytes()
	}
	text := api.Append(nil, reply)
	if stdoutIsTerminal() {
		text = []byte(show.JSON(text, true))
	}
	return append(text, '\n')
}

func (c console) print(reply any, words func(io.Writer)) error {
	_, err := os.Stdout.Write(c.render(reply, words))
	return err
}

func stdoutIsTerminal() bool {
	info, err := os.Stdout.Stat()
	return err == nil && info.Mode()&os.ModeCharDevice != 0
}

// ask makes one call, and prints its reply for as long as that may be shown.
func ask[Reply any](ctx context.Context, c console, path string, body any, words func(io.Writer, *Reply)) (*Reply, error) {
	var reply *Reply
	var out []byte
	shown, err := c.Show(ctx, remote.NewRequest(path, body), func(data []byte) error {
		reply = new(Reply)
		if err := json.Unmarshal(data, reply); err != nil {
			return err
		}
		out = c.render(reply, func(w io.Writer) { words(w, reply) })
		return nil
	})
	if err != nil {
		return reply, err
	}
	sent, err := outlet.Write(ctx, os.Stdout, out, func(int) error { return shown.Check(ctx) })
	if err != nil && sent > 0 {
		fmt.Println() // so that the refusal has a line of its own
	}
	return reply, err
}

// askOnce is a whole command that is one call.
func askOnce[Reply any](ctx context.Context, f *RemoteFlags, path string, body any, words func(io.Writer, *Reply)) error {
	return f.with(func(c console) error {
		_, err := ask(ctx, c, path, body, words)
		return err
	})
}

// follow repeats a call until its reply is done, with progress on standard
// error. It sits out an election or a gateway's restart.
func follow[Reply any](ctx context.Context, c console, reply *Reply, path string, body any,
	done func(*Reply) bool, progress func(io.Writer, *Reply),
) (*Reply, error) {
	const patience = time.Minute
	pause := 50 * time.Millisecond
	var ticker show.Ticker
	for answered := time.Now(); !done(reply); {
		if ticker.Due() {
			progress(os.Stderr, reply)
		}
		select {
		case <-time.After(pause):
			pause = min(pause+pause/4, 500*time.Millisecond)
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		next, err := remote.Call[Reply](ctx, c.Gateway, path, body)
		switch {
		case err == nil:
			reply, answered = next, time.Now()
		case !remote.Passing(err) || time.Since(answered) > patience:
			return nil, err
		}
	}
	return reply, nil
}
