package disk

func punchHole(uintptr, int64, int64) bool { return false }
