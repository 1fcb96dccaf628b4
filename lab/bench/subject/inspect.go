package subject

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"

	"harborline.example/tidewater/internal/devnet"
	"harborline.example/tidewater/lab/bench/system"
)

// BoxesByPID implements system.Inspected.
func (n *network) BoxesByPID() map[int]string {
	boxes := map[int]string{}
	for _, box := range n.Net.Boxes() {
		if box.PID != 0 {
			boxes[box.PID] = box.Name
		}
	}
	return boxes
}

// Profiler implements system.Inspected. An ordinary box won't take the operator's token, so one is made for it.
func (n *network) Profiler(ctx context.Context, name string) (system.Profiler, error) {
	boxes := n.Net.Boxes()
	i := slices.IndexFunc(boxes, func(box devnet.Box) bool { return box.Name == name })
	if i < 0 {
		return nil, fmt.Errorf("no box is named %q", name)
	}
	grant := fmt.Sprintf(`{"role": "observer", "box": %q}`, name)
	answer, err := n.call(ctx, http.MethodPost, boxes[0].AdminURL+"/v1/tokens", n.Token(), grant)
	var keys struct{ Token string }
	if err == nil {
		err = json.Unmarshal(answer, &keys)
	}
	if err != nil {
		return nil, fmt.Errorf("making a token to profile %s: %w", name, err)
	}
	return func(ctx context.Context, profile string) ([]byte, error) {
		return n.call(ctx, http.MethodGet, boxes[i].AdminURL+"/debug/pprof/"+profile, keys.Token, "")
	}, nil
}

func (n *network) call(ctx context.Context, method, url, token, body string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, method, url, strings.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", "Bearer "+token)
	answer, err := n.http.Do(request)
	if err != nil {
		return nil, err
	}
	defer answer.Body.Close()
	text, err := io.ReadAll(answer.Body)
	if err == nil && answer.StatusCode != http.StatusOK {
		err = fmt.Errorf("%s %s: %s: %s", method, url, answer.Status, text)
	}
	return text, err
}

// PIDsOf implements system.System.
func (n *network) PIDsOf(box string) []int {
	for pid, name := range n.BoxesByPID() {
		if name == box {
			return []int{pid}
		}
	}
	return nil
}
