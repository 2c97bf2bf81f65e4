package transport

import "testing"

func TestMailForAReceiverThatDoesNotReadIsSoonDropped(t *testing.T) {
	address := listen(t, "127.0.0.1:0").Addr().String()
	pool := newPool(t)
	pool.MailBytes = 2 << 20
	frame, taken := make([]byte, 1<<20), 0
	for range maxQueuedBytes / len(frame) {
		if pool.send(address, frame, nil, nil) == nil {
			taken += len(frame)
		}
	}
	if taken < pool.MailBytes || taken > maxQueuedBytes/2 { // the sockets hold some too
		t.Errorf("%d MB were taken", taken>>20)
	}
	if err := pool.send(address, []byte("a heartbeat"), nil, nil); err != nil {
		t.Errorf("a small frame gets %v", err)
	}
}
