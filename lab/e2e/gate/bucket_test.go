package gate

import (
	"bufio"
	"crypto/md5"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"regexp"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/lab/harness"
)

// patience is for what takes a second or two, on a machine that may be starved.
const patience = 90 * time.Second

// A request's line and body may have {bucket}, {site} and {origin} in them.
type request struct{ port, line, body string }

func web(line, body string) request   { return request{port: "web", line: line, body: body} }
func s3(line, body string) request    { return request{port: "s3", line: line, body: body} }
func admin(line, body string) request { return request{port: "admin", line: line, body: body} }

type keys struct {
	Token     string `json:"token"`
	AccessKey string `json:"access_key"`
	SecretKey string `json:"secret_key"`
}

// A bucket is where one request is tried.
type bucket struct {
	*network
	name string
}

// send writes a whole request, and leaves its answer to be read.
func (b *bucket) send(box *harness.Box, as keys, r request) *net.TCPConn {
	fill := strings.NewReplacer("{bucket}", b.name, "{site}", b.healthy.Site, "{origin}", b.origin).Replace
	method, target, _ := strings.Cut(fill(r.line), " ")
	address := map[string]string{"web": box.URL, "s3": box.S3URL, "admin": box.AdminURL}[r.port]
	message := must(http.NewRequest(method, address+target, strings.NewReader(fill(r.body))))
	if r.port == "s3" {
		unsigned := must(http.NewRequest(method, address+target, nil))
		unsigned.URL.RawQuery += "&X-Amz-Expires=600"
		credentials := aws.Credentials{AccessKeyID: as.AccessKey, SecretAccessKey: as.SecretKey}
		signed, _, err := v4.NewSigner().PresignHTTP(b.t.Context(), credentials, unsigned, "UNSIGNED-PAYLOAD", "s3", "tidewater", time.Now())
		message.URL = must(url.Parse(must(signed, err)))
	} else {
		message.Header.Set("Authorization", "Bearer "+as.Token)
	}
	if strings.HasPrefix(target, "/-/give-up/") {
		message.Header.Set("Tidewater-Write-Id", "held")
	}
	conn := must(net.Dial("tcp", message.URL.Host)).(*net.TCPConn)
	return must(conn, message.Write(conn))
}

// must is for the test's own plumbing, on any goroutine.
func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// An answer's status is zero if the connection ended without one.
type answer struct {
	status int
	body   string
}

func (a answer) isSuccess() bool { return a.status/100 == 2 && !strings.Contains(a.body, "<Error>") }

func answerOn(conn net.Conn) answer {
	defer conn.Close()
	conn.SetReadDeadline(time.Now().Add(patience))
	response, err := http.ReadResponse(bufio.NewReader(conn), nil)
	if err != nil {
		return answer{body: err.Error()}
	}
	body, _ := io.ReadAll(response.Body)
	return answer{status: response.StatusCode, body: string(body)}
}

// insist repeats a request for as long as the box says "not now".
func (b *bucket) insist(box *harness.Box, r request) (a answer) {
	for began := time.Now(); time.Since(began) < patience; time.Sleep(200 * time.Millisecond) {
		a = answerOn(b.send(box, b.root, r))
		if a.status != http.StatusServiceUnavailable && a.status != http.StatusGatewayTimeout && !strings.Contains(a.body, "ServiceUnavailable") {
			break
		}
	}
	return a
}

// must has a healthy box confirm a request.
func (b *bucket) must(r request) string {
	a := b.insist(b.healthy, r)
	if !a.isSuccess() {
		b.t.Errorf("%s in %s got %v", r.line, b.name, a)
	}
	return a.body
}

// state is all that can be read of the bucket. The listing comes first, since that brings the box up to date.
func (b *bucket) state() string {
	var parts []any
	for _, query := range []string{"?versions", "?tagging", "/k?tagging"} {
		a := b.insist(b.healthy, s3("GET /{bucket}"+query, ""))
		if !a.isSuccess() {
			a.body = "" // it has the request's ID
		}
		parts = append(parts, a)
	}
	for _, path := range []string{"/v1/buckets", "/v1/retention"} {
		var settings map[string]json.RawMessage
		if err := json.Unmarshal([]byte(b.must(admin("GET "+path, ""))), &settings); err != nil {
			b.t.Error(err)
		}
		// What a refused request staged counts as used for a while.
		parts = append(parts, regexp.MustCompile(`"used_bytes": ?\d+`).ReplaceAllString(string(settings[b.name]), ""))
	}
	return fmt.Sprintln(parts...)
}

// find gives a pattern's one group, or "".
func find(pattern, text string) string {
	return append(regexp.MustCompile(pattern).FindStringSubmatch(text), "", "")[1]
}

func (b *bucket) newVersion() string {
	return find(`"version": ?(\d+)`, b.must(web("PUT /{bucket}/k", "old")))
}

func (b *bucket) newKeys(role string) (made keys) {
	if err := json.Unmarshal([]byte(b.must(admin("POST /v1/tokens", `{"role": "`+role+`"}`))), &made); err != nil {
		b.t.Error(err)
	}
	return made
}

// release stages "k" with some content and "same" with the usual, and gives the request that deploys them.
func (b *bucket) release(content string) request {
	var files []object.File
	for key, content := range map[string]string{"k": content, "same": "same"} {
		b.must(web("PUT /-/stage/{bucket}/"+key, content))
		root := object.ChunkHashes(nil).Add([]byte(content)).Root()
		files = append(files, object.File{Key: key, Bytes: int64(len(content)), Root: hex.EncodeToString(root[:])})
	}
	return web("POST /-/deploy/{bucket}", string(must(json.Marshal(map[string]any{"files": files}))))
}

// releaseByUpload is release as the deploy command makes one.
func (b *bucket) releaseByUpload() request {
	hash := object.ChunkHashes(nil).Add([]byte("old")).Root()
	file := object.File{Key: "k", Bytes: 3, Root: hex.EncodeToString(hash[:])}
	root := sha256.Sum256(file.AppendLine(nil))
	id := find(`"id": ?"(\w+)"`, b.must(web("POST /-/uploads/{bucket}", fmt.Sprintf(`{"root": "%x"}`, root))))
	b.must(web("PUT /-/stage/{bucket}/k?upload="+id, "old"))
	return web("POST /-/deploy/{bucket}", fmt.Sprintf(`{"upload": %q, "root": "%x"}`, id, root))
}

func (b *bucket) uploadInParts() request {
	upload := "/{bucket}/k?uploadId=" + find("<UploadId>(.*)</UploadId>", b.insist(b.faulty, s3("POST /{bucket}/k?uploads", "")).body)
	b.insist(b.faulty, s3("PUT "+upload+"&partNumber=1", "old"))
	return s3("POST "+upload, fmt.Sprintf("<Complete><Part><PartNumber>1</PartNumber><ETag>%x</ETag></Part></Complete>", md5.Sum([]byte("old"))))
}

// installService makes the bucket private, so that a call rests on its token.
func (b *bucket) installService() request {
	b.must(admin("PATCH /v1/buckets/{bucket}", `{"private": true, "writable": ["s/"]}`))
	b.must(web("PUT /{bucket}/script.wasm", b.script))
	b.insist(b.faulty, s3("GET /{bucket}?versions", ""))
	b.insist(b.faulty, web("POST /-/run/{bucket}/script.wasm?put,s/seat,first", ""))
	return web("POST /-/run/{bucket}/script.wasm?put,s/seat,old", "")
}
