package rpc

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net"

	"restripe/internal/base/release"
)

const (
	// protocolFormat is the ALPN protocol of a format level. A connection uses the highest that both ends accept.
	protocolFormat = "restripe/level/%d"
	// noProtocolAlert is no_application_protocol of RFC 7301.
	noProtocolAlert tls.AlertError = 120
)

// listProtocols returns the protocols of this binary from minLevel on, the newest first.
func listProtocols(minLevel release.Level) (protocols []string) {
	for level := release.MaxLevel; level >= minLevel; level-- {
		protocols = append(protocols, fmt.Sprintf(protocolFormat, level))
	}
	return protocols
}

func parseProtocol(protocol string) (level release.Level, err error) {
	if _, err := fmt.Sscanf(protocol, protocolFormat, &level); err != nil {
		return 0, fmt.Errorf("the peer uses protocol %q, expected one of %q", protocol, listProtocols(release.MinLevel))
	}
	return level, nil
}

// hasReceivedAlert compares texts, because crypto/tls does not export the type of a received alert.
func hasReceivedAlert(handshakeErr error, alert tls.AlertError) bool {
	remoteErr, isRemote := errors.AsType[*net.OpError](handshakeErr)
	return isRemote && remoteErr.Err.Error() == alert.Error()
}

// GetLevels returns the latest format levels of the cluster that this process has learned. A new format may be written
// or sent once Active has reached its level.
func (credentials *Credentials) GetLevels() release.Levels {
	return credentials.peers.getLevels()
}

// AdvanceLevels merges levels into those of GetLevels. It closes the connections with the binaries that lack the
// required level, and refuses new ones. If this binary is incompatible itself, it fails and changes nothing.
func (credentials *Credentials) AdvanceLevels(levels release.Levels) error {
	current := credentials.GetLevels()
	levels = levels.Merge(current)
	if levels == current {
		return nil
	}
	if err := release.GetInfo().CheckLevels(levels); err != nil {
		credentials.signalMismatch()
		return err
	}
	credentials.peers.advanceLevels(levels)
	return nil
}

// GetMismatches receives a value after a sign that this binary may be incompatible. It may as well be a peer's.
func (credentials *Credentials) GetMismatches() <-chan struct{} { return credentials.mismatches }

func (credentials *Credentials) signalMismatch() {
	select {
	case credentials.mismatches <- struct{}{}:
	default:
	}
}

func (table *peerTable) getLevels() release.Levels {
	if levels := table.levels.Load(); levels != nil {
		return *levels
	}
	return release.Levels{}
}

// getMinLevel returns the oldest level of a connection.
func (table *peerTable) getMinLevel() release.Level {
	return max(release.MinLevel, table.getLevels().Required)
}

// advanceLevels raises Active only once no connection can carry its formats to a binary that lacks it.
func (table *peerTable) advanceLevels(levels release.Levels) {
	table.mergeLevels(release.Levels{Required: levels.Required})
	table.closeSockets(func(open *socket) bool { return open.level < levels.Required })
	table.mergeLevels(levels)
}

func (table *peerTable) mergeLevels(levels release.Levels) {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	table.levels.Store(new(table.getLevels().Merge(levels)))
}
