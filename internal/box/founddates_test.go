package box

import (
	"encoding/json"
	"fmt"
	"net/http"
	"testing"
	"time"

	"harborline.example/tidewater/internal/object"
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

func TestLostAndFoundHasAPutAndADeploysFileEachWithTheDateOfItsUpload(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	began := map[string]time.Time{}
	ended := map[string]time.Time{}
	timed := func(page string, upload func()) {
		began[page] = time.Now().Truncate(time.Millisecond)
		upload()
		// A leader's date is ahead by up to a round trip to the voters. Nothing else happens meanwhile.
		time.Sleep(time.Second)
		ended[page] = time.Now()
	}
	timed("deployed", func() { n.stagePage("deployed") })
	n.giveUp(func() {
		timed("put", func() { n.publish("depot-1", "site/page", []byte("put")) })
		n.deployPage("deployed")
	}, "depot-1")
	dates := map[string]time.Time{}
	n.eventually("both are adopted", func() bool {
		var listing struct {
			Objects []struct {
				Name      string
				Published time.Time
			}
		}
		_ = json.Unmarshal(n.get("mall-1", "-/list/lost+found/").body, &listing) // a refusal lists none
		for _, found := range listing.Objects {
			got := n.get("mall-1", found.Name)
			if got.status == http.StatusOK {
				dates[string(got.body)] = found.Published
			}
		}
		return len(dates) == len(began)
	})
	for page, date := range dates {
		if date.Before(began[page]) || date.After(ended[page]) {
			t.Errorf("%q is dated %v, and was uploaded from %v to %v", page, date, began[page], ended[page])
		}
	}
}
