package rpc

import (
	"context"
	"crypto/x509"
	"net"
	"slices"
)

type socketKey struct{}

func getCallerSocket(handlerCtx context.Context) *socket {
	return handlerCtx.Value(socketKey{}).(*socket)
}

// Caller is the peer of a connection, as its certificate describes it.
type Caller struct {
	Name   string       `cbor:"1,keyasint"`
	Serial SerialNumber `cbor:"2,keyasint"`
	Roles  []Role       `cbor:"3,keyasint"`
	// Address is the remote end of the connection.
	Address string `cbor:"4,keyasint"`
	// Issuer is the name of the certificate's authority.
	Issuer string `cbor:"5,keyasint,omitempty"`
	// holderSerial is not relayed or stored.
	holderSerial SerialNumber
}

// HasOnlyRole reports whether the certificate has no other role than role.
func (caller *Caller) HasOnlyRole(role Role) bool {
	return !slices.ContainsFunc(caller.Roles, func(other Role) bool { return other != role })
}

func newCaller(certificate *x509.Certificate, address net.Addr) *Caller {
	return &Caller{
		Name: certificate.Subject.CommonName, Serial: getSerialNumber(certificate), Roles: parseRoles(certificate),
		Address: address.String(), Issuer: certificate.Issuer.CommonName,
		holderSerial: parseHolder(certificate).GetSerial(),
	}
}

// GetCaller returns the caller of a handler. The result must not be modified.
func GetCaller(handlerCtx context.Context) *Caller { return getCallerSocket(handlerCtx).peer }

// GetCallerRoles returns the roles in the certificate of a handler's caller.
func GetCallerRoles(handlerCtx context.Context) []Role { return GetCaller(handlerCtx).Roles }

// CountCallerBytes returns the bytes that the caller of a handler has sent or acknowledged on its connection.
// The kernel counts them, so the count advances during one long socket call too.
func CountCallerBytes(handlerCtx context.Context) (uint64, error) {
	info, err := getCallerSocket(handlerCtx).getTCPInfo()
	if err != nil {
		return 0, err
	}
	return info.Bytes_acked + info.Bytes_received, nil
}

// DisconnectCaller closes the connection of a handler, which fails its reads of the payload and its response.
func DisconnectCaller(handlerCtx context.Context) { _ = getCallerSocket(handlerCtx).Close() }
