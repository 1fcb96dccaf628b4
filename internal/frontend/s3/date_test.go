package s3_test

import (
	"context"
	"errors"
	"net/http"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	sdk "github.com/aws/aws-sdk-go-v2/service/s3"
)

// A lateSigner signs by a clock that is two years behind the box's.
type lateSigner struct{ sdk.HTTPSignerV4 }

func (s lateSigner) SignHTTP(ctx context.Context, keys aws.Credentials, r *http.Request, hash, service, region string, at time.Time, options ...func(*v4.SignerOptions)) error {
	return s.HTTPSignerV4.SignHTTP(ctx, keys, r, hash, service, region, at.AddDate(-2, 0, 0), options...)
}

// In a storm, a box that had just started with a fast clock gave a good publish a 403, which nobody retries.
func TestABoxThatHasNotHeardTheDateDoesNotBlameTheClientsClock(t *testing.T) {
	for undated, want := range map[bool]int{false: http.StatusForbidden, true: http.StatusServiceUnavailable} {
		r := newRig(t)
		r.box.Undated = undated
		options := r.Options()
		options.HTTPSignerV4 = lateSigner{options.HTTPSignerV4}
		options.AuthSchemes = nil
		_, err := sdk.New(options).PutObject(r.ctx, &sdk.PutObjectInput{Bucket: r.bucket, Key: new("goal")})
		var refusal interface{ HTTPStatusCode() int }
		if !errors.As(err, &refusal) || refusal.HTTPStatusCode() != want {
			t.Errorf("undated: %v; want %d, and got %v", undated, want, err)
		}
	}
}
