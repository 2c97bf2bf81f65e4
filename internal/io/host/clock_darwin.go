package host

import "golang.org/x/sys/unix"

// On macOS this clock runs on during sleep; CLOCK_UPTIME_RAW is the one that stops.
const elapsedClock = unix.CLOCK_MONOTONIC_RAW

func getTime(clock int32, now *unix.Timespec) error { return unix.ClockGettime(clock, now) }
