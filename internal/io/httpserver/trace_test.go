package httpserver

import (
	"net/http"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/io/host"
)

func TestMillisecondsHaveTwoDecimals(t *testing.T) {
	for d, want := range map[time.Duration]string{0: "0.00", 59 * time.Microsecond: "0.05", 1500 * time.Microsecond: "1.50", 90 * time.Second: "90000.00"} {
		if got := string(appendMilliseconds(nil, d)); got != want {
			t.Errorf("%v is written as %s, want %s", d, got, want)
		}
	}
}

func BenchmarkTrace(b *testing.B) {
	x := &Exchange{request: &http.Request{Header: http.Header{headerRequestID: {"0b7c6f0e-5d0a-4d0b-9a39-6f1f4c0d2e11"}}}}
	head, start := make([]byte, 0, 256), host.Elapsed()
	for b.Loop() {
		x.EchoRequestID()
		x.TellTimes(start)
		x.trace.noteAdmission()
		head = x.trace.appendTo(head[:0])
	}
}
