package tools

import (
	"errors"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"harborline.example/tidewater/internal/auth/certificate/certificatetest"
	"harborline.example/tidewater/lab/harness"
)

func TestABoxWithTheRidersCertificateIsDrainedByHTTPSAtItsLoopbackAddress(t *testing.T) {
	t.Parallel()
	n := harness.Start(t, 2, 2)
	authority := certificatetest.NewAuthority(t)
	pair := authority.Issue(time.Hour, "edge.example")
	files := tree{"chain.pem": pair.Chain, "key.pem": pair.Key, "ours.pem": authority.PEM, "other.pem": certificatetest.NewAuthority(t).PEM}.write(t)
	b := n.Boxes[3]
	b.Stop()
	b.Argv = append(b.Argv, "--tls-cert", files+"/chain.pem", "--tls-key", files+"/key.pem")
	b.Start()
	for _, try := range []struct{ prefix, trusting, says string }{
		{prefix: "http://127.0.0.1", trusting: "ours.pem", says: "begin its URL with https://"},
		{prefix: "https://127.0.0.1", trusting: "other.pem", says: "unknown authority"},
		{prefix: "https://localhost", trusting: "ours.pem", says: "valid for edge.example"}, // only a loopback address is let off
		{prefix: "https://127.0.0.1", trusting: "ours.pem", says: "has left"},
	} {
		harness.Within(t, harness.RepairedIn, try.says, func() error {
			port := b.AdminURL[strings.LastIndex(b.AdminURL, ":"):]
			drain := exec.Command(harness.Binary(t), "drain", b.Name, "--admin-url", try.prefix+port, "--token", n.Token)
			drain.Env = append(os.Environ(), "SSL_CERT_FILE="+files+"/"+try.trusting)
			if said, _ := drain.CombinedOutput(); !strings.Contains(string(said), try.says) {
				return errors.New(string(said))
			}
			return nil
		})
	}
}
