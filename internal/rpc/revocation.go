package rpc

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"restripe/internal/base/errkind"
	"restripe/internal/base/release"
	"restripe/internal/base/topology"
)

// ErrRevoked means that the certificate of one end of a connection has been revoked.
const ErrRevoked errkind.Kind = "certificate revoked"

// distrustDelay lets the calls finish that began before the peer had its new certificate.
const distrustDelay = 5 * time.Second

const seedCheckTimeout = 5 * time.Second

func newRevocationError(serial SerialNumber) error {
	return ErrRevoked.Errorf("certificate %s has been revoked", serial)
}

// peerTable holds the open connections of a process, and the serial numbers and levels that it refuses. One mutex
// covers all, so no connection escapes a refusal that is concurrent with its handshake.
type peerTable struct {
	mutex     sync.Mutex
	isRevoked map[SerialNumber]bool
	sockets   map[*socket]struct{}
	// levels is read without mutex.
	levels atomic.Pointer[release.Levels]
}

func (table *peerTable) checkSerial(serial, holderSerial SerialNumber) error {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if table.isRevoked[serial] || table.isRevoked[holderSerial] {
		return newRevocationError(serial)
	}
	return nil
}

func (table *peerTable) isPeerRevokedLocked(open *socket) bool {
	return table.isRevoked[open.peer.Serial] || table.isRevoked[open.peer.holderSerial]
}

func (table *peerTable) addSocket(added *socket, current *atomic.Pointer[identity]) error {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if table.isPeerRevokedLocked(added) {
		return newRevocationError(added.peer.Serial)
	}
	// The handshake may have begun with an earlier identity.
	if issuer := added.peer.Issuer; !current.Load().hasAuthority(issuer) {
		return fmt.Errorf("certificate %s is of %s, which is no longer trusted", added.peer.Serial, issuer)
	}
	if minLevel := table.getMinLevel(); added.level < minLevel {
		return release.ErrIncompatible.Errorf("the peer uses format level %d, expected at least %d", added.level, minLevel)
	}
	if table.sockets == nil {
		table.sockets = map[*socket]struct{}{}
	}
	table.sockets[added] = struct{}{}
	context.AfterFunc(added.lifetime, func() {
		table.mutex.Lock()
		defer table.mutex.Unlock()
		delete(table.sockets, added)
	})
	return nil
}

// closeSockets holds the mutex during shouldClose.
func (table *peerTable) closeSockets(shouldClose func(*socket) bool) {
	var selected []*socket
	table.mutex.Lock()
	for open := range table.sockets {
		if shouldClose(open) {
			selected = append(selected, open)
		}
	}
	table.mutex.Unlock()
	for _, open := range selected {
		_ = open.Close()
	}
}

func (table *peerTable) closeDistrusted(current *atomic.Pointer[identity]) {
	table.closeSockets(func(open *socket) bool { return !current.Load().hasAuthority(open.peer.Issuer) })
}

func (table *peerTable) revokeSerials(serials []SerialNumber) {
	table.mutex.Lock()
	if table.isRevoked == nil {
		table.isRevoked = map[SerialNumber]bool{}
	}
	for _, serial := range serials {
		table.isRevoked[serial] = true
	}
	table.mutex.Unlock()
	table.closeSockets(table.isPeerRevokedLocked)
}

// admitPeer follows the handshake on both ends of a connection.
func (credentials *Credentials) admitPeer(connection *connection) (err error) {
	state, socket := connection.tls.ConnectionState(), connection.socket
	socket.peer = newCaller(state.PeerCertificates[0], socket.RemoteAddr())
	if socket.level, err = parseProtocol(state.NegotiatedProtocol); err != nil {
		return err
	}
	return credentials.peers.addSocket(socket, &credentials.current)
}

// receiveRefusal handles a server's notice that the certificate of a handshake is revoked. Only the notice of a
// metadata server ends the credentials' validity, so that no other node can stop its callers.
func (credentials *Credentials) receiveRefusal(socket *socket) error {
	err := newRevocationError(socket.identity.serial)
	if slices.Contains(socket.peer.Roles, RoleMetadata) && socket.identity.serial == credentials.GetSerial() {
		credentials.endValidity(err)
	}
	return err
}

// RevokeSerials closes the connections with the holders of serials, and refuses new ones until the process ends.
func (credentials *Credentials) RevokeSerials(serials []SerialNumber) {
	if len(serials) == 0 {
		return
	}
	if credentials.IsAmong(serials) {
		credentials.endValidity(newRevocationError(credentials.GetSerial()))
	}
	credentials.peers.revokeSerials(serials)
}

// IsAmong reports whether serials has the certificate or its holder.
func (credentials *Credentials) IsAmong(serials []SerialNumber) bool {
	return slices.Contains(serials, credentials.GetSerial()) || slices.Contains(serials, credentials.GetHolder().GetSerial())
}

// IsRevoked reports whether the process has learned that its own certificate is revoked.
func (credentials *Credentials) IsRevoked() bool { return credentials.validity.Err() != nil }

// RunUntilRevoked cancels action once IsRevoked is true. The error is then ErrRevoked.
func (credentials *Credentials) RunUntilRevoked(ctx context.Context, action func(context.Context) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(credentials.validity, cancel)()
	err := action(ctx)
	if credentials.IsRevoked() {
		return context.Cause(credentials.validity)
	}
	return err
}

// IsRevokedBySeeds reports whether one of the metadata servers at seeds refuses credentials as revoked. It waits at
// most seedCheckTimeout for those that do not answer. hasAnswer is false if no server has accepted or refused them.
func IsRevokedBySeeds(
	ctx context.Context, dialer Dialer, credentials *Credentials, seeds []string,
) (isRevoked, hasAnswer bool) {
	var isAccepted atomic.Bool
	client := NewClientWithDialer(dialer, credentials, &Meter{})
	defer client.Close()
	ctx, cancel := context.WithTimeout(ctx, seedCheckTimeout)
	defer cancel()
	err := credentials.RunUntilRevoked(ctx, func(ctx context.Context) error {
		var calls sync.WaitGroup
		for _, seed := range seeds {
			calls.Go(func() {
				if _, err := pingMethod.Call(ctx, client, topology.Peer{Address: seed}, struct{}{}); err == nil {
					isAccepted.Store(true)
				}
			})
		}
		calls.Wait()
		return nil
	})
	return err != nil, err != nil || isAccepted.Load()
}
