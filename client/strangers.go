package client

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// Addresses get reused, so without TLS the node that answers may be a stranger's. A client therefore
// takes the cluster that it was told of, or else one that answers at, or lists, each of its addresses.
// Most of them are not enough: a silent one may be all that is left of the client's own cluster.

// strangerPatience is how long the addresses have to answer for themselves, before a cluster's list speaks for them.
const strangerPatience = 500 * time.Millisecond

const lookupPatience = 2 * time.Second

// A canvass asks each address whose it is.
type canvass struct {
	Options
	answers map[string]*Client // by address
	patient bool
	ips     map[string][]string // by address, each with its port
	silent  bool                // some address has not answered in time
}

func findCluster(ctx context.Context, options Options) (*Client, error) {
	type answer struct {
		address string
		client  *Client
		err     error
	}
	v := &canvass{Options: options, answers: map[string]*Client{}, patient: true, ips: map[string][]string{}}
	v.Nodes = slices.Compact(slices.Sorted(slices.Values(v.Nodes)))
	callers := ctx
	ctx, cancel := context.WithCancel(ctx)
	answers := make(chan answer, len(v.Nodes))
	for _, address := range v.Nodes {
		go func(alone Options) {
			alone.Nodes = []string{address}
			c, err := greet(ctx, alone)
			answers <- answer{address, c, err}
		}(options)
	}
	var found *Client
	awaited, patience := len(v.Nodes), time.After(strangerPatience)
	for found == nil && awaited > 0 && !v.contested() {
		select {
		case a := <-answers:
			awaited--
			if v.silent = v.silent || errors.Is(a.err, ErrUnavailable); a.err == nil {
				v.answers[a.address] = a.client
			}
		case <-patience:
			v.patient = false
		}
		if v.patient = v.patient && awaited > 0; !v.patient && len(v.answers) < len(v.Nodes) && v.choice() == nil {
			v.listMembers(ctx)
		}
		if found = v.choice(); found == nil && !v.patient && !v.contested() && len(v.answers) < len(v.Nodes) {
			v.lookUp(ctx)
			found = v.choice()
		}
	}
	v.silent = v.silent || ctx.Err() != nil
	for cancel(); awaited > 0; awaited-- {
		if late := <-answers; late.client != nil {
			late.client.link.close()
		}
	}
	for _, c := range v.answers {
		if c != found {
			c.link.close()
		}
	}
	if found == nil && callers.Err() != nil {
		return nil, fmt.Errorf("%w (%w)", v.failure(), callers.Err())
	}
	if found == nil {
		return nil, v.failure()
	}
	found.link.session.SetSeeds(v.Nodes) // it takes no other cluster's map from now on
	return found, nil
}

// listMembers fetches the maps, which only silent addresses need.
func (v *canvass) listMembers(ctx context.Context) {
	for _, c := range v.answers {
		if len(c.Members()) == 0 && c.Ping(ctx) != nil {
			v.silent = true
		}
	}
}

// choice returns nil unless a cluster qualifies.
func (v *canvass) choice() *Client {
	for _, c := range v.answers {
		if c.ClusterID() == v.Cluster || v.Cluster == "" && !v.patient && !v.contested() && len(v.addressesOf(c)) == len(v.Nodes) {
			return c
		}
	}
	return nil
}

// contested reports whether two clusters have answered, and nothing says which is meant.
func (v *canvass) contested() bool {
	ids := map[string]bool{}
	for _, c := range v.answers {
		ids[c.ClusterID()] = true
	}
	return v.Cluster == "" && len(ids) > 1
}

func (v *canvass) addressesOf(c *Client) []string {
	id, members := c.ClusterID(), c.Members()
	return slices.DeleteFunc(slices.Clone(v.Nodes), func(address string) bool {
		if answer := v.answers[address]; answer != nil {
			return answer.ClusterID() != id
		}
		return v.patient || !slices.ContainsFunc(members, func(m wire.Member) bool {
			return m.Address == address || slices.ContainsFunc(v.ips[m.Address], func(ip string) bool { return slices.Contains(v.ips[address], ip) })
		})
	})
}

// lookUp is for silent addresses that a cluster lists under another name.
func (v *canvass) lookUp(ctx context.Context) {
	var addresses []string
	for _, c := range v.answers {
		addresses = append(addresses, v.Nodes...)
		for _, m := range c.Members() {
			addresses = append(addresses, m.Address)
		}
	}
	addresses = slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(addresses))), func(address string) bool { return v.ips[address] != nil })
	ctx, cancel := context.WithTimeout(ctx, lookupPatience)
	defer cancel()
	ips := make([][]string, len(addresses))
	var lookups sync.WaitGroup
	for i, address := range addresses {
		lookups.Go(func() {
			name, port, _ := net.SplitHostPort(address)
			found, _ := net.DefaultResolver.LookupHost(ctx, name) // without an answer, only its name counts
			for _, ip := range found {
				ips[i] = append(ips[i], net.JoinHostPort(ip, port))
			}
		})
	}
	lookups.Wait()
	for i, address := range addresses {
		v.ips[address] = append([]string{address}, ips[i]...)
	}
}

// failure is final once every address has answered.
func (v *canvass) failure() error {
	code, found := ErrInvalidRequest, map[string][]string{}
	if v.silent {
		code = ErrUnavailable
	}
	for _, c := range v.answers {
		found[c.ClusterID()] = v.addressesOf(c)
	}
	if v.Cluster != "" {
		return memory.Errorf(code, "each node that answers belongs to another cluster than %s: %v; correct the addresses, or the cluster's id", v.Cluster, found)
	}
	if v.contested() {
		return memory.Errorf(ErrInvalidRequest, "the addresses %v belong to several clusters: %v. "+
			"List only present members, or give your cluster's id in --cluster or Options.Cluster", v.Nodes, found)
	}
	return memory.Errorf(code, "no one cluster has all of the addresses %v, so a silent one may be another's; found %v. "+
		"List only present members, or give your cluster's id in --cluster or Options.Cluster", v.Nodes, found)
}
