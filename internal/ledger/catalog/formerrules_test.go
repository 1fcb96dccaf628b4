package catalog

import (
	"slices"
	"testing"

	"harborline.example/tidewater/internal/object"
)

func TestABucketKnowsItsPresentFilesAndWhenItsRulesLastChanged(t *testing.T) {
	s := &site{Catalog: open(t), t: t}
	page := s.stage("index.html", 1)
	var want object.Version
	was := ""
	for _, text := range []string{"", "a", "a", "", "", "b", ""} {
		files := []object.Version{page, s.stage("main.js", 2)}
		rules := object.SiteRules{RuleFiles: object.RuleFiles{Redirects: text}}
		release := s.order(Command{Op: OpDeploy, Key: "app", Files: FilesOf(files), Rules: rules}).Previous
		if text != was {
			want = release
		}
		was = text
		for _, c := range []*Catalog{s.Catalog, copyOf(t, s.Catalog)} {
			if c.RulesSince("app") != want || !slices.Equal(c.FilesOf("app"), files) {
				t.Errorf("got %d and %v, want %d and %v", c.RulesSince("app"), c.FilesOf("app"), want, files)
			}
		}
	}
}
