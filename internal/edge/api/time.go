package api

import (
	"sync/atomic"
	"time"
)

const secondsPerDay = 24 * 60 * 60

// A day is the start of its times' text. A page has 60 times, and few days.
type day struct {
	number int64
	text   string
}

var recentDays [256]atomic.Pointer[day]

// appendTime writes a string in the format time.RFC3339Nano.
func appendTime(dst []byte, t time.Time) []byte {
	seconds := t.Unix()
	if seconds < 0 || t.Location() != time.UTC {
		return append(t.AppendFormat(append(dst, '"'), time.RFC3339Nano), '"')
	}
	number, second := seconds/secondsPerDay, int(seconds%secondsPerDay)
	slot := &recentDays[number%int64(len(recentDays))]
	d := slot.Load()
	if d == nil || d.number != number {
		d = &day{number, t.Format(`"2006-01-02T`)}
		slot.Store(d)
	}
	dst = append(dst, d.text...)
	dst = append(appendTwoDigits(dst, second/3600), ':')
	dst = append(appendTwoDigits(dst, second/60%60), ':')
	dst = appendTwoDigits(dst, second%60)
	if rest := t.Nanosecond(); rest > 0 {
		dst = append(dst, '.')
		for ; rest > 0; rest = rest % 1e8 * 10 {
			dst = append(dst, '0'+byte(rest/1e8))
		}
	}
	return append(dst, 'Z', '"')
}

func appendTwoDigits(dst []byte, n int) []byte { return append(dst, '0'+byte(n/10), '0'+byte(n%10)) }
