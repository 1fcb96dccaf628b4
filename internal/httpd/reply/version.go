package reply

import (
	"net/http"
	"strconv"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/object"
)

// MinVersion reads the value of a Tidewater-Min-Version header. An empty one asks for nothing.
func MinVersion(header string) (object.Version, error) {
	if header == "" {
		return 0, nil
	}
	v, err := strconv.ParseUint(header, 10, 64)
	if err != nil {
		return 0, object.Refuse(object.Malformed, "%s must be a version number, not %q", HeaderMinVersion, header)
	}
	return object.Version(v), nil
}

// A speculator is a ResponseWriter whose port keeps accounts.
type speculator interface {
	Speculative()
	ForfeitGrace()
}

// Speculative tells the port if a read may wait by its client's choice: for a version beyond the box's
// position, which need not exist, or for as long as it likes. Such a wait gives way when room is short, and the first kind soonest.
func Speculative(w http.ResponseWriter, q *api.Query, position object.Version) {
	port, ok := w.(speculator)
	isBeyond := max(q.Version, q.MinVersion, q.MinPosition) > position
	if ok && (isBeyond || q.Patience > 0) {
		port.Speculative()
	}
	if ok && isBeyond {
		port.ForfeitGrace()
	}
}
