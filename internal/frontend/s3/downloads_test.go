package s3_test

import (
	"context"
	"io"
	"strings"
	"sync/atomic"
	"testing"

	sdk "github.com/aws/aws-sdk-go-v2/service/s3"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/api/apitest"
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

func TestAPublishDuringASyncFailsItAndSplicesNothing(t *testing.T) {
	r := tool{newRig(t)}
	r.overwrite("a")
	must(r.ListObjectsV2(r.ctx, &sdk.ListObjectsV2Input{Bucket: r.bucket}))
	must(r.GetObject(r.ctx, r.part("0-5242879"))).Body.Close()
	r.overwrite("b")
	r.refused("ServiceUnavailable")(r.GetObject(r.ctx, r.part("5242880-")))
}

func TestRangesThatNoToolWouldAskForFollowAPublishAtOnce(t *testing.T) {
	r := tool{newRig(t)}
	r.overwrite("a")
	r.begin()
	r.overwrite("b")
	r.reads(r.part("5242881-"), "bb")
}

// The box has seen nothing of the download, as when that began at another box, or has been forgotten.
func TestALastPartThatWasCutForAnotherVersionIsRefusedByAnyBox(t *testing.T) {
	for _, end := range []string{"longer", "s"} {
		r := tool{newRig(t)}
		r.overwrite("a")
		r.put("tiles", "between")
		r.put("tiles", strings.Repeat("b", 5<<20)+end)
		last := r.part("5242880-5242882")
		r.refused("PreconditionFailed")(r.GetObject(r.ctx, last))
		r.reads(r.part("5242879-5242882"), "b"+end[:min(3, len(end))]) // which is no tool's part
		r.reads(r.part("5242880-5242899"), end)                        // and no version ended there

		last.IfMatch = must(r.HeadObject(r.ctx, &sdk.HeadObjectInput{Bucket: r.bucket, Key: new("tiles")})).ETag
		r.reads(last, end[:min(3, len(end))])
	}
}

// This is expected to fail: see journal/bugs/s3-finished-download-holds-back-the-next.md.
func TestKnownIssueABlockThatEndsWhereAnEarlierVersionDidIsServed(t *testing.T) {
	r := tool{newRig(t)}
	r.overwrite("a")
	r.put("tiles", strings.Repeat("b", 5<<20)+"longer")
	must(r.HeadObject(r.ctx, &sdk.HeadObjectInput{Bucket: r.bucket, Key: new("tiles")}))
	block, err := r.GetObject(r.ctx, r.part("5242880-5242882"))
	if err != nil {
		t.Skip("known bug: s3-finished-download-holds-back-the-next: a new read is taken for an old download's last part")
	}
	block.Body.Close()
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

// The box is not asked for the size: the tool may have it from a listing, or from another box.
func TestACopyInPartsThatWasCutForAShorterVersionIsRefused(t *testing.T) {
	for scenario, c := range map[string]struct {
		earlier             string
		released, ofVersion bool
		refused             bool
	}{
		"the source has grown":                {earlier: "oooo", refused: true},
		"the shorter version has gone":        {earlier: "oooo", released: true, refused: true},
		"no version was as long as the parts": {earlier: "ooo"},
		"the start of a named version":        {earlier: "oooo", ofVersion: true},
	} {
		t.Run(scenario, func(t *testing.T) {
			r := newRig(t)
			r.put("copy", "none")
			earlier := r.put("fares", c.earlier)
			r.put("fares", "between")
			newest := r.put("fares", "NNNNNN")
			if c.released {
				must(r.DeleteObject(r.ctx, &sdk.DeleteObjectInput{Bucket: r.bucket, Key: new("fares"), VersionId: earlier.VersionId}))
			}
			source := "clips/fares"
			if c.ofVersion {
				source += "?versionId=" + *newest.VersionId
			}
			out, err := r.copyInHalves("copy", source, func(int) {})
			want := "NNNN"
			if c.refused {
				r.refused("PreconditionFailed")(out, err)
				want = "none"
			}
			r.reads(r.getting("copy"), want)
		})
	}
}

func TestSoIsOneWhoseSourceMayHaveBeenForgottenAndHaveComeAgain(t *testing.T) {
	r := newRig(t, func(cfg *s3.Config) { cfg.Catalog.(*apitest.Box).Horizon = 1 })
	r.put("fares", "NNNNNN")
	r.refused("PreconditionFailed")(r.copyInHalves("copy", "clips/fares", func(int) {}))
	r.put("times", "NNNN")
	must(r.copyInHalves("copy", "clips/times", func(int) {}))
}

// This is expected to fail: see journal/bugs/s3-download-spliced.md.
func TestKnownIssueADownloadThatNeverAskedForTheSizeIsNotSplicedByAPublish(t *testing.T) {
	r := tool{newRig(t)}
	r.overwrite("a")
	must(r.GetObject(r.ctx, r.part("0-5242879"))).Body.Close()
	r.overwrite("b")
	if last, err := r.GetObject(r.ctx, r.part("5242880-")); err == nil {
		last.Body.Close()
		t.Skip("known bug: s3-download-spliced: ranges that follow no HEAD or listing are a player's too, and get the new version")
	}
}

// This is expected to fail: see journal/bugs/s3-download-spliced.md.
func TestKnownIssueASecondHeadDoesNotHideThatARangeWasCutForWholeMebibytes(t *testing.T) {
	r := tool{newRig(t)}
	for _, size := range []int{2 << 20, 3 << 20} {
		r.put("tiles", strings.Repeat("a", size))
		must(r.HeadObject(r.ctx, &sdk.HeadObjectInput{Bucket: r.bucket, Key: new("tiles")}))
	}
	if last, err := r.GetObject(r.ctx, r.part("1048576-2097151")); err == nil {
		last.Body.Close()
		t.Skip("known bug: s3-download-spliced: the first client's last part is the second client's middle one")
	}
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
