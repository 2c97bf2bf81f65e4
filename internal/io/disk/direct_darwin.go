package disk

// A directWriter exists only on Linux.
type directWriter struct{}

func newDirectWriter() *directWriter                            { return nil }
func (*directWriter) openFile(string)                           {}
func (*directWriter) write(int64, []byte, []byte) (bool, error) { return false, nil }
func (*directWriter) dropCached()                               {}
func (*directWriter) closeFile() error                          { return nil }
func (*directWriter) close() error                              { return nil }
