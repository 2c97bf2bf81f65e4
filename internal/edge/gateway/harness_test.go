package gateway

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"testing"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/getkin/kin-openapi/openapi3filter"
	"github.com/getkin/kin-openapi/routers"
	"github.com/tidwall/gjson"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/cli/dev/devtest"
	"github.com/lanternway/lethe/internal/edge/api"
	"github.com/lanternway/lethe/internal/io/arrival"
	"github.com/lanternway/lethe/internal/io/host"
)

// A caller talks to a gateway in this process, and holds every reply, and every
// request that succeeds, to the OpenAPI file.
type caller struct {
	t         *testing.T
	url       string
	spec      *openapi3.T
	succeeded map[string]bool // by path
	stop      func()
}

func loadSpec(t *testing.T) *openapi3.T {
	spec, err := openapi3.NewLoader().LoadFromData(openAPI)
	if err == nil {
		err = spec.Validate(t.Context())
	}
	if err != nil {
		t.Fatal(err)
	}
	return spec
}

func listen(t *testing.T) net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	return listener
}

func serve(t *testing.T, options Options) *caller { return serveOn(t, host.Elapsed, options) }

func serveOn(t *testing.T, clock arrival.Clock, options Options) *caller {
	listener, err := arrival.Listen("127.0.0.1:0", clock)
	if err != nil {
		t.Fatal(err)
	}
	options.Logger = slog.New(slog.DiscardHandler)
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan struct{})
	go func() {
		defer close(done)
		if err := Serve(ctx, listener, options); err != nil {
			t.Error(err)
		}
	}()
	c := &caller{t, "http://" + listener.Addr().String(), loadSpec(t), map[string]bool{}, func() { cancel(); <-done }}
	t.Cleanup(c.stop)
	return c
}

type reply struct {
	gjson.Result
	status int
	header http.Header
}

// do takes headers as "Name: value". Like `curl -d`, it does not say that it sends JSON.
func (c *caller) do(method, path, body string, headers ...string) reply {
	c.t.Helper()
	request, err := http.NewRequestWithContext(devtest.Context(c.t), method, c.url+path, strings.NewReader(body))
	if err != nil {
		c.t.Fatal(err)
	}
	for _, header := range headers {
		name, value, _ := strings.Cut(header, ": ")
		if request.Header.Add(name, value); name == "Host" {
			request.Host = value
		}
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		c.t.Fatal(err)
	}
	defer response.Body.Close()
	data, err := io.ReadAll(response.Body)
	if err != nil {
		c.t.Fatal(err)
	}
	if item := c.spec.Paths.Value(request.URL.Path); item != nil && item.GetOperation(method) != nil {
		request.Body = io.NopCloser(strings.NewReader(body))
		c.validate(&routers.Route{Spec: c.spec, PathItem: item, Operation: item.GetOperation(method)}, request, response, data)
	}
	result := gjson.ParseBytes(data)
	result.Raw = string(data)
	return reply{result, response.StatusCode, response.Header}
}

func (c *caller) validate(route *routers.Route, request *http.Request, response *http.Response, body []byte) {
	c.t.Helper()
	request.Header.Set("Content-Type", "application/json")
	input := &openapi3filter.RequestValidationInput{Request: request, Route: route, Options: &openapi3filter.Options{AuthenticationFunc: openapi3filter.NoopAuthenticationFunc}}
	if response.StatusCode < http.StatusMultipleChoices {
		c.succeeded[request.URL.Path] = true
		if err := openapi3filter.ValidateRequest(request.Context(), input); err != nil {
			c.t.Errorf("%s took a request that the OpenAPI file forbids: %v", request.URL.Path, err)
		}
	}
	err := openapi3filter.ValidateResponse(request.Context(), &openapi3filter.ResponseValidationInput{
		RequestValidationInput: input, Status: response.StatusCode, Header: response.Header, Body: io.NopCloser(bytes.NewReader(body)),
	})
	if err != nil {
		c.t.Errorf("%s answered %s: %v", request.URL.Path, body, err)
	}
}

func (c *caller) ok(path, body string, headers ...string) reply {
	c.t.Helper()
	r := c.do(http.MethodPost, path, body, headers...)
	if r.status != http.StatusOK {
		c.t.Fatalf("%s %s: %d %s", path, body, r.status, r.Raw)
	}
	return r
}

func (c *caller) refused(status int, code memory.Code, path, body string, headers ...string) {
	c.t.Helper()
	c.do(http.MethodPost, path, body, headers...).isRefusal(c.t, status, code)
}

// await repeats an admin call until it reports the state.
func (c *caller) await(state, path, body string) (r reply) {
	c.t.Helper()
	devtest.Eventually(c.t, func() error {
		if r = c.ok(path, body); r.Get("state").Str != state {
			return memory.Errorf(memory.Unavailable, "%s: %s", path, r.Raw)
		}
		return nil
	})
	return r
}

func (r reply) isRefusal(t *testing.T, status int, code memory.Code) {
	t.Helper()
	if r.status != status || r.Get("error.code").Str != string(code) || r.Get("error.message").Str == "" {
		t.Errorf("got %d %.300s, want %d %s", r.status, r.Raw, status, code)
	}
}

// has checks the JSON at a gjson path.
func (r reply) has(t *testing.T, path, want string) reply {
	t.Helper()
	if got := r.Get(path).Raw; got != want {
		t.Errorf("%s is %s, want %s, in %s", path, got, want, r.Raw)
	}
	return r
}

func version(v string) string { return api.HeaderVersion + ": " + v }
