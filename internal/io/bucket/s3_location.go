package bucket

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/url"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/s3utils"
)

// An s3Location is s3://BUCKET/PREFIX?endpoint=URL&region=NAME.
type s3Location struct {
	bucket, prefix, region string
	endpoint               *url.URL
}

func parseS3(location string) (*s3Location, error) {
	const form = "s3://BUCKET/PREFIX?endpoint=URL&region=NAME"
	u, err := url.Parse(location)
	if err != nil || u.Host == "" {
		return nil, errors.New("an S3 target is written " + form)
	}
	query := u.Query()
	region := query.Get("region")
	endpoint, err := url.Parse(cmp.Or(query.Get("endpoint"), "https://s3.amazonaws.com"))
	query.Del("region")
	query.Del("endpoint")
	switch {
	case len(query) > 0:
		return nil, errors.New("an S3 target has no other parameters than in " + form)
	case err != nil || endpoint.Host == "" || endpoint.Scheme != "http" && endpoint.Scheme != "https" || strings.Trim(endpoint.Path, "/") != "":
		return nil, errors.New("the endpoint of an S3 target is a URL without a path, such as https://s3.example.com:8333")
	}
	l := &s3Location{u.Host, strings.TrimPrefix(strings.Trim(u.Path, "/")+"/", "/"), cmp.Or(region, s3utils.GetRegionFromURL(*endpoint), "us-east-1"), endpoint}
	return l, l.checkRegion()
}

// newClient keeps to the kind of host that the endpoint names. The library picks Amazon's by the region, and prefers dual-stack ones.
func (l *s3Location) newClient(options minio.Options) (*minio.Client, error) {
	options.Secure, options.Region = l.endpoint.Scheme == "https", l.region
	client, err := minio.New(l.endpoint.Host, &options)
	if err != nil {
		return nil, fmt.Errorf("the S3 target: %w", err)
	}
	client.SetS3EnableDualstack(strings.Contains(l.endpoint.Host, ".dualstack."))
	return client, nil
}

// checkRegion refuses one of Amazon's that the library does not know, and would take for us-east-1. Presigning sends nothing.
func (l *s3Location) checkRegion() error {
	if !s3utils.IsAmazonEndpoint(*l.endpoint) {
		return nil
	}
	client, err := l.newClient(minio.Options{Creds: credentials.NewStaticV4("none", "none", "")})
	if err != nil {
		return err
	}
	used, err := client.PresignedGetObject(context.Background(), "bucket", "object", time.Minute, nil)
	if err == nil && !strings.Contains(used.Host, l.region+".") {
		return fmt.Errorf("requests for the region %q would go to %s; correct it, or use a bucket in a region that this binary knows", l.region, strings.TrimPrefix(used.Host, "bucket."))
	}
	return err
}
