package faults

import (
	"context"
	"crypto/sha256"
	"fmt"
	"net/http"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	sigv4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
)

func (tr *trial) signS3(request *http.Request, body []byte) error {
	sum := fmt.Sprintf("%x", sha256.Sum256(body))
	request.Header.Set("X-Amz-Content-Sha256", sum)
	keys := aws.Credentials{AccessKeyID: tr.S3.AccessKey, SecretAccessKey: tr.S3.SecretKey}
	return sigv4.NewSigner().SignHTTP(context.Background(), keys, request, sum, "s3", tr.S3.Region, time.Now())
}
