package transport

import "testing"

func TestRedialEndsAConnectionAndTheNextCallMakesAnother(t *testing.T) {
	held := make(chan struct{})
	_, address := serve(t, func(frame []byte, reply func([]byte)) {
		if string(frame) == "hold" {
			close(held)
		} else {
			reply(frame)
		}
	})
	pool := newPool(t)
	unanswered := call(pool, address, []byte("hold"))
	<-held
	pool.Redial()
	mustFail(t, <-unanswered, false)
	mustEcho(t, pool, address, []byte("again"))
}
