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
	"time"
	"unicode"

	"github.com/minio/minio-go/v7/pkg/credentials"
	"gopkg.in/ini.v1"
)

// profileCredentials runs a credential_process itself, since the library knows no quotes and wants an argument.
func profileCredentials() (credentials.Value, error) {
	p := readProfile()
	if command := p["credential_process"]; command != "" && p["aws_access_key_id"]+p["aws_secret_access_key"]+p["sso_role_name"] == "" {
		value, err := runCredentialProcess(command)
		if err != nil {
			return value, fmt.Errorf("credential_process: %w", err)
		}
		return value, nil
	}
	return new(credentials.FileAWSCredentials).RetrieveWithCredContext(nil)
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
