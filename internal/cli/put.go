package cli

import (
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"harborline.example/tidewater/internal/client"
	"harborline.example/tidewater/internal/object"
)

func put(in *invocation) *cobra.Command {
	var opts client.PutOptions
	var expected expectation
	cmd := &cobra.Command{
		Use:   "put BUCKET/KEY [FILE | -- COMMAND...]",
		Short: "Publish a file, a command's output or standard input as a new version",
		Long: "Publish a file, a command's output or standard input as a new version.\n\n" +
			"A COMMAND's output is published only if it exits 0. A pipe ends alike whether its writer finished or died,\n" +
			"so it needs --sha256, --size or --trust-eof.",
		Example:     "  tidewater put maps/central.png central.png\n  tidewater put demo/hello.txt -- echo hello",
		Annotations: map[string]string{runsCommand: ""},
		Args: func(cmd *cobra.Command, args []string) error {
			own, producer := splitCommand(cmd, args)
			if producer != nil && (len(own) != 1 || len(producer) == 0) {
				return fmt.Errorf("usage: %s", cmd.UseLine())
			}
			return arguments(1, 2)(cmd, own)
		},
	}
	cmd.Flags().StringVar(&opts.ContentType, "content-type", "", "the type that readers are told (default: from the key's extension)")
	cmd.Flags().StringVar(&opts.IfMatch, "if-match", "", "publish only if the newest version has this ETag")
	cmd.Flags().BoolVar(&opts.IfAbsent, "if-absent", false, "publish only if the name has no version")
	cmd.Flags().BytesHexVar(&expected.sha256, "sha256", nil, "publish only if the bytes have this SHA-256, in `hex`")
	cmd.Flags().Uint64Var(&expected.size, "size", 0, "publish only if there are exactly this many `bytes`")
	cmd.Flags().BoolVar(&expected.trustsEOF, "trust-eof", false, "publish whatever a pipe has given when it ends, even if its writer died")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		args, producer := splitCommand(cmd, args)
		name := args[0]
		source := "-"
		if len(args) == 2 {
			source = args[1]
			if strings.HasSuffix(name, "/") {
				name += filepath.Base(source)
			}
		}
		if _, err := object.ParseName(name); err != nil {
			return fmt.Errorf("%w; usage: %s", err, cmd.UseLine())
		}
		expected.hasSize = cmd.Flags().Changed("size")
		if err := expected.validate(); err != nil {
			return err
		}
		c, err := in.client()
		if err != nil {
			return err
		}
		var body *io.SectionReader
		var closeBody func()
		if producer != nil {
			body, closeBody, err = outputOf(cmd.Context(), producer, cmd.InOrStdin(), cmd.ErrOrStderr())
		} else {
			body, closeBody, err = openBody(source, cmd.InOrStdin(), expected.allowsPipe())
		}
		if err == nil {
			defer closeBody()
			err = expected.check(body)
		}
		if err != nil {
			return explainChange(err, source)
		}
		if opts.IfMatch != "" && opts.IfMatch != "*" {
			opts.IfMatch = `"` + strings.Trim(opts.IfMatch, `"`) + `"` // a shell eats the quotes
		}
		bar := in.newProgress("")
		opts.Progress = bar.update
		info, err := c.Put(cmd.Context(), name, body, body.Size(), opts)
		bar.end()
		if err != nil {
			return explainChange(in.advise(err), source)
		}
		return in.say(info, "saved %s as version %d (%s)", name, info.Version, size(info.Bytes))
	}
	return cmd
}

// runsCommand is the annotation of a command whose arguments after "--" are another program's.
const runsCommand = "runs a command"

// splitCommand gives a command's own arguments, and the program that it is to run, or nil. A "--" before them all only ends the flags.
func splitCommand(cmd *cobra.Command, args []string) (own, program []string) {
	_, runs := cmd.Annotations[runsCommand]
	if dash := cmd.ArgsLenAtDash(); runs && dash > 0 {
		return args[:dash], args[dash:]
	}
	return args, nil
}

// explainChange names the file in errChanged, and leaves any other error as it is.
func explainChange(err error, source string) error {
	if !errors.Is(err, errChanged) {
		return err
	}
	if source == "-" {
		source = "the file on standard input"
	}
	return fmt.Errorf("%s changed while it was read, so nothing was published; try again when it is finished", source)
}
