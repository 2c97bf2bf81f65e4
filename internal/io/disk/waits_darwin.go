package disk

func readCached(uintptr, []byte, int64) int { return 0 }

func readDirectly(string, []byte, int64) int { return 0 }
