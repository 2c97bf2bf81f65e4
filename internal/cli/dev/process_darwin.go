package dev

import (
	"errors"
	"syscall"
)

// A child cannot be made to die with its parent, so it shares the terminal's signals.
func childAttributes() *syscall.SysProcAttr { return nil }

// FillDisk needs Linux.
func (*Process) FillDisk() error { return errors.ErrUnsupported }
