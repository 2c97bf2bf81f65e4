package transfer

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

func TestAThreadsExpiredLinesGoAgainOrAreReported(t *testing.T) {
	type judged struct {
		verdict          wire.Verdict
		at, until, bytes int
	}
	const expired, saved = wire.LineExpired, wire.LineSaved
	for title, c := range map[string]struct {
		lines   []judged
		again   int
		partial bool
	}{
		"it has ended":            {[]judged{{expired, 10, 5, 0}, {expired, 10, 6, 0}}, 0, false},
		"it grows":                {[]judged{{saved, 10, 20, 0}, {saved, 15, 25, 0}, {saved, 22, 30, 0}}, 0, false},
		"a policy ends a line":    {[]judged{{saved, 10, 900, 0}, {expired, 10, 900, 0}, {saved, 10, 901, 0}}, 0, false},
		"it was extended":         {[]judged{{expired, 10, 5, 0}, {expired, 10, 5, 0}, {saved, 10, 90, 0}}, 2, false},
		"it has too many to hold": {[]judged{{expired, 10, 5, maxHeldBytes}, {saved, 10, 90, 0}}, 0, true},
		"it runs out meanwhile":   {[]judged{{saved, 10, 15, 0}, {saved, 20, 90, 0}}, 0, true},
		"a page ends it":          {[]judged{{saved, 10, 80, 0}, {expired, 10, 5, 0}, {saved, 10, 80, 0}}, 1, true},
	} {
		ts, partial := threads{seen: map[memory.Hash]*threadLines{}}, false
		for _, l := range c.lines {
			line := &input{thread: memory.Hash{1}}
			line.Text = fmt.Appendf(nil, `{"expires_at":%q}%s`, time.Unix(int64(l.until), 0).Format(time.RFC3339), strings.Repeat(" ", l.bytes))
			partial = ts.note(line, l.verdict, time.Unix(int64(l.at), 0)) || partial
		}
		if again := len(ts.toSendAgain()); again != c.again || partial != c.partial {
			t.Errorf("if %s, %d lines go again, and a part is reported: %v", title, again, partial)
		}
	}
}
