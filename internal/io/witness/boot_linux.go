package witness

import "os"

func bootID() ([]byte, error) { return os.ReadFile("/proc/sys/kernel/random/boot_id") }
