package s3

import (
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"harborline.example/tidewater/internal/api/writes"
	"harborline.example/tidewater/internal/frontend/s3/fault"
	"harborline.example/tidewater/internal/httpd/reply"
	"harborline.example/tidewater/internal/object"
)

// maxRemoving is how many of a request's deletions are on their way to the ledger at once.
// One at a time, 1,000 of them would take a minute across a wide network.
const maxRemoving = 32

// A removal is what deleting one key did, as DeleteObjects reports it.
type removal struct {
	Key                   string
	VersionID             string `xml:"VersionId,omitempty"`
	DeleteMarker          bool   `xml:",omitempty"`
	DeleteMarkerVersionID string `xml:"DeleteMarkerVersionId,omitempty"`
}

// remove deletes a name, or erases one version of it. As in S3, what isn't there is removed already.
func (c *call) remove(turn *writes.Turn, key, versionID, ifMatch string) (removal, error) {
	done := removal{Key: key, VersionID: versionID}
	name, err := object.ParseName(c.bucket + "/" + key)
	if err != nil {
		return done, err
	}
	version, err := parseVersionID(versionID)
	if err != nil {
		return done, err
	}
	if version != 0 && ifMatch != "" {
		return done, fault.NotImplemented("a condition on the deletion of a version")
	}
	condition, err := c.condition(name, ifMatch)
	if err != nil {
		return done, err
	}
	inTurn := turn
	if version != 0 { // an erasure names its version, so only what it publishes waits its turn
		inTurn = nil
	}
	if err := c.permitIn(inTurn); err != nil {
		return done, err
	}
	began := time.Now()
	var marker object.Record
	if version == 0 {
		condition.Sender = turn
		marker, err = c.Publisher.Delete(c.ctx, name, condition)
	} else {
		marker, _ = c.Catalog.At(name, version)
		err = c.eraseVersion(turn, name, version)
	}
	c.Tally.Write(err, time.Since(began))
	if err != nil && object.AsRefusal(err).Reason != object.NotFound {
		return done, err
	}
	if marker.Deleted {
		done.DeleteMarker = true
		done.DeleteMarkerVersionID = reply.Decimal(marker.Version)
	}
	return done, nil
}

func (c *call) deleteObject() error {
	done, err := c.remove(c.turn, c.name.Key(), c.query.Get("versionId"), c.r.Header.Get("If-Match"))
	if err != nil {
		return err
	}
	if done.DeleteMarker {
		c.w.Header().Set("X-Amz-Delete-Marker", "true")
		c.w.Header().Set("X-Amz-Version-Id", done.DeleteMarkerVersionID)
		c.w.Header().Set(reply.HeaderVersion, done.DeleteMarkerVersionID)
	} else if done.VersionID != "" {
		c.w.Header().Set("X-Amz-Version-Id", done.VersionID)
	}
	c.w.WriteHeader(http.StatusNoContent)
	return nil
}

func (c *call) deleteObjects() error {
	var order struct {
		Quiet  bool
		Object []struct {
			// Each is a list, so that an empty element, or a second one, can be told from none.
			Key, ETag []string
			VersionID []string `xml:"VersionId"`
			Unknown   unknown  `xml:",any"`
		}
		Unknown unknown `xml:",any"`
	}
	if err := c.receive(&order); err != nil {
		return err
	}
	if len(order.Object) > maxPage {
		return fault.Bad("MalformedXML", "one request may delete at most %d objects", maxPage)
	}
	for _, o := range order.Object {
		order.Unknown = append(order.Unknown, o.Unknown...)
		if max(len(o.Key), len(o.ETag), len(o.VersionID)) > 1 {
			return fault.Bad("MalformedXML", "an Object has more than one Key, ETag or VersionId, so nothing was deleted")
		}
		if slices.Contains(o.ETag, "") || slices.Contains(o.VersionID, "") {
			return fault.Bad("InvalidArgument", "an Object's ETag or VersionId is empty, so nothing was deleted")
		}
	}
	if err := refuseUnknown(order.Unknown); err != nil {
		return err
	}
	removals := make([]removal, len(order.Object))
	errs := make([]error, len(order.Object))
	slots := make(chan struct{}, maxRemoving)
	var removing sync.WaitGroup
	start := func(i int) {
		o := order.Object[i]
		slots <- struct{}{}
		removing.Go(func() {
			key := strings.Join(o.Key, "")
			turn := c.Writes.Join(c.r.Context(), object.Name(c.bucket+"/"+key))
			removals[i], errs[i] = c.remove(turn, key, strings.Join(o.VersionID, ""), strings.Join(o.ETag, ""))
			turn.Done()
			<-slots
		})
	}
	// Newest versions go last, or each would publish again one that is about to be erased.
	var last []int
	for i, o := range order.Object {
		newest, _ := c.Catalog.Newest(object.Name(c.bucket + "/" + strings.Join(o.Key, "")))
		if slices.Contains(o.VersionID, reply.Decimal(newest.Version)) {
			last = append(last, i)
		} else {
			start(i)
		}
	}
	removing.Wait()
	for _, i := range last {
		start(i)
	}
	removing.Wait()

	type failure struct {
		removal
		Code, Message string
	}
	var result struct {
		Deleted []removal
		Error   []failure
	}
	for i, err := range errs {
		if err != nil {
			result.Error = append(result.Error, failure{removal: removals[i], Code: fault.Of(err).Code, Message: err.Error()})
		} else if !order.Quiet {
			result.Deleted = append(result.Deleted, removals[i])
		}
	}
	return c.send("DeleteResult", result)
}
