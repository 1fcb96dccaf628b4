package sites

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"harborline.example/tidewater/lab/harness"
)

// atlas has two pages of a manifest, and takes three entries to settle.
func atlas() folder {
	tiles := folder{"index.html": []byte("atlas")}
	for i := range 1100 {
		tiles[fmt.Sprintf("tiles/%04d.png", i)] = fmt.Append(nil, "tile ", i)
	}
	return tiles
}

func (n network) serves(release uint64, key, want string) {
	n.t.Helper()
	for _, b := range n.Boxes {
		harness.Within(n.t, harness.VisibleIn, key, func() error {
			return is(b.Get("app/"+key, "Tidewater-Min-Version", fmt.Sprint(release)), "", []byte(want))
		})
	}
}

func TestALargeReleaseIsDeployedByItsChangesAndRolledBack(t *testing.T) {
	t.Parallel()
	n := start(t, 3, 1)
	tiles := atlas()
	first := n.deploy(tiles)
	n.serves(first.Release, "tiles/1099.png", "tile 1099")

	tiles["tiles/1099.png"] = []byte("redrawn")
	second := n.deploy(tiles)
	if first.Uploaded != len(tiles) || second.Uploaded != 1 {
		t.Errorf("the deploys uploaded %d and %d files", first.Uploaded, second.Uploaded)
	}
	n.serves(second.Release, "tiles/1099.png", "redrawn")

	n.deploy(folder{"index.html": []byte("closed")})
	if said := harness.MustRun(t, n.command("rm", "--prefix", "app/tiles/000")...); !strings.Contains(said, "deleted 10 names") {
		t.Errorf("rm said: %s", said)
	}
	if said := harness.MustRun(t, n.command("rollback", "app")...); !strings.Contains(said, "tiles/0009.png") {
		t.Errorf("the rollback said: %s", said)
	}
	back := n.Boxes[0].Get("app/index.html").Version()
	n.Stop()
	n.StartAgain()
	n.serves(back, "index.html", "atlas")
	n.serves(back, "tiles/1099.png", "redrawn")
	harness.Must(t, n.Boxes[0].Get("app/tiles/0009.png").Refuses(http.StatusNotFound))
	harness.Within(t, harness.VisibleIn, "the listing", func() error {
		said, err := harness.Run(t, n.command("ls", "app/tiles/")...)
		if listed := strings.Count(said, "app/tiles/"); err != nil || listed != 1090 {
			return fmt.Errorf("it has %d: %v", listed, err)
		}
		return nil
	})
}

func TestAnInterruptedDeployIsListedAndLeavesNothingOnceItIsGivenUp(t *testing.T) {
	t.Parallel()
	n := start(t, 3, 1)
	ask := func(method, path, body string) harness.Answer {
		return harness.Do(method, n.Boxes[0].URL+"/-/"+path, []byte(body), "Authorization", "Bearer "+n.Token)
	}
	var opened struct{ ID string }
	harness.Must(t, json.Unmarshal(ask(http.MethodPost, "uploads/app", `{"root": "00"}`).Body, &opened))
	stage := "stage/app/tile.png?upload=" + opened.ID
	harness.Must(t, ask(http.MethodPut, stage, "abandoned").Has(http.StatusCreated))
	n.awaitFiles("floor", 3)
	if offer := ask(http.MethodPost, "deploy/app", `{"root": "00", "upload": "`+opened.ID+`"}`); !strings.Contains(string(offer.Body), `"differs"`) {
		t.Errorf("an upload that lacks its root got %d %s", offer.Status, offer.Body)
	}
	if said := harness.MustRun(t, n.command("uploads", "app")...); !strings.Contains(said, opened.ID) || !strings.Contains(said, "9 B") {
		t.Errorf("the listing is:\n%s", said)
	}
	harness.MustRun(t, n.command("uploads", "app", "--abort", opened.ID)...)
	harness.Must(t, ask(http.MethodPut, stage, "late").Refuses(http.StatusNotFound))
	n.awaitFiles("floor", 0)
	n.refuses("never begun", "uploads", "app", "--abort", opened.ID)
}
