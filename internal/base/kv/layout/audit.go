package layout

import (
	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/memory"
)

func audit(place memory.Hash, began uint64) kv.Key { return owner(place).Byte(auditPart).Uint64(began) }

// Audit holds the progress of a rollback's audit of the erases after an epoch.
func Audit(place memory.Hash, began uint64) []byte { return audit(place, began) }

// Audited leads from a scope to the last of those erases that was aimed at it.
func Audited(place memory.Hash, began uint64, scope memory.Hash) []byte {
	return audit(place, began).Bytes(scope[:])
}

// AuditedFrom spans an audit's Audited keys from a scope on.
func AuditedFrom(place memory.Hash, began uint64, scope memory.Hash) kv.Span {
	return kv.Span{Start: Audited(place, began, scope), End: kv.Under(audit(place, began)).End}
}

// AuditedIn returns the scope in an Audited key.
func AuditedIn(key []byte) memory.Hash { return hashAt(key, placeEnd+1+numberBytes) }
