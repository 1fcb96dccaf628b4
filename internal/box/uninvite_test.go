package box

import (
	"net/http"
	"testing"
	"time"

	"harborline.example/tidewater/internal/transport/identity"
)

func TestTheRevocationOfAMistypedJoinTokenIsRefused(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	genuine := must(n.founder.Invite(identity.Invitation{Expires: time.Now().Add(time.Hour)}))
	for token, want := range map[string]int{genuine: http.StatusNoContent, genuine[:12] + "mistyped" + genuine[20:]: http.StatusBadRequest} {
		url := n.configs["depot-1"].AdminListen + "/v1/invitations/" + must(identity.ParseToken(token)).ID()
		if got := n.ask("DELETE", url, []byte(`{"token": "`+token+`"}`)); got.status != want {
			t.Errorf("it got %d %s, and not %d", got.status, got.body, want)
		}
	}
}
