package tools

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"harborline.example/tidewater/lab/harness"
)

// open sends a request's header on a connection of its own. The body is the caller's to send.
func open(t *testing.T, method, address, token string, bodyBytes int) *net.TCPConn {
	t.Helper()
	u, err := url.Parse(address)
	harness.Must(t, err)
	conn, err := net.Dial("tcp", u.Host)
	harness.Must(t, err)
	t.Cleanup(func() { conn.Close() })
	if token != "" {
		token = "Authorization: Bearer " + token + "\r\n"
	}
	fmt.Fprintf(conn, "%s %s HTTP/1.1\r\nHost: %s\r\n%sContent-Length: %d\r\n\r\n", method, u.RequestURI(), u.Host, token, bodyBytes)
	return conn.(*net.TCPConn)
}

func s3At(box *harness.Box, accessKey, secretKey string) *s3.Client {
	return s3.New(s3.Options{
		BaseEndpoint: &box.S3URL, UsePathStyle: true, Region: "tidewater",
		Credentials: aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) {
			return aws.Credentials{AccessKeyID: accessKey, SecretAccessKey: secretKey}, nil
		}),
	})
}

func TestAClientThatDoesNotWaitForItsAnswers(t *testing.T) {
	t.Parallel()
	n := harness.Start(t, 3, 1)
	box := n.Boxes[1]
	reads := func(t *testing.T, name string, status int, body string) {
		t.Helper()
		harness.Within(t, harness.VisibleIn, name, func() error {
			a := box.Get(name)
			if a.Status == http.StatusOK && string(a.Body) != body {
				return fmt.Errorf("it reads as %.20q", a.Body)
			}
			return a.Has(status)
		})
	}
	box.Publish("live/first", nil) // S3 makes no bucket
	presigner := s3.NewPresignClient(s3At(box, n.S3.AccessKey, n.S3.SecretKey))
	put, err := presigner.PresignPutObject(t.Context(), &s3.PutObjectInput{Bucket: new("live"), Key: new("s3")})
	harness.Must(t, err)
	remove, err := presigner.PresignDeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: new("live"), Key: new("s3")})
	harness.Must(t, err)
	for key, via := range map[string]struct{ put, remove, token string }{
		"http": {put: box.URL + "/live/http", remove: box.URL + "/live/http", token: n.Token},
		"s3":   {put: put.URL, remove: remove.URL},
	} {
		t.Run(key, func(t *testing.T) {
			t.Parallel()
			// The earlier ones are larger, so that left alone they would finish later.
			var sent []*net.TCPConn
			for i := range 10 {
				body := strings.Repeat(fmt.Sprint(i), 1+(9-i)*50_000)
				sent = append(sent, open(t, "PUT", via.put, via.token, len(body)))
				io.WriteString(sent[i], body)
				sent[i].CloseWrite()
			}
			for i, conn := range sent {
				status := harness.StatusOn(t, conn)
				isOvertaken := status == http.StatusServiceUnavailable && i < len(sent)-1
				if status >= 300 && !isOvertaken {
					t.Fatalf("PUT %d, whose client closed its side, got %d", i, status)
				}
			}
			reads(t, "live/"+key, http.StatusOK, "9")

			cutOff := open(t, "PUT", via.put, via.token, 5)
			io.WriteString(cutOff, "half")
			cutOff.CloseWrite()
			if harness.StatusOn(t, cutOff) != http.StatusBadRequest {
				t.Error("half a PUT was not refused")
			}
			last := open(t, "PUT", via.put, via.token, 4)
			io.WriteString(last, "last")
			last.Close()
			reads(t, "live/"+key, http.StatusOK, "last")
			open(t, "DELETE", via.remove, via.token, 0).Close()
			reads(t, "live/"+key, http.StatusNotFound, "")
		})
	}
	for _, persistent := range []string{"0", "1"} {
		t.Run("ffmpeg with http_persistent "+persistent, func(t *testing.T) {
			t.Parallel()
			ffmpeg := need(t, "ffmpeg")
			playlist := "live/" + persistent + "/match.m3u8"
			ffmpeg.run("-f", "lavfi", "-i", "testsrc=duration=10:size=320x240:rate=10", "-c:v", "mpeg2video", "-g", "10", "-f", "hls", "-hls_time", "1", "-hls_list_size", "0",
				"-method", "PUT", "-http_persistent", persistent, "-headers", "Authorization: Bearer "+n.Token+"\r\n", box.URL+"/"+playlist)
			harness.Within(t, 3*harness.VisibleIn, "all 11 objects, and the last playlist", func() error {
				if a := box.Get(playlist); !strings.Contains(string(a.Body), "#EXT-X-ENDLIST") {
					return fmt.Errorf("the playlist is %d %s", a.Status, a.Body)
				}
				for i := range 10 {
					if err := box.Get(fmt.Sprintf("live/%s/match%d.ts", persistent, i)).Has(http.StatusOK); err != nil {
						return err
					}
				}
				return nil
			})
			if frames := strings.Count(ffmpeg.run("-xerror", "-i", box.URL+"/"+playlist, "-f", "framemd5", "-"), "\n0,"); frames != 100 {
				t.Errorf("it plays %d frames of 100", frames)
			}
		})
	}
}

