package httpconn

import (
	"net/http"
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestClientAddressBehindProxies(t *testing.T) {
	proxies := []netip.Prefix{netip.MustParsePrefix("10.0.0.0/24"), netip.MustParsePrefix("2001:db8::/64")}
	for _, scenario := range []struct {
		name, peer string
		forwarded  []string
		expected   string
	}{
		{"untrusted peer", "192.0.2.1:5", []string{"192.0.2.9"}, "192.0.2.1:5"},
		{"no header", "10.0.0.1:5", nil, "10.0.0.1:5"},
		{"one proxy", "10.0.0.1:5", []string{"192.0.2.9"}, "192.0.2.9"},
		{"address from the client", "10.0.0.1:5", []string{"10.0.0.7, 192.0.2.9"}, "192.0.2.9"},
		{"two proxies and two fields", "[2001:db8::1]:5", []string{"192.0.2.8,192.0.2.9:44", "10.0.0.2"}, "192.0.2.9"},
		{"mapped peer", "[::ffff:10.0.0.1]:5", []string{"[2001:db9::9]:44"}, "2001:db9::9"},
		{"invalid address", "10.0.0.1:5", []string{"192.0.2.9, unknown"}, "10.0.0.1:5"},
	} {
		request := &http.Request{RemoteAddr: scenario.peer, Header: http.Header{"X-Forwarded-For": scenario.forwarded}}
		require.Equal(t, scenario.expected, GetClientAddress(request, proxies), scenario.name)
	}
}
