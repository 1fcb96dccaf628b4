package s3_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"strings"
	"sync"
	"testing"

	sdk "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/api/apitest"
	"harborline.example/tidewater/internal/auth/access"
	"harborline.example/tidewater/internal/custody/store"
	"harborline.example/tidewater/internal/frontend/s3"
	"harborline.example/tidewater/internal/frontend/s3/parts"
	"harborline.example/tidewater/internal/object"
)

// A laggard is a box that hears what others have done only when it writes to the ledger, or asks the leader.
type laggard struct {
	*apitest.Box
	mu      sync.Mutex
	unheard []func()
	// loseAnswer, if set, is given the commit of the next publish, which goes unanswered.
	loseAnswer func(commit func())
	// beforeCommit, if set, is called during the next publish.
	beforeCommit func()
	cutOff       bool
}

func newLaggard(t *testing.T) (rig, *laggard) {
	l := new(laggard)
	return newRig(t, func(cfg *s3.Config) {
		l.Box = cfg.Publisher.(*apitest.Box)
		cfg.Publisher = l
		cfg.Settings = l
		cfg.Catalog = l
	}), l
}

func (l *laggard) change(do func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	do()
}

// writeElsewhere is an acknowledged publish at another box.
func (l *laggard) writeElsewhere(name object.Name, body string) {
	l.unheard = append(l.unheard, func() {
		must(l.Box.Publish(context.Background(), api.Upload{Name: name, Body: strings.NewReader(body)}))
	})
}

func (l *laggard) hear(context.Context) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.cutOff {
		return object.Refuse(object.NotNow, "no leader")
	}
	for _, entry := range l.unheard {
		entry()
	}
	l.unheard = nil
	return nil
}

func (l *laggard) Confirm(ctx context.Context, _ func() bool) error { return l.hear(ctx) }

func (l *laggard) Set(ctx context.Context, key string, value []byte) error {
	if err := l.hear(ctx); err != nil {
		return err
	}
	return l.Box.Set(ctx, key, value)
}

func (l *laggard) Publish(ctx context.Context, u api.Upload) (object.Record, error) {
	u.Body = bytes.NewReader(must(io.ReadAll(u.Body)))
	var lost bool
	l.change(func() {
		if l.beforeCommit != nil {
			l.beforeCommit()
		}
		lost = l.loseAnswer != nil
		if lost {
			u.Permit = nil
			l.loseAnswer(func() { must(l.Box.Publish(ctx, u)) })
		}
		l.beforeCommit = nil
		l.loseAnswer = nil
	})
	if lost {
		return object.Record{}, &api.Unanswered{Err: object.Refuse(object.NotNow, "no answer"), Settle: l.hear}
	}
	if err := l.hear(ctx); err != nil {
		return object.Record{}, err
	}
	return l.Box.Publish(ctx, u)
}

func (r rig) copyFares(to string) (*sdk.CopyObjectOutput, error) {
	return r.CopyObject(r.ctx, &sdk.CopyObjectInput{Bucket: r.bucket, Key: &to, CopySource: new("clips/fares"), MetadataDirective: "REPLACE"})
}

func TestACopyIsOfTheSourceThatWasNewestWhenItBegan(t *testing.T) {
	for _, to := range []string{"fares", "other"} {
		r, box := newLaggard(t)
		r.put("fares", "old")
		box.change(func() { box.writeElsewhere("clips/fares", "new") })
		must(r.copyFares(to))
		r.reads(r.getting(to), "new")
	}
}

func TestABoxThatIsCutOffCopiesNoPart(t *testing.T) {
	r, box := newLaggard(t)
	r.put("fares", "old")
	id := must(r.CreateMultipartUpload(r.ctx, &sdk.CreateMultipartUploadInput{Bucket: r.bucket, Key: new("copy")})).UploadId
	box.change(func() { box.cutOff = true })
	part := &sdk.UploadPartCopyInput{Bucket: r.bucket, Key: new("copy"), UploadId: id, PartNumber: new(int32(1)), CopySource: new("clips/fares")}
	r.refused("ServiceUnavailable")(r.UploadPartCopy(r.ctx, part))
}

func TestACopyOntoItselfUndoesNoWriteThatCameMeanwhile(t *testing.T) {
	r, box := newLaggard(t)
	r.put("fares", "old")
	box.change(func() { box.beforeCommit = func() { box.writeElsewhere("clips/fares", "new") } })
	r.refused("ServiceUnavailable")(r.copyFares("fares"))
	r.reads(r.getting("fares"), "new")
}

