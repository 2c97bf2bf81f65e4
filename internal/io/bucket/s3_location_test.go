package bucket

import (
	"strings"
	"testing"
	"time"
)

// Presigning builds a request's URL, and sends nothing.
func TestRequestsGoWhereTheLocationSays(t *testing.T) {
	t.Setenv("AWS_ACCESS_KEY_ID", "id")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "secret")
	for query, want := range map[string][2]string{
		"":                  {"backups.s3.us-east-1.amazonaws.com", "us-east-1"},
		"region=eu-west-1":  {"backups.s3.eu-west-1.amazonaws.com", "eu-west-1"},
		"region=cn-north-1": {"backups.s3.cn-north-1.amazonaws.com.cn", "cn-north-1"},
		"endpoint=https://s3.eu-west-1.amazonaws.com":                            {"backups.s3.eu-west-1.amazonaws.com", "eu-west-1"},
		"endpoint=https://s3.dualstack.eu-west-1.amazonaws.com":                  {"backups.s3.dualstack.eu-west-1.amazonaws.com", "eu-west-1"},
		"endpoint=https://s3-fips.us-west-2.amazonaws.com":                       {"backups.s3-fips.us-west-2.amazonaws.com", "us-west-2"},
		"endpoint=https://s3.eu-west-1.amazonaws.com:443":                        {"backups.s3.eu-west-1.amazonaws.com", "eu-west-1"},
		"endpoint=https://s3-eu-west-1.amazonaws.com":                            {"backups.s3.eu-west-1.amazonaws.com", "eu-west-1"},
		"region=us-gov-west-1":                                                   {"backups.s3.us-gov-west-1.amazonaws.com", "us-gov-west-1"},
		"endpoint=https://s3-fips-us-gov-west-1.amazonaws.com":                   {"backups.s3-fips-us-gov-west-1.amazonaws.com", "us-gov-west-1"},
		"endpoint=https://s3-fips.dualstack.us-east-2.amazonaws.com":             {"backups.s3-fips.dualstack.us-east-2.amazonaws.com", "us-east-2"},
		"endpoint=https://s3-external-1.amazonaws.com":                           {"backups.s3.us-east-1.amazonaws.com", "us-east-1"},
		"endpoint=https://bucket.vpce-1a2b-3c4d.s3.eu-west-1.vpce.amazonaws.com": {"backups.bucket.vpce-1a2b-3c4d.s3.eu-west-1.vpce.amazonaws.com", "eu-west-1"},
		"endpoint=http://127.0.0.1:8333&region=attic":                            {"127.0.0.1:8333", "attic"},
	} {
		store, err := openS3("s3://backups?" + query)
		if err != nil {
			t.Errorf("%q: %v", query, err)
			continue
		}
		used, err := store.once.PresignedGetObject(t.Context(), store.bucket, "pulse", time.Minute, nil)
		if err != nil || used.Host != want[0] || !strings.Contains(used.Query().Get("X-Amz-Credential"), "/"+want[1]+"/") {
			t.Errorf("%q goes to %v: %v", query, used, err)
		}
	}
}
