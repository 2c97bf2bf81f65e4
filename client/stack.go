package client

// reserveStack grows a new goroutine's stack once, to what a call needs. Left alone
// it would grow twice, deep in the call, where each time costs as much as the call.
//
//go:noinline
func reserveStack() {
	if never {
		var room [4 << 10]byte
		hold(room[:])
	}
}

var never bool

//go:noinline
func hold([]byte) {}
