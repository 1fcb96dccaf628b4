package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"harborline.example/tidewater/internal/client"
	"harborline.example/tidewater/internal/custody/backup"
	"harborline.example/tidewater/internal/frontend/admin"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/sys/sleep"
)

const (
	// probeTime outlasts a box's wait for an election.
	probeTime = 6 * time.Second
	// transferSilence is how long a box may neither give nor take a byte. It is also allowed for cutting a large catalogue into pages.
	transferSilence = 2 * time.Minute
)

// adminPorts is a network as a backup or a restore reaches it. It keeps to one trusted box for as long as that works.
type adminPorts struct {
	*invocation
	// choosing has one slot, and guards chosen. That is an index into adminURLs, and isGood says that the box there was last seen to work.
	choosing chan struct{}
	chosen   int
	isGood   atomic.Bool
	network  string
}

func (in *invocation) newAdminPorts() *adminPorts {
	return &adminPorts{invocation: in, choosing: make(chan struct{}, 1)}
}

// choose gives the URL of a box that takes the token and has a leader. It looks for retryTime, and then fails for good.
func (p *adminPorts) choose(ctx context.Context) (string, error) {
	select {
	case p.choosing <- struct{}{}:
		defer func() { <-p.choosing }()
	case <-ctx.Done():
		return "", ctx.Err()
	}
	for began := time.Now(); !p.isGood.Load(); {
		err := p.probeEach(ctx)
		mayMend := isTransient(err) && (p.network != "" || !unreachable(err))
		if err != nil && (!mayMend || time.Since(began) > retryTime || !sleep.For(ctx, retryPause)) {
			return "", backup.Fatal(err)
		}
	}
	return p.base(), nil
}

// probeEach stops at the first box that works. If none does, it gives the failure that says most.
func (p *adminPorts) probeEach(ctx context.Context) error {
	var passing, lasting, silence error
	for range p.adminURLs {
		err := p.probe(ctx)
		switch {
		case err == nil:
			return nil
		case unreachable(err):
			silence = err
		case isTransient(err):
			passing = err
		default:
			lasting = cmp.Or(lasting, err)
		}
		p.chosen = (p.chosen + 1) % len(p.adminURLs)
	}
	if p.network != "" { // the token was good, so a box that is down may only be restarting
		return cmp.Or(passing, silence, lasting)
	}
	return cmp.Or(passing, lasting, silence, errors.New("this command needs --admin-url, the address of a trusted box's admin port"))
}

func (p *adminPorts) base() string { return strings.TrimSuffix(p.adminURLs[p.chosen], "/") }

func (p *adminPorts) probe(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, probeTime)
	defer cancel()
	if err := checkAdminPort(ctx, p.base()); err != nil {
		return err
	}
	var id admin.NetworkID
	if err := p.adminAt(ctx, p.base(), http.MethodGet, "/v1/backup", nil, &id); err != nil {
		return err
	}
	if p.network != "" && id.Network != p.network {
		return fmt.Errorf("%s is a box of another network", p.base())
	}
	p.network = id.Network
	p.isGood.Store(true)
	return nil
}

// request is given up if the box falls silent. After a failure, the box is probed before it is asked again.
func (p *adminPorts) request(ctx context.Context, method, path string, body io.Reader, bodyBytes int64) (io.ReadCloser, error) {
	base, err := p.choose(ctx)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	w := &watched{patience: transferSilence + time.Duration(bodyBytes/slowestBytesPerS)*time.Second, end: cancel}
	w.timer = time.AfterFunc(w.patience, func() { cancel(fmt.Errorf("%s has fallen silent", base)) })
	req, err := http.NewRequestWithContext(ctx, method, base+path, body)
	if err != nil {
		return nil, errors.Join(err, w.Close())
	}
	req.ContentLength = bodyBytes
	req.Header.Set("Authorization", "Bearer "+p.token)
	resp, err := client.Do(adminClient, req, http.StatusOK, http.StatusNoContent)
	if err == nil {
		w.body = resp.Body
		return w, nil
	}
	w.Close()
	if errors.Is(err, client.ErrNotFound) {
		return nil, backup.ErrGone
	}
	p.isGood.Store(false)
	return nil, err
}

// A watched is an answer's body, whose request is given up if a read takes too long.
type watched struct {
	body     io.ReadCloser
	timer    *time.Timer
	patience time.Duration
	end      context.CancelCauseFunc
}

func (w *watched) Read(p []byte) (int, error) {
	w.timer.Reset(w.patience)
	defer w.timer.Stop()
	return w.body.Read(p)
}

func (w *watched) Close() error {
	w.timer.Stop()
	defer w.end(nil)
	if w.body == nil {
		return nil
	}
	return w.body.Close()
}

// get repeats a request that fails, once for each box and once more.
func (p *adminPorts) get(ctx context.Context, path string) (body io.ReadCloser, err error) {
	for range len(p.adminURLs) + 1 {
		body, err = p.request(ctx, http.MethodGet, path, nil, 0)
		if !isTransient(err) || backup.IsFatal(err) {
			break
		}
	}
	return body, err
}

func (p *adminPorts) Network(ctx context.Context) (string, error) {
	_, err := p.choose(ctx)
	return p.network, err
}

func (p *adminPorts) Catalogue(ctx context.Context) (io.ReadCloser, error) {
	return p.get(ctx, "/v1/backup/catalogue")
}

func (p *adminPorts) Entries(ctx context.Context, after object.Version) ([]byte, error) {
	body, err := p.get(ctx, fmt.Sprint("/v1/backup/entries/", after))
	if err != nil {
		return nil, err
	}
	defer body.Close()
	return io.ReadAll(body)
}

func (p *adminPorts) Bytes(ctx context.Context, v object.Version) (io.ReadCloser, error) {
	return p.request(ctx, http.MethodGet, fmt.Sprint("/v1/backup/versions/", v), nil, 0)
}

func (p *adminPorts) Short(ctx context.Context) (files []backup.File, _ error) {
	for after := object.Version(0); ; {
		body, err := p.get(ctx, fmt.Sprint("/v1/restore/short/", after))
		if err != nil {
			return nil, err
		}
		var page admin.ShortPage
		err = errors.Join(json.NewDecoder(body).Decode(&page), body.Close())
		if err != nil || page.Last <= after {
			return files, err
		}
		after = page.Last
		for _, v := range page.Short {
			f := backup.File{Name: v.Name, Version: v.Version, Size: v.Bytes, IsVariant: v.Variant}
			copy(f.Root[:], v.Root)
			files = append(files, f)
		}
	}
}

func (p *adminPorts) Restore(ctx context.Context, f backup.File, bytes io.Reader) error {
	if f.Size == 0 {
		bytes = nil // or net/http would take the length for unknown
	}
	body, err := p.request(ctx, http.MethodPut, fmt.Sprint("/v1/restore/versions/", f.Version), bytes, f.Size)
	if err != nil {
		return err
	}
	return body.Close()
}
