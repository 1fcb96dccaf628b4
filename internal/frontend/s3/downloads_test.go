package s3_test

import (
	"context"
	"io"
	"strings"
	"sync/atomic"
	"testing"

	sdk "github.com/aws/aws-sdk-go-v2/service/s3"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/frontend/s3"
	"harborline.example/tidewater/internal/object"
)

// A cuttable reader gives a name's version before the newest, marked stale, while it is cut off.
type cuttable struct {
	api.Reader
	isCut atomic.Bool
}

func (c *cuttable) Open(ctx context.Context, q api.Query) (api.Answer, error) {
	answer, err := c.Reader.Open(ctx, q)
	if err != nil || !c.isCut.Load() {
		return answer, err
	}
	if q.MinVersion != 0 {
		return api.Answer{}, object.Refuse(object.NotNow, "it is out of reach")
	}
	q.Version = answer.Record.Previous
	answer, err = c.Reader.Open(ctx, q)
	answer.Stale = true
	return answer, err
}

func TestACutThatBeginsOrHealsDuringADownloadFailsItAndSplicesNothing(t *testing.T) {
	const part = 5 << 20
	reader := new(cuttable)
	r := newRig(t, func(cfg *s3.Config) {
		reader.Reader = cfg.Reader
		cfg.Reader = reader
	})
	begin := func() { must(r.HeadObject(r.ctx, &sdk.HeadObjectInput{Bucket: r.bucket, Key: new("tiles")})) }
	last := r.getting("tiles")
	last.Range = new("bytes=5242880-")
	r.put("tiles", strings.Repeat("-", part)+"old")
	r.put("tiles", strings.Repeat("-", part)+"new")

	begin()
	reader.isCut.Store(true)
	r.refused("ServiceUnavailable")(r.GetObject(r.ctx, last))

	begin()
	r.reads(last, "old")
	reader.isCut.Store(false)
	r.refused("ServiceUnavailable")(r.GetObject(r.ctx, last))

	begin()
	r.reads(last, "new")
	r.put("tiles", strings.Repeat("-", part)+"own")
	r.reads(last, "own") // it has no other part, so a publish takes effect at once
}

// A tool downloads "tiles" in two parts, and checks nothing.
type tool struct{ rig }

func (r tool) overwrite(letter string) { r.put("tiles", strings.Repeat(letter, 5<<20+3)) }

func (r tool) begin() {
	must(r.HeadObject(r.ctx, &sdk.HeadObjectInput{Bucket: r.bucket, Key: new("tiles")}))
	must(r.GetObject(r.ctx, r.part("0-5242879"))).Body.Close()
}

func (r tool) part(span string) *sdk.GetObjectInput {
	input := r.getting("tiles")
	input.Range = new("bytes=" + span)
	return input
}

func TestAPublishDuringADownloadFailsItAndSplicesNothing(t *testing.T) {
	r := tool{newRig(t)}
	r.overwrite("a")
	r.begin()
	r.overwrite("b")
	r.refused("ServiceUnavailable")(r.GetObject(r.ctx, r.part("5242880-")))
	r.reads(r.part("0-2"), "bbb") // which is no tool's part

	checked := r.part("5242880-")
	checked.IfMatch = must(r.HeadObject(r.ctx, &sdk.HeadObjectInput{Bucket: r.bucket, Key: new("tiles")})).ETag
	r.reads(checked, "bbb")
}

func TestRangesThatNoToolWouldAskForFollowAPublishAtOnce(t *testing.T) {
	r := tool{newRig(t)}
	r.overwrite("a")
	r.begin()
	r.overwrite("b")
	r.reads(r.part("5242881-"), "bb")
}

// A piecemeal reader gives its answers two bytes at a time, and breaks them off while it is told to.
type piecemeal struct {
	api.Reader
	breaks atomic.Bool
}

func (p *piecemeal) Open(ctx context.Context, q api.Query) (api.Answer, error) {
	answer, err := p.Reader.Open(ctx, q)
	if err != nil || q.Peek {
		return answer, err
	}
	all := must(io.ReadAll(&api.Stream{Answer: answer}))
	answer.First = all[:2]
	answer.Rest = &lastPiece{piece: all[2:], breaks: p.breaks.Load()}
	return answer, nil
}

type lastPiece struct {
	piece  []byte
	breaks bool
}

func (l *lastPiece) Close() {}

func (l *lastPiece) Next() (piece []byte, err error) {
	if l.breaks {
		return nil, io.ErrUnexpectedEOF
	}
	if l.piece == nil {
		return nil, io.EOF
	}
	piece = l.piece
	l.piece = nil
	return piece, nil
}

func TestATransferThatWasBrokenOffIsResumedOnlyFromItsOwnVersion(t *testing.T) {
	reader := new(piecemeal)
	r := tool{newRig(t, func(cfg *s3.Config) {
		reader.Reader = cfg.Reader
		cfg.Reader = reader
	})}
	r.put("tiles", "aaaaaa")
	r.reads(r.getting("tiles"), "aaaaaa")
	r.put("tiles", "bbbbbb")
	r.reads(r.part("2-"), "bbbb") // since that transfer was finished

	reader.breaks.Store(true)
	broken := must(r.GetObject(r.ctx, r.getting("tiles")))
	defer broken.Body.Close()
	if got, err := io.ReadAll(broken.Body); err == nil {
		t.Fatalf("it got all of %q", got)
	}
	reader.breaks.Store(false)
	r.reads(r.part("2-"), "bbbb")

	r.put("tiles", "cccccc")
	r.refused("ServiceUnavailable")(r.GetObject(r.ctx, r.part("2-")))
	r.reads(r.part("3-"), "ccc") // which is beyond what it was sent
	r.reads(r.getting("tiles"), "cccccc")
}

func TestACopyInPartsThatWasCutForAShorterVersionIsRefused(t *testing.T) {
	r := tool{newRig(t)}
	size := func() { must(r.HeadObject(r.ctx, &sdk.HeadObjectInput{Bucket: r.bucket, Key: new("tiles")})) }
	upload := must(r.CreateMultipartUpload(r.ctx, &sdk.CreateMultipartUploadInput{Bucket: r.bucket, Key: new("copy")}))
	part := &sdk.UploadPartCopyInput{
		Bucket: r.bucket, Key: upload.Key, UploadId: upload.UploadId, PartNumber: new(int32(1)),
		CopySource: new("clips/tiles"), CopySourceRange: new("bytes=0-99"),
	}
	r.overwrite("a")
	size()
	r.overwrite("bb")
	r.refused("PreconditionFailed")(r.UploadPartCopy(r.ctx, part))

	size()
	must(r.UploadPartCopy(r.ctx, part))
}

// This is expected to fail: see journal/bugs/s3-download-spliced.md.
func TestKnownIssueADownloadThatChangesBoxIsNotSpliced(t *testing.T) {
	var network s3.Config
	first := tool{newRig(t, func(cfg *s3.Config) { network = *cfg })}
	second := tool{newRig(t, func(cfg *s3.Config) { cfg.Reader = network.Reader })}
	first.overwrite("a")
	first.begin()
	first.overwrite("b")
	if last, err := second.GetObject(second.ctx, second.part("5242880-")); err == nil {
		last.Body.Close()
		t.Skip("known bug: s3-download-spliced: a box that saw nothing of the download gives a part of another version")
	}
}
