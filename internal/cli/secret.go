package cli

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"harborline.example/tidewater/internal/frontend/admin"
	"harborline.example/tidewater/internal/object"
)

func secret(in *invocation) *cobra.Command {
	return &cobra.Command{
		Use:   "secret BUCKET/NAME",
		Short: "Give a bucket's services a secret, from standard input",
		Long: "Give a bucket's services a secret, which they read as /secrets/NAME. The value is all of standard input, with any final newline,\n" +
			"and an empty one removes it. No command shows it again. The bucket's services then run only on trusted boxes.",
		Example: "  printf %s \"$KEY\" | tidewater secret transit/api-key\n  tidewater secret transit/api-key </dev/null",
		Args:    arguments(1, 1),
		RunE: func(cmd *cobra.Command, args []string) error {
			bucket, name, _ := strings.Cut(args[0], "/")
			if err := cmp.Or(object.CheckBucket(bucket), object.CheckSecretName(name)); err != nil {
				return err
			}
			value, err := io.ReadAll(io.LimitReader(cmd.InOrStdin(), object.MaxSecretBytes+1))
			if err != nil {
				return fmt.Errorf("read the secret from standard input: %w", err)
			}
			if len(value) > object.MaxSecretBytes {
				return fmt.Errorf("a secret may have at most %d bytes", object.MaxSecretBytes)
			}
			err = in.admin(cmd.Context(), http.MethodPut, "/v1/buckets/"+bucket+"/secrets/"+name, admin.SecretOrder{Value: value}, nil)
			if err != nil {
				return err
			}
			if len(value) == 0 {
				return in.say(map[string]any{"removed": args[0]}, "bucket %s no longer has a secret called %s", bucket, name)
			}
			return in.say(map[string]any{"set": args[0]}, "the services of bucket %s can read /secrets/%s", bucket, name)
		},
	}
}

// printPowers adds a table of the buckets whose services have any.
func printPowers(w io.Writer, buckets map[string]object.BucketReport) {
	heading := "\nSERVICES OF\tMAY WRITE\tMAY FETCH\tHAVE SECRETS\tONCE WROTE (PRIVATE UNTIL --public)\n"
	list := func(items []string) string { return cmp.Or(strings.Join(items, ","), "-") }
	for _, name := range slices.Sorted(maps.Keys(buckets)) {
		if b := buckets[name]; len(b.Writable)+len(b.AllowFetch)+len(b.Secrets)+len(b.OnceWritable) > 0 {
			fmt.Fprintf(w, "%s%s\t%s\t%s\t%s\t%s\n", heading, name, list(b.Writable), list(b.AllowFetch), list(b.Secrets), list(b.OnceWritable))
			heading = ""
		}
	}
}
