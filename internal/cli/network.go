package cli

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"harborline.example/tidewater/internal/client"
)

// adminTimeout covers asking the most boxes that are ever asked, if all are silent. Drain and fsck have none, and a revocation has its own.
const adminTimeout = 30 * time.Second

var errNoAdminURL = errors.New("this command needs --admin-url, the address of a box's admin port")

func (in *invocation) addFlags(cmd *cobra.Command) {
	flags := cmd.PersistentFlags()
	flags.StringVar(&in.dir, "dir", "", "the folder of a running 'tidewater dev' (default $TIDEWATER_DIR, or "+in.devDir+")")
	flags.StringVar(&in.box, "box", "", "with dev: the box or site to talk to")
	flags.StringSliceVar(&in.urls, "url", nil, "boxes' URLs, the nearest first and the rest in any order (default $TIDEWATER_URL)")
	flags.StringSliceVar(&in.adminURLs, "admin-url", nil, "boxes' admin URLs (default $TIDEWATER_ADMIN_URL)")
	flags.StringVar(&in.token, "token", "", "the token (default $TIDEWATER_TOKEN, which other users can't see)")
	flags.BoolVar(&in.json, "json", false, "print the result as JSON")
}

// findNetwork settles the URLs and the token. Flags come first, then the environment, then dev's
// default folder. dev's token goes only to dev's boxes, and the environment's never does.
func (in *invocation) findNetwork() error {
	if in.dir == "" && in.box == "" {
		in.urls = orEnv(in.urls, "TIDEWATER_URL")
		in.adminURLs = orEnv(in.adminURLs, "TIDEWATER_ADMIN_URL")
	}
	if len(in.urls)+len(in.adminURLs) == 0 {
		return in.findDev(cmp.Or(in.dir, os.Getenv("TIDEWATER_DIR"), in.devDir))
	}
	if in.dir != "" || in.box != "" {
		return errors.New("--dir and --box choose among dev's boxes, so they don't go with a URL")
	}
	in.token = strings.TrimSpace(cmp.Or(in.token, os.Getenv("TIDEWATER_TOKEN")))
	return nil
}

func orEnv(values []string, name string) []string {
	if len(values) > 0 {
		return values
	}
	return strings.FieldsFunc(os.Getenv(name), func(r rune) bool { return r == ',' })
}

func (in *invocation) findDev(dir string) error {
	path := filepath.Join(dir, "cluster.json")
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("found no network in %s; start one with 'tidewater dev', or name one with --dir, or with --url and --admin-url", dir)
	}
	if err != nil {
		return err
	}
	var cluster struct {
		Token string
		Boxes []struct {
			Name, Site, URL string
			AdminURL        string `json:"admin_url"`
		}
	}
	if err := json.Unmarshal(text, &cluster); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	for _, box := range cluster.Boxes {
		if in.box == "" || in.box == box.Name || in.box == box.Site {
			in.urls = append(in.urls, box.URL)
			in.adminURLs = append(in.adminURLs, box.AdminURL)
		}
	}
	if len(in.urls) == 0 {
		return fmt.Errorf("%s has no box or site %q; see: tidewater status", path, in.box)
	}
	in.dir = dir
	in.token = cmp.Or(in.token, cluster.Token)
	return nil
}

func (in *invocation) client() (*client.Client, error) {
	// Someone who names a box wants that box's answer.
	return in.clientWith(client.Config{NoDiscovery: true})
}

func (in *invocation) clientWith(cfg client.Config) (*client.Client, error) {
	if len(in.urls) == 0 {
		return nil, errors.New("this command needs --url, the address at which a box serves objects")
	}
	cfg.Boxes = inTouchFirst(in.urls, "/-/boxes?fresh", http.Header{})
	cfg.Token = in.token
	if cache, err := os.UserCacheDir(); err == nil {
		cfg.DoubtsDir = filepath.Join(cache, "tidewater", "writes")
	}
	return client.New(cfg)
}

// admin makes a request of the first admin port that takes a connection. A question passes over a box that is out of touch.
// If no other answers, what that one said is given, with a warning.
func (in *invocation) admin(ctx context.Context, method, path string, order, result any) error {
	return in.adminWithin(ctx, adminTimeout, method, path, order, result)
}

