package cli

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"harborline.example/tidewater/internal/client"
	"harborline.example/tidewater/internal/object"
)

const (
	// maxOffers is how often a release is offered. A box that is a moment behind may ask for a file twice.
	maxOffers = 4
)

func deploy(in *invocation) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "deploy DIR BUCKET",
		Short: "Make a folder the bucket's next release, all at once",
		Long: "Make a folder the bucket's next release, all at once. Only files that the network lacks are uploaded.\n" +
			"Hidden files and folders are left out, except .well-known. A link is followed if it stays inside the folder.\n" +
			"At the bucket's host names, the folder's _headers, _redirects and 404.html apply, as at Netlify or Cloudflare Pages.\n" +
			"Readers see nothing of it until the last step, so it is safe to interrupt, and to run again.\n" +
			"A name that the last release had, and this one lacks, can be read for another day.",
		Example: "  tidewater deploy dist app --immutable assets/",
		Args:    arguments(2, 2),
	}
	immutable := cmd.Flags().StringSlice("immutable", nil, "let browsers keep the files under these prefixes for a year; their names must change with their bytes")
	harmless := cmd.Flags().StringArray("harmless", nil, "deploy though this file or folder looks like another server's settings or code; whatever it guarded there is public here")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		d, err := in.newDeployment(args[1])
		if err != nil {
			return err
		}
		d.folder, err = os.OpenRoot(args[0])
		if err != nil {
			return err
		}
		defer d.folder.Close()
		d.listed, err = listFolder(d.folder, d.bucket)
		if err != nil {
			return fmt.Errorf("%w; nothing was published", err)
		}
		time.Sleep(leastStillness) // whatever the files' dates: a copier may keep old ones, and a removal leaves none
		ruleFiles, err := readRules(d.folder, d.listed, *harmless...)
		if err != nil {
			return fmt.Errorf("%w; nothing was published", err)
		}
		files, err := readFolder(d.folder, d.listed, *immutable, in.newProgress("reading: "))
		if err != nil {
			return fmt.Errorf("%w; nothing was published", err)
		}
		for _, note := range d.listed.notes(*immutable) {
			fmt.Fprintln(in.errOut, note)
		}
		if err := d.run(cmd.Context(), files, ruleFiles); err != nil {
			return in.advise(err)
		}
		return in.say(d.result, "%s is at release %d: %d files, of which %d were uploaded (%s)",
			d.bucket, d.result.Release, d.result.Files, d.result.Uploaded, size(d.result.UploadedBytes))
	}
	return cmd
}

// A deployment is one deploy or rollback. Its id lets any box tell a repeat of its last step, so every request may be repeated.
type deployment struct {
	*invocation
	bucket, id string
	folder     *os.Root
	listed     listing // before any file was read
	http       *http.Client
	writer     *client.Client // knows of the user's writes that are in doubt
	preferred  atomic.Int64   // the box that last answered
	// taken counts the requests that have succeeded.
	taken atomic.Int64
	// inDoubt is set once a box may have had an offer, and has not said what became of it. Only a release ends that doubt.
	inDoubt atomic.Bool
	// stopsInDoubt is for a request that is not safe to repeat.
	stopsInDoubt bool
	// query goes with each offer.
	query string
	// uploadID is empty for a deploy that is one list. formerUploads were its own until another release came first.
	uploadID      object.StagingID
	formerUploads []object.StagingID

	mu     sync.Mutex
	staged map[object.Version]string // keys, of the files that are in no upload
	result struct {
		Release       object.Version `json:"release"`
		Files         int            `json:"files,omitempty"`
		Uploaded      int            `json:"uploaded"`
		UploadedBytes int64          `json:"uploaded_bytes"`
		// Removed are the keys that a publisher had removed, and that a rollback left so or, if told to, brought back.
		Removed []string `json:"removed,omitempty"`
	}
}

func (in *invocation) newDeployment(bucket string) (*deployment, error) {
	c, err := in.client()
	if err != nil {
		return nil, err
	}
	transport := http.DefaultTransport.(*http.Transport).Clone()
	transport.MaxIdleConnsPerHost = mostUploads
	transport.MaxIdleConns = (1 + maxHelpers) * mostUploads
	// With a connection each, uploads can wait their turn at a busy box, where HTTP/2's would be refused.
	transport.Protocols = new(http.Protocols)
	transport.Protocols.SetHTTP1(true)
	transport.TLSClientConfig = nil // the default one offers HTTP/2
	d := &deployment{invocation: in, writer: c, bucket: bucket, id: rand.Text(), http: &http.Client{Transport: transport}, staged: map[object.Version]string{}}
	return d, object.CheckBucket(bucket)
}

