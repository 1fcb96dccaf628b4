package box

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"net/http"
	"testing"

	"harborline.example/tidewater/internal/auth/access"
	"harborline.example/tidewater/internal/object"
)

// insist repeats a request with a token for as long as depot-1 can't answer it. Its path is at the admin port if it begins with /v1/.
func (n *network) insist(token, method, path, body string, want int) (answer response) {
	n.t.Helper()
	port := n.configs["depot-1"].Listen
	if path[:4] == "/v1/" {
		port = n.configs["depot-1"].AdminListen
	}
	n.eventually(path+" is answered", func() bool {
		answer = n.askWith(token, method, port+path, []byte(body))
		return answer.status != http.StatusServiceUnavailable && answer.status != 0
	})
	if answer.status != want {
		n.t.Fatalf("%s %s got %d %s, want %d", method, path, answer.status, answer.body, want)
	}
	return answer
}

func (n *network) makeToken(maker string, role access.Role) (keys access.Keys) {
	n.t.Helper()
	made := n.insist(maker, "POST", "/v1/tokens", fmt.Sprintf(`{"role": %q}`, role), http.StatusOK)
	must(0, json.Unmarshal(made.body, &keys))
	return keys
}

func TestNothingThatARevokedTokensOwnTokenHasStagedIsDeployed(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	root := access.Root(n.founder.Secret()).Token
	leaked := n.makeToken(root, access.Admin)
	thiefs := n.makeToken(leaked.Token, access.Publisher)
	page := object.Record{Name: "site/page", Size: 4, Root: object.Sum([]byte("text"))}
	file := object.FileOf(&page)
	manifestRoot := fmt.Sprintf("%x", sha256.Sum256(file.AppendLine(nil)))
	n.stagePage("text")
	n.deployPage("text")
	var upload struct{ ID string }
	must(0, json.Unmarshal(n.insist(thiefs.Token, "POST", "/-/uploads/site", fmt.Sprintf(`{"root": %q}`, manifestRoot), http.StatusOK).body, &upload))
	n.insist(thiefs.Token, "PUT", "/-/stage/site/page?upload="+upload.ID, "text", http.StatusCreated) // with no type

	n.insist(root, "DELETE", "/v1/tokens/"+leaked.AccessKey, "", http.StatusNoContent)
	n.insist(thiefs.Token, "PUT", "/site/page", "defaced", http.StatusUnauthorized)
	byUpload := fmt.Sprintf(`{"root": %q, "upload": %q}`, manifestRoot, upload.ID)
	n.insist(root, "POST", "/-/deploy/site", byUpload, http.StatusOK) // which says that it differs
	n.insist(root, "POST", "/-/uploads/site/"+upload.ID, string(must(json.Marshal(map[string]any{"files": []object.File{file}}))), http.StatusOK)
	n.insist(root, "POST", "/-/deploy/site", byUpload, http.StatusCreated)
	n.insist(root, "POST", "/-/deploy/site", string(must(json.Marshal(map[string]any{"files": []object.File{file}}))), http.StatusCreated)
	if got := n.typeOf("site/page"); got != "image/png" {
		t.Errorf("the page is served as %s", got)
	}
}

func TestAHostNameListsNoOtherBucketsUploads(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	root := access.Root(n.founder.Secret()).Token
	n.insist(root, "PATCH", "/v1/buckets/shop", `{"hosts": ["shop.example"]}`, http.StatusOK)
	for bucket, want := range map[string]int{"shop": http.StatusOK, "films": http.StatusNotFound} {
		var status int
		n.eventually("the box answers", func() bool {
			request := must(http.NewRequest("GET", "http://"+n.configs["depot-1"].Listen+"/-/uploads/"+bucket, nil))
			request.Host = "shop.example"
			request.Header.Set("Authorization", "Bearer "+root)
			request.Close = true
			answer := must(http.DefaultClient.Do(request))
			answer.Body.Close()
			status = answer.StatusCode
			return status != http.StatusServiceUnavailable
		})
		if status != want {
			t.Errorf("the uploads of %s got %d, want %d", bucket, status, want)
		}
	}
}
