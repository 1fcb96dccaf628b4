package subject

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"os/exec"
	"slices"
	"strings"

	"harborline.example/tidewater/internal/devnet"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/lab/bench/workload"
)

// offersUnkept reports whether a build has the setting --allow-unkept. The first builds have no trusted holders, and so no need of it.
func offersUnkept(ctx context.Context, binary string) (bool, error) {
	help, err := exec.CommandContext(ctx, binary, "help", "bucket").CombinedOutput()
	if err != nil {
		return false, fmt.Errorf("asking %s for its buckets' settings: %w", binary, err)
	}
	return bytes.Contains(help, []byte("--allow-unkept")), nil
}

// allowUnkept gives that setting to each of a workload's buckets. Its trusted boxes have no more disk than any other, and so can't keep everything.
func (n *network) allowUnkept(ctx context.Context, w *workload.Workload) error {
	buckets := map[string]bool{}
	for _, o := range w.Objects {
		buckets[object.Name(o.Name).Bucket()] = true
	}
	for e, err := range w.Events {
		if err != nil {
			return err
		}
		if e.Op == workload.Put {
			buckets[object.Name(e.Object).Bucket()] = true
		}
	}
	boxes := n.Net.Boxes()
	admin := boxes[slices.IndexFunc(boxes, func(b devnet.Box) bool { return slices.Contains(w.Trusted, b.Name) })].AdminURL
	for bucket := range buckets {
		request, err := http.NewRequestWithContext(ctx, http.MethodPatch, admin+"/v1/buckets/"+bucket, strings.NewReader(`{"allow_unkept": true}`))
		if err != nil {
			return err
		}
		request.Header.Set("Authorization", "Bearer "+n.Token())
		answer, err := n.http.Do(request)
		if err != nil {
			return err
		}
		answer.Body.Close()
		if answer.StatusCode != http.StatusOK {
			return fmt.Errorf("let %s go unkept: %s", bucket, answer.Status)
		}
	}
	return nil
}
