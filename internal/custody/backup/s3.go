package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/service/s3"
)

const (
	// s3Attempts, with the library's backoff, outlasts an election at a server that is another Tidewater.
	s3Attempts = 6
	// s3AnswerTime is how long a server may take over a request that it has had whole.
	s3AnswerTime = 2 * time.Minute
)

// A bucket is a Store under a prefix in S3.
type bucket struct {
	client       *s3.Client
	name, prefix string
}

// openS3 takes its settings from the usual variables of the environment, and looks nowhere else.
func openS3(location string) (Store, error) {
	name, prefix, _ := strings.Cut(location, "/")
	keys := aws.Credentials{AccessKeyID: os.Getenv("AWS_ACCESS_KEY_ID"), SecretAccessKey: os.Getenv("AWS_SECRET_ACCESS_KEY"), SessionToken: os.Getenv("AWS_SESSION_TOKEN")}
	if name == "" || !keys.HasKeys() {
		return nil, errors.New("a backup in S3 needs s3://BUCKET/PREFIX, AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")
	}
	options := s3.Options{
		Region:           cmp.Or(os.Getenv("AWS_REGION"), os.Getenv("AWS_DEFAULT_REGION")),
		Credentials:      aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) { return keys, nil }),
		RetryMaxAttempts: s3Attempts,
		HTTPClient: awshttp.NewBuildableClient().WithTransportOptions(func(t *http.Transport) {
			t.ResponseHeaderTimeout = s3AnswerTime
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
	return bucket{client: s3.New(options), name: name, prefix: prefix}, nil
}

func (b bucket) key(name string) string { return strings.TrimPrefix(path.Join(b.prefix, name), "/") }

// Put goes by way of a nameless file, since a request is signed with its body's hash, and may be sent again.
func (b bucket) Put(ctx context.Context, name string, r io.Reader) error {
	spool, err := os.CreateTemp("", "tidewater-backup-")
	if err != nil {
		return err
	}
	defer spool.Close()
	if err := os.Remove(spool.Name()); err != nil {
		return err
	}
	size, err := io.Copy(spool, r)
	if err != nil {
		return err
	}
	_, err = b.client.PutObject(ctx, &s3.PutObjectInput{Bucket: &b.name, Key: new(b.key(name)), Body: io.NewSectionReader(spool, 0, size), ContentLength: &size})
	return err
}

func (b bucket) Get(ctx context.Context, name string) (io.ReadCloser, error) {
	got, err := b.client.GetObject(ctx, &s3.GetObjectInput{Bucket: &b.name, Key: new(b.key(name))})
	if answer, ok := errors.AsType[*awshttp.ResponseError](err); ok && answer.HTTPStatusCode() == http.StatusNotFound {
		return nil, fmt.Errorf("s3://%s/%s: %w", b.name, b.key(name), fs.ErrNotExist)
	}
	if err != nil {
		return nil, err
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

func (b bucket) IsPublic(ctx context.Context, name string) bool {
	asAnybody := func(o *s3.Options) { o.Credentials = nil }
	_, err := b.client.HeadObject(ctx, &s3.HeadObjectInput{Bucket: &b.name, Key: new(b.key(name))}, asAnybody)
	return err == nil
}
