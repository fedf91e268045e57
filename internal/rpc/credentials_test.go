package rpc_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/topology"
	"restripe/internal/rpc"
	"restripe/internal/rpc/rpctest"
)

func issueCredentials(t *testing.T, issuer *rpc.Authority, trusted []*rpc.Authority, roles ...rpc.Role) []byte {
	encoded, err := issuer.IssueCredentials("holder", roles...)
	require.NoError(t, err)
	encoded, err = rpc.ReplaceAuthorities(parseCredentials(t, encoded), trusted)
	require.NoError(t, err)
	return encoded
}

func parseCredentials(t *testing.T, encoded []byte) *rpc.Credentials {
	credentials, err := rpc.ParseCredentials(encoded)
	require.NoError(t, err)
	return credentials
}

func newAuthorities(t *testing.T) (first, successor *rpc.Authority) {
	first, err := rpc.NewAuthority()
	require.NoError(t, err)
	successor, err = first.NewSuccessor()
	require.NoError(t, err)
	return first, successor
}

// credentialsPair is a server whose method returns the caller's serial number, and a client of it.
type credentialsPair struct {
	server, client *rpctest.Endpoint
	// started receives a value when a call with the request true runs. That call ends only with its connection.
	started chan struct{}
}

const getSerialMethod rpc.Method[bool, rpc.SerialNumber] = "test.GetSerial"

func startCredentialsPair(t *testing.T, server, client *rpc.Credentials) credentialsPair {
	pair := credentialsPair{
		rpctest.StartEndpoint(t, server, topology.Peer{ID: 1}), rpctest.StartEndpoint(t, client, topology.Peer{ID: 2}),
		make(chan struct{}),
	}
	getSerialMethod.Handle(pair.server.Server, func(ctx context.Context, shouldBlock bool) (rpc.SerialNumber, error) {
		if shouldBlock {
			pair.started <- struct{}{}
			<-ctx.Done()
		}
		return rpc.GetCaller(ctx).Serial, ctx.Err()
	})
	return pair
}

func (pair credentialsPair) getSerial(t *testing.T) (rpc.SerialNumber, error) {
	return getSerialMethod.Call(t.Context(), pair.client.Client, pair.server.Peer, false)
}

func (pair credentialsPair) startBlockedCall(t *testing.T) <-chan error {
	result := make(chan error, 1)
	go func() {
		_, err := getSerialMethod.Call(t.Context(), pair.client.Client, pair.server.Peer, true)
		result <- err
	}()
	<-pair.started
	return result
}

func TestOutageIsExplainedByAnUntrustedAuthority(t *testing.T) {
	first, successor := newAuthorities(t)
	both := []*rpc.Authority{first, successor}
	for name, client := range map[string][]byte{
		"the client distrusts the server": issueCredentials(t, first, both[:1]),
		"the server distrusts the client": issueCredentials(t, first, both),
	} {
		credentials := parseCredentials(t, client)
		pair := startCredentialsPair(t, parseCredentials(t, issueCredentials(t, successor, both[1:])), credentials)
		require.Equal(t, context.DeadlineExceeded, credentials.ExplainOutage(context.DeadlineExceeded), name)
		_, err := pair.getSerial(t)
		require.Error(t, err, name)
		require.ErrorContains(t, credentials.ExplainOutage(context.DeadlineExceeded), "precede a rotation", name)
		require.Equal(t, context.Canceled, credentials.ExplainOutage(context.Canceled), name)
	}
}

