package main

import (
	"fmt"
	"os"

	"github.com/lanternway/lethe/internal/cli/show"
	"github.com/lanternway/lethe/internal/edge/api"
	"github.com/lanternway/lethe/internal/edge/embed"
	"github.com/lanternway/lethe/internal/edge/gateway"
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
	MCPOwner       string             `group:"LangGraph and MCP" placeholder:"OWNER" help:"The one owner whose memories /mcp serves (default: the one in the header Lethe-Owner)."`
	// Off for the reason given at MCPCmd.ForgetAll, which also says what it gains and when to turn it on.
	MCPForgetAll bool `group:"LangGraph and MCP" help:"On /mcp, also offer the tool that erases all of an owner's memories."`

	// Fuses searches, which raised recall from 0.654 to 0.703 (docs/guide/search.md, journal/text-search.md). It is off because memories
	// then go to a service that no erase reaches, and puts fail when it does. Turn it on with an embedder that keeps nothing.
	EmbedURL   string `group:"Embedding" and:"embed" placeholder:"URL" help:"Send the text of puts and searches that have no embedding to this OpenAI-compatible API, such as http://127.0.0.1:11434/v1. Its key is read from LETHE_EMBED_API_KEY."`
	EmbedModel string `group:"Embedding" and:"embed" placeholder:"NAME" help:"The model to ask it for."`
}

func (f *doorFlags) doors() (doors gateway.Doors, err error) {
	doors = gateway.Doors{Templates: f.LanggraphOwner, DefaultLifetime: f.DefaultTTL.Lifetime, MCPOwner: f.MCPOwner, MCPForgetAll: f.MCPForgetAll}
	if f.EmbedURL != "" {
		if doors.Embedder, err = embed.New(f.EmbedURL, f.EmbedModel, os.Getenv("LETHE_EMBED_API_KEY")); err != nil {
			return doors, wrongUsage("--embed-url: %w", err)
		}
	}
	return doors, nil
}

func (f *doorFlags) args() (args []string) {
	pass := func(flag, value string) {
		if value != "" {
			args = append(args, flag+"="+value)
		}
	}
	for _, template := range f.LanggraphOwner {
		pass("--langgraph-owner", template.String())
	}
	pass("--default-ttl", f.DefaultTTL.text)
	pass("--mcp-owner", f.MCPOwner)
	pass("--embed-url", f.EmbedURL)
	pass("--embed-model", f.EmbedModel)
	if f.MCPForgetAll {
		args = append(args, "--mcp-forget-all")
	}
	return args
}
