package transport

import (
	"time"

	"golang.org/x/sys/unix"
)

const (
	deadAfterOption = unix.TCP_USER_TIMEOUT
	deadAfterUnit   = time.Millisecond
	unreadRequest   = unix.SIOCINQ
)
