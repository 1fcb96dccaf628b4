package cli

import (
	"bytes"
	"context"
	"debug/elf"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"strconv"
	"strings"
	"time"

	"aead.dev/minisign"
	"github.com/spf13/cobra"

	"harborline.example/tidewater/internal/client"
	"harborline.example/tidewater/internal/ledger"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/observe/diagnosis"
	"harborline.example/tidewater/internal/sys/sleep"
	"harborline.example/tidewater/internal/upgrade"
	"harborline.example/tidewater/internal/upgrade/launch"
)

const (
	upgradePath = "/v1/upgrade"
	// programsBucket is private, and keeps the last programsKept that were ordered.
	programsBucket = "tidewater-upgrades"
	programsKept   = 3
	// upgradeSilence is how long --wait bears with an admin port that gives no answer, as while its own box changes.
	upgradeSilence = 2 * launch.TrialTime
)

func upgradeCommands(in *invocation) *cobra.Command {
	cmd := &cobra.Command{Use: "upgrade", Short: "Change every box's program, in waves"}
	cmd.AddCommand(startUpgrade(in), stopUpgrade(in), finishUpgrade(in))
	return cmd
}

func startUpgrade(in *invocation) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "start FILE",
		Short: "Have every box run a new program",
		Long: "Have every box run the tidewater binary in FILE, if FILE.minisig is a signature by that box's --upgrade-key.\n" +
			"Boxes change in waves. One that doesn't get ready, or soon crashes or hangs, goes back by itself, and that stops the upgrade.",
		Example: "  minisign -Sm tidewater_0.4.1_linux_amd64\n  tidewater upgrade start tidewater_0.4.1_linux_amd64 --wave 5% --wait",
		Args:    arguments(1, 1),
	}
	wave := cmd.Flags().String("wave", "5%", "the most boxes that change at once, in `percent`")
	soak := cmd.Flags().Duration("soak", upgrade.DefaultSoak, "how long the first wave runs the program before any other box does")
	wait := cmd.Flags().Bool("wait", false, "show its progress until it ends, and fail unless every box was upgraded")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		percent, err := strconv.ParseFloat(strings.TrimSuffix(*wave, "%"), 64)
		if err != nil || !(percent > 0 && percent <= 100) {
			return fmt.Errorf("--wave is a percentage over 0 and up to 100, such as 5%%, and %q is not", *wave)
		}
		if *soak < 0 || *soak > upgrade.MaxSoak {
			return fmt.Errorf("--soak is from 0s to %v, and %v is not", upgrade.MaxSoak, *soak)
		}
		program, request, err := readProgram(args[0])
		if err != nil {
			return err
		}
		request.WavePercent = percent
		request.SoakMs = soak.Milliseconds()
		order, err := in.orderUpgrade(cmd.Context(), program, request)
		if err != nil {
			return err
		}
		if !*wait {
			return in.say(order, "the upgrade has begun; see its progress with: tidewater status")
		}
		return in.awaitUpgrade(cmd.Context(), order)
	}
	return cmd
}

// readProgram can't verify the signature, since only the boxes have the key.
func readProgram(path string) ([]byte, upgrade.Request, error) {
	var r upgrade.Request
	info, err := os.Stat(path)
	if err != nil {
		return nil, r, err
	}
	if !info.Mode().IsRegular() || info.Size() == 0 || info.Size() > upgrade.MaxProgramBytes {
		return nil, r, fmt.Errorf("%s must be a program, of at most %s", path, size(upgrade.MaxProgramBytes))
	}
	program, err := os.ReadFile(path)
	if err != nil {
		return nil, r, err
	}
	signature, err := os.ReadFile(path + ".minisig")
	if err == nil {
		err = new(minisign.Signature).UnmarshalText(signature)
	}
	if err != nil {
		return nil, r, fmt.Errorf("read the signature, which `minisign -Sm %s` makes: %w", path, err)
	}
	r = upgrade.Request{Name: programsBucket + "/tidewater", Program: launch.Digest(program), Signature: string(signature)}
	if binary, err := elf.NewFile(bytes.NewReader(program)); err == nil {
		r.Arch = map[elf.Machine]string{elf.EM_X86_64: "amd64", elf.EM_AARCH64: "arm64"}[binary.Machine]
	}
	return program, r, nil
}

