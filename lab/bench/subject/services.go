package subject

import (
	"context"
	"fmt"
	"net/http"
	"strings"

	"harborline.example/tidewater/lab/bench/system"
)

// PublishService implements system.Runner.
func (n *network) PublishService(ctx context.Context, name, module string) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodPut, n.urls[n.boxes[0].Name]+system.Path(name), strings.NewReader(module))
	if err != nil {
		return err
	}
	request.Header.Set("Authorization", "Bearer "+n.Token())
	answer, err := n.http.Do(request)
	if err != nil {
		return err
	}
	defer answer.Body.Close()
	if answer.StatusCode != http.StatusCreated {
		return fmt.Errorf("publishing the service %s: %s", name, answer.Status)
	}
	return nil
}
