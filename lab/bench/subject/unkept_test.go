package subject

import (
	"os"
	"testing"
)

func TestOnlyABuildWhoseHelpNamesUnkeptIsGivenThatSetting(t *testing.T) {
	t.Chdir(t.TempDir())
	for name, c := range map[string]struct {
		script         string
		offers, failed bool
	}{
		"a present build":  {script: "echo '  --allow-unkept   acknowledge a publish'", offers: true},
		"the first build":  {script: "echo 'Unknown help topic'"},
		"a broken program": {script: "exit 1", failed: true},
	} {
		// The shell stands in for the program, and takes its first argument for a script.
		if err := os.WriteFile("help", []byte(c.script), 0o600); err != nil {
			t.Fatal(err)
		}
		offers, err := offersUnkept(t.Context(), "/bin/sh")
		if offers != c.offers || (err != nil) != c.failed {
			t.Errorf("%s: got %v, %v", name, offers, err)
		}
	}
}
