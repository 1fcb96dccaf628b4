//go:build !linux

package floating

import (
	"errors"
	"net/netip"
)

// ThisHost is the Link of the machine that the program runs on. Only Check is ever called, since it refuses every address.
type ThisHost struct {
	Link
	Listening netip.Addr
}

// Check implements Link.
func (ThisHost) Check(addresses []netip.Addr) map[netip.Addr]error {
	unable := map[netip.Addr]error{}
	for _, address := range addresses {
		unable[address] = errors.New("floating addresses need Linux")
	}
	return unable
}
