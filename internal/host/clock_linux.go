package host

import "golang.org/x/sys/unix"

const elapsedClock = unix.CLOCK_BOOTTIME