// adminWithin is admin, with so long for each port.
func (in *invocation) adminWithin(ctx context.Context, limit time.Duration, method, path string, order, result any) error {
	err := errNoAdminURL
	var stale *staleAnswer
	if method != http.MethodGet {
		in.adminURLs = inTouchFirst(in.adminURLs, "/v1/retention", http.Header{"Authorization": {"Bearer " + in.token}})
	}
	for _, base := range in.adminURLs {
		ctx, cancel := context.WithTimeout(ctx, limit)
		err = in.adminAt(ctx, base, method, path, order, result)
		cancel()
		if answer, ok := errors.AsType[*staleAnswer](err); ok {
			stale = cmp.Or(stale, answer)
		} else if !unreachable(err) && !errors.Is(err, client.ErrStale) {
			break
		}
	}
	if err == nil || stale == nil || !isTransient(err) && !errors.Is(err, client.ErrStale) {
		return in.advise(err)
	}
	fmt.Fprintf(in.errOut, "warning: %v; try another box's --admin-url\n", stale)
	return json.Unmarshal(stale.body, result)
}

// A staleAnswer is one from a box that is out of touch. It is an error, so that nobody takes it for the truth unawares.
type staleAnswer struct{ body json.RawMessage }

func (*staleAnswer) Error() string { return client.ErrStale.Error() }

func (*staleAnswer) Unwrap() error { return client.ErrStale }

func (in *invocation) adminAt(ctx context.Context, base, method, path string, order, result any) error {
	if method != http.MethodGet {
		// Nothing is sent to a port that might take the order for an object, and publish it.
		if err := checkAdminPort(ctx, base); err != nil {
			return err
		}
	}
	var body bytes.Buffer
	if order != nil {
		if err := json.NewEncoder(&body).Encode(order); err != nil {
			return err
		}
	}
	req, err := http.NewRequestWithContext(ctx, method, strings.TrimSuffix(base, "/")+path, &body)
	if err != nil {
		return fmt.Errorf("an admin URL looks like http://host:port: %w", err)
	}
	req.Header.Set("Authorization", "Bearer "+in.token)
	success := http.StatusOK
	if result == nil {
		success = http.StatusNoContent
	}
	resp, err := client.Do(adminClient, req, success)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	if isObject(resp) {
		return errNoAdminPort(base)
	}
	if result == nil {
		return nil
	}
	if resp.Header.Get("Tidewater-Stale") != "" {
		var stale staleAnswer
		return cmp.Or(json.NewDecoder(resp.Body).Decode(&stale.body), error(&stale))
	}
	return json.NewDecoder(resp.Body).Decode(result)
}

func checkAdminPort(ctx context.Context, base string) error {
	ctx, cancel := context.WithTimeout(ctx, adminTimeout)
	defer cancel()
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, strings.TrimSuffix(base, "/")+"/healthz", nil)
	if err != nil {
		return fmt.Errorf("an admin URL looks like http://host:port: %w", err)
	}
	resp, err := adminClient.Do(req)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	const (
		healthy   = "ok\n"
		mostBytes = 100
	)
	said, err := io.ReadAll(io.LimitReader(resp.Body, mostBytes))
	if err != nil {
		return err
	}
	if resp.StatusCode == http.StatusBadRequest && bytes.Contains(said, []byte("to an HTTPS server")) {
		return fmt.Errorf("%s speaks HTTPS, so begin its URL with https://", req.URL.Host)
	}
	if resp.StatusCode != http.StatusOK || isObject(resp) || string(said) != healthy {
		return errNoAdminPort(base)
	}
	return nil
}

func isObject(resp *http.Response) bool { return resp.Header.Get("Tidewater-Version") != "" }

func errNoAdminPort(base string) error {
	return fmt.Errorf("%s does not answer like an admin port; --admin-url takes the address of a box's --admin-listen", base)
}

func unreachable(err error) bool {
	op, ok := errors.AsType[*net.OpError](err)
	return ok && op.Op == "dial"
}

// advise adds what to do next to the errors whose remedy lies in this program's flags.
func (in *invocation) advise(err error) error {
	refusal, refused := errors.AsType[*client.Refusal](err)
	switch {
	case unreachable(err) && in.dir != "":
		return fmt.Errorf("%w\nIs it running? Start it with: tidewater dev --dir %s", err, in.dir)
	case unreachable(err):
		return fmt.Errorf("%w\nCheck the URL, and that the box is running", err)
	case refused && refusal.Status == http.StatusUnauthorized && strings.Contains(err.Error(), "is private"):
		return fmt.Errorf("%w\nThe token is never sent with a read, so add: --signature \"$(tidewater sign BUCKET/KEY --for 1h)\"", err)
	case refused && refusal.Status == http.StatusUnauthorized && in.token == "":
		return errors.New("this needs a token: set TIDEWATER_TOKEN, or give --token")
	case errors.Is(err, client.ErrStale):
		return fmt.Errorf("%w; try another box", err)
	case errors.Is(err, client.ErrUnsure):
		return fmt.Errorf("%w\nSee whether it did with: tidewater ls --versions NAME", err)
	}
	return err
}

func siteQuery(site string) string { return "?site=" + url.QueryEscape(site) }
