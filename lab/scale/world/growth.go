package world

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
)

// mostGrowth is how much more work a box may do in the larger of two networks.
const mostGrowth = 1.5

// Load reads the figures that a run saved.
func Load(path string) (Figures, error) {
	var f Figures
	encoded, err := os.ReadFile(path)
	if err != nil {
		return f, err
	}
	err = json.Unmarshal(encoded, &f)
	if err != nil {
		return f, fmt.Errorf("read the figures in %s: %w", path, err)
	}
	return f, nil
}

// CompareSizes prints each group's work in two runs of one scenario, and fails if any group's mean has grown with the network.
// Work is the CPU that was charged, which has a price for every message, byte, dial, handshake and wake-up.
// The busiest box is shown but not judged, since a larger town also has larger stadiums.
func CompareSizes(out io.Writer, small, large Figures) error {
	return errors.Join(compareGroups(out, small, large), compareRoles(out, small, large))
}

func compareGroups(out io.Writer, small, large Figures) error {
	fmt.Fprintf(out, "\nA box's work in each second, among %d and among %d\n", small.Options.Boxes, large.Options.Boxes)
	table := newTable(out)
	defer table.Flush()
	fmt.Fprintln(table, "\t\tmean CPU ms\t\t\tbusiest\t\t\tmsgs\t\tdials\t\tshakes\t\thost ms\t\t")
	var grown []string
	for i, phase := range large.Phases {
		for _, g := range phase.Groups {
			was, found := groupNamed(small.Phases[i].Groups, g.Name)
			if !found {
				continue
			}
			growth := g.Mean.CPUMs / was.Mean.CPUMs
			fmt.Fprintf(table, "%s\t%s\t%.1f\t%.1f\tx%.2f\t", phase.Name, g.Name, was.Mean.CPUMs, g.Mean.CPUMs, growth)
			fmt.Fprintf(table, "%.1f\t%.1f\tx%.2f\t", was.Most.CPUMs, g.Most.CPUMs, g.Most.CPUMs/was.Most.CPUMs)
			fmt.Fprintf(table, "%.0f\t%.0f\t%.1f\t%.1f\t", was.Mean.Messages, g.Mean.Messages, was.Mean.Dials, g.Mean.Dials)
			fmt.Fprintf(table, "%.1f\t%.1f\t%.1f\t%.1f\t\n", was.Mean.Handshakes, g.Mean.Handshakes, was.Mean.HostMs, g.Mean.HostMs)
			if growth > mostGrowth {
				grown = append(grown, fmt.Sprintf("%s (%s) by %.2f", g.Name, phase.Name, growth))
			}
		}
	}
	if len(grown) > 0 {
		return fmt.Errorf("work grew with the network by more than %.1f times: %q", mostGrowth, grown)
	}
	return nil
}

func groupNamed(groups []Group, name string) (Group, bool) {
	i := slices.IndexFunc(groups, func(g Group) bool { return g.Name == name })
	if i < 0 {
		return Group{}, false
	}
	return groups[i], true
}
