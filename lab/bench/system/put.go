package system

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"

	"harborline.example/tidewater/lab/bench/content"
)

// A Refusal is an HTTP answer that declines a publish.
type Refusal struct {
	Status int
	Detail string
}

func (r *Refusal) Error() string { return fmt.Sprintf("status %d: %s", r.Status, r.Detail) }

// Put sends c to the URL, with a bearer token unless that is empty, and returns the header of a 2xx answer.
// Any other answer is a *Refusal. The error wraps syscall.ECONNREFUSED if the connection was refused.
func Put(ctx context.Context, client *http.Client, url, token string, c content.Content) (http.Header, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPut, url, nil)
	if err != nil {
		return nil, err
	}
	if c.Size > 0 {
		request.GetBody = func() (io.ReadCloser, error) { return io.NopCloser(c.From(0)), nil }
		request.Body = io.NopCloser(c.From(0))
		request.ContentLength = c.Size
	}
	if token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	answer, err := client.Do(request)
	if err != nil {
		return nil, err
	}
	defer answer.Body.Close()
	detail, _ := io.ReadAll(io.LimitReader(answer.Body, 1024)) // only for the message
	if answer.StatusCode/100 != 2 {
		return nil, &Refusal{answer.StatusCode, strings.TrimSpace(string(detail))}
	}
	return answer.Header, nil
}

// Path is an object's name as the escaped path of a URL.
func Path(name string) string { return (&url.URL{Path: "/" + name}).EscapedPath() }
