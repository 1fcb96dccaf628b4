package s3_test

import (
	"crypto/rand"
	"slices"
	"strings"
	"sync"
	"testing"

	sdk "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/object"
)

func (r rig) erase(key string, version *string) {
	if _, err := r.DeleteObject(r.ctx, &sdk.DeleteObjectInput{Bucket: r.bucket, Key: &key, VersionId: version}); err != nil {
		r.t.Error(err)
	}
}

// versions lists the bucket's versions and markers, and says which is the latest.
func (r rig) versions() (all []types.ObjectIdentifier, latest *string) {
	pages := sdk.NewListObjectVersionsPaginator(r.Client, &sdk.ListObjectVersionsInput{Bucket: r.bucket, MaxKeys: new(int32(1))})
	note := func(key, version *string, isLatest *bool) {
		all = append(all, types.ObjectIdentifier{Key: key, VersionId: version})
		if *isLatest {
			latest = version
		}
	}
	for pages.HasMorePages() {
		page := must(pages.NextPage(r.ctx))
		for _, v := range page.Versions {
			note(v.Key, v.VersionId, v.IsLatest)
		}
		for _, v := range page.DeleteMarkers {
			note(v.Key, v.VersionId, v.IsLatest)
		}
	}
	return all, latest
}

// history writes each body to "menu", and deletes it for each empty one.
func history(t *testing.T, bodies ...string) rig {
	r := newRig(t)
	for _, body := range bodies {
		if body == "" {
			r.erase("menu", nil)
		} else {
			r.put("menu", body)
		}
	}
	return r
}

func TestEachUndoGoesBackOneUploadOrDeletion(t *testing.T) {
	bodies := []string{"soup", "pie", "", "stew", "", "", "tart"}
	r := history(t, bodies...)
	for _, want := range slices.Backward(bodies[:len(bodies)-1]) {
		_, latest := r.versions()
		r.erase("menu", latest)
		if want == "" {
			r.refused("NoSuchKey")(r.GetObject(r.ctx, r.getting("menu")))
		} else {
			r.reads(r.getting("menu"), want)
		}
	}
}

func TestAnUndoBringsBackHeadersTagsAndETagAndCanBeSentTwice(t *testing.T) {
	r := newRig(t)
	in := r.putting("menu", "soup")
	in.ContentType = new("text/x-menu")
	in.Metadata = map[string]string{"cook": "ana"}
	in.Tagging = new("day=monday")
	r.put("menu", "gruel")
	good := must(r.PutObject(r.ctx, in))
	bad := r.put("menu", "a mistake")
	r.erase("menu", bad.VersionId)
	r.erase("menu", bad.VersionId)
	got := r.reads(r.getting("menu"), "soup")
	if *got.ETag != *good.ETag || *got.ContentType != "text/x-menu" || got.Metadata["cook"] != "ana" || *got.TagCount != 1 {
		t.Errorf("it came back as %+v", got)
	}
}

func TestErasingEveryOldVersionAfterAnUndoLeavesTheObject(t *testing.T) {
	r := history(t, "gruel", "soup", "a mistake")
	_, latest := r.versions()
	r.erase("menu", latest)
	all, latest := r.versions()
	if len(all) != 2 {
		t.Errorf("%d versions are listed", len(all))
	}
	for _, v := range all {
		if *v.VersionId != *latest {
			r.erase("menu", v.VersionId)
		}
	}
	r.reads(r.getting("menu"), "soup")
}

func TestErasingEveryListedVersionEmptiesABucket(t *testing.T) {
	ways := map[string]func(rig, []types.ObjectIdentifier){
		"newest first": func(r rig, all []types.ObjectIdentifier) {
			for _, v := range all {
				r.erase(*v.Key, v.VersionId)
			}
		},
		"oldest first": func(r rig, all []types.ObjectIdentifier) {
			for _, v := range slices.Backward(all) {
				r.erase(*v.Key, v.VersionId)
			}
		},
		"all at once": func(r rig, all []types.ObjectIdentifier) {
			var erasing sync.WaitGroup
			for _, v := range all {
				erasing.Go(func() { r.erase(*v.Key, v.VersionId) })
			}
			erasing.Wait()
		},
		"in batches": func(r rig, all []types.ObjectIdentifier) {
			for batch := range slices.Chunk(all, 3) {
				out := must(r.DeleteObjects(r.ctx, &sdk.DeleteObjectsInput{Bucket: r.bucket, Delete: &types.Delete{Objects: batch}}))
				if len(out.Errors) > 0 {
					r.t.Error(*out.Errors[0].Message)
				}
			}
		},
	}
	for name, empty := range ways {
		t.Run(name, func(t *testing.T) {
			r := history(t, strings.Split("a,b,,c,d,e,f,g,", ",")...)
			_, latest := r.versions()
			r.erase("menu", latest)
			r.reads(r.getting("menu"), "g")
			all, _ := r.versions()
			empty(r, all)
			if left := must(r.ListObjectVersions(r.ctx, &sdk.ListObjectVersionsInput{Bucket: r.bucket})).Versions; len(left) > 0 {
				t.Errorf("%d versions are left", len(left))
			}
			must(r.DeleteBucket(r.ctx, &sdk.DeleteBucketInput{Bucket: r.bucket}))
		})
	}
}

