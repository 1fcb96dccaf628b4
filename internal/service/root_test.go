package service

import (
	"strings"
	"testing"

	"harborline.example/tidewater/internal/service/guest"
)

func TestALogHasNoPartOfASecret(t *testing.T) {
	secrets := []string{"hunter2\n", "first line\nsecond line\n"}
	filler := strings.Repeat(".", guest.KeptStderrBytes-len("hunt"))
	for text, want := range map[string]string{
		`key "hunter2\n" failed`:      `key "[secret]\n" failed`,
		`"first line\nsecond line\n"`: `"[secret]\n[secret]\n"`,
		"we hunt":                     "we hunt",
		filler + "hunt":               filler,
	} {
		if got := string(redact([]byte(text), secrets)); got != want {
			t.Errorf("%.40q became %.40q, of %d bytes", text, got, len(got))
		}
	}
}
