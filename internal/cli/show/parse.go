package show

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/lanternway/lethe/internal/edge/api"
)

// ParseNamespace reads labels joined by slashes, or a JSON list of them.
func ParseNamespace(text string) (labels []string, err error) {
	if strings.HasPrefix(text, "[") {
		if err := api.DecodeAs("the namespace", []byte(text), &labels); err != nil {
			return nil, errors.New(err.Message)
		}
		return labels, nil
	}
	if labels = strings.Split(text, "/"); slices.Contains(labels, "") {
		return nil, fmt.Errorf(`%q has an empty label; write a/b, or JSON such as '["a","b"]', where '[]' is the root`, text)
	}
	return labels, nil
}

// ParseSeconds reads a length of time such as 90s, 1h30m or 30d. It needs a unit, since 7 may be meant as days.
func ParseSeconds(text string) (float64, error) {
	if d, err := time.ParseDuration(text); err == nil {
		return d.Seconds(), nil
	}
	digits, inDays := strings.CutSuffix(text, "d")
	days, err := strconv.ParseUint(digits, 10, 48)
	if err != nil || !inDays {
		return 0, fmt.Errorf("%q is not a length of time with a unit, such as 90s, 24h or 30d", text)
	}
	return float64(days) * 24 * 60 * 60, nil
}
