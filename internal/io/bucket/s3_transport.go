package bucket

import (
	"bytes"
	"context"
	"crypto/x509"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"sync"

	"github.com/minio/minio-go/v7"
)

// newTransport also trusts the authorities that Amazon's tools do.
func newTransport(secure bool) (*http.Transport, error) {
	transport, err := minio.DefaultTransport(secure)
	bundle := os.Getenv("AWS_CA_BUNDLE")
	if err != nil || !secure || bundle == "" {
		return transport, err
	}
	text, err := os.ReadFile(bundle)
	if err != nil {
		return nil, fmt.Errorf("AWS_CA_BUNDLE: %w", err)
	}
	roots, err := x509.SystemCertPool()
	if err != nil {
		roots = x509.NewCertPool()
	}
	if !roots.AppendCertsFromPEM(bytes.TrimPrefix(text, []byte("\ufeff"))) {
		return nil, fmt.Errorf("AWS_CA_BUNDLE: %s holds no certificate", bundle)
	}
	transport.TLSClientConfig.RootCAs = roots
	return transport, nil
}

// errHungUp stands for an EOF, which the library would replace by a mere text.
var errHungUp = errors.New("the connection was closed before the answer")

// A storeOnly is a transport that passes on only the store's own answers. A proxy that
// has lost its route answers with a 404 or a page of its own, which the S3 client would
// take for a missing object, an empty listing or a finished write.
//
// It also gives each request an end, so that one page cannot stall a long listing.
type storeOnly struct{ http.RoundTripper }

func (t storeOnly) RoundTrip(req *http.Request) (*http.Response, error) {
	ctx, cancel := context.WithTimeout(req.Context(), callTimeout)
	defer cancel()
	req = req.WithContext(ctx)
	if wait, ok := ctx.Value(heldBody{}).(func()); ok && req.Method == http.MethodPut {
		req.Body = waitingBody{req.Body, sync.OnceFunc(wait)}
	}
	resp, err := t.RoundTripper.RoundTrip(req)
	if errors.Is(err, io.EOF) {
		return nil, errHungUp
	} else if err != nil {
		return nil, err
	}
	defer resp.Body.Close()
	body, err := io.ReadAll(resp.Body)
	if err != nil {
		return nil, err
	}
	if !isStores(req, resp, body) {
		return nil, fmt.Errorf("the answer, %s, is not that of an S3 store; check the endpoint, and any proxy in front of it", resp.Status)
	}
	markIfPassing(resp, body)
	resp.Body = io.NopCloser(bytes.NewReader(body))
	return resp, nil
}

// beforeBody returns the context of a write that sends its headers, and its body only once wait has returned.
func beforeBody(wait func()) context.Context {
	return context.WithValue(context.Background(), heldBody{}, wait)
}

type heldBody struct{}

type waitingBody struct {
	io.ReadCloser
	wait func()
}

func (b waitingBody) Read(p []byte) (int, error) {
	b.wait()
	return b.ReadCloser.Read(p)
}

func isStores(req *http.Request, resp *http.Response, body []byte) bool {
	switch query := req.URL.Query(); {
	case resp.StatusCode == http.StatusNotFound:
		return isDocument(body, "Error")
	case resp.StatusCode != http.StatusOK:
		return true // the client takes it for a failure, or it ends a delete
	case query.Has("list-type"), query.Has("versions"):
		return isDocument(body, "List")
	case query.Has("versioning"):
		return isDocument(body, "VersioningConfiguration")
	}
	// A page that is served from a file has an ETag too, and would pass for a damaged object.
	return req.Method != http.MethodDelete && resp.Header.Get("ETag") != "" && !strings.HasPrefix(http.DetectContentType(body), "text/html")
}

// isDocument goes by how the name of the root element begins, since stores differ in the rest.
func isDocument(body []byte, root string) bool {
	var document struct{ XMLName xml.Name }
	return xml.Unmarshal(body, &document) == nil && strings.HasPrefix(document.XMLName.Local, root)
}
