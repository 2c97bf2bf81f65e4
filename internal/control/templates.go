package control

import (
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/control/templates"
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
		next, err := m.templatesAfter(call.Verb, call.Templates)
		if err != nil {
			return refuse(err)
		}
		m.templates = next
		m.save(layout.ControlTemplates.Key(), next)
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

func (m *Machine) templatesAfter(verb wire.Verb, list templates.List) (templates.Registry, *memory.Error) {
	if err := templates.Check(list); err != nil {
		return nil, err
	}
	if verb == wire.ForgetTemplates {
		if !m.templates.Has(list) {
			return nil, memory.Errorf(memory.NotFound, "the cluster knows no such list of templates; give a whole line of `lethe templates list`, in its order")
		}
		return m.templates.Without(list), nil
	}
	if rival := m.templates.Rival(list); rival != nil && verb == wire.RegisterTemplates {
		return nil, templates.Refusal(list, rival)
	}
	return m.templates.With(list)
}
