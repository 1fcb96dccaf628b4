package admin

import (
	"context"
	"io"
	"net/http"
	"strconv"

	"harborline.example/tidewater/internal/auth/access"
	"harborline.example/tidewater/internal/httpd/reply"
	"harborline.example/tidewater/internal/object"
)

// Recovery is what a box offers to backups, restores and recoveries.
type Recovery struct {
	// Network is the ID of this one.
	Network string
	Ledger  RecoveryLedger
	// Pull writes a version's verified bytes. That is not demand.
	Pull func(context.Context, object.Record, io.Writer) error
	// Short and Restore are the repairer's.
	Short   func(ctx context.Context, after object.Version) ([]object.Record, object.Version, error)
	Restore func(context.Context, object.Record, io.Reader) error
}

// A RecoveryLedger is the part of ledger.Ledger that those need.
type RecoveryLedger interface {
	ConfirmRecovery(context.Context) error
	Export(context.Context) (io.ReadCloser, error)
	ExportAfter(object.Version) ([]byte, error)
	Lookup(object.Version) (object.Record, bool)
	Position() object.Version
}

// A NetworkID tells one network from another.
type NetworkID struct {
	Network string `json:"network"`
}

// A ShortPage lists the versions whose floors are not whole, among some. The next page comes after Last, which is zero at the end.
type ShortPage struct {
	Short []ShortVersion `json:"short"`
	Last  object.Version `json:"last"`
}

// A ShortVersion is one of those.
type ShortVersion struct {
	Name    object.Name    `json:"name"`
	Version object.Version `json:"version"`
	Bytes   int64          `json:"bytes"`
	Root    []byte         `json:"root"`
	// Variant marks a compressed variant of another version.
	Variant bool `json:"variant,omitempty"`
}

func (fe *Frontend) routeRecovery() {
	administer := access.Grant.MayAdminister
	// A backup has every private bucket, so it is given only by a box that can tell whether the token was revoked.
	handle := func(pattern string, h http.Handler) { fe.mux.Handle(pattern, fe.guard(administer, fe.whenFresh(h))) }
	handle("GET /v1/backup", fe.answer(administer, func(*http.Request) (any, error) { return NetworkID{Network: fe.cfg.Recovery.Network}, nil }))
	handle("GET /v1/backup/catalogue", fe.download(fe.exportCatalogue))
	handle("GET /v1/backup/entries/{version}", fe.download(fe.exportEntries))
	handle("GET /v1/backup/versions/{version}", fe.download(fe.exportVersion))
	handle("GET /v1/restore/short/{version}", fe.answer(administer, fe.shortVersions))
	handle("PUT /v1/restore/versions/{version}", http.HandlerFunc(fe.restoreVersion))
	fe.mux.Handle("POST /v1/recovery/confirm", fe.order(func(r *http.Request) (any, error) {
		return nil, fe.cfg.Recovery.Ledger.ConfirmRecovery(r.Context())
	}))
}

// A begun is a writer that notes whether anything has been written.
type begun struct {
	io.Writer
	hasBegun bool
}

func (b *begun) Write(p []byte) (int, error) {
	b.hasBegun = true
	return b.Writer.Write(p)
}

// download guards a function that writes bytes. If it fails after the first, the connection is broken off.
func (fe *Frontend) download(write func(io.Writer, *http.Request) error) http.Handler {
	return fe.guard(access.Grant.MayAdminister, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Type", "application/octet-stream")
		out := &begun{Writer: w}
		err := write(out, r)
		if err != nil && out.hasBegun {
			panic(http.ErrAbortHandler)
		} else if err != nil {
			reply.Problem(w, err)
		}
	}))
}

func (fe *Frontend) exportCatalogue(w io.Writer, r *http.Request) error {
	export, err := fe.cfg.Recovery.Ledger.Export(r.Context())
	if err != nil {
		return err
	}
	defer export.Close()
	_, err = io.Copy(w, export)
	return err
}

func (fe *Frontend) exportEntries(w io.Writer, r *http.Request) error {
	after, err := versionIn(r)
	if err != nil {
		return err
	}
	entries, err := fe.cfg.Recovery.Ledger.ExportAfter(after)
	if err == nil {
		_, err = w.Write(entries)
	}
	return err
}

func (fe *Frontend) exportVersion(w io.Writer, r *http.Request) error {
	rec, err := fe.recordIn(r)
	if err != nil || rec.Size == 0 {
		return err
	}
	return fe.cfg.Recovery.Pull(r.Context(), rec, w)
}

func (fe *Frontend) shortVersions(r *http.Request) (any, error) {
	after, err := versionIn(r)
	if err != nil {
		return nil, err
	}
	short, last, err := fe.cfg.Recovery.Short(r.Context(), after)
	page := ShortPage{Last: last}
	for _, s := range short {
		page.Short = append(page.Short, ShortVersion{Name: s.Name.Printable(), Version: s.Version, Bytes: s.Size, Root: s.Root[:], Variant: s.Upload.IsEncoded()})
	}
	return page, err
}

func (fe *Frontend) restoreVersion(w http.ResponseWriter, r *http.Request) {
	rec, err := fe.recordIn(r)
	if err == nil && r.ContentLength != rec.Size {
		err = object.Refuse(object.Malformed, "version %d has %d bytes, which must be the Content-Length", rec.Version, rec.Size)
	}
	if err == nil {
		err = fe.cfg.Recovery.Restore(r.Context(), rec, reply.Upload(w, r, rec.Size))
	}
	if err != nil {
		reply.Problem(w, err)
		reply.Linger(w, r, err)
		return
	}
	w.WriteHeader(http.StatusNoContent)
}

func versionIn(r *http.Request) (object.Version, error) {
	v, err := strconv.ParseUint(r.PathValue("version"), 10, 64)
	if err != nil {
		return 0, object.Refuse(object.Malformed, "%q is not a version", r.PathValue("version"))
	}
	return object.Version(v), nil
}

// recordIn finds the version that a request's path names, which must have a file.
func (fe *Frontend) recordIn(r *http.Request) (object.Record, error) {
	v, err := versionIn(r)
	if err != nil {
		return object.Record{}, err
	}
	if v > fe.cfg.Recovery.Ledger.Position() {
		return object.Record{}, object.Refuse(object.NotNow, "this box has yet to hear of version %d", v)
	}
	rec, found := fe.cfg.Recovery.Ledger.Lookup(v)
	if !found || !rec.HasFile() {
		return rec, object.Refuse(object.NotFound, "there is no version %d with bytes of its own; it may have been erased", v)
	}
	return rec, nil
}
