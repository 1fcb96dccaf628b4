package catalog

import (
	"testing"

	"harborline.example/tidewater/internal/ledger/chain"
	"harborline.example/tidewater/internal/object"
)

func TestDraftsGiveTheSeriesAndVersionOfEachWholePublish(t *testing.T) {
	feed := object.Record{Name: "feeds/a", Upload: object.UploadID{1}.InSeries("trusted", true), Meta: map[string]string{"a": "1"}}
	deletion := object.Record{Name: "maps/b", Deleted: true}
	publish := Command{Op: OpPublish, Record: feed, Tokens: []string{"token"}}.Entry(NewestFormat)
	entries := []chain.Entry{
		{Position: 1, Command: publish},
		{Position: 2, Command: Command{Op: OpStage, Record: feed}.Entry(NewestFormat)},
		{Position: 3, Command: Command{Op: OpTick}.Entry(NewestFormat)},
		{Position: 4, Command: publish[:10]},
		{Position: 5},
		{Position: 6, Command: Command{Op: OpPublish, Record: deletion}.Entry(NewestFormat)},
	}
	series := map[object.Version]object.Series{}
	for draft := range Drafts(entries) {
		series[draft.Version] = draft.Series()
	}
	if len(series) != 2 || series[1] != feed.Series() || series[6] != deletion.Series() {
		t.Errorf("the drafts are of %v", series)
	}
}
