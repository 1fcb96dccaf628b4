package s3

import (
	"io"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/frontend/s3/parts"
	"harborline.example/tidewater/internal/frontend/s3/payload"
	"harborline.example/tidewater/internal/object"
)

// publishLarge publishes parts that are too many bytes for one file. It joins nothing. full, unless zero, is the checksum of them all.
func (c *call) publishLarge(upload api.Upload, chosen []parts.Part, full payload.Checksum) (object.Record, error) {
	if err := verifyFull(full, chosen); err != nil {
		return object.Record{}, err
	}
	if err := c.Parts.SaveAll(c.ctx, upload.Multipart, chosen, &upload); err != nil {
		return object.Record{}, err
	}
	return c.publish(upload)
}

// verifyFull reads the parts again only if their own checksums don't settle it.
func verifyFull(full payload.Checksum, chosen []parts.Part) error {
	if full.Algorithm == "" {
		return nil
	}
	if joined, ok := joinChecksums(full, chosen); ok {
		return full.VerifyValue(joined.Value)
	}
	h, err := full.NewHash()
	if err != nil {
		return err
	}
	bytes := parts.Join(chosen)
	defer bytes.Close()
	if _, err := io.Copy(h, bytes); err != nil {
		return err
	}
	return full.Verify(h)
}

func joinChecksums(kind payload.Checksum, chosen []parts.Part) (payload.Checksum, bool) {
	crc, ok := kind.NewJoinedCRC()
	for i := 0; ok && i < len(chosen); i++ {
		ok = crc.Add(chosen[i].Checksum, chosen[i].Size)
	}
	if !ok {
		return payload.Checksum{}, false
	}
	return crc.Checksum(), true
}
