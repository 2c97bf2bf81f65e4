package main

import (
	"fmt"
	"slices"
	"strings"

	"github.com/alecthomas/kong"
)

// CompletionCmd is `lethe completion`.
type CompletionCmd struct {
	Shell string `arg:"" enum:"bash,zsh,fish" help:"One of ${enum}."`
}

// Each script asks the binary, so it never goes out of date. Where the binary
// has nothing to offer, the shell completes file names.
var completionScripts = map[string]string{
	"bash": `_lethe() {
  COMPREPLY=($("$1" complete-words "${COMP_WORDS[@]:1:COMP_CWORD}" 2>/dev/null | cut -f1))
}
complete -o default -F _lethe lethe
`,
	"zsh": `_lethe() {
  local -a offers=(${(f)"$(${words[1]} complete-words "${(@)words[2,CURRENT]}" 2>/dev/null)"})
  offers=("${(@)offers/$'\t'/:}")
  _describe lethe offers || _files
}
compdef _lethe lethe
`,
	"fish": `function __lethe_offers
    set -l words (commandline -opc)
    set -l last (commandline -ct)
    $words[1] complete-words $words[2..] "$last" 2>/dev/null | string match -e ''; or __fish_complete_path "$last"
end
complete -c lethe -f -a '(__lethe_offers)'
`,
}

// Help says where the script goes.
func (CompletionCmd) Help() string {
	return "In ~/.bashrc: eval \"$(lethe completion bash)\"\n\nIn ~/.zshrc, after compinit: eval \"$(lethe completion zsh)\"\n\n" +
		"In config.fish: lethe completion fish | source"
}

// Run prints the script.
func (c *CompletionCmd) Run() error {
	_, err := fmt.Print(completionScripts[c.Shell])
	return err
}

// CompleteWordsCmd is what those scripts call.
type CompleteWordsCmd struct {
	Words []string `arg:""` // up to the cursor; the last may be empty
}

// Run prints each word that the last may become, with its help after a tab.
func (c *CompleteWordsCmd) Run(parsed *kong.Context) error {
	typed, last := c.Words[:len(c.Words)-1], c.Words[len(c.Words)-1]
	for _, o := range offers(parsed.Model.Node, typed, strings.HasPrefix(last, "-")) {
		if strings.HasPrefix(o.word, last) {
			fmt.Printf("%s\t%s\n", o.word, o.help)
		}
	}
	return nil
}

type offer struct{ word, help string }

func offers(command *kong.Node, typed []string, wantsFlag bool) (all []offer) {
	var awaited *kong.Flag // whose value comes next
	for _, word := range typed {
		child := slices.IndexFunc(command.Children, func(n *kong.Node) bool { return n.Name == word })
		switch {
		case word == "=": // bash makes a word of it
		case awaited != nil:
			awaited = nil
		case child >= 0:
			command = command.Children[child]
		default:
			for _, flag := range flagsOf(command) {
				if !flag.IsBool() && (word == "--"+flag.Name || word == "-"+string(flag.Short)) {
					awaited = flag
				}
			}
		}
	}
	switch {
	case awaited != nil:
		return choices(awaited.Value)
	case wantsFlag:
		for _, flag := range flagsOf(command) {
			all = append(all, offer{"--" + flag.Name, flag.Help})
		}
	case len(command.Positional) > 0:
		return choices(command.Positional[0])
	default:
		for _, child := range command.Children {
			if !child.Hidden {
				all = append(all, offer{child.Name, child.Help})
			}
		}
	}
	return all
}

func flagsOf(command *kong.Node) []*kong.Flag {
	if command.DefaultCmd != nil {
		command = command.DefaultCmd
	}
	return slices.Concat(command.AllFlags(true)...)
}

func choices(value *kong.Value) (all []offer) {
	if value.Enum != "" {
		for _, word := range value.EnumSlice() {
			all = append(all, offer{word: word})
		}
	}
	return all
}
