package dev

import (
	"context"
	"path/filepath"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/wire"
)

// Certs returns a path in a secure cluster's certificates: "node", "gateway" or
// "ca.crt". For any other cluster it is empty.
func (c *Cluster) Certs(name string) string {
	if !c.config.Secure {
		return ""
	}
	return filepath.Join(c.Dir, "certs", name)
}

// AsNode returns the options of a client that has the nodes' own standing.
func (c *Cluster) AsNode() client.Options {
	return client.Options{Nodes: c.Addresses(), TLS: c.Certs("node")}
}

// NewKey makes an API key with every role.
func (c *Cluster) NewKey(ctx context.Context) (string, error) {
	admin, err := client.Dial(ctx, c.AsNode())
	if err != nil {
		return "", err
	}
	defer admin.Close()
	key, _, err := admin.CreateKey(ctx, client.KeySpec{Name: "all", Roles: wire.Roles})
	return key, err
}
