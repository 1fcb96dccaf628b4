package web

import (
	"strings"
	"testing"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/api/apitest"
	"harborline.example/tidewater/internal/object"
)

func TestAPurgeThatIsSpeltAsAURLIsRefusedWithTheKeysSpelling(t *testing.T) {
	box := apitest.New()
	for _, name := range []object.Name{"assets/maps/north map.png", "assets/50%25 off", "assets/c++/a"} {
		if _, err := box.Publish(t.Context(), api.Upload{Name: name, Body: strings.NewReader("")}); err != nil {
			t.Fatal(err)
		}
	}
	fe := &Frontend{cfg: Config{Catalog: box}}
	for prefix, meant := range map[string]string{
		"maps/north%20map.png": "maps/north map.png",
		"maps/north+map.png":   "maps/north map.png",
		"/maps/":               "maps/",
		"./maps//n":            "maps/n",
		"maps/n#top":           "maps/n",
		"maps/n\r":             "maps/n",
		"":                     "",
		"maps/north ":          "",
		"50%25":                "",
		"c++/":                 "",
		"never/fetched+":       "",
	} {
		err := fe.checkPurgeSpelling("assets", prefix)
		if (err == nil) != (meant == "") || err != nil && !strings.HasSuffix(err.Error(), ": assets/"+meant) {
			t.Errorf("%q gives %v", prefix, err)
		}
	}
}
