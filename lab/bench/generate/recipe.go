package generate

import (
	"cmp"
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"harborline.example/tidewater/lab/bench/workload"
)

// recipeFile marks a workload that has only a sample of its reads, and holds the Options that make the rest.
const recipeFile = "recipe.json"

// WriteRecipe saves the options in a workload's folder, if they leave reads out of it.
func (o Options) WriteRecipe(dir string) error {
	path := filepath.Join(dir, recipeFile)
	if o.Sample <= 1 {
		return os.RemoveAll(path) // an earlier workload's
	}
	text, err := json.MarshalIndent(o, "", "  ")
	return cmp.Or(err, os.WriteFile(path, append(text, '\n'), 0o644))
}

// ReadRecipe loads what WriteRecipe saved. Sample is 1 if the workload has all of its reads.
func ReadRecipe(dir string) (Options, error) {
	o := Options{Sample: 1}
	text, err := os.ReadFile(filepath.Join(dir, recipeFile))
	if errors.Is(err, fs.ErrNotExist) {
		return o, nil
	}
	return o, cmp.Or(err, json.Unmarshal(text, &o))
}

// Share makes every read at some boxes, and all the events that are not reads. Only its Events are of use: the sites
// were equipped for the sample.
func (o Options) Share(boxes []string) (*workload.Workload, error) {
	o.Sample = 1
	o.only = map[string]bool{}
	for _, box := range boxes {
		o.only[box] = true
	}
	w, _, err := Generate(o)
	return w, err
}
