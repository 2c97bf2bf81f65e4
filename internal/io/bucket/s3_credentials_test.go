package bucket_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/backup"
	"github.com/lanternway/lethe/internal/io/host"
	"github.com/lanternway/lethe/internal/verify/longtest"
)

// onlyCredentials sets these variables, in pairs, and no other that could lead to a real service.
func onlyCredentials(t *testing.T, pairs ...string) {
	for _, variable := range os.Environ() {
		if name, _, _ := strings.Cut(variable, "="); strings.HasPrefix(name, "AWS_") {
			t.Setenv(name, "")
		}
	}
	t.Setenv("HOME", t.TempDir())
	for i := 0; i < len(pairs); i += 2 {
		t.Setenv(pairs[i], pairs[i+1])
	}
}

// An issuer hands out its present token in each source's form, and is a store that takes no other.
type issuer struct {
	token     atomic.Int64
	down      atomic.Bool
	silence   sync.Mutex // a fetch hangs while it is held
	fetches   atomic.Int64
	lifetime  time.Duration
	url, file string
}

func newIssuer(t *testing.T, lifetime time.Duration) *issuer {
	i := &issuer{lifetime: lifetime, file: filepath.Join(t.TempDir(), "credentials")}
	server := httptest.NewServer(i)
	t.Cleanup(server.Close)
	i.url = server.URL
	i.rotate(t)
	return i
}

func (i *issuer) rotate(t *testing.T) {
	profile := fmt.Appendf(nil, "[default]\naws_access_key_id = id\naws_secret_access_key = secret\naws_session_token = %d\n", i.token.Add(1))
	if err := host.ReplaceFile(i.file, profile); err != nil {
		t.Fatal(err)
	}
}

func (i *issuer) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if !strings.HasPrefix(r.URL.Path, "/backups/") {
		i.fetches.Add(1)
		i.silence.Lock()
		defer i.silence.Unlock()
	}
	token, until := fmt.Sprint(i.token.Load()), time.Now().Add(i.lifetime).Format(time.RFC3339Nano)
	switch path := r.URL.Path; {
	case strings.HasPrefix(path, "/backups/") && r.Header.Get("X-Amz-Security-Token") == token:
		w.WriteHeader(http.StatusNoContent)
	case strings.HasPrefix(path, "/backups/"):
		w.WriteHeader(http.StatusForbidden)
	case i.down.Load():
		w.WriteHeader(http.StatusInternalServerError)
	case path == "/latest/api/token", strings.HasSuffix(path, "/security-credentials/"):
		fmt.Fprint(w, "role")
	case r.Method == http.MethodPost:
		fmt.Fprintf(w, `<AssumeRoleWithWebIdentityResponse xmlns="https://sts.amazonaws.com/doc/2011-06-15/"><AssumeRoleWithWebIdentityResult><Credentials>`+
			`<AccessKeyId>id</AccessKeyId><SecretAccessKey>secret</SecretAccessKey><SessionToken>%s</SessionToken><Expiration>%s</Expiration>`+
			`</Credentials></AssumeRoleWithWebIdentityResult></AssumeRoleWithWebIdentityResponse>`, token, until)
	default:
		fmt.Fprintf(w, `{"Code": "Success", "AccessKeyId": "id", "SecretAccessKey": "secret", "Token": %q, "Expiration": %q}`, token, until)
	}
}

func (i *issuer) store(t *testing.T) backup.Bucket { return open(t, "s3://backups?endpoint="+i.url) }

func awaitCall(t *testing.T, b backup.Bucket, ends func(error) bool) {
	t.Helper()
	for began := time.Now(); ; time.Sleep(20 * time.Millisecond) {
		if err := b.Delete("pulse"); ends(err) {
			return
		} else if time.Since(began) > time.Minute {
			t.Fatalf("calls still give %v", err)
		}
	}
}