func TestARetriedCompletionPublishesOnce(t *testing.T) {
	for scenario, c := range map[string]struct {
		commits, released bool
		refusal, want     string
	}{
		"the first try committed":              {commits: true, want: "later"},
		"its version has been erased since":    {commits: true, released: true, refusal: "NoSuchUpload", want: "later"},
		"the first try never reached a leader": {want: "upload"},
	} {
		t.Run(scenario, func(t *testing.T) {
			r, box := newLaggard(t)
			key := new("clip")
			id := must(r.CreateMultipartUpload(r.ctx, &sdk.CreateMultipartUploadInput{Bucket: r.bucket, Key: key})).UploadId
			part := types.CompletedPart{PartNumber: new(int32(1))}
			part.ETag = must(r.UploadPart(r.ctx, &sdk.UploadPartInput{Bucket: r.bucket, Key: key, UploadId: id, PartNumber: part.PartNumber, Body: strings.NewReader("upload")})).ETag
			completion := &sdk.CompleteMultipartUploadInput{Bucket: r.bucket, Key: key, UploadId: id, MultipartUpload: &types.CompletedMultipartUpload{Parts: []types.CompletedPart{part}}}

			box.change(func() {
				box.loseAnswer = func(commit func()) {
					version := box.Position() + 1
					if c.commits {
						box.unheard = append(box.unheard, commit)
					}
					box.writeElsewhere("clips/clip", "later")
					if c.released {
						box.unheard = append(box.unheard, func() { must(box.Erase(r.ctx, "clips/clip", version)) })
					}
					box.cutOff = true
				}
			})
			r.refused("ServiceUnavailable")(r.CompleteMultipartUpload(r.ctx, completion))
			r.refused("ServiceUnavailable")(r.CompleteMultipartUpload(r.ctx, completion))
			box.change(func() { box.cutOff = false })
			if c.refusal != "" {
				r.refused(c.refusal)(r.CompleteMultipartUpload(r.ctx, completion))
			} else {
				must(r.CompleteMultipartUpload(r.ctx, completion))
			}
			r.reads(r.getting(*key), c.want)
		})
	}
}

// copyInHalves copies four bytes as a tool copies a large object. It calls after with the number of each part.
func (r rig) copyInHalves(to, source string, after func(part int)) (*sdk.CompleteMultipartUploadOutput, error) {
	id := must(r.CreateMultipartUpload(r.ctx, &sdk.CreateMultipartUploadInput{Bucket: r.bucket, Key: &to})).UploadId
	var parts []types.CompletedPart
	for i, span := range []string{"bytes=0-1", "bytes=2-3"} {
		number := new(int32(i + 1))
		part := &sdk.UploadPartCopyInput{Bucket: r.bucket, Key: &to, UploadId: id, PartNumber: number, CopySource: &source, CopySourceRange: &span}
		parts = append(parts, types.CompletedPart{PartNumber: number, ETag: must(r.UploadPartCopy(r.ctx, part)).CopyPartResult.ETag})
		after(i + 1)
	}
	chosen := &types.CompletedMultipartUpload{Parts: parts}
	return r.CompleteMultipartUpload(r.ctx, &sdk.CompleteMultipartUploadInput{Bucket: r.bucket, Key: &to, UploadId: id, MultipartUpload: chosen})
}

func TestACopyInPartsSplicesNoVersionsAndUndoesNoWrite(t *testing.T) {
	for scenario, c := range map[string]struct {
		to             string
		ofVersion      bool
		writeAfterPart int
		refusal, want  string
	}{
		"a write between the parts":            {to: "copy", writeAfterPart: 1, refusal: "InvalidPart", want: "none"},
		"a write after the parts":              {to: "copy", writeAfterPart: 2, want: "oooo"},
		"onto itself, with no write":           {to: "fares", want: "oooo"},
		"onto itself, with a write after them": {to: "fares", writeAfterPart: 2, refusal: "PreconditionFailed", want: "NNNN"},
		"a named version is restored":          {to: "fares", ofVersion: true, writeAfterPart: 1, want: "oooo"},
	} {
		t.Run(scenario, func(t *testing.T) {
			r, box := newLaggard(t)
			r.put("copy", "none")
			old := r.put("fares", "oooo")
			source := "clips/fares"
			if c.ofVersion {
				source += "?versionId=" + *old.VersionId
			}
			out, err := r.copyInHalves(c.to, source, func(part int) {
				if part == c.writeAfterPart {
					box.change(func() { box.writeElsewhere("clips/fares", "NNNN") })
				}
			})
			if c.refusal != "" {
				r.refused(c.refusal)(out, err)
			} else if err != nil {
				t.Error(err)
			}
			r.reads(r.getting(c.to), c.want)
		})
	}
}

