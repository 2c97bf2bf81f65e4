package api

// The paths of LangGraph's owner templates.
const (
	PathTemplatesCheck  = "/v1/templates/check"
	PathTemplatesList   = "/v1/admin/templates/list"
	PathTemplatesAllow  = "/v1/admin/templates/allow"
	PathTemplatesForget = "/v1/admin/templates/forget"
)

// Templates is one store's list, in its order.
type Templates struct {
	Templates []string `json:"templates"`
}

// TemplatesChecked answers a check that found nothing against the list.
type TemplatesChecked struct {
	Checked bool `json:"checked"` // false if the store must ask again later, as below store floor 7
}

// KnownTemplates is the lists that the cluster knows, oldest first.
type KnownTemplates struct {
	Lists [][]string `json:"lists"`
}
