package httpserver

import (
	"strconv"
	"time"

	"github.com/lanternway/lethe/internal/io/host"
)

// A trace is what a reply's head tells of its own request. It goes straight into the head, and so costs no allocation.
type trace struct {
	requestID       string
	began, admitted time.Duration // on host.Elapsed; zero if the reply tells no times
	horizon         time.Duration
}

const (
	headerRequestID   = "X-Request-Id"
	maxRequestIDBytes = 200
)

// EchoRequestID has the reply repeat the request's id, and reports whether it will. An id that is not a
// short, visible ASCII text is left out, and not refused, since a proxy may have added it.
func (x *Exchange) EchoRequestID() bool {
	ids := x.request.Header[headerRequestID]
	if len(ids) == 0 || len(ids[0]) > maxRequestIDBytes {
		return false
	}
	for _, b := range []byte(ids[0]) {
		if b < ' ' || b > '~' {
			return false
		}
	}
	x.trace.requestID = ids[0]
	return ids[0] != ""
}

// TellTimes has the reply say in Server-Timing how long the request has taken since a time on host.Elapsed.
func (x *Exchange) TellTimes(began time.Duration) { x.trace.began = began }

// WaitedForHorizon notes how long an erase has waited for earlier replies to lapse.
func (x *Exchange) WaitedForHorizon(wait time.Duration) { x.trace.horizon = wait }

func (t *trace) noteAdmission() {
	if t.began != 0 {
		t.admitted = host.Elapsed()
	}
}

func (t *trace) appendTo(dst []byte) []byte {
	if t.requestID != "" {
		dst = (&field{headerRequestID, t.requestID}).appendTo(dst)
	}
	if t.began == 0 {
		return dst
	}
	now := host.Elapsed()
	dst = appendMilliseconds(append(dst, "Server-Timing: total;dur="...), now-t.began)
	if t.admitted != 0 {
		dst = appendMilliseconds(append(dst, ", admit;dur="...), t.admitted-t.began)
		dst = appendMilliseconds(append(dst, ", work;dur="...), max(now-t.admitted-t.horizon, 0))
	}
	if t.horizon != 0 {
		dst = appendMilliseconds(append(dst, ", horizon;dur="...), t.horizon)
	}
	return append(dst, "\r\n"...)
}

// appendMilliseconds writes two decimals, several times faster than strconv.AppendFloat.
func appendMilliseconds(dst []byte, d time.Duration) []byte {
	hundredths := int64(d / (10 * time.Microsecond))
	return append(strconv.AppendInt(dst, hundredths/100, 10), '.', byte('0'+hundredths/10%10), byte('0'+hundredths%10))
}
