//go:build !linux

package packets

import (
	"context"
	"errors"

	"harborline.example/tidewater/internal/devnet/links"
)

var errNotLinux = errors.New("packet links need Linux's network namespaces")

// Isolated is never true here.
func Isolated() bool { return false }

// Isolate always fails here.
func Isolate(context.Context, ...string) (int, error) { return 0, errNotLinux }

// Start always fails here.
func Start(links.Topology, TCP, ...string) (Network, error) { return nil, errNotLinux }
