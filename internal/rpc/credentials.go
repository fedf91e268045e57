package rpc

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"math/big"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"restripe/internal/base/clock"
	"restripe/internal/base/errkind"
	"restripe/internal/base/release"
	"restripe/internal/base/statefile"
)

const reloadInterval = time.Second

// Role is a function in the cluster that a certificate allows its holder to perform.
type Role string

// The roles that this package interprets.
const (
	// RoleMetadata is the role of the servers that may tell a process that it is revoked.
	RoleMetadata Role = "metadata"
	// RoleStorage is the role of the nodes whose connections a server counts separately.
	RoleStorage Role = "storage"
	// RoleOperator is formerOperatorRole in the certificates of earlier releases.
	RoleOperator       Role = "operator"
	formerOperatorRole Role = "admin"
)

func parseRoles(certificate *x509.Certificate) (roles []Role) {
	for _, name := range certificate.Subject.OrganizationalUnit {
		role := Role(name)
		if role == formerOperatorRole {
			role = RoleOperator
		}
		roles = append(roles, role)
	}
	slices.Sort(roles)
	return roles
}

// SerialNumber identifies a certificate. It is random, and written in lower-case hexadecimal without leading zeros.
type SerialNumber string

func getSerialNumber(certificate *x509.Certificate) SerialNumber {
	return SerialNumber(certificate.SerialNumber.Text(16))
}

// ParseSerialNumber also accepts the forms that OpenSSL prints. It refuses a length that no random serial number has.
func ParseSerialNumber(text string) (SerialNumber, error) {
	const minBitCount, maxBitCount = 96, 160
	number, isValid := new(big.Int).SetString(strings.ReplaceAll(text, ":", ""), 16)
	if !isValid || number.Sign() < 0 || number.BitLen() < minBitCount || number.BitLen() > maxBitCount {
		return "", errkind.Invalid.Errorf("%q is not the hexadecimal serial number of a certificate", text)
	}
	return SerialNumber(number.Text(16)), nil
}

// identity is one content of a credentials file. Only its atomic fields change.
type identity struct {
	certificate tls.Certificate
	authorities []*x509.Certificate
	pool        *x509.CertPool
	serial      SerialNumber
	// verificationTime is explained at verificationYears.
	verificationTime time.Time
	// generation counts the earlier identities of the process.
	generation int
	// isSuperseded makes each connection of the identity close after its current call.
	isSuperseded   atomic.Bool
	latestDistrust atomic.Pointer[distrust]
}

func newIdentity(certificate tls.Certificate, authorities []*x509.Certificate) *identity {
	created := &identity{certificate: certificate, authorities: authorities, pool: x509.NewCertPool()}
	for _, authority := range authorities {
		created.pool.AddCert(authority)
		if instant := authority.NotBefore.AddDate(verificationYears, 0, 0); instant.After(created.verificationTime) {
			created.verificationTime = instant
		}
	}
	return created
}

func parseIdentity(encoded []byte) (*identity, error) {
	certificate, err := tls.X509KeyPair(encoded, encoded)
	if err != nil {
		return nil, err
	}
	if count := len(certificate.Certificate); count < 2 {
		return nil, fmt.Errorf("found %d certificates, expected the holder's and the authority's", count)
	}
	authorities, err := x509.ParseCertificates(slices.Concat(certificate.Certificate[1:]...))
	if err != nil {
		return nil, err
	}
	for _, authority := range authorities {
		if getSerialNumber(authority) != getSerialNumber(authorities[0]) {
			return nil, errors.New("the authorities belong to different clusters")
		}
	}
	certificate.Certificate = certificate.Certificate[:1]
	parsed := newIdentity(certificate, authorities)
	parsed.serial = getSerialNumber(certificate.Leaf)
	return parsed, nil
}

func (identity *identity) getClusterID() string {
	return string(getSerialNumber(identity.authorities[0]))
}

func (identity *identity) hasAuthority(name string) bool {
	return slices.ContainsFunc(identity.authorities, func(authority *x509.Certificate) bool {
		return authority.Subject.CommonName == name
	})
}

func (identity *identity) hasSameCertificates(other *identity) bool {
	return bytes.Equal(identity.certificate.Leaf.Raw, other.certificate.Leaf.Raw) &&
		slices.EqualFunc(identity.authorities, other.authorities, (*x509.Certificate).Equal)
}

// validateSuccessor refuses an identity with which the process could not continue.
func (identity *identity) validateSuccessor(next *identity) error {
	if actual, expected := next.getClusterID(), identity.getClusterID(); actual != expected {
		return fmt.Errorf("it belongs to cluster %s, expected %s", actual, expected)
	}
	actual, expected := parseRoles(next.certificate.Leaf), parseRoles(identity.certificate.Leaf)
	if slices.ContainsFunc(expected, func(role Role) bool { return !slices.Contains(actual, role) }) {
		return fmt.Errorf("it has the roles %v instead of %v, which needs a restart", actual, expected)
	}
	_, err := next.certificate.Leaf.Verify(x509.VerifyOptions{Roots: next.pool, CurrentTime: next.verificationTime})
	return err
}

