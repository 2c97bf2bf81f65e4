package transport

import (
	"errors"
	"os"
	"os/exec"
	"strings"
	"testing"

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

func TestAPanicBehindAShortcutEndsTheProcess(t *testing.T) {
	const inChild = "SHORTCUT_PANICS"
	if os.Getenv(inChild) != "" {
		defer func() { _ = recover() }() // as a gateway does for each connection
		p := NewPool()
		p.Take(&Shortcut{Address: "near", Handle: brokenServer})
		p.NewWaiter().Send("near", []byte("question"), func([]byte, error) {})
		return
	}
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run", t.Name())
	child.Env = append(os.Environ(), inChild+"=1")
	output, err := child.CombinedOutput()
	if err == nil || !strings.Contains(string(output), "panic: half changed") || !strings.Contains(string(output), "brokenServer") {
		t.Errorf("the process ends with %v, and prints:\n%s", err, output)
	}
}

func brokenServer(_ []byte, sender wire.Exchange) {
	if sender.OnCaller() && !sender.StepAside() {
		panic("half changed")
	}
}
