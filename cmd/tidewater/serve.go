package main

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"runtime"
	"strings"

	"github.com/spf13/cobra"

	"harborline.example/tidewater/internal/box"
	"harborline.example/tidewater/internal/cli"
	"harborline.example/tidewater/internal/observe/logbook"
	placement "harborline.example/tidewater/internal/placement/rules"
	"harborline.example/tidewater/internal/sys/blocking"
	"harborline.example/tidewater/internal/sys/tune"
	"harborline.example/tidewater/internal/transport/mesh"
	"harborline.example/tidewater/internal/upgrade/launch"
)

const (
	megabyte      = 1e6
	defaultDiskMB = 10_000
)

func newServeCommand() *cobra.Command {
	var (
		cfg        box.Config
		diskMB     int64
		logLevel   string
		upgradeKey string
	)
	cmd := &cobra.Command{
		Use:   "serve",
		Short: "Run a box",
		Long: `Run a box until it is interrupted.

The first box of a network gets its credentials from "tidewater init". Any other joins through
any running box, with a token from "tidewater invite". The flags for joining are ignored once
the box has joined, so the same command always starts it again.`,
		Example: `  tidewater serve --credentials /etc/tidewater --data /var/lib/tidewater
  tidewater serve --credentials /etc/tidewater --data /var/lib/tidewater \
      --name quay-1 --site quay --join 10.1.0.5:7400 --join-token twjoin1_…`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			var level slog.Level
			if level.UnmarshalText([]byte(logLevel)) != nil {
				return fmt.Errorf("--log-level must be debug, info, warn or error, not %q", logLevel)
			}
			if err := becomeOwnerOf(cfg.LedgerDir()); err != nil {
				return err
			}
			cfg.Log = slog.New(slog.NewTextHandler(logbook.Redacted(cmd.ErrOrStderr()), &slog.HandlerOptions{Level: level}))
			if diskMB > math.MaxInt64/int64(megabyte) {
				return fmt.Errorf("--disk-mb is in millions of bytes, and %d is too many", diskMB)
			}
			cfg.DiskBytes = diskMB * megabyte
			cfg.JoinToken = strings.TrimSpace(cmp.Or(cfg.JoinToken, os.Getenv("TIDEWATER_JOIN_TOKEN")))
			if n := os.Getenv("TIDEWATER_WARM_PEERS"); n != "" && !cmd.Flags().Changed("warm-peers") {
				if err := cmd.Flags().Set("warm-peers", n); err != nil {
					return err
				}
			}
			cfg.PaceCollector = os.Getenv("GOGC") == ""
			serve := func(ctx context.Context, program *launch.Running) error {
				cfg.Program = program
				addSpareThread()
				cfg.FollowLoad = true
				blocking.HandOver()
				go tune.HugeCode()
				return box.Run(ctx, cfg)
			}
			if upgradeKey == "" || cfg.CredentialsDir == "" {
				return serve(cmd.Context(), nil)
			}
			// The programs are among the credentials, so that a box whose disk is lost still runs a release that its network can talk to.
			programs := filepath.Join(cfg.CredentialsDir, "programs")
			return launch.Run(cmd.Context(), launch.Config{Dir: programs, Key: upgradeKey, TrialTime: launch.TrialTime, Log: cfg.Log}, serve)
		},
	}
	f := cmd.Flags()
	f.SortFlags = false
	f.StringVar(&cfg.CredentialsDir, "credentials", "", "`directory` of the box's keys; keep it off the data disk")
	f.StringVar(&cfg.DataDir, "data", "", "`directory` of the box's copies and its catalogue")
	f.Int64Var(&diskMB, "disk-mb", defaultDiskMB, "budget for object bytes, in millions")
	f.StringVar(&cfg.Listen, "listen", ":8080", "`address` for riders and publishers")
	// Lets stock S3 tools publish and read. Off, since it is one more port for strangers. Turn it on at the boxes that such tools use.
	// The gain was not measured: journal/s3.md.
	f.StringVar(&cfg.S3Listen, "s3-listen", "", "`address` for S3 tools (default none)")
	f.StringVar(&cfg.AdminListen, "admin-listen", "127.0.0.1:7401", "`address` for health checks, metrics and the console")
	f.StringVar(&cfg.PeerListen, "peer-listen", ":7400", "`address` for other boxes")
	f.StringVar(&cfg.Advertise, "advertise", "", "`HOST:PORT` at which other boxes reach --peer-listen, such as a port forward (default: this host's own address)")
	f.StringVar(&cfg.PublicURL, "public-url", "", "`URL` at which riders' clients reach this very box, for failing over (default from --public-ip)")
	f.IPSliceVar(&cfg.PublicIPs, "public-ip", nil, "`addresses` at which riders reach --listen (default its host, or else that of --advertise)")
	// Steers riders to boxes that are ready: a killed box was given out for 1.7 to 2.5 s more. Off, since it does nothing until a
	// resolver sends it queries. Turn it on where riders' browsers must outlive a box: journal/steering.md.
	f.StringVar(&cfg.DNSListen, "dns-listen", "", "`address` at which to answer DNS queries for the riders' host names (default none)")
	f.StringSliceVar(&cfg.DNSNames, "dns-name", nil, "host `names` to answer for, besides the buckets' own; a box's --public-url may be under one")
	f.StringSliceVar(&cfg.DNSServers, "dns-ns", nil, "the name `servers` to which those are delegated, each NAME or NAME=ADDRESS (default this box, as ns.ZONE)")
	f.StringVar(&cfg.Join, "join", "", "peer `address` of any box in the network to join")
	f.StringVar(&cfg.JoinToken, "join-token", "", "`token` from \"tidewater invite\" (or set TIDEWATER_JOIN_TOKEN)")
	f.StringVar((*string)(&cfg.Name), "name", "", "this box's `name`, unique in the network")
	f.StringVar((*string)(&cfg.Site), "site", "", "`name` of the place whose uplink this box shares")
	f.DurationVar(&cfg.IdleAfter, "idle-after", placement.DefaultIdle, "the longest that a copy above the floor outlives its last read")
	f.IntVar(&cfg.WarmPeers, "warm-peers", mesh.DefaultWarmBoxes, "how many other boxes to keep a connection to; the rest are reached through relays (or set TIDEWATER_WARM_PEERS)")
	// Lets a box dial out from behind a SOCKS proxy, as the links of `dev` need. Off, since it adds a hop and hides the far end from
	// TCP. Turn it on only where there is no direct way. The gain was not measured: journal/relay.md.
	f.StringVar(&cfg.Proxy, "proxy", "", "`HOST:PORT` of a SOCKS5 proxy through which to dial other boxes")
	// Keeps tokens and private bytes from whoever shares the riders' network. Off only because a box has no certificate that browsers
	// trust: turn it on wherever riders are real. The gain was not measured. A hit of 1 KB took 21.1 µs of CPU with it and 18.8
	// without, and one of 64 KB 59 and 37.8: journal/express-lane.md.
	f.StringVar(&cfg.TLSCert, "tls-cert", "", "PEM `file` of a certificate, to serve HTTPS on every port")
	f.StringVar(&cfg.TLSKey, "tls-key", "", "PEM `file` of that certificate's key")
	// The same for a box that is to get its first certificate from the network, and off for the same reason: journal/acme.md.
	f.BoolVar(&cfg.HTTPS, "https", false, "serve HTTPS with no --tls-cert, by the network's certificate alone")
	// Brings a rider who types no scheme to HTTPS. Off, since it needs a certificate and a second port. Turn it on with --tls-cert,
	// for a site that people reach by its name. The gain was not measured. No entry is about it; the nearest is
	// journal/requests-and-certificates.md.
	f.StringVar(&cfg.RedirectListen, "redirect-listen", "", "`address`, such as :80, at which to redirect plain HTTP to HTTPS (default none)")
	// Gives a line for each request, where the metrics give only counts. Off, since the file grows outside --disk-mb and has riders'
	// addresses. Turn it on for an audit, or to trace a complaint. Neither its gain nor its cost was measured:
	// journal/requests-and-certificates.md.
	f.StringVar(&cfg.AccessLog, "access-log", "", "`file` to which to add a line for each request (default none)")
	f.StringVar((*string)(&cfg.AccessLogFormat), "access-log-format", "combined", "`format` of those lines: combined, or json, which adds the host, the wait and the source")
	// Lets `tidewater upgrade start` change the box's program, with no shell on it. Off, since it needs a key that only the operator
	// can make. Turn it on at every box of a large network. It upgraded 30 boxes with no failed read: journal/upgrade-in-waves.md.
	f.StringVar(&upgradeKey, "upgrade-key", "", "minisign public `key`, or its file, that must have signed any program that an upgrade brings (default: take none)")
	f.StringVar(&logLevel, "log-level", "info", "debug, info, warn or error")
	// A box that is given none of these only does less, or says what it lacks. One without --tls-cert or --proxy would do more.
	cli.AllowEmpty(cmd, "s3-listen", "dns-listen", "redirect-listen", "dns-name", "dns-ns", "access-log", "advertise", "public-url", "public-ip")
	cli.AllowEmpty(cmd, "join", "join-token", "name", "site")
	return cmd
}

// addSpareThread gives a box with one or two cores a thread more. With only one, every sync and chore stops the reads.
// The kernel often wakes one of two on the core that the other is using, and leaves them there for milliseconds.
func addSpareThread() {
	cores := runtime.NumCPU()
	if os.Getenv("GOMAXPROCS") == "" && cores <= 2 && runtime.GOMAXPROCS(0) == cores {
		runtime.GOMAXPROCS(cores + 1)
	}
}
