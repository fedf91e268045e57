package rpc

import (
	"crypto"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"math/big"
	"strconv"
	"time"
)

// Certificates do not expire, so that no wrong clock, of a node or of the issuer, cuts a node off. New ones are valid
// from 1970 to 9999. Earlier ones are valid from a year before their issue until 30 years after it. A handshake
// therefore checks validity not now, but verificationYears after the latest start of an authority's validity.
const verificationYears = 15

// Authority issues the certificates of one cluster. Only their holders can connect to its nodes.
type Authority struct {
	certificate *x509.Certificate
	key         ed25519.PrivateKey
}

// GetName returns the issuer name of the authority's certificates, which no other authority has.
func (authority *Authority) GetName() string { return authority.certificate.Subject.CommonName }

// GetClusterID returns the serial number that all authorities of the cluster have.
func (authority *Authority) GetClusterID() string {
	return string(getSerialNumber(authority.certificate))
}

// NewAuthority generates the self-signed certificate authority of a new cluster.
func NewAuthority() (*Authority, error) { return newAuthority(nil) }

// NewSuccessor generates another authority of the same cluster.
func (authority *Authority) NewSuccessor() (*Authority, error) {
	return newAuthority(authority.certificate.SerialNumber)
}

// newAuthority selects a random serial number for nil.
func newAuthority(serialNumber *big.Int) (*Authority, error) {
	template := newTemplate("restripe cluster authority " + rand.Text())
	template.SerialNumber = serialNumber
	template.IsCA, template.BasicConstraintsValid, template.KeyUsage = true, true, x509.KeyUsageCertSign
	certificate, key, err := createCertificate(template, nil)
	return &Authority{certificate: certificate, key: key}, err
}

// Encode returns the PEM form of the authority: its certificate and its private key.
func (authority *Authority) Encode() ([]byte, error) {
	return encodePEM(authority.key, authority.certificate)
}

// ParseAuthority parses the output of Authority.Encode.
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
	return authority.IssueToHolder(Holder{Name: name}, roles...)
}

// IssueToHolder is IssueCredentials for any generation of a name.
func (authority *Authority) IssueToHolder(holder Holder, roles ...Role) ([]byte, error) {
	template := newTemplate(holder.Name)
	if holder.Generation > 0 {
		template.Subject.SerialNumber = strconv.Itoa(holder.Generation)
	}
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

// ReplaceAuthorities returns the PEM form of credentials in which the trusted authorities are authorities.
func ReplaceAuthorities(credentials *Credentials, authorities []*Authority) ([]byte, error) {
	pair := credentials.current.Load().certificate
	certificates := []*x509.Certificate{pair.Leaf}
	for _, authority := range authorities {
		certificates = append(certificates, authority.certificate)
	}
	return encodePEM(pair.PrivateKey, certificates...)
}

func encodePEM(key crypto.PrivateKey, certificates ...*x509.Certificate) (encoded []byte, err error) {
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
