package transport

import (
	"errors"
	"testing"

	"github.com/lanternway/lethe/internal/wire"
)

func TestAShortcutServesItsOwnAddressAndSharesNoBytes(t *testing.T) {
	p := NewPool()
	p.Close() // so no call gets a socket
	var kept, got []byte
	question, answer := []byte("question"), []byte("answer")
	p.Take(&Shortcut{Address: "near", Handle: func(frame []byte, sender wire.Exchange) {
		kept = frame
		sender.Later()(answer)
	}})
	var far error
	w := p.NewWaiter()
	w.Send("near", question, func(reply []byte, _ error) { got = reply })
	w.Send("far", question, func(_ []byte, err error) { far = err })
	clear(question)
	clear(answer)
	if string(kept) != "question" || string(got) != "answer" || !errors.Is(far, wire.ErrNotSent) {
		t.Errorf("the server has %q and the caller %q; another address gives %v", kept, got, far)
	}
}
