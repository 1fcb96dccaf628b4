package hit

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/tls"
	_ "embed"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"harborline.example/tidewater/internal/devnet"
	"harborline.example/tidewater/internal/devnet/links"
	"harborline.example/tidewater/internal/devnet/ports"
	"harborline.example/tidewater/internal/devnet/process"
	"harborline.example/tidewater/lab/bench/system"
)

const (
	startTimeout = 30 * time.Second
	startPoll    = 50 * time.Millisecond
)

//go:embed nginx.conf
var nginxConf string

// A stage is a network of three boxes, so that each holds every object, and an nginx.
type stage struct {
	Options
	dir        string
	network    *devnet.Net
	lease      *ports.Lease
	nginx, box *process.Process
	objects    map[int][]byte
	client     http.Client
}

// A server is one that is ready to be measured.
type server struct {
	name, url string
	pid       int
}

// setUp gives a stage that must be closed even after an error.
func setUp(ctx context.Context, o Options, dir string) (s *stage, err error) {
	s = &stage{Options: o, dir: dir, objects: map[int][]byte{}}
	// The certificate is the one made just below, and these are loopback addresses.
	s.client = http.Client{Timeout: startTimeout, Transport: &http.Transport{DisableKeepAlives: true, TLSClientConfig: &tls.Config{InsecureSkipVerify: true}}}
	if _, err := system.NewCertificate(dir); err != nil {
		return s, err
	}
	s.network, err = devnet.Start(ctx, devnet.Config{Dir: filepath.Join(dir, "network"), Binary: o.Binary, Topology: links.Topology{
		Sites: []links.Site{{Name: "a", Boxes: []string{"a-0"}}, {Name: "b", Boxes: []string{"b-0"}}, {Name: "c", Boxes: []string{"c-0"}}},
		RTT:   func(a, b string) time.Duration { return 2 * time.Millisecond },
	}})
	if err != nil {
		return s, err
	}
	origin := s.network.Boxes()[0].URL
	for _, size := range sizes() {
		s.objects[size] = make([]byte, size)
		rand.Read(s.objects[size])
		put, _ := http.NewRequestWithContext(ctx, http.MethodPut, origin+path(size), bytes.NewReader(s.objects[size]))
		put.Header.Set("Authorization", "Bearer "+s.network.Token())
		answer, err := s.client.Do(put)
		if err != nil {
			return s, err
		}
		answer.Body.Close()
		if answer.StatusCode != http.StatusCreated {
			return s, fmt.Errorf("publishing got %s", answer.Status)
		}
	}
	s.lease, err = ports.Reserve(dir, []string{"http", "https"})
	if err != nil {
		return s, err
	}
	conf := strings.NewReplacer("$PLAIN", s.lease.Addr("http"), "$SECURE", s.lease.Addr("https"), "$ORIGIN", origin, "$LARGE", path(slices.Max(sizes()))).Replace(nginxConf)
	if os.Getuid() == 0 {
		conf = "user root;\n" + conf
	}
	if err := os.WriteFile(s.file("nginx.conf"), []byte(conf), 0o600); err != nil {
		return s, err
	}
	s.nginx, err = process.StartManager([]string{"taskset", "-c", o.ServerCores, "nginx", "-e", "stderr", "-p", dir, "-c", s.file("nginx.conf")}, nil, s.file("nginx.log"))
	return s, err
}

func (s *stage) file(name string) string { return filepath.Join(s.dir, name) }

// serve starts the last box again, on the servers' cores, and gives nginx and that box once both hold the objects.
func (s *stage) serve(ctx context.Context, scheme string) (servers []server, err error) {
	box := s.network.Boxes()[2]
	s.network.Kill(box.Name)
	if s.box != nil {
		s.box.Kill()
	}
	argv := slices.Concat([]string{"taskset", "-c", s.ServerCores}, box.Argv)
	if scheme == "https" {
		argv = append(argv, "--tls-cert", s.file("cert.pem"), "--tls-key", s.file("key.pem"))
	}
	s.box, err = process.Start(argv, nil, box.Log)
	if err != nil {
		return nil, err
	}
	servers = []server{
		{name: "nginx", url: scheme + "://" + s.lease.Addr(scheme), pid: s.nginx.PID()},
		{name: "box", url: scheme + strings.TrimPrefix(box.URL, "http"), pid: s.box.PID()},
	}
	for i, p := range []*process.Process{s.nginx, s.box} {
		for began := time.Now(); ; time.Sleep(startPoll) {
			err = s.holds(servers[i].url)
			if err == nil {
				break
			} else if ctx.Err() != nil || !p.Alive() || time.Since(began) > startTimeout {
				return nil, fmt.Errorf("%s is not serving: %w\n%s", servers[i].name, err, p.LastWords())
			}
		}
	}
	return servers, nil
}

func (s *stage) holds(url string) error {
	for size, object := range s.objects {
		answer, err := s.client.Get(url + path(size))
		if err != nil {
			return err
		}
		body, _ := io.ReadAll(answer.Body)
		answer.Body.Close()
		if h := answer.Header; !bytes.Equal(body, object) || h.Get("Tidewater-Source") != "box" || h.Get("Tidewater-Stale") != "" {
			return fmt.Errorf("%s with %d bytes and %v", answer.Status, len(body), h)
		}
	}
	return nil
}

func (s *stage) close() {
	for _, p := range []*process.Process{s.nginx, s.box} {
		if p != nil {
			p.Kill()
		}
	}
	if s.lease != nil {
		s.lease.Close()
	}
	if s.network != nil {
		s.network.Close()
	}
}