// runAsList offers the release whole, and uploads whatever the network says that it lacks, until it is taken.
func (d *deployment) runAsList(ctx context.Context, files []object.File, ruleFiles object.RuleFiles) error {
	manifest, err := json.Marshal(map[string]any{"files": files, "rules": ruleFiles})
	if err != nil {
		return err
	}
	for offers := 1; ; offers++ {
		// Any offer may be the one that is taken.
		if err := d.listed.confirmUnchanged(d.folder, d.bucket); err != nil {
			return d.giveUp(ctx, err)
		}
		answer, err := d.offer(ctx, "deploy", manifest)
		if errors.Is(err, client.ErrConditionFailed) && !d.inDoubt.Load() && offers < maxOffers {
			d.id = rand.Text() // a file was erased under it, as by another deploy that gave up, and that answer stays with its key
			continue
		}
		if err != nil || answer.Release != 0 {
			return d.afterOffer(ctx, err)
		}
		if len(answer.Missing) == 0 {
			return errNoRelease("deploy")
		}
		if offers == maxOffers {
			err = errKeepsMissing(answer.Missing[0])
		} else {
			err = d.upload(ctx, files, answer.Missing)
		}
		if err != nil {
			return d.giveUp(ctx, err)
		}
	}
}

func errKeepsMissing(key string) error {
	return fmt.Errorf("%s is changing as it is uploaded, or the boxes that take it keep failing", key)
}

func errNoRelease(kind string) error {
	return fmt.Errorf("the answer to the %s has no release, so it is not a Tidewater box's; check --url", kind)
}

// afterOffer ends a deploy at its last offer, which has made the release unless there is an error.
func (d *deployment) afterOffer(ctx context.Context, err error) error {
	if err == nil && d.inDoubt.Load() && d.uploadID != "" { // the release may be of an earlier offer
		d.formerUploads = append(d.formerUploads, d.uploadID)
	}
	if err == nil {
		d.abortAll(ctx, d.formerUploads)
	} else if !d.inDoubt.Load() && !isTransient(err) {
		d.discard(ctx)
	}
	return err
}

// giveUp ends a deploy between its offers, and says what became of the bucket.
func (d *deployment) giveUp(ctx context.Context, err error) error {
	if !isTransient(err) && ctx.Err() == nil {
		d.discard(ctx)
	}
	if d.inDoubt.Load() {
		return d.doubtful("deploy", err)
	}
	return fmt.Errorf("%w\nThe bucket is as it was", err)
}

// A verdict is a box's answer to an offer, or to a page.
type verdict struct {
	Release          object.Version
	Missing, Removed []string
	Differs, Busy    bool
}

// offer asks for the step that readers see.
func (d *deployment) offer(ctx context.Context, kind string, manifest []byte) (answer verdict, err error) {
	body := io.NewSectionReader(bytes.NewReader(manifest), 0, int64(len(manifest)))
	err = d.send(ctx, http.MethodPost, url.URL{Path: "/-/" + kind + "/" + d.bucket, RawQuery: d.query}, http.Header{"Idempotency-Key": {d.id}}, body, &answer, http.StatusCreated, http.StatusOK)
	asksForMore := kind == "deploy" && (len(answer.Missing) > 0 || answer.Differs || answer.Busy)
	if err == nil && answer.Release == 0 && !asksForMore {
		return answer, errNoRelease(kind)
	}
	if err != nil && d.inDoubt.Load() {
		err = d.doubtful(kind, err)
	}
	d.result.Release = answer.Release
	d.result.Removed = answer.Removed
	return answer, err
}

func (d *deployment) doubtful(kind string, err error) error {
	return fmt.Errorf("%w\nThe %s may have happened all the same, whole. The bucket's release is shown by: tidewater bucket %s", err, kind, d.bucket)
}

// discard gives back the room that a hopeless deploy took. What it misses, the network frees in a day.
func (d *deployment) discard(ctx context.Context) {
	if d.uploadID != "" {
		d.abortAll(ctx, append(d.formerUploads, d.uploadID))
	}
	releases, ctx := errgroup.WithContext(ctx)
	releases.SetLimit(leastUploads)
	for v, key := range d.staged {
		releases.Go(func() error {
			at := url.URL{Path: "/" + d.bucket + "/" + key, RawQuery: fmt.Sprint("version=", v)}
			if err := d.send(ctx, http.MethodDelete, at, http.Header{}, new(io.SectionReader), nil, http.StatusNoContent); isTransient(err) {
				return err
			}
			return nil
		})
	}
	_ = releases.Wait()
}
