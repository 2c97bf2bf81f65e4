package transport

import "testing"

func TestCallsTakeTurnsAndMailNeedsNone(t *testing.T) {
	turns := cap(newTurns())
	entered, mailed, proceed := make(chan struct{}, 2*turns), make(chan struct{}), make(chan struct{})
	_, address := serve(t, func(frame []byte, reply func([]byte)) {
		if string(frame) == "mail" {
			close(mailed)
			return
		}
		entered <- struct{}{}
		<-proceed
		reply(frame)
	})
	var calls []<-chan result
	for range 2 * turns {
		calls = append(calls, call(newPool(t), address, []byte("call")))
	}
	for range turns {
		<-entered
	}
	newPool(t).Send(address, []byte("mail"))
	<-mailed
	if more := len(entered); more > 0 {
		t.Errorf("%d handlers ran at once, with %d turns", turns+more, turns)
	}
	close(proceed)
	for _, c := range calls {
		if r := <-c; r.err != nil {
			t.Error(r.err)
		}
	}
}
