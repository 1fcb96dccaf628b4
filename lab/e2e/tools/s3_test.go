package tools

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"harborline.example/tidewater/lab/harness"
)

// Each tool sends a tree through one end of the network, and gets it back through the other.
func TestS3Tools(t *testing.T) {
	t.Parallel()
	n := harness.Start(t, 3, 1)
	near := n.Boxes[0]
	far := n.Boxes[2]
	t.Cleanup(func() {
		if left, _ := os.ReadDir(filepath.Join(near.DataDir, "parts")); len(left) > 0 {
			t.Errorf("%d parts were left behind", len(left))
		}
	})
	for name, scenario := range map[string]func(*testing.T, *harness.Network, *harness.Box, *harness.Box){
		"rclone": rcloneSyncs, "cli": awsCLISyncs, "sdk": sdkSyncs, "ffmpeg": ffmpegPlays,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			scenario(t, n, near, far)
		})
	}
}

func rcloneSyncs(t *testing.T, n *harness.Network, near, far *harness.Box) {
	env := []string{"RCLONE_CONFIG=" + os.DevNull, "RCLONE_RETRIES=1", "RCLONE_LOW_LEVEL_RETRIES=1", "RCLONE_S3_UPLOAD_CUTOFF=5M"}
	for remote, box := range map[string]*harness.Box{"NEAR": near, "FAR": far} {
		for _, setting := range []string{"TYPE=s3", "PROVIDER=Other", "ENDPOINT=" + box.S3URL, "ACCESS_KEY_ID=" + n.S3.AccessKey, "SECRET_ACCESS_KEY=" + n.S3.SecretKey} {
			env = append(env, "RCLONE_CONFIG_"+remote+"_"+setting)
		}
	}
	rclone := need(t, "rclone", env...)
	files := awkwardTree()
	rclone.run("sync", files.write(t), "near:rclone/tree")

	delete(files, "plain.txt")
	files["deep0"] = []byte("changed")
	source := files.write(t) // with new times, which rclone sets by copying each object onto itself
	rclone.run("sync", source, "near:rclone/tree")
	catchUp(t, near, far)
	rclone.run("check", source, "far:rclone/tree")
	back := t.TempDir()
	rclone.run("copy", "far:rclone/tree", back)
	files.mustEqual(t, readTree(t, back))

	rclone.run("purge", "near:rclone")
	if buckets := rclone.run("lsd", "near:"); strings.Contains(buckets, "rclone") {
		t.Errorf("after a purge:\n%s", buckets)
	}
}

func awsCLISyncs(t *testing.T, n *harness.Network, near, far *harness.Box) {
	cli := awsCLI(t, n)
	at := func(box *harness.Box, args ...string) string {
		t.Helper()
		return cli.run(append([]string{"--endpoint-url", box.S3URL, "s3"}, args...)...)
	}
	files := awkwardTree()
	source := files.write(t)
	back := t.TempDir()
	at(near, "mb", "s3://cli")
	at(near, "sync", source, "s3://cli/tree")
	at(near, "sync", "s3://cli/tree", "s3://cli/copied")
	catchUp(t, near, far)
	at(far, "sync", "--page-size", "3", "s3://cli/copied", back)
	files.mustEqual(t, readTree(t, back))

	link := strings.TrimSpace(at(far, "presign", "s3://cli/tree/a+b=c&d.txt"))
	if got := harness.Do(http.MethodGet, link, nil); string(got.Body) != "a+b=c&d.txt" {
		t.Errorf("%s gave %q", link, got.Body)
	}
	at(near, "cp", "--acl", "private", filepath.Join(source, "plain.txt"), "s3://cli/spare")
	cli.run("--endpoint-url", near.S3URL, "s3api", "delete-objects", "--bucket", "cli",
		"--bypass-governance-retention", "--delete", "Objects=[{Key=spare}]")
	harness.Must(t, near.Get("cli/spare").Has(http.StatusNotFound))
	at(near, "rb", "--force", "s3://cli")
}