func TestRevokingATokenStopsTheRequestsThatAreOpen(t *testing.T) {
	t.Parallel()
	n := harness.Start(t, 3, 1)
	box := n.Boxes[0]
	root := []string{"Authorization", "Bearer " + n.Token}
	var keys struct {
		Token     string
		AccessKey string `json:"access_key"`
		SecretKey string `json:"secret_key"`
	}
	harness.Must(t, json.Unmarshal(harness.Do("POST", box.AdminURL+"/v1/tokens", []byte(`{"role": "admin"}`), root...).Body, &keys))
	kept := box.Publish("menus/north", []byte("soup"))
	client := s3At(box, keys.AccessKey, keys.SecretKey)
	bucket := new("menus")
	key := new("north")
	upload, err := client.CreateMultipartUpload(t.Context(), &s3.CreateMultipartUploadInput{Bucket: bucket, Key: key})
	harness.Must(t, err)
	part, err := client.UploadPart(t.Context(), &s3.UploadPartInput{Bucket: bucket, Key: key, UploadId: upload.UploadId, PartNumber: new(int32(1)), Body: strings.NewReader("stew")})
	harness.Must(t, err)

	presigned := func(method, path string) string {
		return presign(t, method, box.S3URL+path, keys.AccessKey, keys.SecretKey)
	}
	requests := []struct{ method, url, token, body string }{
		{method: "PUT", url: box.URL + "/menus/north", token: keys.Token, body: "stew"},
		{method: "POST", url: box.AdminURL + "/v1/tokens", token: keys.Token, body: `{"role": "admin"}`},
		{method: "PUT", url: box.AdminURL + "/v1/retention/menus", token: keys.Token, body: `{"keep_versions": 1}`},
		{method: "PUT", url: presigned("PUT", "/menus/north"), body: "stew"},
		{method: "PUT", url: presigned("PUT", "/menus/north?partNumber=2&uploadId="+*upload.UploadId), body: "stew"},
		{
			method: "POST",
			url:    presigned("POST", "/menus/north?uploadId="+*upload.UploadId),
			body:   "<C><Part><PartNumber>1</PartNumber><ETag>" + *part.ETag + "</ETag></Part></C>",
		},
		{
			method: "POST",
			url:    presigned("POST", "/menus?delete"),
			body:   "<Delete><Object><Key>north</Key></Object></Delete>",
		},
	}
	var opened []net.Conn
	for _, r := range requests {
		opened = append(opened, open(t, r.method, r.url, r.token, len(r.body)))
	}
	box.Publish("menus/south", nil) // by when the box has read their headers
	harness.Must(t, harness.Do("DELETE", box.AdminURL+"/v1/tokens/"+keys.AccessKey, nil, root...).Has(http.StatusNoContent))
	for i, r := range requests {
		io.WriteString(opened[i], r.body)
		if status := harness.StatusOn(t, opened[i]); status != http.StatusUnauthorized && status != http.StatusForbidden {
			t.Errorf("%s %.70s got %d", r.method, r.url, status)
		}
	}
	harness.Must(t, box.Get(kept.Name).Is(kept))
}

func presign(t *testing.T, method, address, accessKey, secretKey string) string {
	request, err := http.NewRequest(method, address, nil)
	harness.Must(t, err)
	request.URL.RawQuery += "&X-Amz-Expires=60"
	credentials := aws.Credentials{AccessKeyID: accessKey, SecretAccessKey: secretKey}
	signed, _, err := v4.NewSigner().PresignHTTP(t.Context(), credentials, request, "UNSIGNED-PAYLOAD", "s3", "tidewater", time.Now())
	harness.Must(t, err)
	return signed
}