func TestCredentialsAreRenewed(t *testing.T) {
	longtest.Mark(t)
	i := newIssuer(t, 200*time.Millisecond)
	for _, source := range [][]string{
		{"AWS_WEB_IDENTITY_TOKEN_FILE", i.file, "AWS_ROLE_ARN", "role", "AWS_ENDPOINT_URL_STS", i.url},
		{"AWS_SHARED_CREDENTIALS_FILE", i.file},
		{"AWS_CONTAINER_CREDENTIALS_FULL_URI", i.url + "/task"},
		{"AWS_CONTAINER_CREDENTIALS_FULL_URI", i.url + "/pod", "AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE", filepath.Join(filepath.Dir(i.file), "token")},
		{"AWS_EC2_METADATA_SERVICE_ENDPOINT", i.url},
	} {
		t.Run(source[0], func(t *testing.T) {
			onlyCredentials(t, source...)
			if err := os.WriteFile(filepath.Join(filepath.Dir(i.file), "token"), []byte("token"), 0o600); err != nil {
				t.Fatal(err)
			}
			b := i.store(t)
			if err := b.Delete("pulse"); err != nil {
				t.Fatal(err)
			}
			i.rotate(t)
			awaitCall(t, b, func(err error) bool { return err == nil })
		})
	}
}

func TestCredentialsOutlastTheirSourceUntilTheyExpire(t *testing.T) {
	longtest.Mark(t)
	i := newIssuer(t, 2*time.Second)
	onlyCredentials(t, "AWS_CONTAINER_CREDENTIALS_FULL_URI", i.url+"/task")
	b, expires := i.store(t), time.Now().Add(i.lifetime)
	if err := b.Delete("pulse"); err != nil {
		t.Fatal(err)
	}
	i.down.Store(true)
	awaitCall(t, b, func(err error) bool {
		if err != nil && (time.Now().Before(expires) || !strings.Contains(err.Error(), "fetch credentials")) {
			t.Fatalf("%s before they expire, a call gives %v", time.Until(expires), err)
		}
		return err != nil
	})
	i.down.Store(false)
	if err := b.Delete("pulse"); err != nil {
		t.Errorf("once the source is back: %v", err)
	}
}

// A call that waited for the fetch to give up would find them expired.
func TestNoCallWaitsForASilentSourceWhileCredentialsHold(t *testing.T) {
	longtest.Mark(t)
	i := newIssuer(t, 6*time.Second)
	onlyCredentials(t, "AWS_CONTAINER_CREDENTIALS_FULL_URI", i.url+"/task")
	b := i.store(t)
	if err := b.Delete("pulse"); err != nil {
		t.Fatal(err)
	}
	i.silence.Lock()
	defer i.silence.Unlock()
	awaitCall(t, b, func(err error) bool {
		if err != nil {
			t.Fatal(err)
		}
		return i.fetches.Load() > 1
	})
}

func TestACredentialProcessIsSplitAsByAShell(t *testing.T) {
	i, dir := newIssuer(t, time.Hour), t.TempDir()
	script := `#!/bin/sh
[ "${1-a b}" = "a b" ] && echo '{"Version": 1, "AccessKeyId": "id", "SecretAccessKey": "secret", "SessionToken": "1"}'`
	for _, name := range []string{"keys", "my keys"} {
		if err := os.WriteFile(filepath.Join(dir, name), []byte(script), 0o700); err != nil {
			t.Fatal(err)
		}
	}
	onlyCredentials(t, "AWS_CONFIG_FILE", i.file, "AWS_PROFILE", "backups")
	for command, works := range map[string]bool{
		`%s/keys`: true, `"%s/my keys"`: true, `"%s/my keys" "a b"`: true, `%s/my\ keys 'a b'`: true, `%s/keys a b`: false, `%s/keys "a b`: false,
	} {
		if err := host.ReplaceFile(i.file, fmt.Appendf(nil, "[profile backups]\ncredential_process = "+command, dir)); err != nil {
			t.Fatal(err)
		}
		if err := i.store(t).Delete("pulse"); (err == nil) != works {
			t.Errorf("with %s, a call gives %v", command, err)
		}
	}
}
