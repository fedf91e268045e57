package rpc

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"
)

// Certificates do not expire, so that no wrong clock, of a node or of the issuer, cuts a node off. New ones are valid from
// 1970 to 9999. Earlier ones are valid from a year before their issue until 30 years after it. A handshake therefore
// checks validity not now, but verificationYears after the start of the authority's validity.
const verificationYears = 15

// Role is a function in the cluster that a certificate allows its holder to perform.
type Role string

// SerialNumber identifies a certificate. It is random, and written in lower-case hexadecimal without leading zeros.
type SerialNumber string

func getSerialNumber(certificate *x509.Certificate) SerialNumber {
	return SerialNumber(certificate.SerialNumber.Text(16))
}

// Authority issues the certificates of one cluster. Only their holders can connect to its nodes.
type Authority struct {
	certificate *x509.Certificate
	key         ed25519.PrivateKey
}

// NewAuthority generates a self-signed certificate authority.
func NewAuthority() (*Authority, error) {
	template := newTemplate("restripe cluster authority " + rand.Text())
	template.IsCA, template.BasicConstraintsValid, template.KeyUsage = true, true, x509.KeyUsageCertSign
	certificate, key, err := createCertificate(template, nil)
	return &Authority{certificate: certificate, key: key}, err
}

// GenerateAuthority returns the PEM form of a new authority: its certificate and its private key.
func GenerateAuthority() ([]byte, error) {
	authority, err := NewAuthority()
	if err != nil {
		return nil, err
	}
	return encodePEM(authority.key, authority.certificate)
}

// ParseAuthority parses the output of GenerateAuthority.
func ParseAuthority(encoded []byte) (*Authority, error) {
	pair, err := tls.X509KeyPair(encoded, encoded)
	if err != nil {
		return nil, err
	}
	key, isEd25519 := pair.PrivateKey.(ed25519.PrivateKey)
	if !isEd25519 || !pair.Leaf.IsCA {
		return nil, errors.New("expected the certificate and the Ed25519 key of an authority")
	}
	return &Authority{certificate: pair.Leaf, key: key}, nil
}

// IssueCredentials returns the PEM form of new credentials for name: its certificate, the authority's
// certificate, and its private key.
func (authority *Authority) IssueCredentials(name string, roles ...Role) ([]byte, error) {
	template := newTemplate(name)
	for _, role := range roles {
		template.Subject.OrganizationalUnit = append(template.Subject.OrganizationalUnit, string(role))
	}
	template.DNSNames = []string{"*" + serverNameSuffix}
	template.KeyUsage = x509.KeyUsageDigitalSignature
	template.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth}
	certificate, key, err := createCertificate(template, authority)
	if err != nil {
		return nil, err
	}
	return encodePEM(key, certificate, authority.certificate)
}

func encodePEM(key ed25519.PrivateKey, certificates ...*x509.Certificate) (encoded []byte, err error) {
	for _, certificate := range certificates {
		encoded = append(encoded, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate.Raw})...)
	}
	encodedKey, err := x509.MarshalPKCS8PrivateKey(key)
	return append(encoded, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey})...), err
}

func newTemplate(name string) *x509.Certificate {
	return &x509.Certificate{
		Subject:   pkix.Name{CommonName: name},
		NotBefore: time.Unix(0, 0),
		NotAfter:  time.Date(9999, time.December, 31, 23, 59, 59, 0, time.UTC),
	}
}

// createCertificate generates a key and its certificate, which is self-signed if issuer is nil.
func createCertificate(template *x509.Certificate, issuer *Authority) (*x509.Certificate, ed25519.PrivateKey, error) {
	publicKey, key, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, nil, err
	}
	if issuer == nil {
		issuer = &Authority{certificate: template, key: key}
	}
	encoded, err := x509.CreateCertificate(rand.Reader, template, issuer.certificate, publicKey, issuer.key)
	if err != nil {
		return nil, nil, err
	}
	certificate, err := x509.ParseCertificate(encoded)
	return certificate, key, err
}

// Credentials are one process's certificate and key, and the authority that it trusts.
type Credentials struct {
	certificate tls.Certificate
	authority   *x509.Certificate
}

// LoadCredentials reads a file that holds the output of IssueCredentials.
func LoadCredentials(path string) (*Credentials, error) {
	encoded, err := os.ReadFile(path)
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
	certificate, err := tls.X509KeyPair(encoded, encoded)
	if err != nil {
		return nil, err
	}
	if count := len(certificate.Certificate); count != 2 {
		return nil, fmt.Errorf("found %d certificates, expected the holder's and the authority's", count)
	}
	authority, err := x509.ParseCertificate(certificate.Certificate[1])
	certificate.Certificate = certificate.Certificate[:1]
	return &Credentials{certificate: certificate, authority: authority}, err
}

// GetClusterID identifies the cluster that issued the credentials.
func (credentials *Credentials) GetClusterID() string {
	return credentials.authority.SerialNumber.Text(16)
}

// GetRoles returns the holder's roles in sorted order.
func (credentials *Credentials) GetRoles() []Role { return parseRoles(credentials.certificate.Leaf) }

func parseRoles(certificate *x509.Certificate) (roles []Role) {
	for _, name := range certificate.Subject.OrganizationalUnit {
		roles = append(roles, Role(name))
	}
	slices.Sort(roles)
	return roles
}

func (credentials *Credentials) newTLSConfig() *tls.Config {
	authorities := x509.NewCertPool()
	authorities.AddCert(credentials.authority)
	verificationTime := credentials.authority.NotBefore.AddDate(verificationYears, 0, 0)
	return &tls.Config{
		Time:                        func() time.Time { return verificationTime },
		MinVersion:                  tls.VersionTLS13,
		NextProtos:                  []string{wireFormat},
		Certificates:                []tls.Certificate{credentials.certificate},
		RootCAs:                     authorities,
		ClientCAs:                   authorities,
		ClientAuth:                  tls.RequireAndVerifyClientCert,
		DynamicRecordSizingDisabled: true,
	}
}