// orderUpgrade publishes a program, and orders it. It joins an upgrade to the same program that is under way.
func (in *invocation) orderUpgrade(ctx context.Context, program []byte, r upgrade.Request) (order upgrade.Order, err error) {
	c, err := in.client()
	if err == nil {
		err = in.admin(ctx, http.MethodGet, upgradePath, nil, &order)
	}
	switch {
	case err != nil || order.State == upgrade.Running && order.Program == r.Program:
		return order, err
	case order.State == upgrade.Running:
		return order, upgrade.ErrUnderWay
	}
	err = in.admin(ctx, http.MethodPatch, "/v1/buckets/"+programsBucket, object.BucketChange{Private: new(true)}, new(object.BucketReport))
	if err == nil {
		err = in.admin(ctx, http.MethodPut, "/v1/retention/"+programsBucket, ledger.Retention{KeepVersions: programsKept}, nil)
	}
	if err != nil {
		return order, err
	}
	saved, err := c.Put(ctx, string(r.Name), bytes.NewReader(program), int64(len(program)), client.PutOptions{ContentType: "application/octet-stream"})
	if err != nil {
		return order, in.advise(err)
	}
	r.Version = object.Version(saved.Version)
	var given upgrade.Order
	err = in.admin(ctx, http.MethodPut, upgradePath, r, &given)
	return given, err
}

func (in *invocation) awaitUpgrade(ctx context.Context, order upgrade.Order) error {
	shown := ""
	for heard := time.Now(); order.State == upgrade.Running; {
		if progress := describeUpgrade(order); progress != shown {
			fmt.Fprintln(in.errOut, progress)
			shown = progress
		}
		if !sleep.For(ctx, time.Second) {
			return errors.New("the upgrade goes on; end it with: tidewater upgrade stop")
		}
		latest, err := in.freshUpgrade(ctx)
		switch {
		case err != nil && (!isTransient(err) && !errors.Is(err, client.ErrStale) || time.Since(heard) > upgradeSilence):
			return fmt.Errorf("the upgrade goes on, but can't be followed: %w", err)
		case err != nil:
		case latest.ID == order.ID:
			order = latest
			heard = time.Now()
		case time.Since(heard) > spreadTime: // or else this box has yet to hear of it
			return errors.New("the upgrade was withdrawn")
		}
	}
	err := in.show(order, func(w io.Writer) { fmt.Fprintln(w, describeUpgrade(order)) })
	if err == nil && (order.State != upgrade.Done || order.Upgraded < order.Boxes) {
		return errors.New("not every box was upgraded")
	}
	return err
}

// freshUpgrade takes no word from a box that is out of touch, as each is just after it has changed.
func (in *invocation) freshUpgrade(ctx context.Context) (order upgrade.Order, err error) {
	ctx, cancel := context.WithTimeout(ctx, adminTimeout)
	defer cancel()
	for _, base := range in.adminURLs {
		err = in.adminAt(ctx, base, http.MethodGet, upgradePath, nil, &order)
		if err == nil {
			break
		}
	}
	return order, err
}

func describeUpgrade(o upgrade.Order) string {
	text := fmt.Sprintf("%s: %d of %d boxes run the new program", o.State, o.Upgraded, o.Boxes)
	switch {
	case o.State == upgrade.Running && o.Boxes == 0:
		text = "running: the first wave is being chosen"
	case o.State == upgrade.Stopped:
		text = fmt.Sprintf("STOPPED at wave %d, after %d of %d boxes", o.Waves, o.Upgraded, o.Boxes)
	case len(o.Wave) > 0:
		text += fmt.Sprintf("; wave %d has %s", o.Waves, diagnosis.List(o.Wave, mostNamed))
	}
	if o.Note != "" {
		text += "; " + o.Note
	}
	return printable(text)
}

func stopUpgrade(in *invocation) *cobra.Command {
	return &cobra.Command{
		Use:   "stop",
		Short: "Begin no more waves, and forget the upgrade",
		Args:  arguments(0, 0),
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := in.admin(cmd.Context(), http.MethodDelete, upgradePath, nil, nil); err != nil {
				return err
			}
			return in.say(map[string]bool{"stopped": true}, "no more boxes will change; each keeps the program that it has, or is trying")
		},
	}
}
