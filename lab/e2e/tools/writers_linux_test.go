package tools

import (
	"io"
	"net"
	"net/http"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"harborline.example/tidewater/lab/harness"
)

func TestAWriteWhoseClientHasLeftUndoesNoneAtTheOtherPortNorADeletionOfManyKeys(t *testing.T) {
	t.Parallel()
	n := harness.Start(t, 3, 1)
	box := n.Boxes[0]
	box.Publish("live/first", nil) // S3 makes no bucket
	client := s3At(box, n.S3.AccessKey, n.S3.SecretKey)
	// The earlier write is held open until the later one has been confirmed.
	undo := func(t *testing.T, key string, confirm func() error) {
		earlier := open(t, "PUT", box.URL+"/live/"+key, n.Token, len("old"))
		box.Publish("live/after-"+key, nil) // by when the box has come to that one
		harness.Must(t, confirm())
		endAtOnce(t, earlier, "old")
		if status := harness.StatusOn(t, earlier); status != http.StatusServiceUnavailable {
			t.Errorf("the earlier write of %s got %d", key, status)
		}
	}
	undo(t, "put", func() error {
		_, err := client.PutObject(t.Context(), &s3.PutObjectInput{Bucket: new("live"), Key: new("put"), Body: strings.NewReader("new")})
		return err
	})
	undo(t, "deleted", func() error {
		keys := &types.Delete{Objects: []types.ObjectIdentifier{{Key: new("deleted")}}}
		_, err := client.DeleteObjects(t.Context(), &s3.DeleteObjectsInput{Bucket: new("live"), Delete: keys})
		return err
	})
}

// endAtOnce sends a body and the end of its connection in one packet, so that the box can't see the first alone.
func endAtOnce(t *testing.T, conn *net.TCPConn, body string) {
	raw, err := conn.SyscallConn()
	harness.Must(t, err)
	raw.Control(func(fd uintptr) { err = syscall.SetsockoptInt(int(fd), syscall.IPPROTO_TCP, syscall.TCP_CORK, 1) })
	harness.Must(t, err)
	io.WriteString(conn, body)
	conn.CloseWrite()
}

func TestAWriteWhoseClientHasLeftUndoesNoDeployOrRollback(t *testing.T) {
	t.Parallel()
	n := harness.Start(t, 3, 1)
	box := n.Boxes[0]
	run := func(args ...string) {
		args = append(args, "--dir", n.Dir, "--box", box.Name)
		if out, err := exec.CommandContext(t.Context(), harness.Binary(t), args...).CombinedOutput(); err != nil {
			t.Fatalf("%s: %v: %s", args[0], err, out)
		}
	}
	run("deploy", tree{"page": []byte("first")}.write(t), "app")
	for _, args := range [][]string{{"deploy", tree{"page": []byte("second")}.write(t), "app"}, {"rollback", "app"}} {
		earlier := open(t, "PUT", box.URL+"/app/page", n.Token, len("old"))
		box.Publish("app/other", nil) // by when the box has come to that one
		run(args...)
		endAtOnce(t, earlier, "old")
		if status := harness.StatusOn(t, earlier); status != http.StatusServiceUnavailable {
			t.Errorf("the write before a %s got %d", args[0], status)
		}
	}
}
