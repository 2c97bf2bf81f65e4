package bucket

import (
	"context"
	"crypto/x509"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"syscall"

	"github.com/minio/minio-go/v7"

	"github.com/lanternway/lethe/internal/backup"
)

// An action is a kind of request, and the rights that it takes.
type action struct{ verb, rights string }

var (
	reading  = action{"read", "s3:GetObject, and s3:ListBucket to be told that an object is missing"}
	writing  = action{"write", "s3:PutObject"}
	swapping = action{"write", "s3:PutObject and s3:GetObject"}
	listing  = action{"list", "s3:ListBucket"}
	deleting = action{"delete", "s3:DeleteObject"}

	askingVersioning = action{"tell whether there is versioning in", "s3:GetBucketVersioning"}
	listingVersions  = action{"tell whether there are old versions in", "s3:ListBucketVersions"}
)

const conflictCode = "ConditionalRequestConflict" // the write has not happened, and may be sent again

// explain names the call and its object, and what the operator can do about the failure.
func (s *s3) explain(err error, a action, name string) error {
	if err == nil {
		return nil
	}
	answer := minio.ToErrorResponse(err)
	if answer.StatusCode == http.StatusForbidden || answer.Code == "ExpiredToken" {
		s.refused.Store(true)
	}
	err = fmt.Errorf("cannot %s s3://%s/%s%s: %w", a.verb, s.bucket, s.prefix, name, err)
	switch {
	case errors.Is(err, context.DeadlineExceeded):
		return fmt.Errorf("%w: %w", backup.ErrSilent, err)
	case passes(answer), wasCutOff(err):
		return fmt.Errorf("%w: %w", backup.ErrPassing, err)
	case s.blamesRegion(answer):
		return fmt.Errorf("%w (it was signed for the region %s; give the bucket's as region= in the location, since AWS_REGION is not used)", err, s.region)
	case answer.Code == minio.AccessDenied:
		return fmt.Errorf("%w (that takes %s)", err, a.rights)
	case errors.As(err, new(x509.UnknownAuthorityError)):
		return fmt.Errorf("%w (give the authority's certificate in AWS_CA_BUNDLE)", err)
	}
	return err
}

// passingCodes are the errors that pass, though their status blames the request.
var passingCodes = []string{
	"RequestTimeout", "RequestTimeoutException", "IncompleteBody", "BadDigest", "OperationAborted", "PriorRequestNotComplete", conflictCode,
	"SlowDown", "SlowDownRead", "SlowDownWrite", "Throttling", "ThrottlingException", "ThrottledException", "TooManyRequestsException",
	"RequestThrottled", "RequestThrottledException", "RequestLimitExceeded", "BandwidthLimitExceeded",
	"KMS.ThrottlingException", "KMS.KMSInternalException", "KMS.KeyUnavailableException", "KMS.DependencyTimeoutException",
}

// markIfPassing gives such an error a status for which the library repeats a request, since its own list of codes is closed.
func markIfPassing(resp *http.Response, body []byte) {
	const clientClosedRequest = 499 // from nginx
	if resp.StatusCode < http.StatusBadRequest {
		return
	}
	var answer struct{ Code string }
	hasPassingCode := xml.Unmarshal(body, &answer) == nil && slices.Contains(passingCodes, answer.Code)
	if hasPassingCode || slices.Contains([]int{http.StatusRequestTimeout, http.StatusTooManyRequests, clientClosedRequest}, resp.StatusCode) {
		resp.StatusCode = http.StatusServiceUnavailable
	}
}

func passes(answer minio.ErrorResponse) bool {
	status := answer.StatusCode
	return status >= http.StatusInternalServerError && status != http.StatusNotImplemented && status != http.StatusInsufficientStorage
}

func wasCutOff(err error) bool {
	return slices.ContainsFunc([]error{errHungUp, io.ErrUnexpectedEOF, syscall.ECONNRESET, syscall.EPIPE}, func(cause error) bool { return errors.Is(err, cause) })
}

// blamesRegion goes by the environment where a store says only that the signature is wrong.
func (s *s3) blamesRegion(answer minio.ErrorResponse) bool {
	if answer.Code == "SignatureDoesNotMatch" {
		usual := os.Getenv("AWS_REGION")
		return usual != "" && usual != s.region
	}
	return answer.StatusCode == http.StatusMovedPermanently || answer.Code == minio.AuthorizationHeaderMalformed || answer.Code == minio.InvalidRegion
}

// persist repeats what is safe to repeat, while it fails in a way that passes. The library rests after each such failure.
func persist(try func() error) (err error) {
	for range tries {
		if err = try(); !errors.Is(err, backup.ErrPassing) {
			break
		}
	}
	return err
}
