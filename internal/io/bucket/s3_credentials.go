package bucket

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/minio/minio-go/v7/pkg/credentials"
)

// All calls to the store wait for a fetch of credentials, but only briefly while the last ones hold.
const (
	fetchPatience   = 10 * time.Second
	renewalPatience = 250 * time.Millisecond
)

var errNoCredentials = errors.New("no credentials for S3: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY or, for ones that are renewed, AWS_WEB_IDENTITY_TOKEN_FILE, " +
	"AWS_CONTAINER_CREDENTIALS_FULL_URI, AWS_PROFILE or AWS_EC2_METADATA_SERVICE_ENDPOINT; every node needs them, and so do backup list and verify")

// credentialsFromEnvironment uses only a source that a variable names. It never goes looking for a metadata service.
func credentialsFromEnvironment(refused *atomic.Bool) (*credentials.Credentials, error) {
	anySet := func(names ...string) bool {
		return slices.ContainsFunc(names, func(name string) bool { return os.Getenv(name) != "" })
	}
	role := func(endpoint string, transport http.RoundTripper) func() (credentials.Value, error) {
		client := &http.Client{Transport: transport, Timeout: fetchPatience} // the store's own would refuse these answers
		return func() (credentials.Value, error) {
			return (&credentials.IAM{Client: client, Endpoint: endpoint}).RetrieveWithCredContext(nil)
		}
	}
	r, unproxied := &renewing{watchdog: watchdog{patience: fetchPatience}}, &http.Transport{DisableKeepAlives: true}
	switch id, secret := os.Getenv("AWS_ACCESS_KEY_ID"), os.Getenv("AWS_SECRET_ACCESS_KEY"); {
	case id != "" && secret != "":
		return credentials.NewStaticV4(id, secret, os.Getenv("AWS_SESSION_TOKEN")), nil
	case anySet("AWS_WEB_IDENTITY_TOKEN_FILE"):
		r.fetch = role(os.Getenv("AWS_ENDPOINT_URL_STS"), http.DefaultTransport)
	case anySet("AWS_PROFILE", "AWS_SHARED_CREDENTIALS_FILE", "AWS_CONFIG_FILE"):
		r.fetch = (&profile{refused: refused}).fetch
	case anySet("AWS_CONTAINER_CREDENTIALS_RELATIVE_URI", "AWS_CONTAINER_CREDENTIALS_FULL_URI"):
		r.fetch = role("", unproxied)
	case anySet("AWS_EC2_METADATA_SERVICE_ENDPOINT"):
		r.fetch = role(os.Getenv("AWS_EC2_METADATA_SERVICE_ENDPOINT"), unproxied)
	default:
		return nil, errNoCredentials
	}
	return credentials.New(r), nil
}

// renewing is a credentials.Provider that fetches anew once half of what is left has passed, and each second
// if there is no date, as in a file. The library's own fail all calls while their source is down, though the
// last credentials still hold, and wait for it without end.
type renewing struct {
	fetch    func() (credentials.Value, error)
	watchdog watchdog

	mu       sync.Mutex
	last     credentials.Value
	failure  error // of the latest fetch
	renewAt  time.Time
	fetching chan struct{} // closed when the fetch under way ends
}

// IsExpired keeps the library from holding on to credentials while they are being replaced.
func (r *renewing) IsExpired() bool { return true }

func (r *renewing) Retrieve() (credentials.Value, error) { return r.RetrieveWithCredContext(nil) }

func (r *renewing) RetrieveWithCredContext(*credentials.CredContext) (credentials.Value, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.fetching == nil && time.Now().After(r.renewAt) {
		r.fetching = make(chan struct{})
		go r.renew()
		r.await(time.After(renewalPatience))
	}
	if r.fetching != nil && !r.holds() {
		r.await(nil)
	}
	if r.failure != nil && !r.holds() {
		return credentials.Value{}, fmt.Errorf("fetch credentials for S3: %w", r.failure)
	}
	return r.last, nil
}

func (r *renewing) holds() bool {
	return r.last.AccessKeyID != "" && (r.last.Expiration.IsZero() || time.Now().Before(r.last.Expiration))
}

// await lets go of the lock until the fetch has ended, or the time is up.
func (r *renewing) await(timeUp <-chan time.Time) {
	ended := r.fetching
	r.mu.Unlock()
	defer r.mu.Lock()
	select {
	case <-ended:
	case <-timeUp:
	}
}

func (r *renewing) renew() {
	var fresh credentials.Value
	err := r.watchdog.run(func(func()) (err error) {
		if fresh, err = r.fetch(); err == nil && (fresh.AccessKeyID == "" || fresh.SecretAccessKey == "") {
			return errors.New("their source has none")
		}
		return err
	})
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.failure = err; err == nil {
		r.last = fresh
	}
	if !r.last.Expiration.IsZero() {
		r.renewAt = time.Now().Add(time.Until(r.last.Expiration) / 2)
	} else if r.holds() {
		r.renewAt = time.Now().Add(time.Second)
	}
	close(r.fetching)
	r.fetching = nil
}
