// Package ports finds loopback addresses that stay a network's own while its boxes are dead,
// and across its restarts.
//
// Asking the kernel for a free port would not do: that comes from the ephemeral range, where
// any outgoing connection may take it while the box is down. So ports come from below that
// range, in blocks. A network holds a block by listening on its first port, which tells
// every other network on the machine, and ends with the holder however it dies.
package ports

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
)

const (
	lowest     = 10240
	ephemeral  = 32768 // Linux's ephemeral range starts there; macOS's is higher
	blockPorts = 64
	blocks     = (ephemeral - lowest) / blockPorts
)

// A Lease is a network's addresses.
type Lease struct {
	file  string
	ports map[string]int
	held  map[int]net.Listener // by block
}

// Reserve gives each name an address: the one that it had the last time in dir, or a free one.
func Reserve(dir string, names []string) (*Lease, error) {
	l := &Lease{file: filepath.Join(dir, "ports.json"), ports: map[string]int{}, held: map[int]net.Listener{}}
	if err := l.reserve(names); err != nil {
		l.Close()
		return nil, err
	}
	return l, nil
}

// Addr is a reserved name's host and port.
func (l *Lease) Addr(name string) string { return addr(l.ports[name]) }

// Close lets other networks have the addresses, if they can find no others.
func (l *Lease) Close() {
	for _, listener := range l.held {
		listener.Close()
	}
}

func (l *Lease) reserve(names []string) error {
	saved, err := os.ReadFile(l.file)
	if err == nil {
		err = json.Unmarshal(saved, &l.ports)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("reading %s: %w", l.file, err)
	}
	for _, port := range l.ports {
		if block := (port - lowest) / blockPorts; l.held[block] == nil {
			if err := l.hold(block); err != nil {
				return fmt.Errorf("another network has taken this one's addresses; stop it, or use a new directory: %w", err)
			}
		}
	}
	var free []int
	for _, name := range names {
		if l.ports[name] != 0 {
			continue
		}
		if len(free) == 0 {
			free, err = l.newBlock()
			if err != nil {
				return err
			}
		}
		l.ports[name] = free[0]
		free = free[1:]
	}
	saved, err = json.MarshalIndent(l.ports, "", " ")
	if err != nil {
		return err
	}
	if err := os.WriteFile(l.file+".new", saved, 0o644); err != nil {
		return err
	}
	return os.Rename(l.file+".new", l.file)
}

// newBlock prefers a block that no stopped network will want back.
func (l *Lease) newBlock() ([]int, error) {
	var fresh, wanted, risky []int
	safe := (firstEphemeral() - lowest) / blockPorts
	for _, block := range rand.Perm(blocks) {
		switch {
		case block >= safe:
			risky = append(risky, block)
		case wantedBack(block):
			wanted = append(wanted, block)
		default:
			fresh = append(fresh, block)
		}
	}
	for _, block := range slices.Concat(fresh, wanted, risky) {
		if l.held[block] != nil || l.hold(block) != nil {
			continue
		}
		var free []int
		for i := 1; i < blockPorts; i++ {
			if port := lowest + block*blockPorts + i; unused(port) {
				free = append(free, port)
			}
		}
		if len(free) > 0 {
			return free, nil
		}
	}
	return nil, fmt.Errorf("every port from %d to %d is taken", lowest, ephemeral-1)
}

// firstEphemeral allows for machines that have widened the ephemeral range downward.
func firstEphemeral() int {
	first := ephemeral
	if setting, err := os.ReadFile("/proc/sys/net/ipv4/ip_local_port_range"); err == nil {
		fmt.Sscan(string(setting), &first)
	}
	return first
}

func (l *Lease) hold(block int) error {
	listener, err := net.Listen("tcp", addr(lowest+block*blockPorts))
	if err != nil {
		return err
	}
	l.held[block] = listener
	// The claim is a courtesy between networks, so failing to make it is no error.
	os.MkdirAll(filepath.Dir(claim(block)), 0o755)
	os.Remove(claim(block))
	os.Symlink(l.file, claim(block))
	return nil
}

// claim is a link to the file of the network that last held a block. It dangles once that
// network's directory has been removed.
func claim(block int) string {
	return filepath.Join(os.TempDir(), "tidewater-ports-"+strconv.Itoa(os.Getuid()), strconv.Itoa(block))
}

func wantedBack(block int) bool {
	_, err := os.Stat(claim(block))
	return err == nil
}

// unused dials and does not listen: a child forked meanwhile would hold a listener open for
// a moment after it was closed, just when the box wants the port.
func unused(port int) bool {
	conn, err := net.Dial("tcp", addr(port))
	if err == nil {
		conn.Close()
	}
	return err != nil
}

func addr(port int) string { return "127.0.0.1:" + strconv.Itoa(port) }
