package httpconn

import (
	"net/http"
	"net/netip"
	"slices"
	"strings"
)

// GetClientAddress returns the address of the request's peer or, if that is a trusted proxy, the last address in
// X-Forwarded-For that is not one. Each proxy appends its own peer, so a client controls only the addresses before
// that.
func GetClientAddress(request *http.Request, trustedProxies []netip.Prefix) string {
	client := request.RemoteAddr
	if len(trustedProxies) == 0 {
		return client
	}
	address, _ := parseHopAddress(client)
	for _, hop := range slices.Backward(strings.Split(strings.Join(request.Header.Values("X-Forwarded-For"), ","), ",")) {
		if !slices.ContainsFunc(trustedProxies, func(prefix netip.Prefix) bool { return prefix.Contains(address) }) {
			break
		}
		var isValid bool
		address, isValid = parseHopAddress(strings.TrimSpace(hop))
		if isValid {
			client = address.String()
		}
	}
	return client
}

// parseHopAddress accepts an IP address with or without a port.
func parseHopAddress(text string) (address netip.Addr, isValid bool) {
	address, err := netip.ParseAddr(text)
	if withPort, portErr := netip.ParseAddrPort(text); portErr == nil {
		address, err = withPort.Addr(), nil
	}
	return address.Unmap().WithZone(""), err == nil
}

// IsSecureRequest reports whether the client uses TLS, to the gateway or to a trusted proxy.
func IsSecureRequest(request *http.Request, trustedProxies []netip.Prefix) bool {
	if request.TLS != nil || len(trustedProxies) == 0 {
		return request.TLS != nil
	}
	peer, _ := parseHopAddress(request.RemoteAddr)
	return strings.EqualFold(strings.Join(request.Header.Values("X-Forwarded-Proto"), ","), "https") &&
		slices.ContainsFunc(trustedProxies, func(prefix netip.Prefix) bool { return prefix.Contains(peer) })
}
