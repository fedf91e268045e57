package rpc

import (
	"crypto/tls"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/qos"
)

func newCredentials(t testing.TB) *Credentials {
	authority, err := NewAuthority()
	require.NoError(t, err)
	encoded, err := authority.IssueCredentials("test")
	require.NoError(t, err)
	credentials, err := ParseCredentials(encoded)
	require.NoError(t, err)
	return credentials
}

func TestServerRequiresCertificateOfItsAuthority(t *testing.T) {
	credentials := newCredentials(t)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := NewServer(1, credentials, &Meter{})
	go func() { _ = server.Serve(listener) }()
	defer server.Close()
	for expectedAlert, certificate := range map[string]tls.Certificate{
		"certificate required":          {},
		"unknown certificate authority": newCredentials(t).current.Load().certificate,
	} {
		tlsConfig := credentials.newTLSConfig()
		tlsConfig.ServerName = qos.ClassControl.String() + serverNameSuffix
		tlsConfig.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &certificate, nil }
		// In TLS 1.3 the client finishes its handshake before the server checks its certificate.
		connection, err := tls.Dial("tcp", listener.Addr().String(), tlsConfig)
		require.NoError(t, err)
		_, err = connection.Read(make([]byte, 1))
		require.ErrorContains(t, err, expectedAlert)
		_ = connection.Close()
	}
}
