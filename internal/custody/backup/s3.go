package backup

import (
	"cmp"
	"context"
	"crypto/md5"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"path"
	"strings"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/aws/ratelimit"
	"github.com/aws/aws-sdk-go-v2/aws/retry"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/service/s3"
)

const (
	// The pause between attempts doubles from the first of these to the second, and up to half is taken off at random.
	s3FirstPause   = 100 * time.Millisecond
	s3LongestPause = 5 * time.Second
	// s3Attempts span over a minute, which outlasts a server's election or restart.
	s3Attempts = 25
	// s3FirstAttempts span a few seconds. They are all that a server gets until it has been seen to work, since its address may be mistyped.
	s3FirstAttempts = 7
	// s3Downloads is how often a body that breaks off is asked for.
	s3Downloads = 4
	// s3AnswerTime is how long a server may take to give or take another byte.
	s3AnswerTime = 2 * time.Minute
)

// A bucket is a Store under a prefix in S3.
type bucket struct {
	client       *s3.Client
	name, prefix string
	hasWorked    *atomic.Bool
}

// openS3 takes its settings from the usual variables of the environment, and looks nowhere else.
func openS3(location string) (Store, error) {
	name, prefix, _ := strings.Cut(location, "/")
	keys := aws.Credentials{AccessKeyID: os.Getenv("AWS_ACCESS_KEY_ID"), SecretAccessKey: os.Getenv("AWS_SECRET_ACCESS_KEY"), SessionToken: os.Getenv("AWS_SESSION_TOKEN")}
	if name == "" || !keys.HasKeys() {
		return nil, errors.New("a backup in S3 needs s3://BUCKET/PREFIX, AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")
	}
	options := s3.Options{
		Region:      cmp.Or(os.Getenv("AWS_REGION"), os.Getenv("AWS_DEFAULT_REGION")),
		Credentials: aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) { return keys, nil }),
		Retryer: retry.NewStandard(func(o *retry.StandardOptions) {
			o.MaxAttempts = s3Attempts
			o.Backoff = retry.BackoffDelayerFunc(s3Pause)
			o.RateLimiter = ratelimit.None // MaxTransfers bounds the retries, and all of those meet an outage together
			o.Retryables = append(o.Retryables, retry.RetryableHTTPStatusCode{Codes: map[int]struct{}{http.StatusTooManyRequests: {}}})
		}),
		HTTPClient: awshttp.NewBuildableClient().WithTransportOptions(func(t *http.Transport) {
			t.DialContext = dialS3
			t.MaxIdleConnsPerHost = MaxTransfers
		}),
	}
	if endpoint := cmp.Or(os.Getenv("AWS_ENDPOINT_URL_S3"), os.Getenv("AWS_ENDPOINT_URL")); endpoint != "" {
		options.BaseEndpoint = &endpoint
		options.UsePathStyle = true
		options.Region = cmp.Or(options.Region, "us-east-1") // which other servers take for "any"
	}
	if options.Region == "" {
		return nil, errors.New("a backup in S3 needs AWS_REGION, or AWS_ENDPOINT_URL for a server that is not Amazon's")
	}
	return bucket{client: s3.New(options), name: name, prefix: prefix, hasWorked: new(atomic.Bool)}, nil
}

func s3Pause(attempt int, _ error) (time.Duration, error) {
	pause := min(s3FirstPause<<min(attempt, s3FirstAttempts), s3LongestPause)
	return pause - rand.N(pause/2), nil
}

func dialS3(ctx context.Context, network, addr string) (net.Conn, error) {
	dialer := net.Dialer{Timeout: awshttp.DefaultDialConnectTimeout}
	conn, err := dialer.DialContext(ctx, network, addr)
	if err != nil {
		return nil, err
	}
	return watchedConn{Conn: conn}, nil
}

// A watchedConn fails once no byte has moved, either way, for s3AnswerTime.
type watchedConn struct{ net.Conn }

func (c watchedConn) extended() net.Conn {
	_ = c.SetDeadline(time.Now().Add(s3AnswerTime)) // it fails only once the connection is closed
	return c.Conn
}

