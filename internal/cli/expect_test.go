package cli

import (
	"strings"
	"testing"

	"harborline.example/tidewater/internal/frontend/admin"
)

func TestAnExpectationWithNoEndIsNotListedAsWithdrawn(t *testing.T) {
	var standing admin.Progress
	standing.Prefix = "safety/"
	standing.Sites = "*"
	var table strings.Builder
	printExpected(&table, admin.Expected{Expectations: []admin.Progress{standing}})
	if !strings.Contains(table.String(), "safety/\t*\tfurther notice\t") {
		t.Errorf("the list is:\n%s", &table)
	}
}
