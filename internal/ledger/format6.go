package ledger

import (
	"encoding/json"
	"strings"

	"harborline.example/tidewater/internal/object"
)

// fitToFormat6 keeps a publish from the harm that the last release's rules would do with it, until an upgrade ends.
func (view *View) fitToFormat6(draft *object.Record) error {
	if draft.Unvetted && strings.HasSuffix(draft.Name.Key(), ".wasm") {
		draft.Tags = object.ModuleTags // which is the only mark that it keeps
	}
	if object.ParseRepeatMark(draft.Multipart) == 0 {
		return nil
	}
	var rule Retention
	value, _ := view.Setting(RetentionKey(draft.Name.Bucket()))
	if json.Unmarshal(value, &rule) != nil || rule.KeepVersions <= 0 { // a rule that can't be read keeps everything
		return nil
	}
	return object.Refuse(object.Conflict, "until every box has been upgraded, the rule of bucket %s would count an undo as one more version, "+
		"and erase one too many, so nothing was undone; see: tidewater status", draft.Name.Bucket())
}