func (c watchedConn) Read(p []byte) (int, error)  { return c.extended().Read(p) }
func (c watchedConn) Write(p []byte) (int, error) { return c.extended().Write(p) }

// statusOf is that of the answer that an error stands for, or zero.
func statusOf(err error) int {
	answer, isAnswer := errors.AsType[*awshttp.ResponseError](err)
	if !isAnswer {
		return 0
	}
	return answer.HTTPStatusCode()
}

func (b bucket) key(name string) string { return strings.TrimPrefix(path.Join(b.prefix, name), "/") }

// Put goes by way of a nameless file, since a request is signed with its body's hash, and may be sent again.
// A bucket with Object Lock needs a checksum too, and MD5 is the one that every store knows.
func (b bucket) Put(ctx context.Context, name string, r io.Reader) error {
	checksum := md5.New()
	file, err := spool(io.TeeReader(r, checksum))
	if err != nil {
		return err
	}
	defer file.Close()
	size, err := file.Seek(0, io.SeekEnd)
	if err != nil {
		return err
	}
	_, err = b.client.PutObject(ctx, &s3.PutObjectInput{
		Bucket:        &b.name,
		Key:           new(b.key(name)),
		Body:          io.NewSectionReader(file, 0, size),
		ContentLength: &size,
		ContentMD5:    new(base64.StdEncoding.EncodeToString(checksum.Sum(nil))),
	})
	return err
}

// Get goes by way of one too, since the library does not ask again for a body that breaks off.
func (b bucket) Get(ctx context.Context, name string) (io.ReadCloser, error) {
	for download := 1; ; download++ {
		body, err := b.open(ctx, name)
		if err != nil {
			return nil, err
		}
		file, err := spool(body)
		body.Close()
		if err == nil {
			return file, nil
		}
		if download == s3Downloads {
			return nil, fmt.Errorf("read s3://%s/%s: %w", b.name, b.key(name), err)
		}
	}
}

func (b bucket) open(ctx context.Context, name string) (io.ReadCloser, error) {
	got, err := b.client.GetObject(ctx, &s3.GetObjectInput{Bucket: &b.name, Key: new(b.key(name))}, func(o *s3.Options) {
		if !b.hasWorked.Load() {
			o.RetryMaxAttempts = s3FirstAttempts
		}
	})
	if err != nil && statusOf(err) != http.StatusNotFound {
		return nil, err
	}
	b.hasWorked.Store(true)
	if err != nil {
		return nil, fmt.Errorf("s3://%s/%s: %w", b.name, b.key(name), fs.ErrNotExist)
	}
	return got.Body, nil
}

func (b bucket) List(ctx context.Context, folder string) (map[string]int64, error) {
	sizes := map[string]int64{}
	prefix := b.key(folder) + "/"
	pages := s3.NewListObjectsV2Paginator(b.client, &s3.ListObjectsV2Input{Bucket: &b.name, Prefix: &prefix})
	for pages.HasMorePages() {
		page, err := pages.NextPage(ctx)
		if err != nil {
			return nil, err
		}
		for _, o := range page.Contents {
			sizes[folder+"/"+strings.TrimPrefix(aws.ToString(o.Key), prefix)] = aws.ToInt64(o.Size)
		}
	}
	return sizes, nil
}

func (b bucket) IsPublic(ctx context.Context, name string) (bool, error) {
	asAnybody := func(o *s3.Options) { o.Credentials = nil }
	blob := &s3.HeadObjectInput{Bucket: &b.name, Key: new(b.key(name))}
	_, err := b.client.HeadObject(ctx, blob, asAnybody)
	switch statusOf(err) {
	case http.StatusUnauthorized, http.StatusForbidden:
		return false, nil
	case http.StatusBadRequest:
		// Some stores call an unsigned request malformed. That is the reason only if the same request works with a signature.
		_, err = b.client.HeadObject(ctx, blob)
		return err != nil, err
	}
	return true, err
}
