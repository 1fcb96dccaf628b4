package origin

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/api/apitest"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer/peertest"
)

// An upToDate ledger has heard everything.
type upToDate struct{ frozen }

func (upToDate) Fresh(context.Context) bool                  { return true }
func (upToDate) Await(context.Context, object.Version) error { return nil }

func TestReadersDoNotPayForAPublishersCreates(t *testing.T) {
	server := httptest.NewServer(http.NotFoundHandler())
	defer server.Close()
	box := apitest.New()
	err := box.Configure(t.Context(), "old", object.BucketChange{Origin: &server.URL})
	if err != nil {
		t.Fatal(err)
	}
	world := peertest.New(1)
	defer world.Close()
	net := world.Add(roster.Member{Box: "depot-0", Site: "depot", Trusted: true})
	r := New(Config{Net: net, Ledger: upToDate{frozen{Box: box, world: world}}, Next: box, Publisher: box})
	p := r.Conditions(willingPublisher{}, func(context.Context) error { return nil })
	for i := range 2 * missBurst {
		name := object.Name(fmt.Sprint("old/new-", i))
		_, err = p.Publish(t.Context(), api.Upload{Name: name, Condition: object.Condition{Absent: true}})
		if err != nil {
			t.Fatal(err)
		}
	}
	_, err = r.Open(t.Context(), api.Query{Name: menu})
	if err != nil && object.AsRefusal(err).Reason == object.NotNow {
		t.Error(err)
	}
}
