package large

import (
	"context"
	"encoding/base64"
	"hash/crc32"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"golang.org/x/sync/errgroup"

	"harborline.example/tidewater/lab/harness"
)

// pieceBytes is no multiple of a chunk, and more than a part.
const pieceBytes = 150_000

// A multipart is an upload of a film as films/match, at the first box.
type multipart struct {
	*s3.Client
	*s3.CreateMultipartUploadOutput
	t    *testing.T
	film film
	sent []types.CompletedPart
}

func (n network) beginMultipart(f film) multipart {
	m := multipart{t: n.t, film: f, sent: make([]types.CompletedPart, (f.size+pieceBytes-1)/pieceBytes)}
	m.Client = s3.New(s3.Options{
		BaseEndpoint: &n.Boxes[0].S3URL, UsePathStyle: true, Region: n.S3.Region, RetryMaxAttempts: 10,
		HTTPClient: &http.Client{Transport: &http.Transport{DisableKeepAlives: true}},
		Credentials: aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) {
			return aws.Credentials{AccessKeyID: n.S3.AccessKey, SecretAccessKey: n.S3.SecretKey}, nil
		}),
	})
	_, err := m.CreateBucket(n.t.Context(), &s3.CreateBucketInput{Bucket: new("films")})
	harness.Must(n.t, err)
	m.CreateMultipartUploadOutput, err = m.CreateMultipartUpload(n.t.Context(), &s3.CreateMultipartUploadInput{
		Bucket: new("films"), Key: new("match"), ChecksumAlgorithm: types.ChecksumAlgorithmCrc32, ChecksumType: types.ChecksumTypeFullObject,
	})
	harness.Must(n.t, err)
	return m
}

// send sends the pieces from one index up to another.
func (m multipart) send(from, to int) {
	var sends errgroup.Group
	sends.SetLimit(4)
	for i := from; i < to; i++ {
		sends.Go(func() error {
			number := new(int32(i + 1))
			part, err := m.UploadPart(m.t.Context(), &s3.UploadPartInput{
				Bucket: m.Bucket, Key: m.Key, UploadId: m.UploadId, PartNumber: number,
				Body: m.film.section(int64(i)*pieceBytes, pieceBytes), ChecksumAlgorithm: types.ChecksumAlgorithmCrc32,
			})
			if err == nil {
				m.sent[i] = types.CompletedPart{PartNumber: number, ETag: part.ETag, ChecksumCRC32: part.ChecksumCRC32}
			}
			return err
		})
	}
	harness.Must(m.t, sends.Wait())
}

// complete joins the first pieces, and claims that they are the first bytes of a film.
func (m multipart) complete(pieces int, claimed film) error {
	sum := crc32.NewIEEE()
	io.Copy(sum, claimed.section(0, int64(pieces)*pieceBytes))
	_, err := m.CompleteMultipartUpload(m.t.Context(), &s3.CompleteMultipartUploadInput{
		Bucket: m.Bucket, Key: m.Key, UploadId: m.UploadId, MultipartUpload: &types.CompletedMultipartUpload{Parts: m.sent[:pieces]},
		ChecksumCRC32: new(base64.StdEncoding.EncodeToString(sum.Sum(nil))),
	})
	return err
}

func restart(b *harness.Box) {
	b.Kill()
	b.Start()
	b.AwaitReady()
}

func (n network) expectOnly(bytes int64) {
	n.t.Helper()
	n.expectFloor(bytes)
	if left, _ := os.ReadDir(filepath.Join(n.Boxes[0].DataDir, "parts")); len(left) > 0 {
		n.t.Errorf("%d files of the upload are left at its box", len(left))
	}
}

func TestALargeMultipartUploadSurvivesARestartOfItsBox(t *testing.T) {
	n := start(t, 3, 2)
	match := newFilm(filmBytes)
	upload := n.beginMultipart(match)
	pieces := len(upload.sent)
	upload.send(0, pieces-2)
	restart(n.Boxes[0])
	upload.send(pieces-3, pieces)
	if upload.complete(pieces, newFilm(filmBytes)) == nil {
		t.Error("a wrong checksum was accepted")
	}
	harness.Must(t, upload.complete(pieces, match))
	harness.Must(t, upload.complete(pieces, match))
	n.expectOnly(match.size)
	match.expect(t, n.Boxes[0], "films/match", 0, match.size)
}

func TestPiecesThatGotFloorsGoWithAnAbortOrAreJoinedIntoOneFile(t *testing.T) {
	n := start(t, 3, 2)
	clip := newFilm(4 * pieceBytes)
	aborted := n.beginMultipart(clip)
	aborted.send(0, 4)
	joined := n.beginMultipart(clip)
	joined.send(1, 4)
	joined.send(0, 1)
	restart(n.Boxes[0])
	_, err := aborted.AbortMultipartUpload(t.Context(), &s3.AbortMultipartUploadInput{Bucket: aborted.Bucket, Key: aborted.Key, UploadId: aborted.UploadId})
	harness.Must(t, err)
	harness.Must(t, joined.complete(1, clip))
	n.expectOnly(pieceBytes)

	forgotten := n.beginMultipart(clip)
	forgotten.send(0, 4)
	n.Boxes[0].Kill()
	harness.Must(t, os.RemoveAll(filepath.Join(n.Boxes[0].DataDir, "parts")))
	n.Boxes[0].Start()
	n.Boxes[0].AwaitReady()
	forgotten.AbortMultipartUpload(t.Context(), &s3.AbortMultipartUploadInput{Bucket: forgotten.Bucket, Key: forgotten.Key, UploadId: forgotten.UploadId})
	n.expectOnly(pieceBytes)
	whole, _ := io.ReadAll(clip.section(0, pieceBytes))
	harness.Must(t, harness.OnFloor(n.Boxes, harness.Object{Name: "films/match", Bytes: whole}))
}

func TestAfterARestartOnlyTheUploadWhoseOwnVersionWasErasedIsRefused(t *testing.T) {
	n := start(t, 3, 1)
	clip := newFilm(1000)
	erased := n.beginMultipart(clip)
	erased.send(0, 1)
	unfinished := n.beginMultipart(clip)
	unfinished.send(0, 1)
	parts := filepath.Join(n.Boxes[0].DataDir, "parts")
	image := t.TempDir()
	harness.Must(t, os.CopyFS(image, os.DirFS(parts)))

	harness.Must(t, erased.complete(1, clip))
	object, err := erased.HeadObject(t.Context(), &s3.HeadObjectInput{Bucket: erased.Bucket, Key: erased.Key})
	harness.Must(t, err)
	_, err = erased.DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: erased.Bucket, Key: erased.Key, VersionId: object.VersionId})
	harness.Must(t, err)
	n.Boxes[0].Kill()
	harness.Must(t, os.RemoveAll(parts))
	harness.Must(t, os.CopyFS(parts, os.DirFS(image)))
	n.Boxes[0].Start()
	n.Boxes[0].AwaitReady()

	if err := erased.complete(1, clip); err == nil || !strings.Contains(err.Error(), "NoSuchUpload") {
		t.Errorf("the upload that had been published got %v", err)
	}
	harness.Must(t, unfinished.complete(1, clip))
	clip.expect(t, n.Boxes[0], "films/match", 0, clip.size)
}
