package links

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"os"
	"os/exec"
	"sync"
	"syscall"

	"harborline.example/tidewater/internal/devnet/prompt"
)

// shardName is the name under which a program runs itself again as a shard.
const shardName = "tidewater-links-shard"

// A shard takes over here, and not in main, so that any program or test that can start a
// Fabric can also be its shards.
func init() {
	if len(os.Args) != 1 || os.Args[0] != shardName {
		return
	}
	const memoryFD = 3 // the first of exec.Cmd.ExtraFiles
	if err := runShard(os.Stdin, os.Stdout, memoryFD); err != nil {
		fmt.Fprintln(os.Stderr, shardName+":", err)
		os.Exit(1)
	}
	syscall.Exit(0)
}

// A shardMessage goes from the Fabric to a shard, as JSON. One field is set.
type shardMessage struct {
	Listen       *ingress        `json:",omitempty"`
	Register     *registration   `json:",omitempty"`
	Cut          []bool          `json:",omitempty"` // which side each site is on
	Capped       *bool           `json:",omitempty"`
	Cable        *hostCable      `json:",omitempty"`
	NanosPerByte map[int]float64 `json:",omitempty"` // by link
	Tally        bool            `json:",omitempty"`
}

type reply struct {
	Error string `json:",omitempty"`
	Addr  string `json:",omitempty"`
	Tally *tally `json:",omitempty"`
}

// An ingress is a port at which one host's connections enter the relay.
type ingress struct {
	From  int
	SOCKS bool
	To    destination // unless SOCKS
	Port  int         // of a gate
}

type destination struct {
	Host int
	Addr netip.AddrPort
	Gate netip.AddrPort // if the host is on another machine
}

type registration struct {
	Name string // as a SOCKS client will ask for it
	To   destination
}

// A child is a shard as its parent sees it.
type child struct {
	cmd *exec.Cmd

	mu      sync.Mutex // one order at a time
	orders  *json.Encoder
	replies *json.Decoder
}

func startChild(memory *os.File, p plan) (*child, error) {
	self, err := ownBinary()
	if err != nil {
		return nil, err
	}
	cmd := &exec.Cmd{
		Path:       self,
		Args:       []string{shardName},
		Env:        append(os.Environ(), "GOMAXPROCS=2"), // the loop, and orders or the collector
		Stderr:     os.Stderr,
		ExtraFiles: []*os.File{memory},
		// Ctrl-C is for the parent, whose boxes may need their links while they stop.
		SysProcAttr: &syscall.SysProcAttr{Setpgid: true},
	}
	in, err := cmd.StdinPipe()
	if err != nil {
		return nil, err
	}
	out, err := cmd.StdoutPipe()
	if err != nil {
		return nil, err
	}
	if err := cmd.Start(); err != nil {
		return nil, err
	}
	c := &child{cmd: cmd, orders: json.NewEncoder(in), replies: json.NewDecoder(out)}
	if err := c.orders.Encode(p); err != nil {
		c.stop()
		return nil, err
	}
	return c, nil
}

func (c *child) ask(o shardMessage) (reply, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	var r reply
	err := c.orders.Encode(o)
	if err == nil {
		err = c.replies.Decode(&r)
	}
	if err != nil {
		return r, fmt.Errorf("relay process %d has stopped: %w", c.cmd.Process.Pid, err)
	}
	if r.Error != "" {
		return r, errors.New(r.Error)
	}
	return r, nil
}

func (c *child) stop() {
	c.cmd.Process.Kill()
	c.cmd.Wait()
}

// runShard obeys orders until their pipe closes, as it does however the parent dies.
func runShard(in io.Reader, out io.Writer, memoryFD int) error {
	orders := json.NewDecoder(in)
	replies := json.NewEncoder(out)
	var p plan
	if err := orders.Decode(&p); err != nil {
		return err
	}
	s, err := newShard(p, memoryFD)
	if err != nil {
		return err
	}
	go prompt.Keep(context.Background(), prompt.Fair, os.Getpid())
	done := make(chan error, 2)
	go func() { done <- s.run() }()
	go func() {
		for {
			var o shardMessage
			if orders.Decode(&o) != nil || replies.Encode(s.obey(o)) != nil {
				done <- nil
				return
			}
		}
	}()
	return <-done
}
