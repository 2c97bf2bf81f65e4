package api

import "github.com/lanternway/lethe/internal/wire"

// The paths of LangGraph's owner templates.
const (
	PathTemplatesCheck  = "/v1/templates/check"
	PathTemplatesList   = "/v1/admin/templates/list"
	PathTemplatesAllow  = "/v1/admin/templates/allow"
	PathTemplatesForget = "/v1/admin/templates/forget"
)

// Templates is the list of one store or saver, in its order. A check takes its owners from the caller's key.
type Templates = wire.TemplateList

// TemplatesChecked answers a check that found nothing against the list.
type TemplatesChecked struct {
	Checked bool `json:"checked"` // false if the store must ask again later, as below store floor 7
}

// KnownTemplates is the lists that the cluster knows, oldest first.
type KnownTemplates struct {
	Lists []Templates `json:"lists"`
}
