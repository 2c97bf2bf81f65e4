package disk

// A directWriter exists only on Linux.
type directWriter struct{}

func newDirectWriter() *directWriter                                   { return nil }
func (*directWriter) openFile(string)                                  {}
func (*directWriter) isOpen() bool                                     { return false }
func (*directWriter) signal() (int, bool)                              { return 0, false }
func (*directWriter) start(int64, []byte, []byte) bool                 { return false }
func (*directWriter) hasEnded(bool) bool                               { return true }
func (*directWriter) outcome() (bool, error)                           { return false, nil }
func (*directWriter) dropCached()                                      {}
func (*directWriter) write(int64, []byte, []byte, int64) (bool, error) { return false, nil }
func (*directWriter) closeFile() error                                 { return nil }
func (*directWriter) close() error                                     { return nil }
