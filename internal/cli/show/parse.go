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

// ParseSeconds reads a length of time: 90s, 1h30m, 30d, or bare seconds.
func ParseSeconds(text string) (float64, error) {
	if d, err := time.ParseDuration(text); err == nil {
		return d.Seconds(), nil
	}
	digits, inDays := strings.CutSuffix(text, "d")
	n, err := strconv.ParseUint(digits, 10, 48)
	if err != nil {
		return 0, fmt.Errorf("%q is not a length of time such as 90s, 24h or 30d", text)
	}
	if inDays {
		return float64(n) * 24 * 60 * 60, nil
	}
	return float64(n), nil
}
