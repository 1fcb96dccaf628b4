package object

import "testing"

func TestANameIsPrivateIfAnOriginMayTakeItForAWritableOne(t *testing.T) {
	bucket := Bucket{Origin: "https://example.com", Powers: &Powers{Writable: []string{"state/", "caf\u00e9/", "riders/balances/", "vote.", "user:", "tie", "sessions/"}}}
	private := []string{
		"state/x", "/State./x", "state;a/x", `state\x`, "%73tate/x", "%252573tate%2Fx", "%%37%33tate/x", "\u017ftate/x", "\uff53tate\uff0fx",
		"state::$INDEX_ALLOCATION/x", "cafe\u0301/x", "riders/BALANC~1/x", "riders/BA3F2C~1/x", "r\u0131ders/balances/x", "VOTE.1", "User:1",
		";a/b/state/x", "riders;a/b/balances/x", "se\u00dfions/x",
	}
	for _, key := range private {
		if !bucket.IsPrivate(Name("app/" + key)) {
			t.Errorf("%q is public", key)
		}
	}
	for _, key := range []string{"state", "states/x", "a/state/x", "a;b/state/x", "cafe/x", "riders/map~1/x", "riders/balances", "voters", "users", "ti\u00e9", "100%", "%zz/x"} {
		if bucket.IsPrivate(Name("app/" + key)) {
			t.Errorf("%q is private", key)
		}
	}
}

func TestEverySpellingOfTheFolderAboveMayClimb(t *testing.T) {
	for path, want := range map[string]bool{
		"a/../b": true, "a/.. ./b": true, "a/%252e%252e/b": true, "a/\u2025/b": true, "a/\uff0e\uff0e/b": true,
		"a/.../b": false, "a/\u2026/b": false, "a..b": false, "a/.. and so on": false,
	} {
		if MayClimb(path) != want {
			t.Errorf("for %q it is %v", path, !want)
		}
	}
}

func TestAnAliasStaysPrivateOnceItsOriginIsGone(t *testing.T) {
	bucket := Bucket{QueriesSince: 9, Powers: &Powers{Writable: []string{"state/"}}}
	if !bucket.IsPrivate("app/State/x") {
		t.Error("it is public")
	}
}