func TestRevocationEndsOpenAndNewConnections(t *testing.T) {
	for name, test := range map[string]struct {
		serverRole      rpc.Role
		isServerRevoked bool
		isClientEnded   bool
	}{
		"client of a metadata server": {rpc.RoleMetadata, false, true},
		"client of a storage node":    {"storage", false, false},
		"server":                      {rpc.RoleMetadata, true, false},
	} {
		t.Run(name, func(t *testing.T) {
			authority, _ := newAuthorities(t)
			trusted := []*rpc.Authority{authority}
			server := parseCredentials(t, issueCredentials(t, authority, trusted, test.serverRole))
			client := parseCredentials(t, issueCredentials(t, authority, trusted))
			pair := startCredentialsPair(t, server, client)
			result := pair.startBlockedCall(t)
			if test.isServerRevoked {
				client.RevokeSerials([]rpc.SerialNumber{server.GetSerial()})
			} else {
				server.RevokeSerials([]rpc.SerialNumber{client.GetSerial()})
			}
			require.ErrorIs(t, <-result, rpc.ErrTransport)
			_, err := pair.getSerial(t)
			require.ErrorIs(t, err, rpc.ErrRevoked)
			require.Equal(t, test.isClientEnded, client.IsRevoked())
		})
	}
}

// An idle connection or a resumed TLS session would still carry the former certificates.
func TestReplacedCertificatesAreNotUsedAgain(t *testing.T) {
	authority, _ := newAuthorities(t)
	issue := func() []byte { return issueCredentials(t, authority, []*rpc.Authority{authority}) }
	server, client := parseCredentials(t, issue()), parseCredentials(t, issue())
	pair := startCredentialsPair(t, server, client)
	_, err := pair.getSerial(t)
	require.NoError(t, err)

	require.NoError(t, client.Replace(issue()))
	serial, err := pair.getSerial(t)
	require.NoError(t, err)
	require.Equal(t, client.GetSerial(), serial)

	formerSerial := server.GetSerial()
	require.NoError(t, server.Replace(issue()))
	client.RevokeSerials([]rpc.SerialNumber{formerSerial})
	_, err = pair.getSerial(t)
	require.NoError(t, err)
}

func TestDistrustEndsOpenAndNewConnections(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	first, successor := newAuthorities(t)
	both := []*rpc.Authority{first, successor}
	server := parseCredentials(t, issueCredentials(t, successor, both))
	pair := startCredentialsPair(t, server, parseCredentials(t, issueCredentials(t, first, both)))
	result := pair.startBlockedCall(t)
	require.NoError(t, server.Replace(issueCredentials(t, successor, both[1:])))
	_, err := pair.getSerial(t)
	require.ErrorIs(t, err, rpc.ErrTransport)
	require.ErrorIs(t, <-result, rpc.ErrTransport)
}

func TestReplaceRefusesUnusableCredentials(t *testing.T) {
	first, successor := newAuthorities(t)
	other, _ := newAuthorities(t)
	trusted := []*rpc.Authority{first}
	credentials := parseCredentials(t, issueCredentials(t, first, trusted, rpc.RoleMetadata))
	serial, revoked := credentials.GetSerial(), issueCredentials(t, first, trusted, rpc.RoleMetadata)
	credentials.RevokeSerials([]rpc.SerialNumber{parseCredentials(t, revoked).GetSerial()})
	for expectedMessage, encoded := range map[string][]byte{
		"PEM":                nil,
		"belongs to cluster": issueCredentials(t, other, []*rpc.Authority{other}, rpc.RoleMetadata),
		"needs a restart":    issueCredentials(t, first, trusted, "storage"),
		"unknown authority":  issueCredentials(t, successor, trusted, rpc.RoleMetadata),
		"has been revoked":   revoked,
	} {
		require.ErrorContains(t, credentials.Replace(encoded), expectedMessage)
		require.Equal(t, serial, credentials.GetSerial())
	}
}

func TestAdministratorOfEarlierReleaseIsOperator(t *testing.T) {
	authority, _ := newAuthorities(t)
	credentials := parseCredentials(t, issueCredentials(t, authority, []*rpc.Authority{authority}, "admin"))
	require.Equal(t, []rpc.Role{rpc.RoleOperator}, credentials.GetRoles())
}
