package memory

import (
	"fmt"
	"math"
	"strings"
	"time"
)

// Time is an instant, in microseconds since 1970. As a deadline, the zero Time
// has long passed.
type Time int64

// UntilErased is the deadline of a record that does not expire.
const UntilErased Time = math.MaxInt64

// LastTime is the latest instant that RFC 3339 can write: the end of the year 9999.
const LastTime Time = 253402300799_999999

// TimeOf converts t.
func TimeOf(t time.Time) Time { return Time(t.UnixMicro()) }

// UTC converts t.
func (t Time) UTC() time.Time { return time.UnixMicro(int64(t)).UTC() }

// Add returns t+d.
func (t Time) Add(d time.Duration) Time { return t + Time(d.Microseconds()) }

// Sub returns t-u.
func (t Time) Sub(u Time) time.Duration { return t.UTC().Sub(u.UTC()) }

func (t Time) String() string {
	if t == UntilErased {
		return "until erased"
	}
	return t.UTC().Format(time.RFC3339Nano)
}

// MarshalText writes RFC 3339.
func (t Time) MarshalText() ([]byte, error) { return t.UTC().MarshalText() }

// InstantForm tells a user what ParseInstant takes.
const InstantForm = `an RFC 3339 time with a zone, such as "2030-01-31T09:00:00Z"`

// ParseInstant reads RFC 3339, also as Python and SQL write it: with a space for
// the T, and an offset of +0100 or +01.
func ParseInstant(text string) (time.Time, bool) {
	const date = len(time.DateOnly)
	if len(text) < len("2006-01-02T15:04:05Z") || text[4] != '-' || !strings.ContainsRune("Tt ", rune(text[date])) {
		return time.Time{}, false
	}
	if text[date] != 'T' || text[len(text)-1] == 'z' {
		text = text[:date] + "T" + strings.ToUpper(text[date+1:])
	}
	for _, layout := range [...]string{time.RFC3339, "2006-01-02T15:04:05Z0700", "2006-01-02T15:04:05Z07"} {
		if t, err := time.Parse(layout, text); err == nil {
			return t, true
		}
	}
	return time.Time{}, false
}

// UnmarshalText is ParseInstant. An offset can take a time out of the years that
// can be written again, and such a time is refused.
func (t *Time) UnmarshalText(text []byte) error {
	parsed, ok := ParseInstant(string(text))
	if !ok {
		return fmt.Errorf("%.40q is not %s", text, InstantForm)
	}
	if year := parsed.UTC().Year(); year < 0 || year > 9999 {
		return fmt.Errorf("the time %s is not in the years 0 to 9999", text)
	}
	*t = TimeOf(parsed)
	return nil
}

// A Lifetime says when a record expires. Exactly one field is set; the zero
// Lifetime is refused.
type Lifetime struct {
	TTL      time.Duration // counted from the write's logged time
	Deadline Time          // an instant, or UntilErased
}

// DeadlineAt returns the deadline of a record that is written at the given time.
func (l Lifetime) DeadlineAt(written Time) Time {
	if l.TTL > 0 {
		return written.Add(max(l.TTL, time.Microsecond))
	}
	return l.Deadline
}
