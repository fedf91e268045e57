package certificate

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"net"
	"slices"
	"time"
)

const loopbackLifetimeYears = 10

// GenerateForLoopback returns, in PEM form, the certificate of a new authority, and a certificate for the loopback
// addresses, domains and their subdomains, followed by its key. The authority's key is discarded, so it can sign
// nothing else.
func GenerateForLoopback(domains ...string) (authorityPEM, serverPEM []byte, err error) {
	authorityKey, authorityErr := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	serverKey, serverErr := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err := errors.Join(authorityErr, serverErr); err != nil {
		return nil, nil, err
	}
	authority := newTemplate("restripe dev authority " + rand.Text())
	authority.IsCA, authority.KeyUsage = true, x509.KeyUsageCertSign
	// Strict verifiers require the server's certificate to repeat this ID.
	authority.SubjectKeyId = []byte(rand.Text())
	server := newTemplate("restripe dev gateway")
	server.KeyUsage, server.ExtKeyUsage = x509.KeyUsageDigitalSignature, []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth}
	server.IPAddresses = []net.IP{net.IPv4(127, 0, 0, 1)}
	for _, domain := range slices.Compact(append([]string{"localhost"}, domains...)) {
		server.DNSNames = append(server.DNSNames, domain, "*."+domain)
	}

	authorityDER, authorityErr := x509.CreateCertificate(rand.Reader, authority, authority, authorityKey.Public(),
		authorityKey)
	serverDER, serverErr := x509.CreateCertificate(rand.Reader, server, authority, serverKey.Public(), authorityKey)
	keyDER, keyErr := x509.MarshalPKCS8PrivateKey(serverKey)
	serverPEM = append(encodePEM("CERTIFICATE", serverDER), encodePEM("PRIVATE KEY", keyDER)...)
	return encodePEM("CERTIFICATE", authorityDER), serverPEM, errors.Join(authorityErr, serverErr, keyErr)
}

func newTemplate(name string) *x509.Certificate {
	now := time.Now()
	return &x509.Certificate{
		Subject: pkix.Name{CommonName: name}, BasicConstraintsValid: true,
		NotBefore: now.AddDate(0, 0, -1), NotAfter: now.AddDate(loopbackLifetimeYears, 0, 0),
	}
}

func encodePEM(blockType string, content []byte) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: blockType, Bytes: content})
}
