package box

import (
	"encoding/json"
	"io"
	"net/http"
	"strings"
	"testing"

	"harborline.example/tidewater/internal/auth/access"
	"harborline.example/tidewater/internal/object"
)

func TestARollbackRemovesAgainANameThatTheUndoneReleaseBroughtBack(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	root := access.Root(n.founder.Secret()).Token
	deploy := func(text string) {
		var files []object.File
		for _, key := range []string{"index.html", "staff.csv"} {
			n.insist(root, "PUT", "/-/stage/site/"+key, text, http.StatusCreated)
			files = append(files, object.FileOf(&object.Record{Name: object.Name("site/" + key), Size: int64(len(text)), Root: object.Sum([]byte(text))}))
		}
		n.insist(root, "POST", "/-/deploy/site", string(must(json.Marshal(map[string]any{"files": files}))), http.StatusCreated)
	}
	deploy("first")
	n.insist(root, "DELETE", "/site/staff.csv", "", http.StatusNoContent)
	deploy("second")
	var said []byte
	rollBack := func(key string) bool {
		request := must(http.NewRequest("POST", "http://"+n.configs["depot-1"].Listen+"/-/rollback/site", nil))
		request.Header.Set("Authorization", "Bearer "+root)
		request.Header.Set("Idempotency-Key", key)
		request.Close = true
		answer := must(http.DefaultClient.Do(request))
		defer answer.Body.Close()
		said = must(io.ReadAll(answer.Body))
		return answer.StatusCode == http.StatusCreated
	}
	n.eventually("the rollback is answered", func() bool { return rollBack("first") })
	if page := n.insist(root, "GET", "/site/index.html", "", http.StatusOK); string(page.body) != "first" || !strings.Contains(string(said), "staff.csv") {
		t.Errorf("the rollback said %s, and the page is %q", said, page.body)
	}
	n.insist(root, "GET", "/site/staff.csv", "", http.StatusNotFound)

	n.eventually("the rollback is undone", func() bool { return rollBack("second") })
	if page := n.insist(root, "GET", "/site/staff.csv", "", http.StatusOK); string(page.body) != "second" {
		t.Errorf("the second rollback said %s, and the file is %q", said, page.body)
	}
}
