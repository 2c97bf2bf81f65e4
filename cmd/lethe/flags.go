package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"reflect"
	"time"

	"github.com/alecthomas/kong"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/cli/show"
	"github.com/lanternway/lethe/internal/edge/api"
)

// labelsFlag is a namespace. It is nil if the flag was not given.
type labelsFlag struct{ labels []string }

func (f *labelsFlag) UnmarshalText(text []byte) (err error) {
	f.labels, err = show.ParseNamespace(string(text))
	return err
}

// sourceFlag is written as a namespace whose last label is a key.
type sourceFlag api.Source

func (f *sourceFlag) UnmarshalText(text []byte) error {
	labels, err := show.ParseNamespace(string(text))
	if err != nil || len(labels) == 0 {
		return cmp.Or(err, errors.New("it needs a key"))
	}
	f.Namespace, f.Key = labels[:len(labels)-1], labels[len(labels)-1]
	return nil
}

// secondsFlag is a length of time.
type secondsFlag float64

func (f *secondsFlag) UnmarshalText(text []byte) error {
	seconds, err := show.ParseSeconds(string(text))
	*f = secondsFlag(seconds)
	return err
}

// decodeTime reads a flag's time as a request's is read.
func decodeTime(ctx *kong.DecodeContext, target reflect.Value) error {
	var text string
	if err := ctx.Scan.PopValueInto("time", &text); err != nil {
		return err
	}
	instant, ok := memory.ParseInstant(text)
	if !ok {
		return fmt.Errorf("it must be %s, not %q", memory.InstantForm, text)
	}
	target.Set(reflect.ValueOf(&instant))
	return nil
}

// decodedFlag is JSON that fits T.
type decodedFlag[T any] struct{ value T }

func (f *decodedFlag[T]) UnmarshalText(text []byte) error {
	if err := api.DecodeAs("it", text, &f.value); err != nil {
		return errors.New(err.Message)
	}
	return nil
}

// ScopeFlags name an owner and a namespace.
type ScopeFlags struct {
	Owner     string     `short:"o" required:"" help:"The user or shared space."`
	Namespace labelsFlag `short:"n" placeholder:"A/B" help:"Labels joined by slashes, or a JSON list (default: the root)."`
}

// NameFlags name one memory.
type NameFlags struct {
	ScopeFlags
	Key string `short:"k" required:"" help:"The memory's key."`
}

func (f *NameFlags) name() api.Name {
	return api.Name{Owner: f.Owner, Namespace: f.Namespace.labels, Key: f.Key}
}

// WriteFlags are the lifetime and conditions of a write.
type WriteFlags struct {
	TTL             *secondsFlag `group:"Lifetime (give one)" xor:"lifetime" placeholder:"24h" help:"Expire after this long, such as 90s, 24h or 30d."`
	ExpiresAt       *time.Time   `group:"Lifetime (give one)" xor:"lifetime" placeholder:"TIME" help:"Expire at this RFC 3339 time."`
	KeepUntilErased bool         `group:"Lifetime (give one)" xor:"lifetime" help:"Do not expire."`
	IfRevision      *uint64      `placeholder:"N" help:"Only if the memory has this revision; 0: only if there is none."`
	IfEpoch         *uint64      `placeholder:"N" help:"Only if the owner has had no erase since this epoch."`
}

func (f *WriteFlags) lifetime() api.Lifetime {
	return api.Lifetime{TTLSeconds: (*float64)(f.TTL), ExpiresAt: f.ExpiresAt, KeepUntilErased: f.KeepUntilErased}
}

func (f *WriteFlags) conditions() api.Conditions {
	return api.Conditions{IfRevision: f.IfRevision, IfEpoch: f.IfEpoch}
}

// openInput opens a file, of which "-" is standard input.
func openInput(path string) (io.ReadCloser, error) {
	if path == "-" {
		return os.Stdin, nil
	}
	return os.Open(path)
}
