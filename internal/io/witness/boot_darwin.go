package witness

import "golang.org/x/sys/unix"

func bootID() ([]byte, error) { return unix.SysctlRaw("kern.bootsessionuuid") }
