package disk

// A directWriter exists only on Linux.
type directWriter struct{}

func newDirectWriter(*fuse) *directWriter              { return nil }
func (*directWriter) openFile(string)                  {}
func (*directWriter) write(int64, []byte, []byte) bool { return false }
func (*directWriter) dropCached()                      {}
func (*directWriter) closeFile() error                 { return nil }
func (*directWriter) close() error                     { return nil }
