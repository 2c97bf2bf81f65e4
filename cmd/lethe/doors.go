package main

import (
	"fmt"

	"github.com/lanternway/lethe/internal/api"
	"github.com/lanternway/lethe/internal/gateway"
	"github.com/lanternway/lethe/internal/show"
)

// lifetimeFlag is a length of time, or "until-erased".
type lifetimeFlag struct {
	api.Lifetime
	text string
}

func (f *lifetimeFlag) UnmarshalText(text []byte) error {
	if f.text = string(text); f.text == "until-erased" {
		f.KeepUntilErased = true
		return nil
	}
	seconds, err := show.ParseSeconds(f.text)
	if err != nil || seconds <= 0 || seconds > api.MaxTTLSeconds {
		return fmt.Errorf("%q is neither until-erased nor a length of time of up to 100 years, such as 90s, 24h or 30d", text)
	}
	f.TTLSeconds = &seconds
	return nil
}

// doorFlags set up what a gateway serves beside its own interface. `lethe dev`
// passes them on.
type doorFlags struct {
	LanggraphOwner []gateway.Template `group:"LangGraph and MCP" sep:"none" placeholder:"TEMPLATE" help:"Where a LangGraph namespace has its owner, such as 'memories/{owner}'. Repeat it for more; the first that fits wins."`
	DefaultTTL     lifetimeFlag       `group:"LangGraph and MCP" placeholder:"30d" help:"The lifetime of what is saved there without one, or until-erased (default: refuse it)."`
}

func (f *doorFlags) doors() gateway.Doors {
	return gateway.Doors{Templates: f.LanggraphOwner, DefaultLifetime: f.DefaultTTL.Lifetime}
}

func (f *doorFlags) args() (args []string) {
	for _, template := range f.LanggraphOwner {
		args = append(args, "--langgraph-owner="+template.String())
	}
	if f.DefaultTTL.text != "" {
		args = append(args, "--default-ttl="+f.DefaultTTL.text)
	}
	return args
}
