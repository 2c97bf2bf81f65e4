package loop

import _ "unsafe" // for go:linkname

// yield is runtime.Gosched without waking another thread. The runtime keeps it for outside use: see go.dev/issue/67401.
//
//go:linkname yield runtime.goyield
func yield()
