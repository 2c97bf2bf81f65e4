package bucket_test

import (
	"encoding/pem"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/backup"
	"github.com/lanternway/lethe/internal/io/bucket/buckettest"
	"github.com/lanternway/lethe/internal/io/host"
	"github.com/lanternway/lethe/internal/verify/longtest"
)

// A mishap is what happens to one conditional write.
type mishap struct {
	status int // or zero, to hang up
	code   string
	lands  bool
}

// unlucky returns a sound store, whose next conditional write meets the mishap whenever armed is set.
func unlucky(t *testing.T, m mishap, armed *atomic.Bool) backup.Bucket {
	store := racyHandler(`"%x"`, `"%x"`, "None", false)
	return serve(t, func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("If-Match")+r.Header.Get("If-None-Match") == "" || !armed.Swap(false) {
			store(w, r)
			return
		}
		if m.lands {
			store(httptest.NewRecorder(), r)
		}
		if m.status == 0 {
			panic(http.ErrAbortHandler)
		}
		buckettest.Refuse(w, m.status, m.code)
	})
}

func TestOneFailedWriteFailsNoCheckAndOnlyAnUnclearCreation(t *testing.T) {
	longtest.Mark(t)
	for _, m := range []mishap{
		{http.StatusServiceUnavailable, "SlowDown", false}, {http.StatusConflict, "ConditionalRequestConflict", false},
		{http.StatusInternalServerError, "InternalError", true}, {0, "", false}, {0, "", true},
	} {
		var armed atomic.Bool
		b := unlucky(t, m, &armed)
		identify := func() error {
			_, err := b.(backup.Identifier).Identity()
			return err
		}
		_ = b.Put("lineage", []byte("old"))
		for name, call := range map[string]func() error{"check": b.Check, "identity": identify, "swap": func() error { return b.Swap("lineage", []byte("old"), []byte("new")) }} {
			armed.Store(true)
			if err := call(); err != nil || armed.Load() {
				t.Errorf("after %v the %s gives %v", m, name, err)
			}
		}
		armed.Store(true)
		err, mayYetLand := b.Swap("cut", nil, []byte("new")), !m.lands && m.status != http.StatusConflict
		if mayYetLand && !errors.Is(err, backup.ErrPassing) || !mayYetLand && err != nil {
			t.Errorf("after %v a creation gives %v", m, err)
		}
	}
}

func TestARefusalSaysWhatIsMissing(t *testing.T) {
	var requests atomic.Int64
	refusing := func(status int, code string) backup.Bucket {
		return serve(t, func(w http.ResponseWriter, _ *http.Request) {
			requests.Add(1)
			buckettest.Refuse(w, status, code)
		})
	}
	b := refusing(http.StatusForbidden, "AccessDenied")
	_, get := b.Get("pulse")
	_, list := b.List("backups/")
	refusals := map[string]error{
		"read s3://backups/pulse s3:GetObject": get, "list s3://backups/backups/ s3:ListBucket": list, "s3:GetBucketVersioning": b.Check(),
		"write s3://backups/pulse s3:PutObject": b.Put("pulse", nil), "delete s3://backups/pulse s3:DeleteObject": b.Delete("pulse"),
	}
	if requests.Load() != int64(len(refusals)) {
		t.Errorf("%d calls that lack a right have sent %d requests", len(refusals), requests.Load())
	}
	t.Setenv("AWS_REGION", "eu-central-1")
	refusals["us-east-1 region="] = refusing(http.StatusBadRequest, "AuthorizationHeaderMalformed").Delete("pulse")
	refusals["AWS_REGION region="] = refusing(http.StatusForbidden, "SignatureDoesNotMatch").Delete("pulse")
	for words, err := range refusals {
		for word := range strings.FieldsSeq(words) {
			if err == nil || errors.Is(err, backup.ErrPassing) || !strings.Contains(err.Error(), word) {
				t.Errorf("%v lacks %q", err, word)
			}
		}
	}
}

func TestAPrivateAuthorityIsTakenFromAmazonsVariable(t *testing.T) {
	longtest.Mark(t)
	store := httptest.NewTLSServer(racyHandler(`"%x"`, `"%x"`, "None", false))
	defer store.Close()
	onlyCredentials(t, "AWS_ACCESS_KEY_ID", "id", "AWS_SECRET_ACCESS_KEY", "secret")
	location, bundle := "s3://backups?endpoint="+store.URL, filepath.Join(t.TempDir(), "ca.crt")
	if err := open(t, location).Delete("pulse"); err == nil || !strings.Contains(err.Error(), "AWS_CA_BUNDLE") {
		t.Errorf("without it: %v", err)
	}
	t.Setenv("AWS_CA_BUNDLE", bundle)
	err := os.WriteFile(bundle, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: store.Certificate().Raw}), 0o600)
	if err := errors.Join(err, open(t, location).Delete("pulse")); err != nil {
		t.Errorf("with it: %v", err)
	}
}

func TestACredentialProcessWithoutADateRunsAgainOnlyAfterARefusal(t *testing.T) {
	longtest.Mark(t)
	i, dir := newIssuer(t, time.Hour), t.TempDir()
	script := fmt.Sprintf("#!/bin/sh\necho >> %[1]s/runs\n"+`echo '{"Version": 1, "AccessKeyId": "id", "SecretAccessKey": "secret", "SessionToken": "'$(wc -l < %[1]s/runs)'"}'`, dir)
	err := errors.Join(os.WriteFile(dir+"/keys", []byte(script), 0o700), host.ReplaceFile(i.file, fmt.Appendf(nil, "[default]\ncredential_process = %s/keys", dir)))
	if err != nil {
		t.Fatal(err)
	}
	onlyCredentials(t, "AWS_CONFIG_FILE", i.file)
	b := i.store(t)
	for range 3 { // a second run would give a token that the store refuses
		if err := b.Delete("pulse"); err != nil {
			t.Fatal(err)
		}
		time.Sleep(1100 * time.Millisecond)
	}
	i.token.Add(1)
	awaitCall(t, b, func(err error) bool { return err == nil })
}