func TestUndoingSeveralAtOnceStopsAtTheDeletionBeforeThem(t *testing.T) {
	r := history(t, "withdrawn", "", "pie", "")
	all, _ := r.versions()
	must(r.DeleteObjects(r.ctx, &sdk.DeleteObjectsInput{Bucket: r.bucket, Delete: &types.Delete{Objects: all[:2]}}))
	r.refused("NoSuchKey")(r.GetObject(r.ctx, r.getting("menu")))
}

func TestUndosByIDsThatWereListedBeforehandGoBackThroughMarkers(t *testing.T) {
	r := history(t, "soup", "", "", "pie")
	all, _ := r.versions()
	for _, v := range all[:3] {
		r.erase("menu", v.VersionId)
		if v != all[2] {
			r.refused("NoSuchKey")(r.GetObject(r.ctx, r.getting("menu")))
		}
	}
	r.reads(r.getting("menu"), "soup")
}

func TestAnUndoMakesNoPublishersObjectOfWhatAnOriginGave(t *testing.T) {
	r := newRig(t)
	if err := r.box.Configure(r.ctx, "clips", object.BucketChange{Origin: new("https://origin.example")}); err != nil {
		t.Fatal(err)
	}
	fetch := api.Upload{Name: "clips/menu", Body: strings.NewReader("soup"), Origin: &object.Origin{}}
	must(r.box.Publish(r.ctx, fetch))
	r.erase("menu", r.put("menu", "a mistake").VersionId)
	r.refused("NoSuchKey")(r.GetObject(r.ctx, r.getting("menu")))
	if newest, _ := r.box.Newest(fetch.Name); newest.Origin == nil {
		t.Error("its marker is a publisher's, so the origin is not asked again")
	}
}

func TestAnUndoMakesNoServiceOfAModuleThatAFormerOriginLeft(t *testing.T) {
	r := newRig(t)
	fetch := api.Upload{Name: "clips/a.wasm", Body: strings.NewReader("code"), Origin: &object.Origin{}}
	must(r.box.Publish(r.ctx, fetch))
	r.erase("a.wasm", r.put("a.wasm", "a mistake").VersionId)
	r.reads(r.getting("a.wasm"), "code")
	if newest, _ := r.box.Newest(fetch.Name); !newest.IsUnvetted() {
		t.Error("the repeat could be run")
	}
}

func TestAnUndoKeepsTheMarkOfAModuleThatAServiceWrote(t *testing.T) {
	r := newRig(t)
	write := api.Upload{Name: "clips/a.wasm", Body: strings.NewReader("code"), Tags: object.ModuleTags}
	must(r.box.Publish(r.ctx, write))
	must(r.DeleteObjectTagging(r.ctx, &sdk.DeleteObjectTaggingInput{Bucket: r.bucket, Key: new("a.wasm")}))
	r.erase("a.wasm", r.put("a.wasm", "a mistake").VersionId)
	r.reads(r.getting("a.wasm"), "code")
	if newest, _ := r.box.Newest(write.Name); !newest.IsUnvetted() {
		t.Error("the repeat could be run")
	}
}

func TestUndoingTheDeletionOfAFetchedFileLeavesItTakenDown(t *testing.T) {
	r := newRig(t)
	must(0, r.box.Configure(r.ctx, "clips", object.BucketChange{Origin: new("https://origin.example")}))
	must(r.box.Publish(r.ctx, api.Upload{Name: "clips/menu", Body: strings.NewReader("soup"), Origin: &object.Origin{}}))
	r.erase("menu", nil)
	_, marker := r.versions()
	r.erase("menu", marker)
	if newest, _ := r.box.Newest("clips/menu"); !newest.Deleted || newest.Origin != nil {
		t.Errorf("the name's newest record is %+v, want a publisher's deletion", newest)
	}
}

func TestARepeatAndItsOriginalHaveOneSetOfTags(t *testing.T) {
	r := newRig(t)
	original := r.put("menu", "soup").VersionId
	r.erase("menu", r.put("menu", "a mistake").VersionId)
	_, repeat := r.versions()
	for _, tagged := range []*string{original, repeat, nil} {
		want := rand.Text()
		tags := &types.Tagging{TagSet: []types.Tag{{Key: new("cook"), Value: &want}}}
		must(r.PutObjectTagging(r.ctx, &sdk.PutObjectTaggingInput{Bucket: r.bucket, Key: new("menu"), VersionId: tagged, Tagging: tags}))
		for _, read := range []*string{original, repeat, nil} {
			got := must(r.GetObjectTagging(r.ctx, &sdk.GetObjectTaggingInput{Bucket: r.bucket, Key: new("menu"), VersionId: read}))
			if len(got.TagSet) != 1 || *got.TagSet[0].Value != want {
				t.Fatalf("one of the version's numbers has %d tags, or those from before", len(got.TagSet))
			}
		}
	}
}
