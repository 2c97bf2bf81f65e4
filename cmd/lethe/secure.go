package main

import (
	"fmt"
	"net"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/control/access"
	"github.com/lanternway/lethe/internal/io/certs"
)

// AccessFlags say who a command is, and whom it trusts.
type AccessFlags struct {
	APIKey string `group:"Connection" name:"api-key" env:"LETHE_API_KEY" placeholder:"KEY" help:"The API key. Other users can see a flag, so prefer the variable."`
	TLS    string `group:"Connection" name:"tls" env:"LETHE_TLS" placeholder:"PATH" help:"The cluster's ca.crt, or a directory from 'lethe certs'."`
}

func (f *AccessFlags) options(options client.Options) client.Options {
	options.APIKey, options.TLS = f.APIKey, f.TLS
	return options
}

func (f *AccessFlags) isNode() bool {
	if f.TLS == "" {
		return false
	}
	bundle, err := certs.LoadUndated(f.TLS)
	return err == nil && bundle.Standing() == access.Node
}

// listenFlags say how a server is protected.
type listenFlags struct {
	TLS string `name:"tls" env:"LETHE_TLS" placeholder:"DIR" help:"This role's directory from 'lethe certs'. With it, every caller needs TLS and an API key."`
	// Lets a cluster span machines without certificates; what that saves was not measured. It is off because nodes then trust
	// whoever reaches them (journal/keys.md). Turn it on only for a trial, or on a network that nobody else can reach.
	Insecure bool `env:"LETHE_INSECURE" help:"Listen beyond loopback without --tls. Whoever can reach a storage node can then read and erase everything."`
}

// load returns the certificates of a process that is to listen at an address.
func (f *listenFlags) load(role access.Standing, address string) (*certs.Bundle, error) {
	if f.TLS == "" {
		return nil, f.mayExpose(address, "give --tls (see `lethe certs`)")
	}
	bundle, err := certs.LoadUndated(f.TLS)
	if err == nil && role != access.Node {
		err = bundle.CheckExpiry()
	}
	switch {
	case err != nil:
		return nil, fmt.Errorf("--tls: %w", err)
	case bundle.Standing() != role:
		return nil, wrongUsage("--tls is not this role's directory: a node takes node, and a gateway takes gateway")
	}
	return bundle, nil
}

// mayExpose refuses to serve an address beyond loopback unprotected.
func (f *listenFlags) mayExpose(address, otherWay string) error {
	if f.Insecure || address == "" || isLoopback(address) {
		return nil
	}
	return wrongUsage("%s is not on loopback, and would be open to all who can reach it; %s, or --insecure if that network is trusted", address, otherWay)
}

func isLoopback(address string) bool {
	host, _, _ := net.SplitHostPort(address)
	return host == "localhost" || net.ParseIP(host).IsLoopback()
}