func sdkSyncs(t *testing.T, n *harness.Network, near, far *harness.Box) {
	connect := func(box *harness.Box) *s3.Client {
		return s3.New(s3.Options{
			BaseEndpoint: &box.S3URL, UsePathStyle: true, Region: n.S3.Region, Retryer: aws.NopRetryer{},
			RequestChecksumCalculation: aws.RequestChecksumCalculationWhenSupported,
			Credentials: aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) {
				return aws.Credentials{AccessKeyID: n.S3.AccessKey, SecretAccessKey: n.S3.SecretKey}, nil
			}),
		})
	}
	const partBytes = 5 << 20
	ctx := t.Context()
	sender := connect(near)
	receiver := connect(far)
	bucket := new("sdk")
	files := awkwardTree()
	if _, err := receiver.CreateBucket(ctx, &s3.CreateBucketInput{Bucket: bucket}); err != nil {
		t.Fatal(err)
	}
	for key, content := range files {
		if len(content) < partBytes {
			_, err := sender.PutObject(ctx, &s3.PutObjectInput{Bucket: bucket, Key: &key, Body: bytes.NewReader(content)})
			harness.Must(t, err)
			continue
		}
		upload, err := sender.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{Bucket: bucket, Key: &key})
		harness.Must(t, err)
		var sent types.CompletedMultipartUpload
		for piece := range slices.Chunk(content, partBytes) {
			number := new(int32(len(sent.Parts) + 1))
			part, err := sender.UploadPart(ctx, &s3.UploadPartInput{Bucket: bucket, Key: &key, UploadId: upload.UploadId, PartNumber: number, Body: bytes.NewReader(piece)})
			harness.Must(t, err)
			sent.Parts = append(sent.Parts, types.CompletedPart{PartNumber: number, ETag: part.ETag, ChecksumCRC32: part.ChecksumCRC32})
		}
		_, err = sender.CompleteMultipartUpload(ctx, &s3.CompleteMultipartUploadInput{Bucket: bucket, Key: &key, UploadId: upload.UploadId, MultipartUpload: &sent})
		harness.Must(t, err)
	}
	if _, err := sender.PutObject(ctx, &s3.PutObjectInput{Bucket: bucket, Key: new("spoilt"), Body: strings.NewReader("x"), ChecksumCRC32: new("AAAAAA==")}); err == nil {
		t.Error("a wrong checksum was accepted")
	}

	catchUp(t, near, far)
	back := tree{}
	for pages := s3.NewListObjectsV2Paginator(receiver, &s3.ListObjectsV2Input{Bucket: bucket, MaxKeys: new(int32(4))}); pages.HasMorePages(); {
		page, err := pages.NextPage(ctx)
		harness.Must(t, err)
		for _, listed := range page.Contents {
			got, err := receiver.GetObject(ctx, &s3.GetObjectInput{Bucket: bucket, Key: listed.Key, IfMatch: listed.ETag})
			harness.Must(t, err)
			back[*listed.Key], err = io.ReadAll(got.Body)
			harness.Must(t, err)
		}
	}
	files.mustEqual(t, back)

	// The far box has not yet heard of this version when it is asked to replace it.
	first, err := sender.PutObject(ctx, &s3.PutObjectInput{Bucket: bucket, Key: new("empty"), Body: strings.NewReader("one")})
	harness.Must(t, err)
	_, err = receiver.PutObject(ctx, &s3.PutObjectInput{Bucket: bucket, Key: new("empty"), Body: strings.NewReader("two"), IfMatch: first.ETag})
	harness.Must(t, err)
}

func ffmpegPlays(t *testing.T, _ *harness.Network, near, far *harness.Box) {
	ffmpeg := need(t, "ffmpeg")
	dir := t.TempDir()
	ffmpeg.run("-f", "lavfi", "-i", "testsrc=duration=6:size=320x240:rate=10", "-c:v", "mpeg2video", "-q:v", "2", "-g", "10",
		"-f", "hls", "-hls_time", "1", "-hls_playlist_type", "vod", filepath.Join(dir, "goal.m3u8"))
	for name, content := range readTree(t, dir) {
		near.Publish("hls/"+name, content)
	}
	catchUp(t, near, far)
	frames := func(playlist string) string { return ffmpeg.run("-xerror", "-i", playlist, "-f", "framemd5", "-") }
	want := frames(filepath.Join(dir, "goal.m3u8"))
	for _, base := range []string{far.URL, far.S3URL} {
		if got := frames(base + "/hls/goal.m3u8"); got != want || strings.Count(got, "\n") < 60 {
			t.Errorf("the frames through %s differ from the file's:\n%s", base, got)
		}
	}
}
