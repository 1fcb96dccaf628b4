package s3

import (
	"time"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/frontend/s3/shown"
	"harborline.example/tidewater/internal/object"
)

func (c *call) readerOf(name object.Name) shown.Reader {
	return shown.Reader{Address: c.client().Address, Key: c.grant.ID, Name: name}
}

// noteShown remembers an answer to a read of the newest version. Only publishers can act on one, so nobody else takes up the memory.
func (c *call) noteShown(answer *api.Answer) {
	if c.grant.ID == "" || c.grant.MayPublish(c.bucket) != nil {
		return
	}
	if answer.Stale {
		c.shown.Note(c.readerOf(c.name), answer.Record.Version, time.Now())
	} else {
		c.shown.Forget(c.readerOf(c.name))
	}
}

// refuseUnseen refuses to delete, rewrite or relabel a version that a publisher made, if this client was lately shown a stale one in its place.
func (c *call) refuseUnseen(name object.Name) error {
	seen, wasStale := c.shown.Stale(c.readerOf(name), time.Now())
	if !wasStale {
		return nil
	}
	if err := c.catchUp(); err != nil {
		return err
	}
	newest, known := c.Catalog.Newest(name)
	if !known || newest.Deleted || newest.Origin != nil || newest.Version == seen {
		return nil
	}
	return object.Refuse(object.ConditionFailed, "this client's last read of %s was stale, and of another version, so nothing was changed; read it again, or send If-Match (x-amz-copy-source-if-match for a copy to another key)", name)
}
