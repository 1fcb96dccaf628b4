package floating

import (
	"errors"
	"net"
	"net/netip"
)

// A subnet is one of the host's own addresses, with its length and its interface.
type subnet struct {
	own netip.Prefix
	on  net.Interface
}

// interfaceFor finds the interface on which riders would look for an address: the one that is plugged into its narrowest subnet.
func interfaceFor(address netip.Addr, subnets []subnet) (*net.Interface, error) {
	const (
		plugged       = net.FlagUp | net.FlagRunning | net.FlagBroadcast
		ethernetBytes = 6
	)
	var best *subnet
	for i, s := range subnets {
		switch {
		case s.own.Addr() == address:
			return nil, errors.New("it is the box's own address")
		case !s.own.Contains(address) || s.on.Flags&plugged != plugged || len(s.on.HardwareAddr) != ethernetBytes:
		case address == s.own.Masked().Addr() || address.Is4() && !s.own.Contains(address.Next()):
			return nil, errors.New("it is the first or last address of its subnet")
		case best == nil || s.own.Bits() > best.own.Bits():
			best = &subnets[i]
		}
	}
	if best == nil {
		return nil, errors.New("the box has no working interface in its subnet")
	}
	return &best.on, nil
}
