package cli

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"harborline.example/tidewater/internal/client"
)

// touchTimeout is how long a box has to say whether it is in touch. It may ask its neighbours first.
const touchTimeout = 3 * time.Second

// inTouchFirst moves to the front the first box whose answer at a path has no stale mark. A write can't move on
// once it has been sent, and a stale read is an answer, so the box is chosen before either.
func inTouchFirst(bases []string, path string, header http.Header) []string {
	ask := func(base string) bool { return isInTouch(strings.TrimSuffix(base, "/")+path, header) }
	if len(bases) < 2 || ask(bases[0]) {
		return bases
	}
	inTouch := make([]bool, len(bases))
	var asking sync.WaitGroup
	for i := 1; i < len(bases); i++ {
		asking.Go(func() { inTouch[i] = ask(bases[i]) })
	}
	asking.Wait()
	first := max(0, slices.Index(inTouch, true))
	return slices.Concat(bases[first:], bases[:first])
}

func isInTouch(url string, header http.Header) bool {
	ctx, cancel := context.WithTimeout(context.Background(), touchTimeout)
	defer cancel()
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return false
	}
	req.Header = header
	resp, err := adminClient.Do(req)
	if err != nil {
		return false
	}
	defer resp.Body.Close()
	return resp.StatusCode < http.StatusInternalServerError && resp.Header.Get("Tidewater-Stale") == ""
}

// keepToOwnAddresses leaves only the URLs that are known to take whole names. At a site's host name a path is a key.
func (in *invocation) keepToOwnAddresses(ctx context.Context) error {
	faults := make([]error, len(in.urls))
	var asking sync.WaitGroup
	for i, base := range in.urls {
		asking.Go(func() { faults[i] = checkOwnAddress(ctx, base) })
	}
	asking.Wait()
	var own []string
	for i, base := range in.urls {
		if faults[i] == nil {
			own = append(own, base)
		}
	}
	in.urls = own
	if len(own) == 0 {
		return errors.Join(faults...)
	}
	return nil
}

func checkOwnAddress(ctx context.Context, base string) error {
	ctx, cancel := context.WithTimeout(ctx, 2*touchTimeout)
	defer cancel()
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, strings.TrimSuffix(base, "/")+"/-/boxes", nil)
	if err != nil {
		return err
	}
	resp, err := client.Do(http.DefaultClient, req, http.StatusOK)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	if bucket := resp.Header.Get("Tidewater-Bucket"); bucket != "" {
		return fmt.Errorf("%s is the host name of bucket %s, where paths are keys; give the publishers' name, or a box's address, as --url", base, printable(bucket))
	}
	if resp.Header.Get("Tidewater-Stale") != "" {
		return client.ErrStale
	}
	return nil
}
