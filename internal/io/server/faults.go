package server

import (
	"os"
	"strings"
	"sync/atomic"
	"time"

	"github.com/lanternway/lethe/internal/wire"
)

// Faults let a drill change what the machine does to a node, without root.
type Faults struct {
	// ClockFile, while it exists, holds an offset for the wall clock, such as "-500ms".
	ClockFile string
	// Via sends a peer's mail to another address, where a relay can hold it up.
	Via map[wire.NodeID]string
}

type clockSkew struct {
	file        string
	nanoseconds atomic.Int64
}

func (s *clockSkew) offset() time.Duration { return time.Duration(s.nanoseconds.Load()) }

// refresh reads the file again. One that is half written changes nothing.
func (s *clockSkew) refresh() {
	if s.file == "" {
		return
	}
	text, err := os.ReadFile(s.file)
	if err != nil {
		s.nanoseconds.Store(0)
	} else if offset, err := time.ParseDuration(strings.TrimSpace(string(text))); err == nil {
		s.nanoseconds.Store(int64(offset))
	}
}