func TestABucketThatWasDeletedAtAnotherBoxIsMadeAgainOrRefused(t *testing.T) {
	r, box := newLaggard(t)
	box.change(func() {
		box.unheard = append(box.unheard, func() { box.Box.Set(r.ctx, "bucket/clips", []byte("deleted")) })
		box.cutOff = true
	})
	r.refused("ServiceUnavailable")(r.CreateBucket(r.ctx, &sdk.CreateBucketInput{Bucket: r.bucket}))
	box.change(func() { box.cutOff = false })
	must(r.CreateBucket(r.ctx, &sdk.CreateBucketInput{Bucket: r.bucket}))
	box.hear(r.ctx)
	must(r.HeadBucket(r.ctx, &sdk.HeadBucketInput{Bucket: r.bucket}))
}

// An outOfTouch is a box that knows that it is.
type outOfTouch struct{ *apitest.Box }

func (outOfTouch) Fresh(context.Context) bool { return false }

func (outOfTouch) Confirm(context.Context, func() bool) error { return context.DeadlineExceeded }

func (o outOfTouch) Open(ctx context.Context, q api.Query) (api.Answer, error) {
	answer, err := o.Box.Open(ctx, q)
	answer.Stale = q.Version == 0
	return answer, err
}

func TestABoxThatIsOutOfTouchRefusesTagsAndACLsAndMarksAFailedCondition(t *testing.T) {
	r := newRig(t, func(cfg *s3.Config) {
		box := outOfTouch{cfg.Reader.(*apitest.Box)}
		cfg.Reader = box
		cfg.Catalog = box
	})
	key := new("fares")
	version := r.put(*key, "old").VersionId
	for _, named := range []*string{nil, version} {
		r.refused("ServiceUnavailable")(r.GetObjectTagging(r.ctx, &sdk.GetObjectTaggingInput{Bucket: r.bucket, Key: key, VersionId: named}))
	}
	_, err := r.as(r.keys(access.Grant{Role: access.Observer})).GetObject(r.ctx, &sdk.GetObjectInput{Bucket: r.bucket, Key: key, IfMatch: new(`"newer"`)})
	if failed, ok := errors.AsType[*smithyhttp.ResponseError](err); !ok || failed.Response.Header.Get("Tidewater-Stale") == "" {
		t.Errorf("this came unmarked: %v", err)
	}
	r.refused("ServiceUnavailable")(r.PutObjectAcl(r.ctx, &sdk.PutObjectAclInput{Bucket: r.bucket, Key: key, ACL: "public-read"}))
}

// A mindful box's ledger remembers which uploads have been completed.
type mindful struct {
	*laggard
	wasCompleted bool
}

func (m mindful) WasCompleted(object.Name, string, object.Version) (was, isKnown bool) {
	return m.wasCompleted, true
}

func TestAnUploadOutlivesARestartThoughAVersionOfItsKeyWasErasedUnlessThatWasItsOwn(t *testing.T) {
	for _, wasCompleted := range []bool{false, true} {
		dir := t.TempDir()
		box := apitest.New()
		start := func() rig {
			return newRig(t, func(cfg *s3.Config) {
				cfg.Reader = box
				cfg.Settings = box
				cfg.Buckets = box
				cfg.Publisher = box
				cfg.Catalog = mindful{laggard: &laggard{Box: box}, wasCompleted: wasCompleted}
				cfg.Parts = must(parts.Open(dir, store.NewBudget(1<<20), apitest.OnlyFiles{}))
			})
		}
		r := start()
		key := new("clip")
		id := must(r.CreateMultipartUpload(r.ctx, &sdk.CreateMultipartUploadInput{Bucket: r.bucket, Key: key})).UploadId
		part := types.CompletedPart{PartNumber: new(int32(1))}
		part.ETag = must(r.UploadPart(r.ctx, &sdk.UploadPartInput{Bucket: r.bucket, Key: key, UploadId: id, PartNumber: part.PartNumber, Body: strings.NewReader("upload")})).ETag
		erased := must(box.Publish(r.ctx, api.Upload{Name: "clips/clip", Body: strings.NewReader("erased")}))
		must(box.Erase(r.ctx, erased.Name, erased.Version))

		r = start()
		completion := &sdk.CompleteMultipartUploadInput{Bucket: r.bucket, Key: key, UploadId: id, MultipartUpload: &types.CompletedMultipartUpload{Parts: []types.CompletedPart{part}}}
		if wasCompleted {
			r.refused("NoSuchUpload")(r.CompleteMultipartUpload(r.ctx, completion))
			continue
		}
		must(r.CompleteMultipartUpload(r.ctx, completion))
		r.reads(r.getting(*key), "upload")
	}
}
