package control

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

const (
	maxAudit        = 20_000
	auditPage       = 1000
	maxDetailsBytes = 1 << 10
	// keptDetailsBytes fit in that beside a hash, even if quoting doubles them.
	keptDetailsBytes = 448
	// Operators follow a step by repeating its call. Repeats get one entry this often.
	auditRepeatsEvery = time.Minute
)

// declaredLost is no verb: the operator tells each node, and they report it.
const declaredLost wire.Verb = "nodes/declare-lost"

// administer answers a call that may change something. The cluster's own have no actor.
func (m *Machine) administer(call *wire.Call) wire.Reply {
	reply := m.answer(call)
	isAnyWriters := call.Verb == wire.RegisterTemplates && m.floors.Store.Version >= memory.UnauditedTemplates // they could flush the trail
	if call.By != (wire.Actor{}) && !isAnyWriters {
		m.audit(call, reply.Err)
	}
	return reply
}

// audit records an operator's call and its outcome.
func (m *Machine) audit(call *wire.Call, refusal *memory.Error) {
	entry := wire.AuditEntry{At: m.time, By: call.By, Action: call.Verb, Details: m.details(m.redacted(*call)), Outcome: "ok"}
	if refusal != nil {
		entry.Outcome = string(refusal.Code)
	}
	if len(m.trail) > 0 {
		last := &m.trail[len(m.trail)-1]
		if last.By == entry.By && last.Action == entry.Action && last.Outcome == entry.Outcome && bytes.Equal(last.Details, entry.Details) &&
			entry.At.Sub(last.At) < auditRepeatsEvery {
			return
		}
		entry.Seq = last.Seq
	}
	entry.Seq++
	m.trail = append(m.trail, entry)
	m.save(layout.ControlAudit.Key(entry.Seq), entry)
	if len(m.trail) > maxAudit {
		oldest := m.spareEntry(m.sharer(call.By))
		m.batch.Delete(layout.ControlAudit.Key(m.trail[oldest].Seq))
		m.trail = slices.Delete(m.trail, oldest, oldest+1)
	}
}

// hasAccepted reports whether the trail has a call like this one that has passed. Polls keep theirs in it.
func (m *Machine) hasAccepted(call *wire.Call) bool {
	details := m.details(m.redacted(*call))
	return slices.ContainsFunc(m.trail, func(entry wire.AuditEntry) bool {
		return entry.Action == call.Verb && entry.Outcome == "ok" && bytes.Equal(entry.Details, details)
	})
}

// spareEntry picks the entry that makes room for a key's new one: the oldest, or
// the key's own oldest once it has half of the trail. So it cannot flush out the others'.
func (m *Machine) spareEntry(key wire.KeyID) int {
	oldest, count := 0, 0
	for i := len(m.trail) - 1; key != "" && i >= 0; i-- {
		if m.trail[i].By.Key == key {
			oldest, count = i, count+1
		}
	}
	if count > maxAudit/2 {
		return oldest
	}
	return 0
}

// details is a call's arguments as the trail stores them.
func (m *Machine) details(call wire.Call) []byte {
	text := m.argumentsOf(call)
	if len(text) > maxDetailsBytes && !m.mended() {
		return []byte(tooLong + "}")
	}
	return shortened(text)
}

// unnamed stands for the owner or the prefix that a key is confined to.
const unnamed = "(not shown)"

// argumentsOf leaves out secrets and owners' names.
func (m *Machine) argumentsOf(call wire.Call) []byte {
	call.Cluster, call.Verb, call.By, call.ID, call.NotAfter = 0, "", wire.Actor{}, 0, 0
	call.Templates = nil // a label may be a name after all, and a forgotten list is to be gone
	if k := call.Key; k != nil {
		call.Key = &wire.Key{ID: k.ID, KeySpec: wire.KeySpec{Name: k.Name, Roles: k.Roles}}
		if m.floors.Store.Fence() >= memory.WholeVersion {
			call.Key.Rate, call.Key.BytesPerSecond = k.Rate, k.BytesPerSecond
			if k.Owner != "" {
				call.Key.Owner = unnamed
			}
			if k.OwnerPrefix != "" {
				call.Key.OwnerPrefix = unnamed
			}
		}
	}
	if node := call.Node; node != nil {
		call.Node = &wire.Member{ID: node.ID, Address: node.Address, Zone: node.Zone}
	}
	return wire.JSON(call)
}

const tooLong = `{"too_long":true`

// shortened keeps of long arguments the start, and a hash that tells different calls apart.
func shortened(text []byte) []byte {
	if len(text) <= maxDetailsBytes {
		return text
	}
	start := strings.ToValidUTF8(string(text[:keptDetailsBytes]), "")
	return fmt.Appendf(nil, `%s,"start":%s,"sha256":"%x"}`, tooLong, wire.JSON(start), sha256.Sum256(text))
}

// Below store floor 4 replicas dropped long arguments. So a leader of version 4 put the shortened
// ones into the actor's name, behind a byte that their JSON cannot hold.
const behindName = "\t"

func unpacked(entry wire.AuditEntry) wire.AuditEntry {
	at := strings.LastIndex(entry.By.Name, behindName)
	if carried := []byte(entry.By.Name[at+1:]); at >= 0 && bytes.HasPrefix(entry.Details, []byte(tooLong)) && json.Valid(carried) {
		entry.By.Name, entry.Details = entry.By.Name[:at], carried
	}
	return entry
}

func (m *Machine) listAudit(after uint64) wire.Reply {
	at, found := slices.BinarySearchFunc(m.trail, after, func(e wire.AuditEntry, seq uint64) int { return cmp.Compare(e.Seq, seq) })
	if found {
		at++
	}
	page := slices.Clone(m.trail[at:min(at+auditPage, len(m.trail))])
	for i := range page {
		page[i] = unpacked(page[i])
	}
	return wire.Reply{Audit: page}
}
