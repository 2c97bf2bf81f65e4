package transport

import (
	"time"

	"golang.org/x/sys/unix"
)

const (
	deadAfterOption = unix.TCP_RXT_CONNDROPTIME
	deadAfterUnit   = time.Second
)
