package transport

import (
	"errors"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/wire"
)

func TestAShortcutServesItsOwnAddressAndSharesNoBytes(t *testing.T) {
	p := NewPool()
	p.Close() // so no call gets a socket
	var kept, got []byte
	question, answer := []byte("question"), []byte("answer")
	answered := make(chan struct{})
	p.Take(&Shortcut{Address: "near", Handle: func(frame []byte, sender wire.Exchange) {
		kept = frame
		sender.Later()(answer)
		close(answered)
	}})
	var far error
	w := p.NewWaiter()
	w.Send("near", question, func(reply []byte, _ error) { got = reply })
	w.Send("far", question, func(_ []byte, err error) { far = err })
	clear(question)
	<-answered
	clear(answer)
	if string(kept) != "question" || string(got) != "answer" || !errors.Is(far, wire.ErrNotSent) {
		t.Errorf("the server has %q and the caller %q; another address gives %v", kept, got, far)
	}
}

// A node's handler waits for its shard's lock, which a commit holds for as long as the disk hangs.
func TestAServerThatHangsLeavesTheCallerOfAShortcutFree(t *testing.T) {
	p := NewPool()
	defer p.Close()
	p.Take(&Shortcut{Address: "near", Handle: func([]byte, wire.Exchange) { <-t.Context().Done() }})
	sent := make(chan struct{})
	go func() {
		p.NewWaiter().Send("near", []byte("question"), func([]byte, error) {})
		close(sent)
	}()
	select {
	case <-sent:
	case <-time.After(20 * time.Second):
		t.Error("the caller hangs with the server")
	}
}
