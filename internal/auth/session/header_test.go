package session

import (
	"fmt"
	"testing"

	"harborline.example/tidewater/internal/object"
)

func TestAClientThatQuotesItsCookiesForgetsNothingAndStaysSmall(t *testing.T) {
	c := &client{quotes: true}
	for i := range 200 {
		c.ask(object.Name(fmt.Sprint("b/", i)), object.Version(1+i))()
		c.mustRemember(t)
	}
	if len(c.cookies) > keptNotes+groupNotes+1 || c.confirmed != 0 {
		t.Errorf("it has %d cookies, and was taken for full %d times", len(c.cookies), c.confirmed)
	}
}
