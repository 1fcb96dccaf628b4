package box

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"

	"harborline.example/tidewater/internal/auth/access"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/sys/knownbug"
)

func (n *network) stagePage(page string) {
	n.eventually("the box answers", func() bool { return n.get("depot-1", "-/list/site/").status == http.StatusOK })
	n.write("PUT", "/-/stage/site/page", page, "Content-Type", "image/png")
}

func (n *network) deployPage(page string) {
	root := object.Sum([]byte(page))
	manifest := fmt.Sprintf(`{"files": [{"key": "page", "bytes": %d, "root": "%x"}]}`, len(page), root[:])
	n.eventually("the page is deployed", func() bool {
		return n.write("POST", "/-/deploy/site", manifest, "Idempotency-Key", page) == http.StatusCreated
	})
}

// lastFoundPage waits until lost+found has so many different pages, and returns the one at the latest position.
func (n *network) lastFoundPage(count int) string {
	positionOf := func(found foundObject) (position int) {
		must(fmt.Sscanf(strings.TrimPrefix(found.Name, "lost+found/site/page@"), "%d-", &position))
		return position
	}
	var pages []string
	n.eventually("all are adopted", func() bool {
		var listing struct{ Objects []foundObject }
		_ = json.Unmarshal(n.get("mall-1", "-/list/lost+found/").body, &listing) // a refusal lists none
		slices.SortFunc(listing.Objects, func(a, b foundObject) int { return cmp.Compare(positionOf(a), positionOf(b)) })
		pages = nil
		for _, found := range listing.Objects {
			got := n.get("mall-1", found.Name)
			if got.status != http.StatusOK {
				return false
			}
			pages = append(pages, string(got.body))
		}
		return len(slices.Compact(slices.Sorted(slices.Values(pages)))) == count
	})
	return pages[len(pages)-1]
}

func TestADeploysFileComesAfterAPutThatWasMadeWhileItWaitedForItsRelease(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	n.giveUp(func() {
		n.stagePage("deployed")
		n.publish("depot-1", "site/page", []byte("put"))
		n.deployPage("deployed")
	})
	if last := n.lastFoundPage(2); last != "deployed" {
		t.Errorf("lost+found ends with %q", last)
	}
}

func TestAFileThatARollbackBroughtBackComesLastInLostAndFound(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	n.giveUp(func() {
		for _, page := range []string{"good", "bad"} {
			n.stagePage(page)
			n.deployPage(page)
		}
		n.write("POST", "/-/rollback/site", "", "Idempotency-Key", "back")
	})
	if last := n.lastFoundPage(2); last != "good" {
		t.Errorf("lost+found ends with %q", last)
	}
}

func TestADeploysFileComesAfterAPutThoughOnlyItsUploadIsInTheRecoveredHistory(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	n.stagePage("deployed")
	n.giveUp(func() {
		n.publish("depot-1", "site/page", []byte("put"))
		n.deployPage("deployed")
	}, "depot-1")
	var symptom error
	if last := n.lastFoundPage(2); last == "put" {
		symptom = fmt.Errorf("lost+found ends with %q", last)
	}
	knownbug.Expect(t, "lost-and-found-misorders-a-deploy-that-a-backup-split", symptom)
}

func TestARollbackThatStandsIsAcknowledgedThoughAHolderCannotBeGivenItsOrder(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	for _, page := range []string{"good", "bad"} {
		n.stagePage(page)
		n.deployPage(page)
	}
	n.write("POST", "/-/rollback/site", "", "Idempotency-Key", "back")
	n.join("pier-1", "depot-1", true)
	n.stopEach("mall-1")
	n.eventually("its repeat is acknowledged", func() bool {
		request := must(http.NewRequest("POST", "http://"+n.configs["depot-1"].Listen+"/-/rollback/site", nil))
		request.Header.Set("Authorization", "Bearer "+access.Root(n.founder.Secret()).Token)
		request.Header.Set("Idempotency-Key", "back")
		request.Close = true
		got := must(http.DefaultClient.Do(request))
		defer got.Body.Close()
		answer := string(must(io.ReadAll(got.Body)))
		if strings.Contains(answer, "holder") { // an election may refuse it for a moment
			t.Fatal(answer)
		}
		return got.StatusCode == http.StatusCreated
	})
}
