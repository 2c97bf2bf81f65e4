package standin

import (
	"context"
	"slices"
	"strings"

	"github.com/lanternway/lethe/client"
)

// Access is what a secured cluster asks of a caller. Each machine has its own,
// and no plan carries it.
type Access struct{ APIKey, TLS string }

// dial waits for a cluster that is still starting.
func (a Access) dial(ctx context.Context, options client.Options) (*client.Client, error) {
	options.APIKey, options.TLS = a.APIKey, a.TLS
	return persist(ctx, func() (*client.Client, error) { return client.Dial(context.WithoutCancel(ctx), options) })
}

// environment passes the access on to a worker, where other users cannot see it.
func (a Access) environment() []string {
	variables := []string{"LETHE_API_KEY=" + a.APIKey, "LETHE_TLS=" + a.TLS}
	return slices.DeleteFunc(variables, func(variable string) bool { return strings.HasSuffix(variable, "=") })
}
