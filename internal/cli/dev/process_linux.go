package dev

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// A child dies with its parent, and leaves the terminal's Ctrl-C to it.
func childAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
}

// FillDisk makes the kernel refuse this run's writes to all but the start of
// any file. It leaves room in the log for the last words.
func (p *Process) FillDisk() error {
	if err := p.Signal(syscall.Signal(0)); err != nil {
		return err
	}
	limit := uint64(p.logSize()) + 16<<10
	return unix.Prlimit(p.Pid(), unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: limit, Max: limit}, nil)
}
