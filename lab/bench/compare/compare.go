// Package compare plays workloads on several systems or builds in alternation, so that
// whatever else changes on the machine meanwhile falls on all of them alike.
package compare

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"harborline.example/tidewater/lab/bench/report"
)

// LeastRuns is the fewest from which a median means anything.
const LeastRuns = 3

// A Contender is a system, with any flags of its own for the run command.
type Contender struct {
	Label, System string
	Flags         []string
}

// ParseContender reads "[LABEL=]SYSTEM [FLAG…]", such as "nginx" or "old=tidewater --binary ./old".
func ParseContender(s string) (Contender, error) {
	words := strings.Fields(s)
	if len(words) == 0 {
		return Contender{}, errors.New("a system needs a name")
	}
	label, system, labelled := strings.Cut(words[0], "=")
	if !labelled {
		system = label
	}
	if !filepath.IsLocal(label) || strings.Contains(label, "/") {
		return Contender{}, fmt.Errorf("%q can't name a folder, so it can't be a label", label)
	}
	return Contender{Label: label, System: system, Flags: words[1:]}, nil
}

// A Plan is a whole comparison.
type Plan struct {
	// Lab is the tidewater-lab program. Each run has a process of its own, so none inherits another's garbage.
	Lab        string
	Workloads  []string
	Contenders []Contender
	Runs       int
	// Out gets a folder WORKLOAD/LABEL/N for each run. Runs that it already has are not made again.
	Out      string
	Progress io.Writer
}

type turn struct {
	Contender
	workload, dir string
}

// turns goes round by round, and lets a different contender go first in each.
func (p Plan) turns() ([]turn, error) {
	if p.Runs < LeastRuns {
		return nil, fmt.Errorf("a comparison needs at least %d runs of each system", LeastRuns)
	}
	var turns []turn
	for round := range p.Runs {
		for _, workload := range p.Workloads {
			workload, err := filepath.Abs(workload)
			if err != nil {
				return nil, err
			}
			for i := range p.Contenders {
				c := p.Contenders[(round+i)%len(p.Contenders)]
				dir := filepath.Join(p.Out, filepath.Base(workload), c.Label, strconv.Itoa(round+1))
				if slices.ContainsFunc(turns, func(t turn) bool { return t.dir == dir }) {
					return nil, fmt.Errorf("two runs would share %s: give each workload's folder, and each system, a different name", dir)
				}
				turns = append(turns, turn{Contender: c, workload: workload, dir: dir})
			}
		}
	}
	return turns, nil
}

// Play makes the runs, and returns their folders. A broken promise doesn't stop it: the report shows that.
func (p Plan) Play(ctx context.Context) (dirs []string, err error) {
	const exitPromiseBroken = 1
	turns, err := p.turns()
	if err != nil {
		return nil, err
	}
	for i, t := range turns {
		dirs = append(dirs, t.dir)
		if report.HasRun(t.dir) {
			fmt.Fprintf(p.Progress, "run %d of %d: keeping %s\n", i+1, len(turns), t.dir)
			continue
		}
		fmt.Fprintf(p.Progress, "run %d of %d: %s on %s\n", i+1, len(turns), t.Label, filepath.Base(t.workload))
		if err := os.MkdirAll(t.dir, 0o755); err != nil {
			return nil, err
		}
		cmd := exec.CommandContext(ctx, p.Lab, append([]string{"run", t.workload, "--system", t.System, "--out", t.dir}, t.Flags...)...)
		cmd.Stdout = p.Progress
		cmd.Stderr = p.Progress
		cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGTERM) } // it has processes of its own to stop
		if err := cmd.Run(); err != nil && (ctx.Err() != nil || cmd.ProcessState.ExitCode() != exitPromiseBroken) {
			return nil, fmt.Errorf("running %s on %s: %w", t.Label, t.workload, err)
		}
		if err := report.SetLabel(t.dir, t.Label); err != nil {
			return nil, err
		}
	}
	return dirs, nil
}
