package transport

// There is no loop here, so each connection keeps its goroutine.
type (
	loop   struct{}
	worker struct{}
)

func newLoop() *loop               { return nil }
func (*loop) adopt(*answerer) bool { return false }
func (*loop) close()               {}
func (*worker) dismiss()           {}
