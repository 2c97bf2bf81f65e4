package main

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/io/certs"
)

// CertsCmd is `lethe certs`.
type CertsCmd struct {
	Make  CertsMakeCmd  `cmd:"" default:"withargs" help:"Make or renew the certificates. The word make may be left out."`
	Floor CertsFloorCmd `cmd:"" help:"Bar all certificates that are older than those in a directory, for good."`
}

// CertsMakeCmd is `lethe certs DIR`.
type CertsMakeCmd struct {
	Dir   string   `arg:"" help:"Where to write them. An authority that is there is kept, so this also renews."`
	Hosts []string `placeholder:"NAME" help:"The names and addresses by which clients reach the gateways, besides loopback (default: those of the last run)."`
}

// Run makes the certificates.
func (c *CertsMakeCmd) Run() error {
	former := certs.Hosts(c.Dir)
	expiry, err := certs.Make(c.Dir, c.Hosts)
	if err != nil {
		return err
	}
	for _, file := range [][2]string{
		{"node", "for every storage node's --tls; whoever has it can do anything"},
		{"gateway", "for every gateway's --tls"},
		{"ca.crt", "for clients; it is no secret"},
		{"ca.key", "for renewing; keep it off the cluster's machines"},
	} {
		fmt.Printf("%s: %s\n", filepath.Join(c.Dir, file[0]), file[1])
	}
	hosts := certs.Hosts(c.Dir)
	fmt.Printf("The gateways' certificate is for %s.\n", strings.Join(hosts, ", "))
	dropped := slices.DeleteFunc(former, func(host string) bool { return slices.Contains(hosts, host) })
	if len(dropped) > 0 {
		fmt.Fprintf(os.Stderr, "Warning: it is no longer for %s. To keep them, run this again with all hosts in --hosts.\n", strings.Join(dropped, ", "))
	}
	fmt.Printf("Before %s, run this again and copy the files over the old ones. No process needs a restart.\n", expiry.Format(time.DateOnly))
	return nil
}

// CertsFloorCmd is `lethe certs floor`.
type CertsFloorCmd struct {
	Dir   string `arg:"" help:"The directory of the latest run of 'lethe certs'. It needs no key in it."`
	Evict bool   `help:"Go ahead though a node is down, or a gateway uses an older certificate. They stay out until their files are renewed."`
	NodesFlags
}

// Run returns once every node that is up refuses the older certificates.
func (c *CertsFloorCmd) Run(ctx context.Context) error {
	floor, err := certs.FloorOf(c.Dir)
	if err != nil {
		return usageError{err}
	}
	return c.with(ctx, func(cluster *client.Client) error {
		if err := cluster.RaiseCertificateFloor(ctx, floor, c.Evict); err != nil {
			return err
		}
		fmt.Printf("Certificates from before %s are barred. Those in %s still work.\n", floor.UTC().Format(time.RFC3339), c.Dir)
		return nil
	})
}
