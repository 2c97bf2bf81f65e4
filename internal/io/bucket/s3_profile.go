package bucket

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"time"
	"unicode"

	"github.com/minio/minio-go/v7/pkg/credentials"
	"gopkg.in/ini.v1"
)

// A profile is a source of credentials. Those of a credential_process that have no date last
// until the store refuses them, or the profile changes.
type profile struct {
	refused *atomic.Bool
	lasting atomic.Pointer[lastingCredentials]
}

type lastingCredentials struct {
	credentials.Value
	settings map[string]string
}

// fetch runs a credential_process itself, since the library knows no quotes and wants an argument.
func (p *profile) fetch() (credentials.Value, error) {
	settings := readProfile()
	command := settings["credential_process"]
	if command == "" || settings["aws_access_key_id"]+settings["aws_secret_access_key"]+settings["sso_role_name"] != "" {
		return new(credentials.FileAWSCredentials).RetrieveWithCredContext(nil)
	}
	if last := p.lasting.Load(); !p.refused.Swap(false) && last != nil && maps.Equal(last.settings, settings) {
		return last.Value, nil
	}
	p.lasting.Store(nil)
	value, err := runCredentialProcess(command)
	if err != nil {
		return value, fmt.Errorf("credential_process: %w", err)
	}
	if value.Expiration.IsZero() && value.AccessKeyID != "" {
		p.lasting.Store(&lastingCredentials{value, settings})
	}
	return value, nil
}

// readProfile leaves it to the library to say what is wrong with a file.
func readProfile() map[string]string {
	home, _ := os.UserHomeDir()
	name, keys := cmp.Or(os.Getenv("AWS_PROFILE"), "default"), map[string]string{}
	for _, source := range [][2]string{{"AWS_CONFIG_FILE", "config"}, {"AWS_SHARED_CREDENTIALS_FILE", "credentials"}} {
		options := ini.LoadOptions{Loose: true, PreserveSurroundedQuote: true, SpaceBeforeInlineComment: true}
		file, err := ini.LoadSources(options, cmp.Or(os.Getenv(source[0]), filepath.Join("/", home, ".aws", source[1])))
		if err != nil {
			return nil
		}
		maps.Copy(keys, file.Section(name).KeysHash())
		maps.Copy(keys, file.Section("profile "+name).KeysHash())
	}
	return keys
}

func runCredentialProcess(command string) (credentials.Value, error) {
	words, err := splitCommand(command)
	if err != nil {
		return credentials.Value{}, err
	}
	ctx, cancel := context.WithTimeout(context.Background(), fetchPatience)
	defer cancel()
	output, err := exec.CommandContext(ctx, words[0], words[1:]...).Output()
	if err != nil {
		return credentials.Value{}, err
	}
	var got struct {
		AccessKeyID, SecretAccessKey, SessionToken string
		Expiration                                 time.Time
	}
	err = json.Unmarshal(output, &got)
	return credentials.Value{
		AccessKeyID: got.AccessKeyID, SecretAccessKey: got.SecretAccessKey, SessionToken: got.SessionToken, Expiration: got.Expiration, SignerType: credentials.SignatureV4,
	}, err
}

// splitCommand heeds quotes and backslashes as a shell does, and expands nothing.
func splitCommand(command string) (words []string, _ error) {
	var word []rune
	var quote rune
	var begun, escaped bool
	for _, c := range command + " " {
		switch {
		case escaped && quote != 0 && !strings.ContainsRune(`"\`, c):
			word, escaped = append(word, '\\', c), false
		case escaped:
			word, escaped = append(word, c), false
		case c == '\\' && quote != '\'':
			begun, escaped = true, true
		case quote != 0 && c == quote:
			quote = 0
		case quote == 0 && (c == '"' || c == '\''):
			begun, quote = true, c
		case quote != 0 || !unicode.IsSpace(c):
			word, begun = append(word, c), true
		case begun:
			words, word, begun = append(words, string(word)), nil, false
		}
	}
	if begun || len(words) == 0 {
		return nil, errors.New("the command ends within quotes, or after a backslash")
	}
	return words, nil
}
