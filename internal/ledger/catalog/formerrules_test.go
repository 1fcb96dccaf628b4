package catalog

import (
	"testing"

	"harborline.example/tidewater/internal/object"
)

func TestABucketKnowsItsPresentFilesAndWhenItsRulesLastChanged(t *testing.T) {
	s := &site{Catalog: open(t), t: t}
	page := s.stage("index.html", 1)
	var want object.Version
	var replaced object.Version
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
			hasJustThose := c.IsInRelease("app/index.html", page) && c.IsInRelease("app/main.js", files[1]) && !c.IsInRelease("app/main.js", replaced)
			if c.RulesSince("app") != want || !hasJustThose {
				t.Errorf("got %d and %v, want %d and the files %v", c.RulesSince("app"), hasJustThose, want, files)
			}
		}
		replaced = files[1]
	}
}
