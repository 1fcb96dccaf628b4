package subject

import (
	"context"
	"fmt"
	"os/exec"
	"regexp"
	"time"

	"harborline.example/tidewater/lab/bench/system"
)

// idleAfter is the boxes' --idle-after, or zero to leave them their own. A workload whose day is
// compressed divides the default. Builds differ in that, so the one under test is asked.
func idleAfter(ctx context.Context, config system.Config) (time.Duration, error) {
	if config.IdleAfter != 0 || config.Workload.Compression == 0 {
		return config.IdleAfter, nil
	}
	help, err := exec.CommandContext(ctx, config.Binary, "serve", "--help").CombinedOutput()
	if err != nil {
		return 0, fmt.Errorf("asking %s for its defaults: %w", config.Binary, err)
	}
	usual, err := defaultIdleAfter(help)
	return time.Duration(float64(usual) / config.Workload.Compression).Round(time.Millisecond), err
}

func defaultIdleAfter(help []byte) (time.Duration, error) {
	found := regexp.MustCompile(`(?m)^\s*--idle-after .*\(default (\S+)\)$`).FindSubmatch(help)
	if found == nil {
		return 0, fmt.Errorf("\"serve --help\" gives no default for --idle-after: give the lab's own --idle-after")
	}
	return time.ParseDuration(string(found[1]))
}
