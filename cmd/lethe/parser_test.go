package main

import (
	"context"
	"errors"
	"runtime"
	"testing"
	"weak"

	"github.com/alecthomas/kong"
)

type probeCmd struct{ parser weak.Pointer[kong.Kong] }

func (p *probeCmd) Run(context.Context) error {
	if runtime.GC(); p.parser.Value() != nil {
		return errors.New("the parser is still in memory")
	}
	return nil
}

func TestACommandRunsWithoutItsParser(t *testing.T) {
	var cli struct {
		Probe probeCmd `cmd:""`
	}
	parsed, err := kong.Must(&cli, kong.BindTo(t.Context(), (*context.Context)(nil))).Parse([]string{"probe"})
	if err == nil {
		cli.Probe.parser = weak.Make(parsed.Kong)
		err = runSelected(t.Context(), parsed)
	}
	if err != nil {
		t.Error(err)
	}
}
