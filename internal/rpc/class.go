package rpc

import (
	"strings"

	"restripe/internal/base/qos"
)

// serverNameSuffix follows the class name in the TLS server name. That tells the server a connection's
// class during the handshake.
const serverNameSuffix = ".restripe.invalid"

func parseServerName(serverName string) qos.Class {
	return qos.ParseClass(strings.TrimSuffix(serverName, serverNameSuffix))
}
