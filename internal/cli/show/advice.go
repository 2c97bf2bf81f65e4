package show

import "github.com/lanternway/lethe/internal/base/memory"

// Advice adds to a refusal, which speaks of the API's fields, what to type.
func Advice(code memory.Code) string {
	switch code {
	case memory.ExpiryRequired:
		return "Add --ttl 24h, --expires-at TIME or --keep-until-erased."
	case memory.Unauthenticated:
		return "Put the key in LETHE_API_KEY."
	case memory.BelowFloor:
		return "Raise or drop --protocol-version. If you gave none, this gateway's own is too low: use a newer gateway."
	case memory.RevisionMismatch, memory.StaleEpoch:
		return "`lethe get --json` shows the current revision and epoch."
	case memory.OutcomeUnknown:
		return "It may have been applied. Read to find out, or run the command again."
	default:
		return ""
	}
}
