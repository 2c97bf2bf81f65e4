package main

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"

	"github.com/lanternway/lethe/internal/cli/show"
	"github.com/lanternway/lethe/internal/edge/api"
)

// PutCmd is `lethe put`.
type PutCmd struct {
	NameFlags
	Value       string                 `arg:"" help:"Any JSON, or - to read it from standard input."`
	Text        bool                   `help:"The value is plain text; save it as a JSON string."`
	Embedding   decodedFlag[[]float32] `placeholder:"JSON" help:"A list of numbers, for search."`
	NoIndex     bool                   `help:"Leave the memory out of search."`
	DerivedFrom []sourceFlag           `sep:"none" placeholder:"A/B/KEY" help:"A live memory that this one came from, and whose erase covers it too: its labels, then its key. Repeat it for each."`
	WriteFlags
	RemoteFlags
}

// Run saves one memory.
func (c *PutCmd) Run(ctx context.Context) error {
	value, err := c.value()
	if err != nil {
		return err
	}
	put := &api.Put{Name: c.name(), Value: value, Lifetime: c.lifetime(), Conditions: c.conditions(), Embedding: c.Embedding.value}
	for _, source := range c.DerivedFrom {
		put.DerivedFrom = append(put.DerivedFrom, api.Source(source))
	}
	if c.NoIndex {
		put.Index = new(false)
	}
	return askOnce(ctx, &c.RemoteFlags, api.PathPut, put, show.Written)
}

func (c *PutCmd) value() (value json.RawMessage, err error) {
	text := []byte(c.Value)
	if c.Value == "-" {
		if text, err = io.ReadAll(io.LimitReader(api.UTF8(os.Stdin), api.MaxBodyBytes)); err != nil {
			return nil, err
		}
	}
	if c.Text {
		return api.Append(nil, string(text)), nil
	}
	if err := api.DecodeAs("the value", text, &value); err != nil {
		return nil, fmt.Errorf("%s\nTo save plain text, add --text", err.Message)
	}
	return value, nil
}

// TouchCmd is `lethe touch`.
type TouchCmd struct {
	NameFlags
	WriteFlags
	RemoteFlags
}

// Run gives a live memory a new lifetime.
func (c *TouchCmd) Run(ctx context.Context) error {
	touch := &api.Touch{Name: c.name(), Lifetime: c.lifetime(), Conditions: c.conditions()}
	return askOnce(ctx, &c.RemoteFlags, api.PathTouch, touch, show.Written)
}
