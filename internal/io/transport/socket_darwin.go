package transport

import (
	"net"
	"time"

	"golang.org/x/sys/unix"
)

const (
	deadAfterOption = unix.TCP_RXT_CONNDROPTIME
	deadAfterUnit   = time.Second
	unreadRequest   = 0x4004667f // FIONREAD
)

// quiet changes nothing here, where system calls must go through the C library.
func quiet(socket net.Conn) net.Conn { return socket }
