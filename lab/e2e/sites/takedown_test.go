package sites

import (
	"net/http"
	"strings"
	"testing"

	"harborline.example/tidewater/lab/harness"
)

func TestARollbackBringsBackARemovedNameOnlyWhenToldTo(t *testing.T) {
	t.Parallel()
	n := start(t, 3, 1)
	for _, c := range []struct {
		flags []string
		want  int
	}{
		{want: http.StatusNotFound},
		{flags: []string{"--restore-removed"}, want: http.StatusOK},
	} {
		n.deploy(folder{"index.html": []byte("first"), "photo.jpg": []byte("libel"), "dropped.txt": []byte("kept")})
		n.deploy(folder{"index.html": []byte("second"), "photo.jpg": []byte("libel")})
		harness.MustRun(t, n.command("rm", "app/photo.jpg")...)
		said := harness.MustRun(t, n.command(append([]string{"rollback", "app"}, c.flags...)...)...)
		if !strings.Contains(said, "photo.jpg") || strings.Contains(said, "dropped.txt") {
			t.Errorf("rollback %v says: %s", c.flags, said)
		}
		n.settle()
		harness.Must(t, is(n.Boxes[0].Get("app/index.html"), "", []byte("first")))
		harness.Must(t, n.Boxes[0].Get("app/photo.jpg").Has(c.want))
	}
}