func (identity *identity) newTLSConfig() *tls.Config {
	config := &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		NextProtos:                  listProtocols(release.MinLevel),
		ClientAuth:                  tls.RequireAndVerifyClientCert,
		DynamicRecordSizingDisabled: true,
	}
	identity.setCertificates(config)
	return config
}

func (identity *identity) setCertificates(config *tls.Config) {
	config.Time = func() time.Time { return identity.verificationTime }
	config.Certificates = []tls.Certificate{identity.certificate}
	config.RootCAs = identity.pool
	config.ClientCAs = identity.pool
}

// Credentials are one process's certificate and key, and what it knows about whom to trust and which releases
// to accept. They are safe for concurrent use.
type Credentials struct {
	current atomic.Pointer[identity]
	peers   peerTable
	// validity ends, with ErrRevoked as its cause, once the process knows that its certificate is revoked.
	validity    context.Context
	endValidity context.CancelCauseFunc
	mismatches  chan struct{}
}

// LoadCredentials reads a file that holds the output of IssueCredentials.
func LoadCredentials(path string) (*Credentials, error) {
	encoded, err := statefile.ReadText(path)
	if err != nil {
		return nil, err
	}
	credentials, err := ParseCredentials(encoded)
	if err != nil {
		return nil, fmt.Errorf("credentials file %s: %w", path, err)
	}
	return credentials, nil
}

// ParseCredentials parses the output of IssueCredentials.
func ParseCredentials(encoded []byte) (*Credentials, error) {
	parsed, err := parseIdentity(encoded)
	if err != nil {
		return nil, err
	}
	credentials := &Credentials{mismatches: make(chan struct{}, 1)}
	credentials.current.Store(parsed)
	credentials.validity, credentials.endValidity = context.WithCancelCause(context.Background())
	return credentials, nil
}

// Replace makes new connections use encoded, unless it is invalid. Running calls continue. Calls of Replace must not
// overlap.
func (credentials *Credentials) Replace(encoded []byte) error {
	previous := credentials.current.Load()
	next, err := parseIdentity(encoded)
	if err != nil || previous.hasSameCertificates(next) {
		return err
	}
	if err := errors.Join(context.Cause(credentials.validity), previous.validateSuccessor(next)); err != nil {
		return err
	}
	if err := credentials.peers.checkSerial(next.serial, parseHolder(next.certificate.Leaf).GetSerial()); err != nil {
		return err
	}
	next.generation = previous.generation + 1
	credentials.current.Store(next)
	previous.isSuperseded.Store(true)
	time.AfterFunc(distrustDelay, func() { credentials.peers.closeDistrusted(&credentials.current) })
	slog.Info("reloaded the credentials", "serial", next.serial, "authority_count", len(next.authorities))
	return nil
}

// WatchFile passes each new content of path to Replace, until ctx ends. It logs each refusal once.
func (credentials *Credentials) WatchFile(ctx context.Context, path string) {
	var previous []byte
	for hasFailed := false; clock.Sleep(ctx, reloadInterval) == nil; {
		encoded, err := statefile.ReadText(path)
		if bytes.Equal(encoded, previous) && (err == nil || hasFailed) {
			continue
		}
		if err == nil {
			err = credentials.Replace(encoded)
		}
		if err != nil {
			slog.Warn("keeping the previous credentials, because the file is invalid", "path", path, "error", err)
		}
		previous, hasFailed = encoded, err != nil
	}
}

// GetClusterID identifies the cluster that issued the credentials.
func (credentials *Credentials) GetClusterID() string {
	return credentials.current.Load().getClusterID()
}

// GetRoles returns the holder's roles in sorted order.
func (credentials *Credentials) GetRoles() []Role {
	return parseRoles(credentials.current.Load().certificate.Leaf)
}

// GetSerial returns the serial number of the holder's certificate.
func (credentials *Credentials) GetSerial() SerialNumber { return credentials.current.Load().serial }

// GetHolder returns the subject of the holder's certificate.
func (credentials *Credentials) GetHolder() Holder {
	return parseHolder(credentials.current.Load().certificate.Leaf)
}

// Description is the public part of Credentials.
type Description struct {
	Name   string
	Serial SerialNumber
	Roles  []Role
	// Issuer is the name of one of Authorities.
	Issuer      string
	Authorities []string
}

// Describe returns the current description.
func (credentials *Credentials) Describe() Description {
	current := credentials.current.Load()
	leaf := current.certificate.Leaf
	description := Description{
		Name: leaf.Subject.CommonName, Serial: current.serial, Roles: parseRoles(leaf), Issuer: leaf.Issuer.CommonName,
	}
	for _, authority := range current.authorities {
		description.Authorities = append(description.Authorities, authority.Subject.CommonName)
	}
	return description
}

func (credentials *Credentials) newTLSConfig() *tls.Config {
	return credentials.current.Load().newTLSConfig()
}

func (socket *socket) isSuperseded() bool {
	return socket.identity != nil && socket.identity.isSuperseded.Load()
}
