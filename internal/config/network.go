package config

import (
	"net/netip"
	"strings"

	"restripe/internal/base/errkind"
)

// Network is an IP network, written as 10.0.0.0/24 or as a single address.
type Network struct{ netip.Prefix }

// UnmarshalText implements encoding.TextUnmarshaler.
func (network *Network) UnmarshalText(text []byte) (err error) {
	trimmed := strings.TrimSpace(string(text))
	if address, err := netip.ParseAddr(trimmed); err == nil {
		network.Prefix = netip.PrefixFrom(address.Unmap(), address.Unmap().BitLen())
		return nil
	}
	if network.Prefix, err = netip.ParsePrefix(trimmed); err != nil {
		return errkind.Invalid.Errorf("%q is neither an IP address nor a network such as 10.0.0.0/24", text)
	}
	return nil
}

// Networks is a list of networks. As a flag it is separated by commas, and can be repeated.
type Networks []Network

// Set implements pflag.Value. An empty text adds no network.
func (networks *Networks) Set(text string) error {
	if text == "" {
		return nil
	}
	for field := range strings.SplitSeq(text, ",") {
		var network Network
		if err := network.UnmarshalText([]byte(field)); err != nil {
			return err
		}
		*networks = append(*networks, network)
	}
	return nil
}

func (networks Networks) String() string {
	var fields []string
	for _, network := range networks {
		fields = append(fields, network.String())
	}
	return strings.Join(fields, ",")
}

// Type implements pflag.Value.
func (Networks) Type() string { return "networks" }

// ListPrefixes returns the networks in their order.
func (networks Networks) ListPrefixes() (prefixes []netip.Prefix) {
	for _, network := range networks {
		prefixes = append(prefixes, network.Prefix)
	}
	return prefixes
}
