package control

import (
	"cmp"
	"slices"

	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/control/templates"
	"github.com/lanternway/lethe/internal/store/rekey"
	"github.com/lanternway/lethe/internal/wire"
)

// checkTemplates keeps a list out of a log that an older binary may apply.
func (m *Machine) checkTemplates(call *wire.Call) *memory.Error {
	if call.Templates != nil && m.floors.Store.Version < memory.KnownTemplates {
		return wire.ErrTemplatesNeedFloor
	}
	return nil
}

func (m *Machine) answerTemplates(call *wire.Call) wire.Reply {
	if call.Verb != wire.ListTemplates {
		next, err := m.templatesAfter(call)
		if err != nil {
			return refuse(err)
		}
		m.templates = next
		m.save(layout.ControlTemplates.Key(), next)
	}
	return m.templatesReply(call.Verb)
}

// AnswerUnlogged answers a registration that would add no list, and reports false for any other call.
// Any key that writes may repeat one, and logged repeats would flush the audit trail.
func (m *Machine) AnswerUnlogged(call *wire.Call) (_ wire.Reply, answered bool) {
	if call.Verb != wire.RegisterTemplates {
		return wire.Reply{}, false
	}
	refusal := cmp.Or(m.checkTemplates(call), m.mayAnswer(call))
	if refusal == nil {
		_, refusal = m.templatesAfter(call)
	}
	return wire.Reply{Err: refusal, Unlogged: refusal != nil}, refusal != nil || m.templates.Has(m.listIn(call))
}

func (m *Machine) templatesReply(verb wire.Verb) wire.Reply {
	if verb == wire.RegisterTemplates { // one tenant must not see another's lists
		return wire.Reply{}
	}
	return wire.Reply{Templates: m.templates}
}

// inheritTemplates takes on the lost cluster's lists in place of any others, since those placed the items.
// It returns the plan without them, as no shard needs them.
func (m *Machine) inheritTemplates(plan *wire.RestorePlan) *wire.RestorePlan {
	if len(plan.Templates) == 0 {
		return plan
	}
	m.templates = plan.Templates
	m.save(layout.ControlTemplates.Key(), m.templates)
	rest := *plan
	rest.Templates = nil
	return &rest
}

// carryTemplates has tenants' lists follow their owners, or a key for the new names could register others.
func (m *Machine) carryTemplates(spec wire.Migration) {
	if len(m.templates) == 0 || m.floors.Store.Version < memory.KnownTemplates {
		return
	}
	if mapping, err := rekey.Compile(spec); err == nil && mapping.RenamesOwners() {
		m.templates = m.templates.Following(mapping.PrefixAfter)
		m.save(layout.ControlTemplates.Key(), m.templates)
	}
}

// dropKeylessTemplates lets an owner's name go with their last key. No item is missed for that,
// since the list of their next key is held against all that they have.
func (m *Machine) dropKeylessTemplates() {
	if m.floors.Store.Version < memory.KeyedTemplates {
		return
	}
	hasKey := map[string]bool{}
	for _, k := range m.keys.Live {
		hasKey[k.Owner] = true
	}
	rest := slices.DeleteFunc(slices.Clone(m.templates), func(list templates.List) bool { return list.Owner != "" && !hasKey[list.Owner] })
	if len(rest) < len(m.templates) {
		m.templates = rest
		m.save(layout.ControlTemplates.Key(), rest)
	}
}

func (m *Machine) listIn(call *wire.Call) (list templates.List) {
	if call.Templates != nil {
		list = *call.Templates
	}
	if call.Verb == wire.RegisterTemplates {
		list.Confinement = m.confinementOf(call.By)
	}
	return list
}

func (m *Machine) templatesAfter(call *wire.Call) (templates.Registry, *memory.Error) {
	list := m.listIn(call)
	if err := templates.Check(list); err != nil {
		return nil, err
	}
	if call.Verb == wire.ForgetTemplates {
		rest := m.templates.Without(list)
		if len(rest) == len(m.templates) {
			return nil, memory.Errorf(memory.NotFound, "the cluster knows no such list of templates; give a whole line of `lethe templates list`, in its order")
		}
		return rest, nil
	}
	if rival := m.templates.Rival(list); rival != nil && call.Verb == wire.RegisterTemplates {
		return nil, templates.Refusal(list, rival)
	}
	return m.templates.With(list)
}

func (m *Machine) confinementOf(by wire.Actor) wire.Confinement {
	at, isLive := m.keyAt(by.Key)
	if !isLive { // it needs no key, since a revoked one is not admitted
		return wire.Confinement{}
	}
	return m.keys.Live[at].Confinement()
}
